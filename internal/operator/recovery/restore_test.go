package recovery

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/test/knownissue"
)

var backupTime = time.Date(2027, time.January, 4, 0, 0, 0, 0, time.UTC)

func createEmptyBackup(t *testing.T) *Backup {
	objects, err := objectstore.Open(objectstore.Location{Address: t.TempDir()})
	require.NoError(t, err)
	return &Backup{objects: objects}
}

// A restored log refuses the cursors between the backup and its first index, and accepts any that it reaches later.
func TestRestoreWithSlowClockSkipsUndoneCursors(t *testing.T) {
	t.Parallel()
	const entryCount = 1e9
	backup, undoneCursor := createEmptyBackup(t), uint64(0)
	for _, delay := range []time.Duration{time.Hour, time.Hour - time.Millisecond, time.Hour, 2 * time.Hour} {
		firstIndex, err := backup.reserveFirstIndex(t.Context(), backupTime, 0, backupTime.Add(delay))
		if err != nil || firstIndex <= undoneCursor {
			t.Errorf("delay=%s: first_index=%d and error=%v, expected more than cursor=%d", delay, firstIndex, err, undoneCursor)
		}
		undoneCursor = firstIndex + entryCount
	}
}

func TestRestoreFollowsRightClockAndBackupOfFastOne(t *testing.T) {
	t.Parallel()
	backup := createEmptyBackup(t)
	for _, now := range []time.Time{backupTime, backupTime.Add(time.Second)} {
		if actual, err := backup.reserveFirstIndex(t.Context(), backupTime, 0, now); err != nil || actual != storage.ConvertTimeToCursor(now) {
			t.Errorf("time=%s: first_index=%d and error=%v, expected %d", now, actual, err, storage.ConvertTimeToCursor(now))
		}
	}
	cursor := storage.ConvertTimeToCursor(backupTime.AddDate(1, 0, 0))
	if firstIndex, err := backup.reserveFirstIndex(t.Context(), backupTime, cursor, backupTime); err != nil || firstIndex <= cursor {
		t.Errorf("first_index=%d and error=%v, expected more than the backup's cursor=%d", firstIndex, err, cursor)
	}
	for _, now := range []time.Time{backupTime.AddDate(20, 0, 0), backupTime.Add(-time.Hour)} {
		if firstIndex, err := backup.reserveFirstIndex(t.Context(), backupTime, 0, now); err == nil {
			t.Errorf("time=%s: first_index=%d, expected an error", now, firstIndex)
		}
	}
}

func TestDamagedIndexRecordPreventsNoRestore(t *testing.T) {
	t.Parallel()
	backup := createEmptyBackup(t)
	require.NoError(t, backup.objects.PutObject(t.Context(), cluster.UsedIndexFileName, []byte(`{"use`)))
	earlierIndex, err := backup.reserveFirstIndex(t.Context(), backupTime, 0, backupTime.Add(time.Hour))
	require.NoError(t, err)
	if firstIndex, err := backup.reserveFirstIndex(t.Context(), backupTime, 0, backupTime); err != nil || firstIndex <= earlierIndex {
		t.Errorf("first_index=%d and error=%v, expected more than the recorded %d", firstIndex, err, earlierIndex)
	}
}

// Only first_index refuses the undone cursor of a client that sends no cluster_id.
func TestKnownIssueSecondRestoreRefusesAnUndoneCursorWithoutAClusterID(t *testing.T) {
	t.Parallel()
	const entryCount = 1_000_000
	for name, testCase := range map[string]struct {
		isSameCopy  bool
		secondDelay time.Duration
	}{
		"another copy on a slow clock":         {secondDelay: time.Minute},
		"clock just after the first restore's": {isSameCopy: true, secondDelay: time.Hour + time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			backup := createEmptyBackup(t)
			earlierIndex, err := backup.reserveFirstIndex(t.Context(), backupTime, 0, backupTime.Add(time.Hour))
			require.NoError(t, err)
			if !testCase.isSameCopy {
				backup = createEmptyBackup(t)
			}
			firstIndex, err := backup.reserveFirstIndex(t.Context(), backupTime, 0, backupTime.Add(testCase.secondDelay))
			require.NoError(t, err)
			if undoneCursor := earlierIndex + entryCount; firstIndex <= undoneCursor {
				err = fmt.Errorf("first_index=%d, expected more than the undone cursor=%d", firstIndex, undoneCursor)
			}
			knownissue.ExpectFailure(t, "expected more than the undone cursor", err)
		})
	}
}
