package ledger_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func buildPositionsQuery(query *pb.PositionsQuery) *pb.LedgerQuery {
	return &pb.LedgerQuery{Kind: &pb.LedgerQuery_Positions{Positions: query}}
}

func TestPositionSeparatesDueHeldAndPendingAmounts(t *testing.T) {
	f := newFundedFixture(t)
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "later", Creditor: "carol", Amount: 7, ValueDate: 1})
	f.requireAccepted(&pb.PostCommand{Debtor: "bob", Id: "back", Creditor: "alice", Amount: 500})
	f.requireAccepted(&pb.PostCommand{Debtor: "bob", Id: "unrelated", Creditor: "carol", Amount: 9})
	f.requireAccepted(withLock(buildLastLeg("s", "x", 20)))
	f.requireAccepted(buildPayment("pay", "y", 30))
	f.requireAccepted(f.buildHold("bob", "y", true))
	receivable := &pb.DebtTotals{Due: 500, ObligationCount: 1}
	expected := &pb.LedgerQueryResult{
		TimeMs: f.timeMS, Cursor: f.index,
		Position: &pb.Position{
			Ledger: 1, Net: 323, Receivable: receivable,
			Payable: &pb.DebtTotals{Due: 170, NotDue: 7, Held: 70, HeldDue: 70, Pending: 20, ObligationCount: 3},
		},
		CounterpartyPositions: []*pb.Position{{
			Ledger: 1, Counterparty: "bob", Net: 330, Receivable: receivable,
			Payable: &pb.DebtTotals{Due: 170, Held: 70, HeldDue: 70, Pending: 20, ObligationCount: 2},
		}, {
			Ledger: 1, Counterparty: "carol", Net: -7, Receivable: &pb.DebtTotals{},
			Payable: &pb.DebtTotals{NotDue: 7, ObligationCount: 1},
		}},
	}
	actual := f.executeQuery(buildPositionsQuery(&pb.PositionsQuery{Participant: "alice", ByCounterparty: true}))
	actual.Position = f.executeQuery(buildPositionsQuery(&pb.PositionsQuery{Participant: "alice"})).Position
	if !proto.Equal(actual, expected) {
		t.Errorf("result={%v}, expected {%v}", actual, expected)
	}
	unknown := f.executeQuery(buildPositionsQuery(&pb.PositionsQuery{Participant: "dave"})).Position
	if unknown.Payable.ObligationCount != 0 {
		t.Errorf("a participant without an account has position={%v}, expected none", unknown)
	}
}

func TestPositionReportsSumsBeyondItsRange(t *testing.T) {
	f := newFixture(t)
	for index := range 10 {
		f.requireAccepted(&pb.PostCommand{
			Debtor: "alice", Id: fmt.Sprint(index), Creditor: "bob", Amount: swap.MaxAmount,
		})
		actual := f.executeQuery(buildPositionsQuery(&pb.PositionsQuery{Participant: "bob"})).Position
		isCapped := index == 9
		if actual.IsCapped != isCapped || !isCapped && actual.Net != int64(index+1)*swap.MaxAmount {
			t.Errorf("%d debts of the largest amount give position={%v}", index+1, actual)
		}
	}
}

// TestPositionPagesAgreeWithTheOpenState covers a participant that is read between entries, and one that is captured.
func TestPositionPagesAgreeWithTheOpenState(t *testing.T) {
	for _, debtCount := range []int{600, 6000} {
		f := newFixture(t)
		var commands []any
		for index := range debtCount {
			post := &pb.PostCommand{
				Debtor:   "alice",
				Id:       fmt.Sprint(index),
				Creditor: fmt.Sprint(index * index % 211),
				Amount:   int64(index + 1),
			}
			if index%3 == 0 {
				post.Debtor, post.Creditor = post.Creditor, post.Debtor
			}
			commands = append(commands, post)
		}
		for _, command := range commands[:debtCount/2] {
			post := command.(*pb.PostCommand)
			commands = append(commands, &pb.CancelObligationCommand{
				RequestId: post.Id, Debtor: post.Debtor, Id: post.Id,
			})
		}
		f.applyEntry(buildRequest(commands))
		expectedNets, expectedTotal := map[string]int64{}, int64(0)
		for _, open := range f.getOpenState().Obligations {
			if open.Debtor == "alice" {
				open.Debtor, open.Amount = open.Creditor, -open.Amount
			}
			expectedNets[open.Debtor] += open.Amount
			expectedTotal += open.Amount
		}
		total := f.executeQuery(buildPositionsQuery(&pb.PositionsQuery{Participant: "alice"})).Position
		query, lastName := &pb.PositionsQuery{Participant: "alice", ByCounterparty: true, Limit: 7}, ""
		for hasMore := true; hasMore; hasMore = query.PageToken != nil {
			result := f.executeQuery(buildPositionsQuery(query))
			for _, actual := range result.CounterpartyPositions {
				expected, isListed := expectedNets[actual.Counterparty]
				if !isListed || actual.Net != expected || actual.Counterparty <= lastName ||
					total.Net != expectedTotal {
					t.Fatalf("position={%v} of total={%v} follows %q, expected net=%d of %d",
						actual, total, lastName, expected, expectedTotal)
				}
				delete(expectedNets, actual.Counterparty)
				lastName = actual.Counterparty
			}
			query.PageToken = result.NextPageToken
		}
		if len(expectedNets) > 0 {
			t.Errorf("debt_count=%d: no page has the counterparties %v", debtCount, expectedNets)
		}
	}
}
