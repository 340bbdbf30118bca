package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/replication/storage/columnar/columnartest"
	"github.com/cervane/cervane/internal/replication/storage/memory"
)

const (
	keyCount = 3000
	idCount  = 600
	// Each entry advances the time by one second.
	retentionSeconds   = 150
	idRetentionSeconds = 200
	firstColumnarIndex = 40
)

var requireNoError = require.NoError

var journalTraffic = columnartest.Traffic{IntervalMS: 1000, SwapCount: 1, MaxDelay: 1}

func requireError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error = %v, expected %v", actual, expected)
	}
}

// createOptions returns sizes at which a few entries flush, merge and rotate.
func createOptions(fileSystem vfs.FS) storage.Options {
	return storage.Options{
		FS: fileSystem, Directory: "/data", Group: "ledger-1", Member: 1,
		Synchronous: true, SegmentBytes: 1 << 10, MemtableBytes: 1 << 10,
	}
}

func formatKey(number int) []byte {
	return fmt.Appendf(nil, "key-%d", number)
}

func getIDKey(number int) machine.IDKey {
	return machine.NewIDKey('k', "owner", fmt.Sprint(number))
}

// beginEntry starts the entry at index on the disk-resident history or on its model.
func beginEntry(index uint64, target interface {
	BeginEntry(index uint64, timeMS, horizonMS int64)
	ExpireIDs(horizonMS int64)
}) {
	second := int64(index)
	target.BeginEntry(index, 1000*second, 1000*(second-retentionSeconds))
	target.ExpireIDs(1000 * (second - idRetentionSeconds))
}

// applyEntry is a state machine whose writes depend on what it reads, so that a
// single wrong Get makes the history differ from the model.
func applyEntry(index uint64, target machine.History) {
	random := rand.New(rand.NewPCG(index, 0))
	var observed []byte
	for range random.IntN(12) {
		previous := target.Get(formatKey(random.IntN(keyCount)))
		observed = append(observed, previous...)
		target.Put(formatKey(random.IntN(keyCount)), fmt.Appendf(nil, "%d after %.12s", index, previous))
	}
	for range random.IntN(6) {
		previous, _ := target.GetID(getIDKey(random.IntN(idCount)))
		target.PutID(getIDKey(random.IntN(idCount)), machine.IDRecord{
			Digest: previous.Digest + random.Uint64(), Cursor: index, Detail: random.Uint32(),
			Verdict: uint16(previous.Cursor),
		})
	}
	for stream := range machine.StreamCount {
		if random.IntN(3) > int(stream) {
			padding := bytes.Repeat(fmt.Append(nil, random.Uint64()), random.IntN(400))
			if stream == machine.StreamEvents {
				// The bytes after the batch do not parse, and are stored all the same.
				observed = append(journalTraffic.BuildBatch(index), observed...)
			}
			target.Append(stream, slices.Concat(observed, padding))
		}
	}
}

func createModel(lastIndex uint64) *memory.History {
	model := memory.NewHistory()
	for index := uint64(1); index <= lastIndex; index++ {
		beginEntry(index, model)
		applyEntry(index, model)
	}
	return model
}

// testReplica drives a store in the way that a replica does.
type testReplica struct {
	*storage.Store
	appliedIndex uint64
}

func formatState(index uint64) []byte {
	return fmt.Appendf(nil, "state at %d", index)
}

// openReplica restores the snapshot and replays the log.
func openReplica(options storage.Options) (*testReplica, error) {
	store, err := storage.Open(options)
	if err != nil {
		return nil, err
	}
	replica := &testReplica{Store: store}
	err = replica.restoreState()
	for lastIndex, _ := store.Log.LastIndex(); err == nil && replica.appliedIndex < lastIndex; {
		err = replica.applyNext()
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return replica, nil
}

func startReplica(t testing.TB, options storage.Options) *testReplica {
	t.Helper()
	replica, err := openReplica(options)
	requireNoError(t, err)
	return replica
}

func (r *testReplica) restoreState() error {
	r.appliedIndex = r.GetSnapshotMetadata().GetIndex()
	if index, _, _ := r.History.GetPosition(); index != r.appliedIndex {
		return fmt.Errorf("history has index=%d, expected %d", index, r.appliedIndex)
	}
	if r.appliedIndex == 0 {
		return nil
	}
	return r.ReadSnapshotState(func(reader io.Reader) error {
		if state, _ := io.ReadAll(reader); !bytes.Equal(state, formatState(r.appliedIndex)) {
			return fmt.Errorf("state = %q, expected %q", state, formatState(r.appliedIndex))
		}
		return nil
	})
}

func (r *testReplica) applyNext() error {
	r.appliedIndex++
	r.History.AllowColumnarSegments(r.appliedIndex >= firstColumnarIndex)
	r.History.AllowPackedFormats(r.appliedIndex >= firstColumnarIndex)
	beginEntry(r.appliedIndex, r.History)
	applyEntry(r.appliedIndex, r.History)
	return r.History.EndEntry()
}

// runEntries saves entryCount entries in one batch and applies them.
func (r *testReplica) runEntries(entryCount int) error {
	var entries []*raftpb.Entry
	for offset := range uint64(entryCount) {
		entries = append(entries, &raftpb.Entry{
			Index: new(r.appliedIndex + 1 + offset), Term: new(uint64(1)), Data: make([]byte, 100),
		})
	}
	err := r.Log.Save(&raftpb.HardState{Term: new(uint64(1)), Commit: new(r.appliedIndex)}, entries)
	for ; err == nil && entryCount > 0; entryCount-- {
		err = r.applyNext()
	}
	return err
}

// beginSnapshot returns the function that commits the snapshot and compacts the log.
func (r *testReplica) beginSnapshot() (commit func() error) {
	index := r.appliedIndex
	pending := r.BeginSnapshot(&raftpb.SnapshotMetadata{Index: new(index), Term: new(uint64(1))})
	return func() error {
		err := pending.Commit(func(writer io.Writer) error {
			_, err := writer.Write(formatState(index))
			return err
		})
		if err != nil {
			return err
		}
		return r.Log.Compact(index)
	}
}

func (r *testReplica) installSnapshot(exported []byte) error {
	staged, err := r.ImportSnapshot(bytes.NewReader(exported))
	if err != nil {
		return err
	}
	defer staged.Discard()
	if err := r.InstallSnapshot(staged); err != nil {
		return err
	}
	return r.restoreState()
}

// exportSnapshotAt returns the snapshot of another member after index entries.
func exportSnapshotAt(t testing.TB, index int) []byte {
	options := createOptions(vfs.NewMem())
	options.Member = 2
	source := startReplica(t, options)
	requireNoError(t, source.runEntries(index))
	requireNoError(t, source.beginSnapshot()())
	var exported bytes.Buffer
	requireNoError(t, errors.Join(source.ExportSnapshot(&exported), source.Close()))
	return exported.Bytes()
}

// dumpHistory returns the answers to reads of every kind.
func dumpHistory(reader machine.HistoryReader, lastIndex uint64) (lines []string, err error) {
	for number := 0; number < keyCount; number += 7 {
		value, getError := reader.Get(formatKey(number))
		lines, err = append(lines, fmt.Sprintf("get %d: %q", number, value)), errors.Join(err, getError)
	}
	for number := 0; number < idCount; number += 3 {
		record, isFound, getError := reader.GetID(getIDKey(number))
		lines, err = append(lines, fmt.Sprintf("ID %d: %t %+v", number, isFound, record)), errors.Join(err, getError)
	}
	for _, bounds := range [][2][]byte{{nil, nil}, {formatKey(15), formatKey(17)}} {
		err = errors.Join(err, reader.Scan(bounds[0], bounds[1], func(key, value []byte) bool {
			lines = append(lines, fmt.Sprintf("scan %s: %s", key, value))
			return true
		}))
	}
	for stream := range machine.StreamCount {
		for _, age := range []uint64{lastIndex, retentionSeconds + 2, retentionSeconds + 1, 3} {
			readError := reader.ReadRecords(stream, lastIndex-min(age, lastIndex),
				func(cursor uint64, record []byte) bool {
					lines = append(lines, fmt.Sprintf("record %d/%d: %d bytes, hash=%x", stream, cursor, len(record),
						xxhash.Sum64(record)))
					return true
				})
			if errors.Is(readError, machine.ErrCursorExpired) {
				lines, readError = append(lines, fmt.Sprintf("expired %d/%d", stream, age)), nil
			}
			err = errors.Join(err, readError)
		}
	}
	return append(lines, "end"), err
}

// compareWithModel returns a read error, or an error that describes the first difference.
func (r *testReplica) compareWithModel() error {
	actual, err := dumpHistory(r.History.GetReader(), r.appliedIndex)
	if err != nil {
		return err
	}
	expected, err := dumpHistory(createModel(r.appliedIndex).GetReader(), r.appliedIndex)
	for lineIndex, line := range expected {
		if actual[lineIndex] != line {
			return fmt.Errorf("at index=%d read %q, expected %q", r.appliedIndex, actual[lineIndex], line)
		}
	}
	return err
}
