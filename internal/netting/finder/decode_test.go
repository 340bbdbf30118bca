package finder_test

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/netting/finder"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The property tests check the decoded values against real ledgers. This one
// checks that no input crashes a decoder, and that none rejects a valid one.
func FuzzDecode(f *testing.F) {
	leg := &pb.LegEvent{
		Terms: &pb.SwapTerms{SubmissionId: "s", Amount: 5}, Status: &pb.LegStatus{State: pb.LegState_LEG_STATE_LOCKED},
		Leg:         &pb.Leg{Payer: "a", Payee: "b", Allocations: []*pb.Allocation{{ObligationId: "x", Amount: 5}}},
		Obligations: []*pb.ObligationProgress{{Amount: 5, Pending: 5}},
	}
	f.Add(pb.Encode(&pb.LedgerEventBatch{Events: []*pb.LedgerEvent{{Kind: &pb.LedgerEvent_Leg{Leg: leg}}}}))
	f.Add(pb.Encode(&pb.LedgerQueryResult{Accounts: []*pb.Account{{Participant: "a"}}, Obligations: []*pb.Obligation{{Id: "x"}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_, _ = finder.DecodeOpenState(1, encoded, func(*finder.Input) {})
		_, _ = finder.DecodeEvents(1, 1, encoded)
		if batch := (&pb.LedgerEventBatch{}); (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, batch) == nil {
			if _, err := finder.DecodeEvents(1, 1, pb.Encode(batch)); err != nil {
				t.Errorf("DecodeEvents(%v) failed: %v", batch, err)
			}
		}
	})
}

func TestDecodeReportsTruncationAndRejection(t *testing.T) {
	record := pb.Encode(&pb.LedgerEventBatch{Events: []*pb.LedgerEvent{{Kind: &pb.LedgerEvent_Paused{Paused: true}}}})
	if _, err := finder.DecodeEvents(1, 1, record[:len(record)-1]); err == nil {
		t.Error("DecodeEvents accepted a truncated record")
	}
	rejection := pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "no")
	_, err := finder.DecodeOpenState(1, pb.Encode(&pb.LedgerQueryResult{Error: rejection}), func(*finder.Input) { t.Error("a rejection produced an input") })
	if actual, _ := errors.AsType[*pb.Error](err); actual.GetCode() != rejection.Code {
		t.Errorf("DecodeOpenState returned %v, expected %v", err, rejection)
	}
}
