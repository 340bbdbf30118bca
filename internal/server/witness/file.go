package witness

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// FileName is that of the saved commits, in a node's data directory.
	FileName = "witness"
	// saveInterval bounds the age of the commits that a crash of the node's machine forgets.
	saveInterval = time.Second
	// maxWitnessedTermCount bounds the terms of one group, which asks a late witness each second.
	maxWitnessedTermCount = 8
	// maxStoredReplacedCount bounds the replaced commits of one group in the file, which is written at each change.
	maxStoredReplacedCount = 4
)

var fileFormat = disk.Format{Name: "cervane-witness", Version: 1}

// commitFile keeps, by group, the commit of the last reply and the last terms across restarts. A failure of the file
// is only logged, because it removes evidence and never adds any.
type commitFile struct {
	directory string
	logger    *slog.Logger
	// recordingSinceMS is the wall time of the first start whose commits the file still has, and inMemorySinceMS that of
	// the first whose commits have stayed in memory.
	recordingSinceMS, inMemorySinceMS int64
	keepsMemoryFile                   bool

	mutex sync.Mutex
	// loaded is the content at the node's start, and what the node's log has added. Later replies may be from a group that
	// has lost those commits.
	loaded map[string]*pb.SavedCommit
	// replaced holds the earlier values of loaded, because the log's later commits may be from such a group too.
	replaced map[string]timeHistory
	// The values of the maps in latest are never modified, only replaced.
	latest  *pb.StoredWitnessCommits
	isDirty bool
	// memory receives each change at once, unless its Path is empty.
	memory          replica.MemoryFile
	hasMemoryFailed bool
}

// loadCommitFile merges the file in dataDirectory with the one at memoryPath, which may be empty.
func loadCommitFile(dataDirectory, memoryPath, clusterID string, logger *slog.Logger) *commitFile {
	f := &commitFile{
		directory: dataDirectory, logger: logger, memory: replica.MemoryFile{Path: memoryPath, Directory: dataDirectory},
		replaced: map[string]timeHistory{},
		latest: &pb.StoredWitnessCommits{
			ClusterId: clusterID, Commits: map[string]*pb.SavedCommit{}, Terms: map[string]*pb.WitnessedTerms{},
		},
	}
	onDisk, inMemory := &pb.StoredWitnessCommits{}, &pb.StoredWitnessCommits{}
	_, err := disk.Directory{FS: vfs.Default, Path: dataDirectory}.ReadMessage(FileName, fileFormat, onDisk)
	f.mergeStored(onDisk, err)
	f.mergeStored(inMemory, inMemory.UnmarshalVT(f.memory.ReadPayload()))
	for _, replaced := range f.latest.ReplacedCommits {
		f.addReplacedCommit(replaced.Group, replaced.Commit)
	}
	f.loaded, f.isDirty = maps.Clone(f.latest.Commits), inMemory.ClusterId == clusterID
	if f.latest.RecordingSinceMs == 0 {
		f.latest.RecordingSinceMs, f.isDirty = time.Now().UnixMilli(), true
	}
	if f.latest.InMemorySinceMs = inMemory.InMemorySinceMs; inMemory.ClusterId != clusterID || inMemory.InMemorySinceMs == 0 {
		f.latest.InMemorySinceMs = time.Now().UnixMilli()
	}
	f.recordingSinceMS, f.inMemorySinceMS = f.latest.RecordingSinceMs, f.latest.InMemorySinceMs
	return f
}

func (f *commitFile) getLoadedCommit(group string) *pb.SavedCommit {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.loaded[group]
}

// findReplacedCommit returns the last commit of group before beforeMS that loadCommits has replaced, or nil.
func (f *commitFile) findReplacedCommit(group string, beforeMS int64) *pb.SavedCommit {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	history := f.replaced[group]
	return history.findEarlierTime(beforeMS, 0).commit
}

func (f *commitFile) listCommits() []*pb.GroupCommit {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	commits := make([]*pb.GroupCommit, 0, len(f.latest.Commits))
	for group, commit := range f.latest.Commits {
		commits = append(commits, &pb.GroupCommit{Group: group, Commit: commit})
	}
	return commits
}

// loadCommits takes another node's result of listCommits. Like those of a file, the commits may precede an accepted loss.
func (f *commitFile) loadCommits(commits []*pb.GroupCommit) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isChanged := false
	for _, logged := range commits {
		if known := f.latest.Commits[logged.Group]; core.SelectLaterCommit(known, logged.Commit) != known {
			group := strings.Clone(logged.Group)
			replaced := f.loaded[group]
			f.addReplacedCommit(group, replaced)
			// A commit that does not continue the replaced one may follow its loss.
			if replaced != nil && (replaced.Term != logged.Commit.Term || replaced.Index >= logged.Commit.Index) {
				f.storeReplacedCommit(group, replaced)
			}
			f.latest.Commits[group], f.loaded[group], isChanged = logged.Commit, logged.Commit, true
		}
	}
	if isChanged {
		f.recordChange()
	}
}

func (f *commitFile) addReplacedCommit(group string, commit *pb.SavedCommit) {
	history := f.replaced[group]
	history.addTime(witnessedTime{timeMS: commit.GetTimeMs(), commit: commit})
	f.replaced[group] = history
}

// storeReplacedCommit keeps commit across restarts. The caller holds f.mutex.
func (f *commitFile) storeReplacedCommit(group string, commit *pb.SavedCommit) {
	stored := append(f.latest.ReplacedCommits, &pb.GroupCommit{Group: group, Commit: commit})
	count := 0
	for index, kept := range slices.Backward(stored) {
		if kept.Group == group {
			if count++; count > maxStoredReplacedCount {
				stored = slices.Delete(stored, index, index+1)
			}
		}
	}
	f.latest.ReplacedCommits = stored
}

func (f *commitFile) mergeStored(stored *pb.StoredWitnessCommits, readErr error) {
	if readErr != nil {
		f.logger.Warn("cannot read the witnessed commits", "error", readErr)
	}
	if readErr != nil || stored.ClusterId != f.latest.ClusterId {
		return
	}
	for group, commit := range stored.Commits {
		f.latest.Commits[group] = core.SelectLaterCommit(f.latest.Commits[group], commit)
	}
	maps.Copy(f.latest.Terms, stored.Terms)
	if len(stored.ReplacedCommits) > 0 {
		f.latest.ReplacedCommits = stored.ReplacedCommits
	}
	f.latest.RecordingSinceMs = max(f.latest.RecordingSinceMs, stored.RecordingSinceMs)
}

// observeCommit ignores a bound without a term, which no accepted loss would supersede.
func (f *commitFile) observeCommit(group string, committed core.CommitBound) {
	if committed.Term == 0 {
		return
	}
	observed := &pb.SavedCommit{Term: committed.Term, TimeMs: committed.TimeMS, Index: committed.Index}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.latest.Commits[group] = core.SelectLaterCommit(f.latest.Commits[group], observed)
	if isExtended := f.extendTerm(group, committed); isExtended || f.latest.Commits[group] == observed {
		f.recordChange()
	}
}

// extendTerm raises the last time and index of the most recent use of committed.Term. The caller holds f.mutex.
func (f *commitFile) extendTerm(group string, committed core.CommitBound) (isExtended bool) {
	terms := f.latest.Terms[group].GetTerms()
	for index, known := range slices.Backward(terms) {
		if known.Term != committed.Term {
			continue
		}
		if committed.TimeMS <= known.LastTimeMs && committed.Index <= known.LastIndex {
			return false
		}
		terms = slices.Clone(terms)
		terms[index] = &pb.WitnessedTerm{
			Term: known.Term, TermId: known.TermId,
			LastTimeMs: max(committed.TimeMS, known.LastTimeMs), LastIndex: max(committed.Index, known.LastIndex),
		}
		f.latest.Terms[group] = &pb.WitnessedTerms{Terms: terms}
		return true
	}
	return false
}

func (f *commitFile) observeTerm(group string, term, termID uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	terms := f.latest.Terms[group].GetTerms()
	if slices.ContainsFunc(terms, func(known *pb.WitnessedTerm) bool { return known.TermId == termID }) {
		return
	}
	kept := slices.Clone(terms[max(len(terms)+1-maxWitnessedTermCount, 0):])
	f.latest.Terms[group] = &pb.WitnessedTerms{Terms: append(kept, &pb.WitnessedTerm{Term: term, TermId: termID})}
	f.recordChange()
}

func (f *commitFile) listTerms(group string) []*pb.WitnessedTerm {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.latest.Terms[group].GetTerms()
}

// recordChange writes f.latest to f.memory. The caller holds f.mutex.
func (f *commitFile) recordChange() {
	if f.isDirty = true; f.memory.Path == "" {
		return
	}
	payload, err := f.latest.MarshalVT()
	if err == nil {
		err = f.memory.WritePayload(payload)
	}
	if err != nil && !f.hasMemoryFailed {
		f.logger.Warn("cannot keep the witnessed commits in memory", "path", f.memory.Path, "error", err)
	}
	f.hasMemoryFailed = err != nil
}

// savePeriodically saves at once, and once more when ctx ends, and then removes the file in memory unless
// keepsMemoryFile is set.
func (f *commitFile) savePeriodically(ctx context.Context) error {
	hasFailed := false
	for isFirst, isRunning := true, true; isRunning; isFirst = false {
		isRunning = isFirst || wait.SleepUntilMultiple(ctx, saveInterval)
		f.mutex.Lock()
		isDue, stored := f.isDirty || hasFailed, proto.CloneOf(f.latest)
		f.isDirty = false
		f.mutex.Unlock()
		if !isDue {
			continue
		}
		err := f.writeCommits(stored)
		if err != nil && !hasFailed {
			f.logger.Warn("cannot save the witnessed commits", "data_directory", f.directory, "error", err)
		}
		hasFailed = err != nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !hasFailed && !f.isDirty && !f.keepsMemoryFile {
		f.memory.RemoveIfWritten()
	}
	return nil
}

func (f *commitFile) writeCommits(stored *pb.StoredWitnessCommits) error {
	directory, err := disk.CreateDirectory(vfs.Default, f.directory)
	if err != nil {
		return err
	}
	return directory.WriteMessage(FileName, fileFormat, stored)
}
