package swap_test

import (
	"testing"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Ledger 1 has lost its leg, and then got a marker.
func TestMarkerOfALostLedgerProvesNoRefusal(t *testing.T) {
	const firstTimeoutMS = 5_000_000
	terms := &pb.SwapTerms{Ledgers: []uint32{2, 1}, FirstTimeoutMs: firstTimeoutMS, RefundGuard: true}
	for _, testCase := range []struct {
		state    pb.LegState
		lossMS   int64
		expected pb.CycleStatus
	}{
		{pb.LegClaimed, firstTimeoutMS, pb.CycleStatus_CYCLE_STATUS_IN_DOUBT},
		{pb.LegLocked, firstTimeoutMS, pb.CycleStatus_CYCLE_STATUS_PENDING},
		{pb.LegRefunded, firstTimeoutMS, pb.CycleStatus_CYCLE_STATUS_REFUSED},
		{pb.LegLocked, 1_000, pb.CycleStatus_CYCLE_STATUS_REFUSED},
	} {
		legs := []*pb.LegRecord{{Leg: &pb.Leg{Ledger: 2}, Status: &pb.LegStatus{State: testCase.state}}}
		cycle := swap.DeriveCycle("s", map[uint32]swap.LedgerView{
			1: {
				TimeMS: firstTimeoutMS, LossAcceptedBeforeMS: testCase.lossMS,
				Record: &pb.SubmissionRecord{Refusal: swap.ReasonAbandoned},
			},
			2: {TimeMS: firstTimeoutMS, Record: &pb.SubmissionRecord{Swaps: []*pb.SwapRecord{{Terms: terms, Legs: legs}}}},
		})
		if cycle.Status != testCase.expected {
			t.Errorf("case=%+v gave status=%s", testCase, cycle.Status)
		}
	}
}

func TestRefundOfALedgerThatAwaitsItsCompletionIsNotFinal(t *testing.T) {
	const firstTimeoutMS = 5_000_000
	terms := &pb.SwapTerms{Ledgers: []uint32{2, 1}, FirstTimeoutMs: firstTimeoutMS, RefundGuard: true}
	buildRecord := func(legIndex uint32, state pb.LegState) *pb.SubmissionRecord {
		leg := &pb.LegRecord{Leg: &pb.Leg{Ledger: terms.Ledgers[legIndex]}, Status: &pb.LegStatus{LegIndex: legIndex, State: state}}
		return &pb.SubmissionRecord{Swaps: []*pb.SwapRecord{{Terms: terms, Legs: []*pb.LegRecord{leg}}}}
	}
	for lossMS, expected := range map[int64]pb.CycleStatus{
		swap.UnknownLossTimeMS: pb.CycleStatus_CYCLE_STATUS_IN_DOUBT, firstTimeoutMS: pb.CycleStatus_CYCLE_STATUS_PARTIAL,
	} {
		cycle := swap.DeriveCycle("s", map[uint32]swap.LedgerView{
			1: {TimeMS: firstTimeoutMS, LossAcceptedBeforeMS: lossMS, Record: buildRecord(1, pb.LegRefunded)},
			2: {TimeMS: firstTimeoutMS, Record: buildRecord(0, pb.LegClaimed)},
		})
		if cycle.Status != expected {
			t.Errorf("loss_ms=%d gave status=%s, expected %s", lossMS, cycle.Status, expected)
		}
	}
}
