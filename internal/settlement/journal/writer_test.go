package journal

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// testDebt is an obligation of 3 that two legs pay, with 1 and 2.
type testDebt struct {
	debtor, creditor uint32
	state            Obligation
	paymentCursors   []uint64
	submissionIDs    []string
}

func (d *testDebt) hasParty(account uint32) bool {
	return account == NoAccount || d.debtor == account || d.creditor == account
}

// testJournal is large enough for every index to write history keys, and restores its writer now and then.
type testJournal struct {
	writer     *Writer
	history    *memory.History
	cursor     uint64
	debts      []*testDebt
	closed     []*testDebt
	cycleCount int
	// activeCursors is indexed by account.
	activeCursors map[uint32][]uint64
}

// testAccounts has accounts that share a bucket, and the bits by which closings are filtered.
var testAccounts = []uint32{1, 2, 1 + bucketCount, 3}

func newTestJournal(t *testing.T) *testJournal {
	j := &testJournal{writer: NewWriter(1), history: memory.NewHistory(), activeCursors: map[uint32][]uint64{}}
	random := rand.New(rand.NewPCG(1, 2))
	var open []*testDebt
	for j.cursor < 1200 {
		j.cursor += 1 + random.Uint64N(2)
		j.history.BeginEntry(j.cursor, testTimeMS+100*int64(j.cursor), 0)
		j.writer.BeginEntry(j.history, j.cursor, testTimeMS+100*int64(j.cursor))
		for j.writer.names.GetCount() < 2*bucketCount {
			j.writer.AddAccountOpened(fmt.Sprint("firm-", j.writer.names.GetCount()))
		}
		for range random.IntN(20) {
			parties := random.Perm(len(testAccounts))
			open = append(open, j.postDebt(testAccounts[parties[0]], testAccounts[parties[1]], random))
		}
		for count := random.IntN(36); count > 0 && len(open) > 0; count-- {
			if index := random.IntN(len(open)); j.payDebt(open[index]) {
				open = slices.Delete(open, index, index+1)
			}
		}
		j.writer.FinishEntry(0, len(open))
		if random.IntN(50) == 0 {
			var err error
			j.writer, err = RestoreWriter(1, j.writer.CaptureState()())
			require.NoError(t, err)
		}
	}
	return j
}

func (j *testJournal) recordActivity(debt *testDebt) {
	for _, account := range []uint32{debt.debtor, debt.creditor} {
		j.activeCursors[account] = slices.Compact(append(j.activeCursors[account], j.cursor))
	}
}

func (j *testJournal) postDebt(debtor, creditor uint32, random *rand.Rand) *testDebt {
	// Sequences have gaps, so that they span more blocks than there are buckets.
	sequence := j.writer.lastSequence + 1 + random.Uint64N(2)*random.Uint64N(10_000)
	debt := &testDebt{debtor: debtor, creditor: creditor, state: Obligation{
		ID: fmt.Sprint("debt-", len(j.debts)), Amount: 3, PostedAmount: 3, Sequence: sequence,
	}}
	j.writer.AddObligation(&ObligationChange{
		Debtor:     debtor,
		Creditor:   creditor,
		Action:     pb.ObligationAction_OBLIGATION_ACTION_POSTED,
		Obligation: debt.state,
	})
	j.recordActivity(debt)
	j.debts = append(j.debts, debt)
	return debt
}

func (j *testJournal) payDebt(debt *testDebt) (isClosed bool) {
	j.cycleCount++
	submissionID, amount := fmt.Sprintf("finder/%d/%d", j.cycleCount%2, j.cycleCount/2), debt.state.Settled+1
	debt.state.Settled += amount
	debt.state.IsClosed = amount == 2
	if debt.state.IsClosed {
		j.closed = append(j.closed, debt)
	}
	j.writer.AddLeg(&Leg{
		Payer: debt.debtor, Payee: debt.creditor, State: pb.LegClaimed, Secret: sha256.Sum256([]byte(submissionID)),
		Terms:       wire.Terms{SubmissionID: submissionID, Amount: amount, HopCount: 2, Ledgers: [8]uint8{1, 2}},
		Allocations: []Allocation{{Amount: amount, Obligation: debt.state}},
	})
	j.recordActivity(debt)
	debt.state.PreviousPaymentCursor = j.cursor
	debt.paymentCursors = append(debt.paymentCursors, j.cursor)
	debt.submissionIDs = append(debt.submissionIDs, submissionID)
	return debt.state.IsClosed
}

func (j *testJournal) captureView(filter ClosedFilter) *ClosedView {
	filter.Counterparty = NoAccount
	view := j.writer.CaptureClosedView(filter, 0, machine.NewestVersion)
	view.SetHistory(j.history.GetReader())
	return view
}

func listIDs(debts []*testDebt, isMatch func(*testDebt) bool) (ids []string) {
	for _, debt := range debts {
		if isMatch(debt) {
			ids = append(ids, debt.state.ID)
		}
	}
	return ids
}

func TestIndexesFindEveryItem(t *testing.T) {
	j := newTestJournal(t)
	for _, kind := range []byte{keyActivity, keyClaims} {
		keyCount := 0
		require.NoError(t, j.history.GetReader().Scan([]byte{kind}, []byte{kind + 1}, func(_, _ []byte) bool {
			keyCount++
			return true
		}))
		if keyCount == 0 || keyCount > j.cycleCount/500 {
			t.Errorf("index %c has key_count=%d for %d cycles, expected a few", kind, keyCount, j.cycleCount)
		}
	}
	t.Run("activity", j.checkActivity)
	t.Run("closed", j.checkClosedLists)
	t.Run("closed since", j.checkClosedSince)
	t.Run("items", j.checkItems)
}

func (j *testJournal) checkActivity(t *testing.T) {
	for _, account := range append(testAccounts, 7, NoAccount) {
		for _, afterCursor := range []uint64{0, 500, j.cursor - 3} {
			var actual []uint64
			err := j.captureView(ClosedFilter{Party: account}).
				VisitActivity(afterCursor, func(uint64) bool { return true },
					func(cursor uint64, _ []byte) (bool, error) {
						actual = append(actual, cursor)
						return true, nil
					})
			first, _ := slices.BinarySearch(j.activeCursors[account], afterCursor+1)
			if expected := j.activeCursors[account][first:]; err != nil || !slices.Equal(actual, expected) {
				t.Errorf("account=%d after_cursor=%d has %v with error=%v, expected %v",
					account, afterCursor, actual, err, expected)
			}
		}
	}
}

func (j *testJournal) checkClosedLists(t *testing.T) {
	const lastCursor = 1000
	filters := []ClosedFilter{{Party: NoAccount}, {Party: 1}, {Party: NoAccount, ID: j.closed[9].state.ID}}
	for _, filter := range filters {
		var actual []string
		var position Position
		for hasMore := true; hasMore; {
			pageEnd := len(actual) + 97
			hasMore = false
			hasRoom := func() bool {
				hasMore = len(actual) == pageEnd
				return !hasMore
			}
			addID := func(closed *pb.Obligation) { actual = append(actual, closed.Id) }
			require.NoError(t, j.captureView(filter).VisitClosed(&position, lastCursor, hasRoom, addID))
		}
		expected := listIDs(j.closed, func(debt *testDebt) bool {
			return debt.paymentCursors[1] <= lastCursor && debt.hasParty(filter.Party) &&
				(filter.ID == "" || filter.ID == debt.state.ID)
		})
		if !slices.Equal(actual, expected) || len(actual) == 0 {
			t.Errorf("filter=%+v lists %d obligations, expected %d in closing order",
				filter, len(actual), len(expected))
		}
	}
}

func (j *testJournal) checkClosedSince(t *testing.T) {
	const sinceCursor = 300
	first, last := j.debts[100].state.Sequence, j.debts[len(j.debts)-100].state.Sequence
	for _, party := range []uint32{NoAccount, 1} {
		var actual []string
		require.NoError(t, j.captureView(ClosedFilter{Party: party}).VisitClosedSince(sinceCursor, first, last,
			func(uint64) bool { return true }, func(closed *pb.Obligation) { actual = append(actual, closed.Id) }))
		expected := listIDs(j.debts, func(debt *testDebt) bool {
			return debt.state.IsClosed && debt.paymentCursors[1] > sinceCursor && debt.hasParty(party) &&
				first <= debt.state.Sequence && debt.state.Sequence <= last
		})
		if !slices.Equal(actual, expected) || last>>sequenceBlockBits <= bucketCount {
			t.Errorf("party=%d lists %d obligations up to sequence=%d, expected %d",
				party, len(actual), last, len(expected))
		}
	}
}

func (j *testJournal) checkItems(t *testing.T) {
	for _, debt := range j.closed {
		view, id := j.captureView(ClosedFilter{Party: NoAccount}), debt.state.ID
		if closed, err := view.FindClosedObligation(debt.paymentCursors[1], debt.debtor, id); closed.GetSettled() != 3 {
			t.Fatalf("id=%q is {%v} with error=%v, expected settled=3", id, closed, err)
		}
		payments, nextCursor, err := view.ListPayments(debt.paymentCursors[1], debt.debtor, id, 5)
		if err != nil || nextCursor != 0 || len(payments) != 2 {
			t.Fatalf("id=%q has payments=%v, next_cursor=%d and error=%v, expected 2 payments",
				id, payments, nextCursor, err)
		}
		for index, submissionID := range debt.submissionIDs {
			record, err := view.FindClaimedSubmission(submissionID, 0)
			require.NoError(t, err)
			claimed, payment := record.Swaps[0], payments[1-index]
			if claimed.Legs[0].Leg.Allocations[0].ObligationId != id || payment.SubmissionId != submissionID ||
				payment.CycleId != fmt.Sprintf("%x", claimed.Terms.Hashlock) || payment.Amount != int64(index+1) {
				t.Fatalf("submission_id=%q of id=%q has record={%v} and payment={%v}",
					submissionID, id, record, payment)
			}
		}
	}
	for _, unknown := range []string{"finder/2/1", "finder/1/99999999", "finder/1/01", "finder/", "client"} {
		if record, err := j.captureView(ClosedFilter{}).FindClaimedSubmission(unknown, 0); record != nil || err != nil {
			t.Errorf("submission_id=%q has record={%v} and error=%v, expected neither", unknown, record, err)
		}
	}
}

// writeTransfer returns a batch that opens the account of name and pays it.
func writeTransfer(writer *Writer, name string) []byte {
	history := memory.NewHistory()
	history.BeginEntry(1, 1, 0)
	writer.BeginEntry(history, 1, 1)
	writer.AddAccountOpened(name)
	writer.AddTransfer(&Transfer{Payer: 1, Payee: writer.names.GetCount() - 1})
	writer.FinishEntry(0, 0)
	return history.GetRecord(machine.StreamEvents, 1)
}

func TestNameCacheFollowsARestore(t *testing.T) {
	var writer *Writer
	queryCount := 0
	cache := NewNameCache(1, func(_ context.Context, encoded []byte) ([]byte, error) {
		queryCount++
		query := &pb.LedgerQuery{}
		require.NoError(t, query.UnmarshalVT(encoded))
		return pb.Encode(&pb.LedgerQueryResult{
			AccountNames: writer.names.ListNames(query.GetAccountNames().FirstNumber),
		}), nil
	})
	for index, payer := range []string{"alice", "carol"} {
		writer = NewWriter(1)
		writeTransfer(writer, payer)
		for _, payee := range []string{"bob", "dave"} {
			events, err := cache.BuildEvents(t.Context(), 1, writeTransfer(writer, payee))
			require.NoError(t, err)
			if actual := events.Events[0].GetTransfer(); actual.Payer != payer || actual.Payee != payee ||
				queryCount != index+1 {
				t.Errorf("transfer={%v} after %d queries, expected %s to %s after %d",
					actual, queryCount, payer, payee, index+1)
			}
		}
	}
}
