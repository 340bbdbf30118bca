package ledger_test

import (
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestRefundIsRecordedFromVersion6(t *testing.T) {
	command := &pb.RecordAnswersCommand{Refunds: []*pb.RefundRecord{{CycleId: "refunded", FinishedAtMs: 7}}}
	request := &pb.LedgerRequest{Commands: []*pb.LedgerCommand{{Kind: &pb.LedgerCommand_RecordAnswers{RecordAnswers: command}}}}
	query := &pb.SubmissionsQuery{RefundCycleIds: []string{"other", "refunded"}}
	f := newFixture(t)
	f.version = 5
	for expectedCount := range 2 {
		f.applyEntry(machine.Request{Caller: machine.RoleGateway, Payload: pb.Encode(request)})
		refunds := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: query}}).Refunds
		if len(refunds) != expectedCount {
			t.Errorf("version=%d has refunds=%v, expected %d", f.version, refunds, expectedCount)
		}
		f.version++
	}
}
