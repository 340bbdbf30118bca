package finder_test

import (
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/netting/finder"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (f *fixture) expectUnknownChain(id string, expectedLedger uint32) {
	f.t.Helper()
	if actual := f.explainObligation(1, id); actual.GetCause() != pb.OpenCause_OPEN_CAUSE_LEDGER_UNAVAILABLE ||
		actual.BlockingLedger != expectedLedger || actual.HopCount != 0 {
		f.t.Errorf("Explain = %v, expected LEDGER_UNAVAILABLE with blocking_ledger=%d and hop_count=0",
			actual, expectedLedger)
	}
}

func TestExplainDeniesNoCycleWhileALedgerIsNotLoaded(t *testing.T) {
	f := newFixture(t, newConfig())
	id := f.postObligation(1, "a", "b", 10)
	f.postObligation(2, "b", "a", 10)
	f.finder = finder.New(f.config)
	for _, ledgerID := range []uint32{1, 3} {
		answer := f.queryLedger(ledgerID, finder.EncodeOpenStateQuery())
		_, err := f.finder.NewDecoder(ledgerID).DecodeOpenState(answer, f.finder.Apply)
		require.NoError(t, err)
	}
	f.finder.SetActive(true)
	f.planCycles()
	f.expectUnknownChain(id, 2)
}

func TestExplainDeniesACycleOnlyIfItHearsEveryLedgerOfTheCurrency(t *testing.T) {
	config := newConfig()
	config.Ledgers[1].Currency = "EUR"
	f := newFixture(t, config)
	id := f.postObligation(1, "a", "b", 10)
	f.runUntilIdle()
	f.finder.SetLedgerReachable(2, false)
	if actual := f.explainObligation(1, id); actual.GetCause() != pb.OpenCause_OPEN_CAUSE_NO_CYCLE {
		t.Errorf("Explain = %v without the ledger of another currency, expected NO_CYCLE", actual)
	}
	f.finder.SetLedgerReachable(3, false)
	f.postObligation(3, "b", "a", 10)
	f.expectUnknownChain(id, 3)
}
