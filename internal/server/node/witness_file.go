package node

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	witnessFileName = "witness"
	// witnessSaveInterval bounds the age of the commits that a crash of the node forgets.
	witnessSaveInterval = time.Second
)

var witnessFormat = disk.Format{Name: "cervane-witness", Version: 1}

// witnessFile keeps, by group, the commit of the last reply across restarts. A failure of the file is only logged,
// because it removes evidence and never adds any.
type witnessFile struct {
	directory string
	clusterID string
	logger    *slog.Logger
	// loaded is the content at the node's start. Later replies may be from a group that has lost those commits.
	loaded map[string]*pb.SavedCommit

	mutex   sync.Mutex
	latest  map[string]*pb.SavedCommit
	isDirty bool
}

func loadWitnessFile(dataDirectory, clusterID string, logger *slog.Logger) *witnessFile {
	f := &witnessFile{
		directory: dataDirectory, clusterID: clusterID, logger: logger, latest: map[string]*pb.SavedCommit{},
	}
	stored := &pb.StoredWitnessCommits{}
	_, err := disk.Directory{FS: vfs.Default, Path: dataDirectory}.ReadMessage(witnessFileName, witnessFormat, stored)
	if err != nil {
		logger.Warn("cannot read the witnessed commits", "error", err)
	} else if stored.ClusterId == clusterID {
		f.loaded = stored.Commits
		maps.Copy(f.latest, f.loaded)
	}
	return f
}

// observeCommit ignores a bound without a term, which no accepted loss would supersede.
func (f *witnessFile) observeCommit(group string, committed core.CommitBound) {
	if committed.Term == 0 {
		return
	}
	observed := &pb.SavedCommit{Term: committed.Term, TimeMs: committed.TimeMS}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if core.SelectLaterCommit(f.latest[group], observed) == observed {
		f.latest[group], f.isDirty = observed, true
	}
}

// savePeriodically saves once more when ctx ends.
func (f *witnessFile) savePeriodically(ctx context.Context) error {
	for isRunning, hasFailed := true, false; isRunning; {
		isRunning = wait.SleepUntilMultiple(ctx, witnessSaveInterval)
		f.mutex.Lock()
		isDue, commits := f.isDirty || hasFailed, maps.Clone(f.latest)
		f.isDirty = false
		f.mutex.Unlock()
		if !isDue {
			continue
		}
		err := f.writeCommits(commits)
		if err != nil && !hasFailed {
			f.logger.Warn("cannot save the witnessed commits", "data_directory", f.directory, "error", err)
		}
		hasFailed = err != nil
	}
	return nil
}

func (f *witnessFile) writeCommits(commits map[string]*pb.SavedCommit) error {
	directory, err := disk.CreateDirectory(vfs.Default, f.directory)
	if err != nil {
		return err
	}
	stored := &pb.StoredWitnessCommits{ClusterId: f.clusterID, Commits: commits}
	return directory.WriteMessage(witnessFileName, witnessFormat, stored)
}
