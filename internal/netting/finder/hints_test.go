package finder_test

import (
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
)

// deliverHint tells the finder that the entry at cursor of ledger 1 will post a debt of 30 from a to b.
func (f *fixture) deliverHint(cursor uint64) {
	data := wire.AppendPostHint(nil, wire.PostHint{Debtor: "a", Creditor: "b", Amount: 30})
	require.NoError(f.t, f.ledgers[0].decoder.DecodeHint(machine.Hint{Cursor: cursor, Data: data}, f.finder.Apply))
}

func TestCycleStartsBeforeItsHintedPostCommits(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newConfig())
	f.postObligation(1, "b", "a", 100)
	f.runUntilIdle()
	f.deliverHint(f.ledgers[0].index + 1)
	f.runStep()
	f.expectQueued(30)
	f.postObligation(1, "a", "b", 30)
	f.expectCleared(60)
	if f.refusedCount != 0 {
		t.Errorf("refused_count=%d, expected 0", f.refusedCount)
	}
}

func TestViewCountsEachPostOnceWhateverItsHint(t *testing.T) {
	t.Parallel()
	post := func(f *fixture) { f.postObligation(1, "a", "b", 30) }
	testCases := map[string]struct {
		// run starts before the entry at cursor.
		run           func(f *fixture, cursor uint64)
		expectedCount int64
	}{
		"hint after its record": {func(f *fixture, cursor uint64) {
			post(f)
			f.runStep()
			f.deliverHint(cursor)
		}, 1},
		"entry of another leader": {func(f *fixture, cursor uint64) {
			f.deliverHint(cursor)
			f.depositFunds(1, "c", 1)
		}, 0},
		"end of the stream": {func(f *fixture, cursor uint64) {
			f.deliverHint(cursor)
			f.ledgers[0].decoder.RetractHints(f.finder.Apply)
		}, 0},
		"commit after the end of the stream": {func(f *fixture, cursor uint64) {
			f.deliverHint(cursor)
			f.ledgers[0].decoder.RetractHints(f.finder.Apply)
			post(f)
		}, 1},
		"equal post without a hint": {func(f *fixture, cursor uint64) {
			f.deliverHint(cursor + 1)
			post(f)
			post(f)
		}, 2},
		"one of two equal hints": {func(f *fixture, cursor uint64) {
			f.deliverHint(cursor)
			f.deliverHint(cursor + 1)
			post(f)
			f.depositFunds(1, "c", 1)
		}, 1},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, newConfig())
			f.depositFunds(1, "a", 100)
			f.runUntilIdle()
			testCase.run(f, f.ledgers[0].index+1)
			f.postFunded(2, "b", "a", 100)
			f.expectCleared(2 * 30 * testCase.expectedCount)
			if f.refusedCount != 0 {
				t.Errorf("refused_count=%d, expected 0", f.refusedCount)
			}
		})
	}
}
