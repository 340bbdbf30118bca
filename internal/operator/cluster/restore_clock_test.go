package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/test/knownissue"
)

// restoreWithClock returns the first index of a restore in a new process.
func restoreWithClock(t *testing.T, backupDirectory string, now time.Time) uint64 {
	t.Helper()
	backup := &Backup{Manifest: Manifest{CapturedAt: backupTime}, directory: backupDirectory}
	require.NoError(t, backup.ReadUsedIndex(backupDirectory))
	firstIndex, err := backup.reserveFirstIndex(t.TempDir(), now)
	require.NoError(t, err)
	return firstIndex
}

var backupTime = time.Date(2027, time.January, 4, 0, 0, 0, 0, time.UTC)

// A restored log refuses the cursors between the backup and its first index, and accepts any that it reaches later.
func TestRestoreWithSlowClockSkipsUndoneCursors(t *testing.T) {
	const entryCount = 1e9
	directory := t.TempDir()
	undoneCursor := restoreWithClock(t, directory, backupTime.Add(time.Hour)) + entryCount
	for _, delay := range []time.Duration{time.Hour - time.Millisecond, time.Hour, 2 * time.Hour} {
		firstIndex := restoreWithClock(t, directory, backupTime.Add(delay))
		if firstIndex <= undoneCursor {
			t.Errorf("delay=%s: first_index=%d, expected more than cursor=%d", delay, firstIndex, undoneCursor)
		}
		undoneCursor = firstIndex + entryCount
	}
}

func TestRestoreFollowsRightClockAndBackupOfFastOne(t *testing.T) {
	directory := t.TempDir()
	for _, now := range []time.Time{backupTime, backupTime.Add(time.Second)} {
		if actual, expected := restoreWithClock(t, directory, now), storage.ConvertTimeToCursor(now); actual != expected {
			t.Errorf("time=%s: first_index=%d, expected %d", now, actual, expected)
		}
	}
	cursor := storage.ConvertTimeToCursor(backupTime.AddDate(1, 0, 0))
	backup := &Backup{Manifest: Manifest{CapturedAt: backupTime, Groups: []GroupSnapshot{{Cursor: cursor}}}}
	if firstIndex, err := backup.chooseFirstIndex(backupTime); err != nil || firstIndex <= cursor {
		t.Errorf("chooseFirstIndex = %d, %v; expected more than the backup's cursor=%d", firstIndex, err, cursor)
	}
	if firstIndex, err := backup.chooseFirstIndex(backupTime.AddDate(20, 0, 0)); err == nil {
		t.Errorf("first_index=%d does not fit a partial cursor, expected an error", firstIndex)
	}
}

func TestKnownIssueRestoreOfSeparateCopyWithSlowClockSkipsUndoneCursors(t *testing.T) {
	undoneCursor := restoreWithClock(t, t.TempDir(), backupTime.Add(time.Hour))
	// Another copy of the backup is restored later, without a loss report, on a machine whose clock is behind.
	var err error
	if firstIndex := restoreWithClock(t, t.TempDir(), backupTime.Add(time.Minute)); firstIndex <= undoneCursor {
		err = fmt.Errorf("first_index=%d, expected more than the undone cursor=%d", firstIndex, undoneCursor)
	}
	knownissue.ExpectFailure(t, "expected more than the undone cursor", err)
}
