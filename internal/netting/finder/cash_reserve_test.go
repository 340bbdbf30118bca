package finder_test

import (
	"testing"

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
