package ledger_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cervane/cervane/internal/settlement/ledger"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const pauseLeaseMS = 5_000

func (f *fixture) leasePause(leaseMS int64) {
	f.t.Helper()
	f.requireAccepted(&pb.SetPausedCommand{RequestId: f.newRequestID(), Paused: true, LeaseMs: &leaseMS})
}

func (f *fixture) expectPaused(expected bool) {
	f.t.Helper()
	if actual := f.ledger.GetStatus().Paused; actual != expected {
		f.t.Fatalf("at time_ms=%d the ledger has paused=%t, expected %t", f.timeMS, actual, expected)
	}
}

func TestLeasedPauseEndsAtLeaseOrOnRequest(t *testing.T) {
	f := newFixture(t)
	f.leasePause(pauseLeaseMS)
	f.restartLedger()
	f.advanceTo(startMS + pauseLeaseMS - 1)
	f.expectPaused(true)
	f.advanceTo(startMS + pauseLeaseMS)
	f.expectPaused(false)

	f.leasePause(pauseLeaseMS)
	f.leasePause(0)
	f.expectPaused(false)
}

func TestLeaseDoesNotEndOperatorPause(t *testing.T) {
	f := newFixture(t)
	f.leasePause(pauseLeaseMS)
	f.requireAccepted(&pb.SetPausedCommand{RequestId: "operator", Paused: true})
	f.leasePause(0)
	f.leasePause(pauseLeaseMS)
	f.advanceTo(startMS + pauseLeaseMS)
	f.expectPaused(true)
}

func TestLeasedPauseIsPermanentInAnotherCluster(t *testing.T) {
	f := newFixture(t)
	f.leasePause(pauseLeaseMS)
	var snapshot bytes.Buffer
	restored := ledger.New(ledger.Config{ID: 1, LedgerCount: ledgerCount, ClusterID: "restored"})
	if err := errors.Join(f.ledger.Snapshot()(&snapshot), restored.Restore(&snapshot)); err != nil {
		t.Fatal(err)
	}
	f.ledger = restored
	f.advanceTo(startMS + pauseLeaseMS)
	f.expectPaused(true)
}

func TestPauseRefusesInvalidLease(t *testing.T) {
	f := newFixture(t)
	for _, command := range []*pb.SetPausedCommand{
		{RequestId: "negative", Paused: true, LeaseMs: new(int64(-1))},
		{RequestId: "too long", Paused: true, LeaseMs: new(int64(1 << 62))},
		{RequestId: "not paused", LeaseMs: new(int64(pauseLeaseMS))},
	} {
		f.expectCode(command, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
	}
	f.expectPaused(false)
}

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
