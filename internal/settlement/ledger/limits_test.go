package ledger_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
	"github.com/cervane/cervane/test/longtest"
)

func TestOneDebtorCannotUseUpTheLedger(t *testing.T) {
	longtest.SkipIfShort(t)
	const openDebtLimit, batchSize = 1_000_000, 9_000
	f := newFixture(t)
	// The limit is reached within an entry, while earlier posts are still deferred.
	f.ledger = ledger.New(ledger.Config{ID: 1, LedgerCount: ledgerCount, GetWorkerCount: func(int) int { return 2 }})
	for first := 0; first < openDebtLimit; first += batchSize {
		posts := make([]any, batchSize)
		for offset := range posts {
			index := first + offset
			posts[offset] = &pb.PostCommand{
				Debtor:   "alice",
				Id:       strconv.Itoa(index),
				Creditor: strconv.Itoa(index % 1000),
				Amount:   1,
				// The limit covers the obligations on disk too.
				ValueDate: uint32(index % 100 / 99 * 9),
			}
		}
		f.applyEntry(buildRequest(posts))
	}
	if openCount := f.ledger.GetStatus().OpenObligationCount; openCount != openDebtLimit {
		t.Errorf("open_obligation_count=%d, expected %d", openCount, openDebtLimit)
	}
	f.restartLedger()
	f.expectCode(
		&pb.PostCommand{Debtor: "alice", Id: "next", Creditor: "0", Amount: 1},
		pb.ErrorCode_ERROR_CODE_LIMIT_REACHED,
	)
	f.requireAccepted(&pb.PostCommand{Debtor: "bob", Id: "next", Creditor: "carol", Amount: 1})
	f.requireAccepted(&pb.CancelObligationCommand{RequestId: "r", Debtor: "alice", Id: "0"})
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "another", Creditor: "carol", Amount: 1})
}

func TestDebtorsShareShrinksAsTheLedgerFills(t *testing.T) {
	for _, testCase := range []struct {
		version        uint8
		freeCount      int
		expectedCounts []int
	}{
		{machine.VersionGuaranteedDebts - 1, 600, []int{100, 83}},
		{machine.VersionGuaranteedDebts, 7200, []int{1200, 1000, 1000}},
	} {
		f := newFixture(t)
		f.version = testCase.version
		f.ledger.RaiseOpenCount(ledger.MaxOpenObligations - testCase.freeCount)
		for debtor, expectedCount := range testCase.expectedCounts {
			name, count := string(rune('a'+debtor)), 0
			for ; count < testCase.freeCount; count++ {
				result := f.executeCommand(&pb.PostCommand{Debtor: name, Id: f.newRequestID(), Creditor: "z", Amount: 1})
				if result.Error.GetCode() == pb.ErrorCode_ERROR_CODE_LIMIT_REACHED {
					break
				}
			}
			if count != expectedCount {
				t.Errorf("version=%d: debtor=%q has posted %d obligations, expected %d", f.version, name, count, expectedCount)
			}
		}
	}
}

// The members start with a free count of 600 instead of 25,000,000.
func TestColludingMembersLeaveCapacityToAnother(t *testing.T) {
	f := newFixture(t)
	f.ledger.RaiseOpenCount(ledger.MaxOpenObligations - 600)
	postDebt := func(debtor string) *pb.Error {
		return f.executeCommand(&pb.PostCommand{Debtor: debtor, Id: f.newRequestID(), Creditor: "z", Amount: 1}).Error
	}
	for number := 0; number < 100; {
		if postDebt("colluder-"+strconv.Itoa(number)) != nil {
			number++
		}
	}
	for count := range 1000 {
		if rejection := postDebt("alice"); rejection != nil {
			t.Fatalf("the post after %d has error={%v}, expected none", count, rejection)
		}
	}
}

// See journal/bugs/api/quota-and-capacity.md.
func TestKnownIssueColludingMembersDelayNoValueDate(t *testing.T) {
	f := newFixture(t)
	f.postDated(1, 1)
	f.ledger.RaiseOpenCount(ledger.MaxReleasedCount)
	f.advanceTo(swap.DayMS + 1000)
	var err error
	if count := f.ledger.GetStatus().DeferredObligationCount; count != 0 {
		err = fmt.Errorf("deferred_obligation_count=%d after the value date, expected 0", count)
	}
	knownissue.ExpectFailure(t, "after the value date", err)
}

func TestLimitErrorSaysWhatIsFullAndIsFinal(t *testing.T) {
	t.Parallel()
	checkLimitErrors(t, machine.VersionGuaranteedDebts-1, 0)
	checkLimitErrors(t, machine.VersionGuaranteedDebts, 1000)
}

// checkLimitErrors first uses up the debtor's share of guaranteedCount obligations.
func checkLimitErrors(t *testing.T, version uint8, guaranteedCount int) {
	for _, testCase := range []struct {
		inMemoryCount, deferredCount int
		valueDate                    uint32
		// expectedText is empty for a post that is accepted.
		expectedText string
	}{
		{ledger.MaxOpenObligations, 0, 0, "ledger=1 has its maximum of 25000000 open obligations that are due"},
		{ledger.MaxOpenObligations, 0, 9, ""},
		{ledger.MaxOpenObligations - 12, 0, 0, "it can take 10 more of its maximum of 25000000 open obligations that are due"},
		{ledger.MaxOpenObligations - 12, 0, 9, ""},
		{0, 150_000_000, 9, "ledger=1 has its maximum of 150000000 open obligations, due or not"},
		{0, 150_000_000 - 12, 9, "it can take 10 more of its maximum of 150000000 open obligations,"},
		{ledger.MaxOpenObligations - 1000 - 5*guaranteedCount, 124_000_000, 0, ""},
	} {
		f := newFundedFixtureInVersion(t, version)
		f.postAll(0, guaranteedCount, func(index int) *pb.PostCommand {
			return &pb.PostCommand{Debtor: "alice", Id: strconv.Itoa(index), Creditor: "bob", Amount: 1}
		})
		f.ledger.RaiseOpenCount(testCase.inMemoryCount - guaranteedCount)
		f.ledger.RaiseDeferredCount(testCase.deferredCount)
		post := &pb.PostCommand{Debtor: "alice", Id: "z", Creditor: "bob", Amount: 1, ValueDate: testCase.valueDate}
		switch rejection := f.executeCommand(post).Error; {
		case testCase.expectedText == "" && rejection == nil:
		case testCase.expectedText == "" || !strings.Contains(rejection.GetMessage(), testCase.expectedText) ||
			rejection.Code != pb.ErrorCode_ERROR_CODE_LIMIT_REACHED || rejection.Retryable || rejection.NextAttempt != 1:
			t.Errorf("%+v: error={%v}, expected a final LIMIT_REACHED with that text, or none without one", testCase, rejection)
		}
	}
}

// A gateway without the registry knows a member that has no account only by its note.
func TestRenewedMemberNoteOutlastsIDRetention(t *testing.T) {
	f, notes := newFixture(t), &pb.MemberNotes{Names: []string{"no-account"}, RemovalSequence: 2}
	request := &pb.LedgerRequest{Commands: []*pb.LedgerCommand{{Kind: &pb.LedgerCommand_NoteMembers{NoteMembers: notes}}}}
	f.applyEntry(machine.Request{Caller: machine.RoleGateway, Payload: pb.Encode(request)})
	f.expireAllHistory()
	horizonMS := f.timeMS - 1000
	notes.RemovalSequence = 1
	f.applyEntry(machine.Request{Caller: machine.RoleGateway, Payload: pb.Encode(request)})
	f.expireAllHistory()
	f.history.ExpireIDs(horizonMS)
	found := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_MemberNotes{MemberNotes: notes}}).MemberNotes
	if len(found) != 1 || found[0].RemovalSequence != 2 {
		t.Errorf("notes=%v, expected one with removal_sequence=2", found)
	}
}

// A gateway takes a single result for the pair's only debt of the period.
func TestDuePeriodIsCompleteOrExpired(t *testing.T) {
	for readCount := range 5 {
		f := newFixture(t)
		for _, id := range []string{"open", "cancelled"} {
			f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: id, Creditor: "bob", Amount: 7})
		}
		f.advanceTo(startMS + 10_000)
		f.requireAccepted(&pb.CancelObligationCommand{RequestId: "cancel", Debtor: "alice", Id: "cancelled"})
		f.advanceTo(startMS + 20_000)
		query := &pb.ObligationsQuery{
			Debtor: "alice", Counterparty: "bob", Limit: 2, DueFromMs: startMS + 5000, DueUntilMs: startMS + 11_000,
		}
		kind := &pb.LedgerQuery_Obligations{Obligations: query}
		page := f.executeExpiringQuery(&pb.LedgerQuery{Kind: kind}, readCount, f.timeMS)
		if page.Error.GetCode() != pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED && len(page.Obligations) != 2 {
			t.Errorf("obligation_count=%d with read_count=%d, expected 2 or CURSOR_EXPIRED",
				len(page.Obligations), readCount)
		}
	}
}
