package longtest

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
)

func TestSlotIsAwaitedUntilItsRelease(t *testing.T) {
	const slotCount = 2
	directory := t.TempDir()
	var releases []func()
	for range slotCount {
		release, err := waitForSlot(directory, slotCount)
		require.NoError(t, err)
		releases = append(releases, release)
	}
	defer releases[0]()
	acquired := make(chan error)
	go func() {
		_, err := waitForSlot(directory, slotCount)
		acquired <- err
	}()
	select {
	case err := <-acquired:
		t.Fatalf("waitForSlot = %v with every slot held, expected it to wait", err)
	case <-time.After(4 * pollInterval):
	}
	releases[1]()
	require.NoError(t, <-acquired)
}
