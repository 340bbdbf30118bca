package days

import (
	"context"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestAuditComparesStatementsWithEvents(t *testing.T) {
	const cutOffCursor = 5
	newDeposit := func(cursor uint64, payee string, amount int64) *pb.LedgerEventBatch {
		transfer := &pb.TransferEvent{Payer: swap.Issuer, Payee: payee, Amount: amount}
		event := &pb.LedgerEvent{Kind: &pb.LedgerEvent_Transfer{Transfer: transfer}}
		return &pb.LedgerEventBatch{Cursor: cursor, TimeMs: int64(cursor), Events: []*pb.LedgerEvent{event}}
	}
	newClaim := func(businessDate uint32) *pb.LedgerEventBatch {
		leg := &pb.LegEvent{
			Terms: &pb.SwapTerms{BusinessDate: businessDate}, Status: &pb.LegStatus{State: pb.LegClaimed},
			Leg: &pb.Leg{Payer: "alice", Payee: "bob", Allocations: []*pb.Allocation{{ObligationId: "a", Amount: 1}}},
		}
		event := &pb.LedgerEvent{Kind: &pb.LedgerEvent_Leg{Leg: leg}}
		return &pb.LedgerEventBatch{Cursor: 4, TimeMs: 4, Events: []*pb.LedgerEvent{event}}
	}
	type batches = []*pb.LedgerEventBatch
	archived := newDeposit(3, "alice", 10)
	testCases := []struct {
		name                  string
		batches               batches
		expectedError         string
		expectedComparedCount int
	}{
		{name: "equal", batches: batches{archived}, expectedComparedCount: 1},
		{
			name: "later day", batches: batches{archived, newClaim(20_823), newDeposit(6, "bob", 1)},
			expectedComparedCount: 1,
		},
		{name: "before the period", batches: batches{newDeposit(1, "bob", 1)}},
		{name: "other amount", batches: batches{newDeposit(3, "alice", 11)}, expectedError: "events' 1"},
		{name: "other payee", batches: batches{newDeposit(3, "bob", 10)}, expectedError: "events' 1"},
		{name: "after the cut-off", batches: batches{newDeposit(6, "alice", 10)}, expectedError: "events' 0"},
		{name: "omitted leg", batches: batches{archived, newClaim(20_822)}, expectedError: "events' 2"},
	}
	stored := newDay(0)
	stored.encodeRecords(t)
	source := func(_ context.Context, _ string, _ uint32, blockNumber int) ([]byte, error) {
		return stored.records[-blockNumber], nil
	}
	closedDays := []*pb.BusinessDay{{
		Date: dates[0], Ledgers: []*pb.BusinessDayLedger{{Ledger: 1, CutOffCursor: cutOffCursor, LastCursor: 7}},
	}}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			events := func(
				_ context.Context, _ *pb.StreamLedgerEventsRequest, handle func(*pb.LedgerEventBatch) error,
			) error {
				for _, batch := range testCase.batches {
					if err := handle(batch); err != nil {
						return err
					}
				}
				return handle(&pb.LedgerEventBatch{Cursor: 7})
			}
			report, err := AuditDays(t.Context(), source, events, closedDays, 2)
			expected := testCase.expectedError
			if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
				t.Errorf("AuditDays returned %v, expected %q", err, expected)
			}
			if report.ComparedDayCount != testCase.expectedComparedCount {
				t.Errorf("report=%+v, expected compared_day_count=%d", report, testCase.expectedComparedCount)
			}
		})
	}
}
