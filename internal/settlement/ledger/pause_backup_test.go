package ledger_test

import (
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (f *fixture) leaseBackupPause(leaseMS int64) {
	f.t.Helper()
	f.requireAccepted(
		&pb.SetPausedCommand{RequestId: f.newRequestID(), Paused: true, LeaseMs: &leaseMS, ForBackup: true})
}

func TestBackupAndOperatorKeepSeparateLeases(t *testing.T) {
	type leaser = func(*fixture, int64)
	for name, holders := range map[string][2]leaser{
		"operator stays": {(*fixture).leasePause, (*fixture).leaseBackupPause},
		"backup stays":   {(*fixture).leaseBackupPause, (*fixture).leasePause},
	} {
		t.Run(name, func(t *testing.T) {
			f, leaseLong, leaseShort := newFixture(t), holders[0], holders[1]
			leaseShort(f, 1)
			leaseLong(f, pauseLeaseMS)
			leaseShort(f, 0)
			f.expectPaused(true)
			leaseShort(f, 1)
			f.restartLedger()
			f.advanceTo(startMS + pauseLeaseMS - 1)
			f.expectPaused(true)
			f.advanceTo(startMS + pauseLeaseMS)
			f.expectPaused(false)

			leaseLong(f, pauseLeaseMS)
			f.expectPaused(true)
			leaseLong(f, 0)
			f.expectPaused(false)
		})
	}
}
