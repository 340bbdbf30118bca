package sim

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Shard is the coordinator shard of a Cluster, with its leader's driver.
type Shard struct {
	steppedGroup
	// OnOutcome, if set, receives each cycle of the event stream.
	OnOutcome func(cycle *pb.Cycle)

	role *coordinatorRole
	// changes holds what has committed since the driver last ran.
	changes coordinator.Changes
}

func newSteppedShard(cluster *Cluster) *Shard {
	w := cluster.world
	s := &Shard{role: &coordinatorRole{}}
	s.attachGroup(cluster, w.shards[0], 0)
	s.role.host = host{w.newProcess(s.group.name), s.submitToSelf}
	s.role.wake = func() {}
	w.onShardChanges = func(changes coordinator.Changes) {
		changes.Records = append(s.changes.Records, changes.Records...)
		s.changes = changes
	}
	w.onLoggedOutcome = func(cycle *pb.Cycle) {
		if s.OnOutcome != nil {
			s.OnOutcome(cycle)
		}
	}
	s.Restart()
	return s
}

// Kill stops the shard and loses its uncommitted proposals. What its leader
// has sent to the ledgers still arrives.
func (s *Shard) Kill() {
	s.IsDown, s.role.driver, s.inbox = true, nil, nil
}

// Restart kills the shard if it runs, restores it from a snapshot and elects a new leader.
func (s *Shard) Restart() {
	w := s.cluster.world
	s.Kill()
	s.IsDown, s.role.state = false, coordinator.NewMachine(1)
	w.replaceStateMachine(s.group.reference, s.role.state)
	s.applyEntry(s.readClockMS())
	initial := s.role.startDriver(func(cycle *pb.Cycle) { s.role.driver.Inspect(cycle) })
	s.changes.Records = nil
	for _, record := range initial.Records {
		w.rules.observeRecord(record.BuildMessage())
	}
}

// SaveState returns a function that kills the shard and takes it back to its
// present state, as if every replica were given an old disk.
func (s *Shard) SaveState() (rollBack func()) {
	w, saved := s.cluster.world, *s.group.reference
	saved.history = saved.history.Clone()
	w.replaceStateMachine(&saved, coordinator.NewMachine(1))
	return func() {
		*s.group.reference = saved
		w.rules.forgetDecisions()
		s.Kill()
	}
}

// GetStatus returns the shard's counts and conditions.
func (s *Shard) GetStatus() *pb.CoordinatorStatus { return s.role.state.GetStatus() }

// GetRecord returns the last committed record of a submission, which includes its secret.
func (s *Shard) GetRecord(submissionID string) *pb.CycleRecord {
	return s.cluster.world.rules.getLastRecord(submissionID)
}

func (s *Shard) runStep() {
	if s.IsDown {
		return
	}
	s.commitDueMessages()
	changes := s.changes
	s.changes.Records = nil
	s.role.runDriver(changes)
}

func (s *Shard) deliverNotices(record []byte) {
	if s.role.driver != nil && !s.cluster.DropNotices {
		s.role.handleNotices(record)
	}
}

// Execute commits request now and returns the response.
func (s *Shard) Execute(caller machine.Role, request *pb.CoordinatorRequest) *pb.CoordinatorResponse {
	encoded := s.applyEntry(s.readClockMS(), machine.Request{Caller: caller, Payload: pb.Encode(request)})[0]
	return decodeMessage[pb.CoordinatorResponse](s.cluster.world, encoded)
}

// Query answers a query, also while the shard is down.
func (s *Shard) Query(query *pb.CoordinatorQuery) *pb.CoordinatorQueryResult {
	return decodeMessage[pb.CoordinatorQueryResult](s.cluster.world, s.group.reference.runQuery(pb.Encode(query)))
}

// GetCycle returns what the shard reports about a submission.
func (s *Shard) GetCycle(submissionID string) *pb.Cycle {
	query := &pb.CyclesQuery{SubmissionIds: []string{submissionID}}
	return s.Query(&pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Cycles{Cycles: query}}).Cycles[0]
}
