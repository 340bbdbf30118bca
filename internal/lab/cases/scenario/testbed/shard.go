package testbed

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Shard is the coordinator shard with its leader's driver.
type Shard struct {
	group
	// OnOutcome, if set, receives each cycle of the event stream.
	OnOutcome func(cycle *pb.Cycle)

	config coordinator.Config
	state  *coordinator.Machine
	// driver is nil while the shard has no leader.
	driver *coordinator.Driver
}

func newShard(bed *Bed) *Shard {
	s := &Shard{config: bed.Settings.BuildCoordinatorConfig(), state: coordinator.NewMachine(1, 1)}
	s.group = group{bed: bed, stateMachine: s.state, history: memory.NewHistory(), receiveRecord: s.publishRecord}
	s.Restart()
	return s
}

// Kill stops the shard and loses its uncommitted proposals. What its leader
// has sent to the ledgers still arrives.
func (s *Shard) Kill() {
	s.IsDown, s.driver, s.inbox = true, nil, nil
}

// Restart kills the shard if it runs, restores it from a snapshot and elects a new leader.
func (s *Shard) Restart() {
	s.Kill()
	s.IsDown, s.state = false, coordinator.NewMachine(1, 1)
	s.replaceStateMachine(s.state)
	s.applyEntry(s.bed.nowMS + s.SkewMS)
	changes := s.state.BeginChanges(func(cycle *pb.Cycle) { s.driver.Inspect(cycle) })
	s.bed.monitor.observeRecords(changes.Records)
	s.driver = coordinator.NewDriver(s.config, changes, s.bed.nowMS)
}

// SaveState returns a function that kills the shard and takes it back to its
// present state, as if every replica were given an old disk.
func (s *Shard) SaveState() (rollBack func()) {
	saved := s.group
	saved.history = s.history.Clone()
	saved.replaceStateMachine(coordinator.NewMachine(1, 1))
	return func() {
		s.group = saved
		s.Kill()
	}
}

// GetStatus returns the shard's counts and conditions.
func (s *Shard) GetStatus() *pb.CoordinatorStatus { return s.state.GetStatus() }

// GetRecord returns the last committed record of a submission, which includes its secret.
func (s *Shard) GetRecord(submissionID string) *pb.CycleRecord {
	return s.bed.monitor.records[submissionID]
}

func (s *Shard) runStep() {
	if s.IsDown {
		return
	}
	s.commitDueMessages()
	changes := s.state.TakeChanges()
	s.bed.monitor.observeRecords(changes.Records)
	s.driver.HandleChanges(changes, s.bed.nowMS)
	output := s.driver.Advance(s.bed.nowMS)
	if output.Proposal != nil {
		request := machine.Request{Caller: machine.RoleSelf, Payload: output.Proposal}
		s.bed.sendMessage(&s.group, &Message{Request: request, respond: func([]byte) {}})
	}
	for _, call := range output.Calls {
		s.sendCall(call)
	}
}

func (s *Shard) sendCall(call *coordinator.Call) {
	sender, target := s.driver, s.bed.GetLedger(call.Ledger)
	respond := func(response []byte) {
		if s.driver == sender {
			s.bed.requireNoError(sender.HandleResponse(call, response, s.bed.nowMS))
		}
	}
	if call.Kind != coordinator.CallQuery {
		s.bed.monitor.checkCall(call)
		request := machine.Request{Caller: machine.RoleCoordinator, Payload: call.Payload}
		target.submitMessage(&Message{Request: request, IsNewWork: call.Kind == coordinator.CallNewWork, respond: respond})
	} else if !target.IsDown {
		respond(target.executeQuery(call.Payload))
	}
}

func (s *Shard) deliverNotices(record []byte) {
	if s.driver != nil && !s.bed.DropNotices {
		s.bed.requireNoError(s.driver.HandleNotices(record, s.bed.nowMS))
	}
}

func (s *Shard) publishRecord(stream machine.Stream, record []byte) {
	if stream != machine.StreamEvents {
		return
	}
	batch := &pb.CycleBatch{}
	s.bed.requireNoError(batch.UnmarshalVT(record))
	for _, cycle := range batch.Cycles {
		s.bed.monitor.checkOutcome(cycle)
		s.bed.Auditor.ObserveOutcome(cycle, s.bed.nowMS)
		if s.OnOutcome != nil {
			s.OnOutcome(cycle)
		}
	}
}

// Execute commits request now and returns the response.
func (s *Shard) Execute(caller machine.Role, request *pb.CoordinatorRequest) *pb.CoordinatorResponse {
	s.bed.t.Helper()
	response := &pb.CoordinatorResponse{}
	encoded := s.applyEntry(s.bed.nowMS+s.SkewMS, machine.Request{Caller: caller, Payload: pb.Encode(request)})[0]
	s.bed.requireNoError(response.UnmarshalVT(encoded))
	return response
}

// Query answers a query.
func (s *Shard) Query(query *pb.CoordinatorQuery) *pb.CoordinatorQueryResult {
	s.bed.t.Helper()
	result := &pb.CoordinatorQueryResult{}
	s.bed.requireNoError(result.UnmarshalVT(s.executeQuery(pb.Encode(query))))
	return result
}

// GetCycle returns what the shard reports about a submission.
func (s *Shard) GetCycle(submissionID string) *pb.Cycle {
	query := &pb.CyclesQuery{SubmissionIds: []string{submissionID}}
	return s.Query(&pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Cycles{Cycles: query}}).Cycles[0]
}
