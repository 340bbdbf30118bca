package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestObligationPagesKeepTheirFilter(t *testing.T) {
	f := newFixture(t)
	var open, cancelled []string
	for index := range 30 {
		id, creditor := fmt.Sprintf("%02d", index), []string{"bob", "bobby"}[index%2]
		f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: id, Creditor: creditor, Amount: 1})
		expected := &open
		if index%3 == 0 {
			f.requireAccepted(&pb.CancelObligationCommand{RequestId: id, Debtor: "alice", Id: id})
			expected = &cancelled
		}
		if creditor == "bob" {
			*expected = append(*expected, id)
		}
	}
	for state, expected := range map[pb.ObligationState][]string{
		pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED: slices.Concat(open, cancelled),
		pb.ObligationState_OBLIGATION_STATE_OPEN:        open,
		pb.ObligationState_OBLIGATION_STATE_CANCELLED:   cancelled,
		pb.ObligationState_OBLIGATION_STATE_SETTLED:     nil,
	} {
		var actual []string
		for query := (&pb.ObligationsQuery{Participant: "bob", State: state, Limit: 2}); ; {
			page := f.listObligations(query)
			for _, listed := range page.Obligations {
				actual = append(actual, listed.Id)
			}
			query.PageToken = page.NextPageToken
			if len(query.PageToken) == 0 {
				break
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("state=%s lists %v, expected %v", state, actual, expected)
		}
	}
}

func TestStatementCoversItsPeriod(t *testing.T) {
	f := newFixture(t)
	for second := range int64(200) {
		f.timeMS = startMS + second*1000
		f.depositFunds("alice", 1)
		f.depositFunds("bob", 7)
	}
	f.advanceTo(startMS + 500_000)
	testCases := []struct {
		name                             string
		fromMS, untilMS                  int64
		expectedOpening, expectedClosing int64
	}{
		{name: "everything", expectedClosing: 200},
		{
			name: "middle", fromMS: startMS + 50_001, untilMS: startMS + 120_000,
			expectedOpening: 51, expectedClosing: 120,
		},
		{
			name: "between entries", fromMS: startMS + 10_100, untilMS: startMS + 10_200,
			expectedOpening: 11, expectedClosing: 11,
		},
		{name: "after the last entry", fromMS: startMS + 500_000, expectedOpening: 200, expectedClosing: 200},
	}
	for _, testCase := range testCases {
		query := &pb.StatementQuery{Participant: "alice", FromMs: testCase.fromMS, UntilMs: testCase.untilMS, Limit: 23}
		opening, closing := sumStatement(f, query)
		if opening != testCase.expectedOpening || closing != testCase.expectedClosing {
			t.Errorf("%s: opening=%d closing=%d, expected %d and %d",
				testCase.name, opening, closing, testCase.expectedOpening, testCase.expectedClosing)
		}
	}
}

// sumStatement reads every page, and checks that each entry continues the balance before it.
func sumStatement(f *fixture, query *pb.StatementQuery) (opening, closing int64) {
	for isFirst := true; isFirst || len(query.PageToken) > 0; isFirst = false {
		page := f.getStatement(query)
		if isFirst {
			opening, closing = page.Statement.OpeningBalance, page.Statement.OpeningBalance
		}
		for _, entry := range page.Statement.Entries {
			closing += entry.BalanceChange
			if closing != entry.Balance {
				f.t.Fatalf("entry={%v}, expected balance=%d", entry, closing)
			}
		}
		if closing != page.Statement.ClosingBalance {
			f.t.Fatalf("closing_balance=%d, expected %d", page.Statement.ClosingBalance, closing)
		}
		query.PageToken = page.NextPageToken
	}
	return opening, closing
}

func TestExpiredPeriodIsRefused(t *testing.T) {
	f := newFixture(t)
	f.depositFunds("alice", 1)
	f.timeMS += 10_000
	f.depositFunds("alice", 2)
	f.advanceTo(f.timeMS + 1)
	f.history.BeginEntry(f.index+1, f.timeMS, startMS+5_000)
	fromStart := &pb.StatementQuery{Participant: "alice", FromMs: startMS}
	if code := f.getStatement(fromStart).Error.GetCode(); code != pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED {
		t.Errorf("statement of an expired period has code=%s, expected CURSOR_EXPIRED", code)
	}
	untilStart := &pb.StatementQuery{Participant: "alice", UntilMs: startMS}
	if code := f.getStatement(untilStart).Error.GetCode(); code != pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED {
		t.Errorf("a period that ends before an expired entry has code=%s, expected CURSOR_EXPIRED", code)
	}
	if opening, closing := sumStatement(f, &pb.StatementQuery{Participant: "alice"}); opening != 1 || closing != 3 {
		t.Errorf("retained statement has opening=%d closing=%d, expected 1 and 3", opening, closing)
	}
}

func TestParticipantEventsExcludeOthers(t *testing.T) {
	f := newFundedFixture(t)
	f.requireAccepted(&pb.PostCommand{Debtor: "carol", Id: "bob", Creditor: "alice", Amount: 1})
	f.requireAccepted(withLock(buildLastLeg("s", "x", 60)))
	query := &pb.ParticipantEventsQuery{Participant: "bob", AfterCursor: 2}
	var cursors []uint64
	kind := &pb.LedgerQuery_ParticipantEvents{ParticipantEvents: query}
	for _, batch := range f.executeQuery(&pb.LedgerQuery{Kind: kind}).EventBatches {
		cursors = append(cursors, batch.Cursor)
	}
	if expected := []uint64{3, 5}; !slices.Equal(cursors, expected) {
		t.Errorf("cursors=%v, expected %v", cursors, expected)
	}
}
