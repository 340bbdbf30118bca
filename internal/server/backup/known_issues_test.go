package backup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/test/knownissue"
)

// See journal/decisions/continuous-backup.md.
func TestKnownIssueRestoreKeepsTheWritesOfAnIntactLedger(t *testing.T) {
	f := newFixture(t, 1)
	f.appendEntries(time.Second, ledger, shard)
	f.copyArchives()
	require.NoError(t, f.stores[0].SetAttached(shard, false))
	f.appendEntries(time.Hour, ledger)
	requireErrorText(t, f.copier.CopyArchives(t.Context()), "not attached to the log archive: "+shard)
	indexes, err := f.readLastIndexes(time.Time{})
	require.NoError(t, err)
	if indexes[0] != 20 {
		err = fmt.Errorf("the ledger is restored with last_indexes=%v, expected 20", indexes)
	}
	knownissue.ExpectFailure(t, "last_indexes=[10 10]", err)
}

// Neither the copier's setting nor the location records that the backup's own retention was longer than the copier's.
// See journal/bugs/backup/unchosen-retention.md.
func TestKnownIssueMountedBackupKeepsItsStatesUnderAClaimOfThePreviousRelease(t *testing.T) {
	f := newFixture(t, 1)
	f.claimRetention(longRetention)
	limit := f.appendEntries(time.Second, ledger, shard).Add(time.Minute)
	f.copyArchives()
	f.copyLaterStates()
	f.requireState(limit, 10, 10)
	// This gives the descriptor of release 0.5.0.
	f.claimRetention(0)
	f.restartCopier()
	f.copyLaterStates()
	_, err := f.readLastIndexes(limit)
	knownissue.ExpectFailure(t, "no consistent cut up to time=", err)
}
