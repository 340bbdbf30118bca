package testbed

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// monitor checks each command of the driver, when it is sent, against what has
// committed on the shard and on the ledgers. Both maps are keyed by submission ID.
type monitor struct {
	t       testing.TB
	records map[string]*pb.CycleRecord
	// legs holds the last event of each leg of each attempt.
	legs map[string][]*pb.LegEvent
}

func newMonitor(t testing.TB) *monitor {
	return &monitor{t: t, records: map[string]*pb.CycleRecord{}, legs: map[string][]*pb.LegEvent{}}
}

func (m *monitor) observeRecords(records []*pb.CycleRecord) {
	for _, record := range records {
		m.records[record.Terms.SubmissionId] = record
	}
}

func (m *monitor) observeLeg(event *pb.LegEvent) {
	submissionID := event.Terms.SubmissionId
	m.legs[submissionID] = append(slices.DeleteFunc(m.legs[submissionID], func(earlier *pb.LegEvent) bool {
		return earlier.Terms.Attempt == event.Terms.Attempt && earlier.Status.LegIndex == event.Status.LegIndex
	}), event)
}

func (m *monitor) countLegs(submissionID string, state pb.LegState) (count int) {
	for _, event := range m.legs[submissionID] {
		if event.Status.State == state {
			count++
		}
	}
	return count
}

func (m *monitor) checkCall(call *coordinator.Call) {
	for _, command := range (&Message{Ledger: call.Ledger, Request: machine.Request{Payload: call.Payload}}).GetCommands() {
		switch kind := command.Kind.(type) {
		case *pb.LedgerCommand_Reserve:
			m.checkReserve(kind.Reserve)
		case *pb.LedgerCommand_Claim:
			m.checkClaim(call.Ledger, kind.Claim)
		case *pb.LedgerCommand_CancelSwap:
			m.checkCancel(kind.CancelSwap)
		}
	}
}

func (m *monitor) checkReserve(command *pb.ReserveCommand) {
	events := m.legs[command.Terms.SubmissionId]
	isRepeated := slices.ContainsFunc(events, func(event *pb.LegEvent) bool {
		return event.Terms.Attempt == command.Terms.Attempt && event.Status.LegIndex == command.LegIndex
	})
	for _, held := range events {
		if command.WaitUntilMs != 0 && !isRepeated && swap.IsOpen(held.Status.State) && held.Leg.Payer >= command.Leg.Payer {
			m.t.Errorf("S1: submission_id=%q may wait for payer=%q while it holds payer=%q",
				command.Terms.SubmissionId, command.Leg.Payer, held.Leg.Payer)
		}
	}
}

func (m *monitor) checkClaim(ledger uint32, command *pb.ClaimCommand) {
	record := m.records[command.SubmissionId]
	terms := record.Terms
	if record.Phase != pb.CyclePhase_CYCLE_PHASE_REVEALED || !bytes.Equal(record.Secret, command.Secret) {
		m.t.Errorf("S2: the secret of submission_id=%q was sent in phase=%s", command.SubmissionId, record.Phase)
	}
	if m.countLegs(command.SubmissionId, pb.LegState_LEG_STATE_CLAIMED) > 0 {
		return
	}
	if command.FollowUp || command.NotAfterMs != terms.FirstTimeoutMs ||
		(!terms.RefundGuard && ledger != terms.Ledgers[len(terms.Ledgers)-1]) {
		m.t.Errorf("S3: the first claim of submission_id=%q went to ledger=%d with not_after_ms=%d and follow_up=%t",
			command.SubmissionId, ledger, command.NotAfterMs, command.FollowUp)
	}
}

func (m *monitor) checkCancel(command *pb.CancelSwapCommand) {
	record := m.records[command.Terms.SubmissionId]
	isAborted := record.Phase == pb.CyclePhase_CYCLE_PHASE_ABORTED || record.Phase == pb.CyclePhase_CYCLE_PHASE_CANCELLING
	isSuperseded := command.Terms.Attempt < record.Terms.Attempt
	if command.Superseded != isSuperseded || (!isAborted && !isSuperseded) {
		m.t.Errorf("S2: attempt=%d of submission_id=%q was cancelled while attempt=%d had phase=%s",
			command.Terms.Attempt, command.Terms.SubmissionId, record.Terms.Attempt, record.Phase)
	}
}

func (m *monitor) checkOutcome(cycle *pb.Cycle) {
	claimedCount := m.countLegs(cycle.SubmissionId, pb.LegState_LEG_STATE_CLAIMED)
	if cycle.Status == pb.CycleStatus_CYCLE_STATUS_SETTLED && claimedCount != len(cycle.Legs) {
		m.t.Errorf("S6: submission_id=%q is SETTLED with %d of %d legs claimed", cycle.SubmissionId, claimedCount, len(cycle.Legs))
	}
}
