package node

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/replica/core"
)

func TestWitnessFileKeepsTheLastReplyOfItsOwnCluster(t *testing.T) {
	directory, logger := filepath.Join(t.TempDir(), "data"), slog.New(slog.DiscardHandler)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	// Each call is one run of a node.
	saveCommits := func(group string, commits ...core.CommitBound) {
		file := loadWitnessFile(directory, "first", logger)
		for _, committed := range commits {
			file.observeCommit(group, committed)
		}
		require.NoError(t, file.savePeriodically(ctx))
	}
	saveCommits("ledger-1", core.CommitBound{TimeMS: 900, Term: 2}, core.CommitBound{TimeMS: 500, Term: 7},
		core.CommitBound{TimeMS: 600, Term: 7}, core.CommitBound{TimeMS: 950, Term: 6})
	saveCommits("ledger-2", core.CommitBound{TimeMS: 100, Term: 1})
	saveCommits("ledger-3", core.CommitBound{TimeMS: 100})

	loaded := loadWitnessFile(directory, "first", logger).loaded
	if commit := loaded["ledger-1"]; commit.GetTerm() != 7 || commit.GetTimeMs() != 600 || len(loaded) != 2 {
		t.Errorf("loaded = %v, expected term=7 and time_ms=600 for ledger-1, and one commit for ledger-2", loaded)
	}
	if loaded = loadWitnessFile(directory, "second", logger).loaded; len(loaded) != 0 {
		t.Errorf("loaded = %v in another cluster, expected nothing", loaded)
	}

	path := filepath.Join(directory, witnessFileName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset := range content {
		content[offset] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
		if loaded = loadWitnessFile(directory, "first", logger).loaded; len(loaded) != 0 {
			t.Errorf("loaded = %v with a flipped bit at offset=%d, expected nothing", loaded, offset)
		}
		content[offset] ^= 1
	}
}
