package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/replication/storage/columnar/columnartest"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/test/longtest"
)

// applyRowsAndOutcomes writes the two kinds of file that applyEntry does not: runs of rows, and a shard's packed outcomes.
func applyRowsAndOutcomes(index uint64, target machine.History) {
	random, horizonMS := rand.New(rand.NewPCG(index, 1)), int64(index/8)
	rows := make([]machine.Row, random.IntN(30))
	for rowIndex := range rows {
		key := machine.RowKey{High: random.Uint64N(2) * machine.RowKeyIndexed, Low: random.Uint64N(40)}
		rows[rowIndex] = machine.Row{Key: key, ExpiryMS: horizonMS + random.Int64N(4)}
		if random.IntN(3) > 0 {
			rows[rowIndex].Value = fmt.Append(nil, index)
		}
	}
	target.GetRows().PutRows(rows)
	target.GetRows().ExpireRows(horizonMS)
	target.Append(machine.StreamEvents, columnartest.BuildMessages(index, 3).Outcomes)
}

// dumpRowsAndOutcomes returns every row, the result of GetRow for each indexed one, and every record.
func dumpRowsAndOutcomes(rows machine.RowStore, reader machine.HistoryReader) (lines []string, err error) {
	var keys []machine.RowKey
	err = rows.ScanRows(machine.RowKey{}, machine.RowKey{High: math.MaxUint64}, func(row *machine.Row) bool {
		lines, keys = append(lines, fmt.Sprint(*row)), append(keys, row.Key)
		return true
	})
	for _, key := range keys {
		if key.IsIndexed() {
			row, getError := rows.GetRow(key)
			lines, err = append(lines, fmt.Sprint(row)), errors.Join(err, getError)
		}
	}
	return lines, errors.Join(err, reader.ReadRecords(machine.StreamEvents, 0, func(cursor uint64, record []byte) bool {
		lines = append(lines, fmt.Sprint(cursor, string(record)))
		return true
	}))
}

func TestRowsAndPackedOutcomesSurvivePowerLossBeforeEveryWrite(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	const entryCount, snapshotInterval = 60, 12
	expectedLines, model := map[uint64][]string{}, memory.NewHistory()
	var confirmedIndex uint64
	checkSnapshot := func(store *storage.Store) error {
		index := store.GetSnapshotMetadata().GetIndex()
		lines, err := dumpRowsAndOutcomes(store.History.GetRows(), store.History.GetReader())
		if err == nil && (index < confirmedIndex || !slices.Equal(lines, expectedLines[index])) {
			err = fmt.Errorf("snapshot_index=%d has line_count=%d, expected an index of at least %d with the model's %d lines",
				index, len(lines), confirmedIndex, len(expectedLines[index]))
		}
		return errors.Join(err, store.Close())
	}
	fileSystem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(3, 4))
	crashAndCheck := func(operation errorfs.Op) error {
		percent := []int{0, 50, 100}[random.IntN(3)]
		store, err := storage.Open(createOptions(fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})))
		if err == nil {
			err = checkSnapshot(store)
		}
		if err != nil {
			t.Fatalf("crash before operation=%+v with unsynced_percent=%d: %v", operation, percent, err)
		}
		return nil
	}
	store, err := storage.Open(createOptions(interceptWrites(fileSystem, crashAndCheck)))
	requireNoError(t, err)
	replica := &testReplica{Store: store}
	store.History.AllowColumnarSegments(true)
	store.History.AllowPackedFormats(true)
	for index := uint64(1); index <= entryCount; index++ {
		term := new(uint64(1))
		requireNoError(t, store.Log.Save(&raftpb.HardState{Term: term, Commit: new(index)}, []*raftpb.Entry{{Index: new(index), Term: term}}))
		store.History.BeginEntry(index, int64(index), 0)
		model.BeginEntry(index, int64(index), 0)
		applyRowsAndOutcomes(index, store.History)
		applyRowsAndOutcomes(index, model)
		requireNoError(t, store.History.EndEntry())
		if replica.appliedIndex = index; index%snapshotInterval == 0 {
			expectedLines[index], err = dumpRowsAndOutcomes(model.GetRows(), model.GetReader())
			requireNoError(t, errors.Join(err, replica.beginSnapshot()()))
			confirmedIndex = index
		}
	}
	var exported bytes.Buffer
	requireNoError(t, errors.Join(store.ExportSnapshot(&exported), store.Close()))
	for _, format := range []disk.Format{{Name: "cervane-rows", Version: 1}, {Name: "cervane-records", Version: 3}} {
		if !bytes.Contains(exported.Bytes(), format.EncodeHeader()) {
			t.Errorf("the snapshot has no file with format=%+v, expected one", format)
		}
	}

	// The snapshot also survives a power loss that follows its installation on another replica.
	peerFileSystem := vfs.NewCrashableMem()
	peer := startReplica(t, createOptions(peerFileSystem))
	requireNoError(t, peer.installSnapshot(exported.Bytes()))
	restarted, err := storage.Open(createOptions(peerFileSystem.CrashClone(vfs.CrashCloneCfg{})))
	requireNoError(t, err)
	requireNoError(t, errors.Join(checkSnapshot(restarted), peer.Close()))
}
