package sim

import (
	"bytes"
	"maps"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Shard is the coordinator shard of a Cluster, with its leader's driver.
type Shard struct {
	groupControl
	// OnOutcome, if set, receives each cycle of the event stream.
	OnOutcome func(cycle *pb.Cycle)
}

// Kill stops the shard and loses its uncommitted proposals. What its leader
// has sent to the ledgers still arrives.
func (s *Shard) Kill() { s.stopMember() }

// Restart kills the shard if it runs, restores it from a snapshot and elects a new leader.
func (s *Shard) Restart() {
	s.stopMember()
	s.startMember()
}

// SaveState returns a function that kills the shard and takes it back to its
// present state, as if every replica were rebooted with an old disk.
func (s *Shard) SaveState() (rollBack func()) {
	w, m := s.cluster.world, s.member
	disk, saved, state := cloneDisk(m.disk, 100), *m.group.reference, coordinator.NewMachine(1)
	var snapshot bytes.Buffer
	w.requireNoError(saved.stateMachine.Snapshot()(&snapshot))
	w.requireNoError(state.Restore(&snapshot))
	saved.stateMachine, saved.history, saved.leaderByTerm = state, saved.history.Clone(), maps.Clone(saved.leaderByTerm)
	attemptCount := len(w.rules.attempts)
	return func() {
		s.Kill()
		w.shardLossMS = s.cluster.GetNowMS()
		m.disk, m.votingRecord, *m.group.reference = disk, core.VotingRecord{}, saved
		w.rules.forgetDecisions(attemptCount)
		for _, record := range state.BeginChanges(nil).Records {
			w.rules.observeRecord(record.BuildMessage())
		}
	}
}

// GetMachine returns the shard's present state machine, which Restart replaces.
func (s *Shard) GetMachine() *coordinator.Machine { return s.getStateMachine().(*coordinator.Machine) }

// GetStatus returns the shard's counts and conditions.
func (s *Shard) GetStatus() *pb.CoordinatorStatus { return s.GetMachine().GetStatus() }

// GetRecord returns the last committed record of a submission, which includes its secret.
func (s *Shard) GetRecord(submissionID string) *pb.CycleRecord {
	return s.cluster.world.rules.getLastRecord(submissionID)
}

// Execute commits request now and returns the response.
func (s *Shard) Execute(caller machine.Role, request *pb.CoordinatorRequest) *pb.CoordinatorResponse {
	encoded := s.commitRequest(s.readClockMS(), machine.Request{Caller: caller, Payload: pb.Encode(request)})
	return decodeMessage[pb.CoordinatorResponse](s.cluster.world, encoded)
}

// Query answers a query, also while the shard is down.
func (s *Shard) Query(query *pb.CoordinatorQuery) *pb.CoordinatorQueryResult {
	return s.cluster.world.decodeShardResult(s.runQuery(pb.Encode(query)))
}

// GetCycle returns what the shard reports about a submission.
func (s *Shard) GetCycle(submissionID string) *pb.Cycle {
	query := &pb.CyclesQuery{SubmissionIds: []string{submissionID}}
	return s.Query(&pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Cycles{Cycles: query}}).Cycles[0]
}
