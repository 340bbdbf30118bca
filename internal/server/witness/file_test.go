package witness

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestWitnessFileKeepsTheLastReplyOfItsOwnCluster(t *testing.T) {
	directory, logger := filepath.Join(t.TempDir(), "data"), slog.New(slog.DiscardHandler)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	// Each call is one run of a node.
	saveCommits := func(group string, commits ...core.CommitBound) {
		file := loadCommitFile(directory, "", "first", logger)
		for _, committed := range commits {
			file.observeCommit(group, committed)
		}
		require.NoError(t, file.savePeriodically(ctx))
	}
	saveCommits("ledger-1", core.CommitBound{TimeMS: 900, Term: 2}, core.CommitBound{TimeMS: 500, Term: 7},
		core.CommitBound{TimeMS: 600, Term: 7}, core.CommitBound{TimeMS: 950, Term: 6})
	saveCommits("ledger-2", core.CommitBound{TimeMS: 100, Term: 1})
	saveCommits("ledger-3", core.CommitBound{TimeMS: 100})

	loaded := loadCommitFile(directory, "", "first", logger).loaded
	if commit := loaded["ledger-1"]; commit.GetTerm() != 7 || commit.GetTimeMs() != 600 || len(loaded) != 2 {
		t.Errorf("loaded = %v, expected term=7 and time_ms=600 for ledger-1, and one commit for ledger-2", loaded)
	}
	if loaded = loadCommitFile(directory, "", "second", logger).loaded; len(loaded) != 0 {
		t.Errorf("loaded = %v in another cluster, expected nothing", loaded)
	}

	path := filepath.Join(directory, FileName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset := range content {
		content[offset] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
		if loaded = loadCommitFile(directory, "", "first", logger).loaded; len(loaded) != 0 {
			t.Errorf("loaded = %v with a flipped bit at offset=%d, expected nothing", loaded, offset)
		}
		content[offset] ^= 1
	}
}

func TestWitnessFileKeepsTheLastReplyAcrossACrash(t *testing.T) {
	const group, lastTerm = "ledger-1", 2 * maxWitnessedTermCount
	directory, memoryPath, logger := t.TempDir(), filepath.Join(t.TempDir(), "memory"), slog.New(slog.DiscardHandler)
	crashed := loadCommitFile(directory, memoryPath, "first", logger)
	for term := uint64(1); term <= lastTerm; term++ {
		crashed.observeTerm(group, term, 100+term)
		crashed.observeTerm(group, term, 100+term)
		crashed.observeCommit(group, core.CommitBound{TimeMS: 1 << 40, Term: term})
	}
	// The last payload is shorter than the one before it.
	crashed.observeCommit(group, core.CommitBound{TimeMS: 1, Term: lastTerm + 1})

	for _, other := range []*commitFile{
		loadCommitFile(t.TempDir(), memoryPath, "first", logger), loadCommitFile(directory, memoryPath, "second", logger),
	} {
		if len(other.loaded) != 0 || len(other.listTerms(group)) != 0 {
			t.Errorf("latest = %v in another directory or cluster, expected no commit or term", other.latest)
		}
	}

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	// The first run follows the crash, and the second a stop.
	for runIndex := range int64(2) {
		file := loadCommitFile(directory, memoryPath, "first", logger)
		terms := file.listTerms(group)
		if file.loaded[group].GetTerm() != lastTerm+1 || len(terms) != maxWitnessedTermCount || terms[len(terms)-1].TermId != 100+lastTerm {
			t.Fatalf("run_index=%d: latest = %v, expected term=%d and the last %d term IDs", runIndex, file.latest, lastTerm+1, maxWitnessedTermCount)
		}
		file.observeCommit("ledger-2", core.CommitBound{TimeMS: runIndex, Term: 1})
		require.NoError(t, file.savePeriodically(ctx))
		if _, err := os.Stat(memoryPath); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("Stat(%q) = %v after a stop, expected ErrNotExist", memoryPath, err)
		}
	}
}

func TestMergedReportHasTheLastTimeOfEachWitnessedTerm(t *testing.T) {
	const group = "ledger-1"
	file := loadCommitFile(t.TempDir(), "", "first", slog.New(slog.DiscardHandler))
	// A rolled-back group with a slow clock has used term 5 again.
	expected := &pb.WitnessReport{Terms: []*pb.WitnessedTerm{
		{Term: 5, TermId: 1, LastTimeMs: 900}, {Term: 5, TermId: 3, LastTimeMs: 200}, {Term: 6, TermId: 5, LastTimeMs: 300},
	}}
	for _, term := range expected.Terms {
		for _, ageMS := range []int64{20, 0, 10} {
			file.observeTerm(group, term.Term, term.TermId)
			file.observeCommit(group, core.CommitBound{Term: term.Term, TimeMS: term.LastTimeMs - ageMS})
		}
	}
	reports := &reportCollector{cluster: &config.Cluster{}}
	reports.addReport(config.NodeID{}, &pb.WitnessReport{Terms: file.listTerms(group)})
	reports.addReport(config.NodeID{}, &pb.WitnessReport{})
	if actual := (&pb.WitnessReport{Terms: reports.mergeReports().Terms}); !proto.Equal(actual, expected) {
		t.Errorf("merged terms = %v, expected %v", actual, expected)
	}
}

func TestLoggedCommitsHideNoEarlierOne(t *testing.T) {
	const group, restartTimeMS = "ledger-1", 11_000
	file := loadCommitFile(t.TempDir(), "", "first", slog.New(slog.DiscardHandler))
	lost := &pb.SavedCommit{Term: 5, TimeMs: 10_000, Index: 90}
	for _, commit := range []*pb.SavedCommit{lost, {Term: 6, TimeMs: restartTimeMS, Index: 50}, {Term: 6, TimeMs: 12_000, Index: 60}} {
		file.loadCommits([]*pb.GroupCommit{{Group: group, Commit: commit}})
	}
	if actual := file.findReplacedCommit(group, restartTimeMS); !proto.Equal(actual, lost) {
		t.Errorf("replaced_commit={%v}, expected {%v}", actual, lost)
	}
}

func TestReplacedCommitOutlastsACrashAndAStop(t *testing.T) {
	const group, restartTimeMS = "ledger-1", 100_000
	lost := &pb.SavedCommit{Term: 50, TimeMs: 90_000, Index: 90}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	// The group's next term is higher, or is used again.
	for _, nextTerm := range []uint64{lost.Term + 1, lost.Term} {
		directory, memoryPath, logger := t.TempDir(), filepath.Join(t.TempDir(), "memory"), slog.New(slog.DiscardHandler)
		file := loadCommitFile(directory, memoryPath, "first", logger)
		var commits []*pb.SavedCommit
		for term := range lost.Term - 1 {
			commits = append(commits, &pb.SavedCommit{Term: term + 1, TimeMs: int64(term+1) * 1000, Index: term + 1})
		}
		for _, commit := range append(commits, lost, &pb.SavedCommit{Term: nextTerm, TimeMs: restartTimeMS, Index: 60}) {
			file.loadCommits([]*pb.GroupCommit{{Group: group, Commit: commit}})
		}
		for _, event := range []string{"crash", "stop"} {
			file = loadCommitFile(directory, memoryPath, "first", logger)
			actual, count := file.findReplacedCommit(group, restartTimeMS), len(file.latest.ReplacedCommits)
			if !proto.Equal(actual, lost) || count != maxStoredReplacedCount {
				t.Errorf("next_term=%d: replaced_commit={%v} of count=%d after a %s, expected {%v} of %d", nextTerm, actual, count, event, lost, maxStoredReplacedCount)
			}
			require.NoError(t, file.savePeriodically(ctx))
		}
	}
}
