package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/test/knownissue"
)

// A restored log refuses the cursors between the backup and its first index, and accepts any that it reaches later.
func TestKnownIssueRestoreWithSlowClockSkipsUndoneCursors(t *testing.T) {
	backup := &Backup{Manifest: Manifest{CapturedAt: time.Date(2027, time.January, 4, 0, 0, 0, 0, time.UTC)}}
	undoneCursor, err := backup.chooseFirstIndex(backup.CapturedAt.Add(time.Hour))
	require.NoError(t, err)
	// The backup is restored again later, on a machine whose clock is behind.
	firstIndex, refusal := backup.chooseFirstIndex(backup.CapturedAt.Add(time.Hour - time.Millisecond))
	if refusal == nil && firstIndex <= undoneCursor {
		err = fmt.Errorf("first_index=%d, expected more than the undone cursor=%d", firstIndex, undoneCursor)
	}
	knownissue.ExpectFailure(t, "expected more than the undone cursor", err)
}
