package days

import (
	"context"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestAuditComparesUnpaidDebtsWithEvents(t *testing.T) {
	const (
		deposit = `events {transfer {payer: "$issuer" payee: "alice" amount: 10}}`
		post    = `events {obligation {action: OBLIGATION_ACTION_POSTED obligation {debtor: "alice" id: "a" amount: 7}}}`
		payment = `events {obligation {action: OBLIGATION_ACTION_PAID paid: 7
			obligation {debtor: "alice" id: "a" amount: 7}}}`
		postponement = `events {obligation {action: OBLIGATION_ACTION_AMENDED
			obligation {debtor: "alice" id: "a" amount: 7 value_date: "2027-01-05" due_at_ms: 1799060400000}}}`
		release = `events {leg {terms {} status {state: LEG_STATE_RELEASED} obligations {amount: 3}
			leg {payer: "alice" allocations {obligation_id: "a" amount: 4}}}}`
	)
	for name, testCase := range map[string]struct {
		atCutOff, afterCutOff string
		listedAmount          int64
		expectedError         string
		isFromEarlierRelease  bool
	}{
		"listed":                   {atCutOff: post, listedAmount: 7},
		"omitted":                  {atCutOff: post, expectedError: "unpaid=0 in the statements, and 7"},
		"closed by 0.3.0":          {atCutOff: post, isFromEarlierRelease: true},
		"posted after the cut-off": {afterCutOff: post},
		"paid in the day":          {atCutOff: post + payment, listedAmount: 7, expectedError: "and 0 by the events"},
		"paid by a later day":      {atCutOff: post, afterCutOff: payment, listedAmount: 7},
		"due on a later date":      {atCutOff: post + postponement},
		"cancelled in flight":      {atCutOff: post, afterCutOff: release, listedAmount: 3},
	} {
		stored := newDay(0)
		stored.index.CutOffAtMs, stored.index.HasExactUnpaid = 20_824*swap.DayMS, !testCase.isFromEarlierRelease
		if testCase.listedAmount > 0 {
			debt := &pb.UnpaidDebt{Debtor: "alice", ObligationId: "a", Creditor: swap.Issuer, Amount: testCase.listedAmount}
			stored.alice.Unpaid, stored.issuer.Unpaid = []*pb.UnpaidDebt{debt}, []*pb.UnpaidDebt{debt}
			stored.index.Totals.UnpaidCount = 1
		}
		stored.encodeRecords(t)
		source := func(_ context.Context, _ string, _ uint32, blockNumber int) ([]byte, error) {
			return stored.records[-blockNumber], nil
		}
		events := func(_ context.Context, _ *pb.StreamLedgerEventsRequest, handle func(*pb.LedgerEventBatch) error) error {
			first, second := &pb.LedgerEventBatch{}, &pb.LedgerEventBatch{}
			require.NoError(t, prototext.Unmarshal([]byte("cursor: 5 "+deposit+testCase.atCutOff), first))
			require.NoError(t, prototext.Unmarshal([]byte("cursor: 7 "+testCase.afterCutOff), second))
			require.NoError(t, handle(first))
			return handle(second)
		}
		ledgers := []*pb.BusinessDayLedger{{Ledger: 1, CutOffCursor: 5, LastCursor: 7}}
		_, err := AuditDays(t.Context(), source, events, []*pb.BusinessDay{{Date: dates[0], Ledgers: ledgers}}, 0)
		if expected := testCase.expectedError; (err == nil) != (expected == "") ||
			err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: AuditDays returned %v, expected %q", name, err, expected)
		}
	}
}
