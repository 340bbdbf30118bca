package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/test/knownissue"
)

// Without a loss report, the backup records only the first index of the earlier restore.
func TestKnownIssueRestoreWithAClockJustPastAnEarlierOneSkipsUndoneCursors(t *testing.T) {
	const entryCount = 1_000_000
	directory := t.TempDir()
	undoneCursor := restoreWithClock(t, directory, backupTime.Add(time.Hour)) + entryCount
	var err error
	if firstIndex := restoreWithClock(t, directory, backupTime.Add(time.Hour+time.Second)); firstIndex <= undoneCursor {
		err = fmt.Errorf("first_index=%d, expected more than the undone cursor=%d", firstIndex, undoneCursor)
	}
	knownissue.ExpectFailure(t, "expected more than the undone cursor", err)
}

// A margin for the second restore would put its log ahead of the clock, which is all that the third one has.
func TestRestoreOfAnotherBackupFollowsTwoRestoresWithRightClocks(t *testing.T) {
	directory := t.TempDir()
	restoreWithClock(t, directory, backupTime)
	undoneCursor := restoreWithClock(t, directory, backupTime.Add(time.Second))
	if firstIndex := restoreWithClock(t, t.TempDir(), backupTime.Add(30*time.Second)); firstIndex <= undoneCursor {
		t.Errorf("first_index=%d, expected more than the undone cursor=%d", firstIndex, undoneCursor)
	}
}
