package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

const testSegmentBytes = 1000

type failer = require.Failer

var requireNoError = require.NoError

func createDirectory(t failer) disk.Directory {
	directory, err := disk.CreateDirectory(vfs.NewMem(), "/log")
	requireNoError(t, err)
	return directory
}

func openLog(t failer, directory disk.Directory, snapshotIndex, snapshotTerm uint64) *Log {
	t.Helper()
	log, err := Open(directory, testSegmentBytes, snapshotIndex, snapshotTerm)
	requireNoError(t, err)
	return log
}

func createEntries(firstIndex uint64, entryCount int, term uint64, dataBytes int) (entries []*raftpb.Entry) {
	for index := firstIndex; index < firstIndex+uint64(entryCount); index++ {
		data := append(fmt.Appendf(nil, "entry %d/%d;", index, term), bytes.Repeat([]byte{'x'}, dataBytes)...)
		entries = append(entries, &raftpb.Entry{
			Index: new(index), Term: new(term), Type: new(raftpb.EntryNormal), Data: data,
		})
	}
	return entries
}

func createHardState(term, vote, commit uint64) *raftpb.HardState {
	return &raftpb.HardState{Term: new(term), Vote: new(vote), Commit: new(commit)}
}

// saveEntries saves the entries in [firstIndex, lastIndex] in one batch each.
func saveEntries(t failer, log *Log, firstIndex, lastIndex uint64) {
	for index := firstIndex; index <= lastIndex; index++ {
		requireNoError(t, log.Save(createHardState(1, 1, index-1), createEntries(index, 1, 1, 100)))
	}
}

func requireSameEntries(t failer, log *Log, model *raft.MemoryStorage, maxSize uint64) {
	t.Helper()
	firstIndex, _ := model.FirstIndex()
	lastIndex, _ := model.LastIndex()
	if actual, _ := log.LastIndex(); actual != lastIndex {
		t.Fatalf("LastIndex() = %d, expected %d", actual, lastIndex)
	}
	for index := firstIndex - 1; index <= lastIndex+1; index++ {
		expected, expectedError := model.Term(index)
		if actual, err := log.Term(index); actual != expected || !errors.Is(err, expectedError) {
			t.Fatalf("Term(%d) = %d, %v, expected %d, %v", index, actual, err, expected, expectedError)
		}
	}
	expected, _ := model.Entries(firstIndex, lastIndex+1, maxSize)
	actual, err := log.Entries(firstIndex, lastIndex+1, maxSize)
	requireNoError(t, err)
	if !proto.Equal(&raftpb.Message{Entries: actual}, &raftpb.Message{Entries: expected}) {
		t.Fatalf("Entries(%d, %d, %d) = %v, expected %v", firstIndex, lastIndex+1, maxSize, actual, expected)
	}
}

func TestLogMatchesMemoryStorage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		directory, model := createDirectory(t), raft.NewMemoryStorage()
		log := openLog(t, directory, 0, 0)
		var term, vote, snapshotIndex, snapshotTerm uint64
		drawIndexAfterSnapshot := func(extra uint64) uint64 {
			lastIndex, _ := model.LastIndex()
			return rapid.Uint64Range(snapshotIndex, lastIndex+extra).Draw(t, "index")
		}
		t.Repeat(map[string]func(*rapid.T){
			"save": func(t *rapid.T) {
				term, vote = term+1, rapid.Uint64Range(0, 3).Draw(t, "vote")
				entries := createEntries(drawIndexAfterSnapshot(0)+1, rapid.IntRange(0, 9).Draw(t, "count"), term, 100)
				requireNoError(t, errors.Join(log.Save(createHardState(term, vote, snapshotIndex), entries),
					model.Append(entries)))
			},
			"compact": func(t *rapid.T) {
				if index := drawIndexAfterSnapshot(0); index > snapshotIndex {
					snapshotIndex = index
					snapshotTerm, _ = model.Term(index)
					log.AllowCompaction(index)
					requireNoError(t, errors.Join(log.Compact(index), model.Compact(index)))
				}
			},
			"install": func(t *rapid.T) {
				term, vote = term+1, 0
				snapshotIndex, snapshotTerm = drawIndexAfterSnapshot(5)+1, term
				metadata := &raftpb.SnapshotMetadata{Index: new(snapshotIndex), Term: new(term)}
				model = raft.NewMemoryStorage()
				requireNoError(t, model.ApplySnapshot(&raftpb.Snapshot{Metadata: metadata}))
				if rapid.Bool().Draw(t, "crashesBeforeReset") {
					log = openLog(t, directory, snapshotIndex, snapshotTerm)
				} else {
					requireNoError(t, log.Reset(snapshotIndex, snapshotTerm))
				}
			},
			"reopen": func(t *rapid.T) {
				requireNoError(t, log.Close())
				log = openLog(t, directory, snapshotIndex, snapshotTerm)
			},
			"": func(t *rapid.T) {
				requireSameEntries(t, log, model, rapid.Uint64Range(0, 5000).Draw(t, "maxSize"))
				if actual := log.GetHardState(); actual.GetTerm() != term || actual.GetVote() != vote {
					t.Fatalf("GetHardState() = %v, expected term=%d and vote=%d", actual, term, vote)
				}
			},
		})
	})
}

func TestEntriesBeyondCacheAreReadFromDisk(t *testing.T) {
	log, model := openLog(t, createDirectory(t), 0, 0), raft.NewMemoryStorage()
	const entryBytes = cacheBytes / 8
	for index := uint64(1); index < 20; index += 2 {
		entries := createEntries(index, 2, 1, entryBytes)
		requireNoError(t, errors.Join(log.Save(nil, entries), model.Append(entries)))
	}
	if log.index.uncachedCount != 13 {
		t.Errorf("uncachedCount = %d, expected 13", log.index.uncachedCount)
	}
	requireSameEntries(t, log, model, math.MaxUint64)
	if entryCount := log.GetBytesAfter(15) / entryBytes; entryCount != 5 {
		t.Errorf("GetBytesAfter(15) is the size of %d entries, expected 5", entryCount)
	}
}

func TestCompactedSegmentsAreReused(t *testing.T) {
	directory := createDirectory(t)
	log := openLog(t, directory, 0, 0)
	saveEntries(t, log, 1, 40)
	log.AllowCompaction(38)
	requireNoError(t, log.Compact(38))
	namesBefore, _ := directory.FS.List(directory.Path)
	saveEntries(t, log, 41, 60)
	if names, _ := directory.FS.List(directory.Path); len(names) != len(namesBefore) {
		t.Errorf("files = %v, expected as many as %v", names, namesBefore)
	}
	if lastIndex, _ := openLog(t, directory, 38, 1).LastIndex(); lastIndex != 60 {
		t.Errorf("LastIndex() = %d after a restart, expected 60", lastIndex)
	}
}

// renameHookFS calls beforeRename before each rename to a spare.
type renameHookFS struct {
	vfs.FS
	beforeRename func()
}

func (f renameHookFS) Rename(oldName, newName string) error {
	if strings.HasSuffix(newName, ".spare") {
		f.beforeRename()
	}
	return f.FS.Rename(oldName, newName)
}

func TestSaveProceedsDuringCompaction(t *testing.T) {
	var log *Log
	directory, lastIndex := createDirectory(t), uint64(40)
	directory.FS = renameHookFS{FS: directory.FS, beforeRename: func() {
		if !log.writeMutex.TryLock() {
			t.Fatal("Compact holds writeMutex during a rename")
		}
		log.writeMutex.Unlock()
		saveEntries(t, log, lastIndex+1, lastIndex+10)
		lastIndex += 10
	}}
	log = openLog(t, directory, 0, 0)
	saveEntries(t, log, 1, lastIndex)
	log.AllowCompaction(38)
	requireNoError(t, log.Compact(38))
	if actual, _ := openLog(t, directory, 38, 1).LastIndex(); actual != lastIndex || lastIndex == 40 {
		t.Errorf("LastIndex() = %d after a restart, expected %d and above 40", actual, lastIndex)
	}
}

func TestInvalidCallsChangeNothing(t *testing.T) {
	log := openLog(t, createDirectory(t), 0, 0)
	saveEntries(t, log, 1, 5)
	log.AllowCompaction(3)
	requireNoError(t, log.Compact(2))
	for expected, err := range map[string]error{
		"first_index=7, expected 3 to 6": log.Save(nil, createEntries(7, 1, 1, 0)),
		"first_index=2, expected 3 to 6": log.Save(nil, createEntries(2, 1, 1, 0)),
		"index=4, expected at most 3":    log.Compact(4),
	} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
	if _, err := log.Entries(2, 4, math.MaxUint64); !errors.Is(err, raft.ErrCompacted) {
		t.Errorf("Entries(2, 4) returned %v, expected ErrCompacted", err)
	}
	if entries, err := log.Entries(3, 6, math.MaxUint64); len(entries) != 3 {
		t.Errorf("Entries(3, 6) = %v, %v, expected 3 entries", entries, err)
	}
}
