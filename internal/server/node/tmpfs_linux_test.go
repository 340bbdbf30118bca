package node

import (
	"log/slog"
	"testing"
)

func TestVotingRecordIsKeptOnlyOnATmpfs(t *testing.T) {
	// Unlike a temporary directory, /proc is never a tmpfs.
	for path, expected := range map[string]string{"/dev/shm/record": "/dev/shm/record", "/proc/record": ""} {
		if actual := selectRecordPath(path, slog.New(slog.DiscardHandler)); actual != expected {
			t.Errorf("selectRecordPath(%q) = %q, expected %q", path, actual, expected)
		}
	}
}
