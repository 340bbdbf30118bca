package finder_test

import (
	"testing"

	"github.com/cervane/cervane/internal/netting/advice"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (f *fixture) reserveCash(ledgerID uint32, participant string, amount int64) {
	change := &pb.UpdateSettingsCommand{RequestId: f.newID(), Participant: participant, Settings: &pb.AccountSettings{CashReserve: &amount}}
	f.executeWrite(ledgerID, participant, &pb.LedgerCommand{Kind: &pb.LedgerCommand_UpdateSettings{UpdateSettings: change}})
}

func TestCyclesLeaveTheCashReserveAndFollowItsRelease(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		f := newFixture(t, newConfig())
		f.reserveCash(1, "alice", 1024)
		f.postFunded(1, "alice", "bob", 1024)
		f.postFunded(2, "bob", "alice", 1024)
		for _, step := range []struct{ reserve, expectedCleared int64 }{{1024, 0}, {768, 512}, {0, 2048}} {
			f.reserveCash(1, "alice", step.reserve)
			if isRestarted {
				f.restartFinder()
			}
			f.expectCleared(step.expectedCleared)
		}
		if f.refusedCount != 0 {
			t.Errorf("isRestarted=%t: refusedCount=%d, expected 0", isRestarted, f.refusedCount)
		}
	}
}

func TestAdviceAndShortfallFillTheCashReserve(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newConfig())
	f.reserveCash(1, "alice", 1000)
	id := f.postObligation(1, "alice", "bob", 500)
	f.postFunded(2, "bob", "alice", 500)
	expected := advice.Option{Ledger: 0, Deposit: 1500, Cleared: 500, Estimated: 500}
	f.expectOptions("alice", expected)
	if shortfall := f.explainObligation(1, id).Shortfall; shortfall != expected.Deposit {
		t.Errorf("the explanation has shortfall=%d, expected %d", shortfall, expected.Deposit)
	}
	if cleared := f.followOption("alice", expected); cleared != expected.Cleared {
		t.Errorf("the deposit has cleared %d, expected %d", cleared, expected.Cleared)
	}
}
