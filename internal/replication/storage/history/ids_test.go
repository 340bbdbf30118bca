package history

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// openIDHistory returns a history whose memtable holds idCapacity IDs, and the number of its reads from files.
func openIDHistory(t *testing.T, idCapacity int, isSynchronous bool) (*History, *atomic.Int64) {
	readCount := new(atomic.Int64)
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	}))
	directory, err := disk.CreateDirectory(fileSystem, "/files")
	if err != nil {
		t.Fatal(err)
	}
	files, err := disk.OpenFileSet(directory, nil, minTailBytes)
	if err != nil {
		t.Fatal(err)
	}
	history := New(files, Options{
		MemtableBytes: idCapacity * idMemtableFactor, TailBytes: minTailBytes, Synchronous: isSynchronous,
	})
	t.Cleanup(history.Close)
	history.BeginEntry(1, 1, 0)
	return history, readCount
}

func getNumberedIDKey(number int) machine.IDKey {
	return machine.NewIDKey('k', "owner", strconv.Itoa(number))
}

// getCollidingIDKey returns keys of which a third have the same high bits.
func getCollidingIDKey(number int) (key machine.IDKey) {
	key = getNumberedIDKey(number)
	binary.LittleEndian.PutUint64(key[:], uint64(number%3)<<62)
	return key
}

func TestNewestVersionOfEachIDIsFound(t *testing.T) {
	const keyCount, putCount = 3000, 12_000
	for name, getKey := range map[string]func(int) machine.IDKey{
		"uniform": getNumberedIDKey, "colliding": getCollidingIDKey,
	} {
		t.Run(name, func(t *testing.T) {
			history, _ := openIDHistory(t, 250, false)
			random, expected := rand.New(rand.NewPCG(1, 2)), map[int]machine.IDRecord{}
			for putIndex := range putCount {
				history.AllowPackedFormats(putIndex >= putCount/3)
				number := random.IntN(keyCount)
				expectedRecord, isExpected := expected[number]
				if actual, isFound := history.GetID(getKey(number)); actual != expectedRecord || isFound != isExpected {
					t.Fatalf("GetID(%d) = %+v, %t, expected %+v, %t",
						number, actual, isFound, expectedRecord, isExpected)
				}
				expected[number] = machine.IDRecord{
					Digest: random.Uint64(), Cursor: random.Uint64() >> verdictBits, Detail: random.Uint32(),
					Verdict: uint16(number),
				}
				history.PutID(getKey(number), expected[number])
			}
		})
	}
}

func TestMissOfIDSeldomReadsAndNeverAllocates(t *testing.T) {
	const idCount = 100_000
	history, readCount := openIDHistory(t, 1024, true)
	for number := range idCount {
		history.PutID(getNumberedIDKey(number), machine.IDRecord{})
	}
	readCount.Store(0)
	keys := make([]machine.IDKey, idCount+1)
	for index := range keys {
		keys[index] = getNumberedIDKey(idCount + index)
	}
	allocationCount := testing.AllocsPerRun(idCount, func() {
		if _, isFound := history.GetID(keys[0]); isFound {
			t.Fatalf("key=%x was found, expected a miss", keys[0])
		}
		keys = keys[1:]
	})
	if allocationCount > 0 || readCount.Load() > idCount/200 {
		t.Errorf("%d misses in %d runs have allocation_count=%g each and read_count=%d, expected 0 and at most 0.5%%",
			idCount, len(history.ids.runs), allocationCount, readCount.Load())
	}
}

func TestIDMergesBoundRunsAndRewrites(t *testing.T) {
	const capacity, idCount, runCountLimit, maxWritesPerID = 1 << 19, 400_000_000, 40, 8
	for name, flushSizes := range map[string][]uint64{
		"full memtables": {capacity}, "snapshots between them": {capacity, capacity, 50_000}, "only snapshots": {9000},
		"large snapshots": {300_000}, "a snapshot after each": {capacity, 20_000},
	} {
		var runs []*idRun
		var storedCount, writtenCount uint64
		maxRunCount := 0
		for flushIndex := 0; storedCount < idCount; flushIndex++ {
			size := flushSizes[flushIndex%len(flushSizes)]
			runs = append(runs, &idRun{stored: &pb.StoredIDRun{IdCount: size}})
			storedCount, writtenCount = storedCount+size, writtenCount+size
			for inputs := findIDMergeInputs(runs, capacity); inputs != nil; inputs = findIDMergeInputs(runs, capacity) {
				merged := &idRun{stored: &pb.StoredIDRun{}}
				for _, input := range inputs {
					merged.stored.IdCount += input.stored.IdCount
				}
				writtenCount += merged.stored.IdCount
				if merged.stored.IdCount > maxIDRunMemtables*capacity {
					t.Fatalf("%s: a merge has id_count=%d, expected at most %d",
						name, merged.stored.IdCount, maxIDRunMemtables*capacity)
				}
				first := slices.Index(runs, inputs[0])
				runs = slices.Replace(runs, first, first+len(inputs), merged)
			}
			maxRunCount = max(maxRunCount, len(runs))
		}
		writesPerID := float64(writtenCount) / float64(storedCount)
		t.Logf("%s: run_count=%d, max_run_count=%d, writes_per_id=%.1f", name, len(runs), maxRunCount, writesPerID)
		if maxRunCount >= runCountLimit || writesPerID > maxWritesPerID {
			t.Errorf("%s: expected fewer than %d runs and at most %d writes of an ID", name, runCountLimit, maxWritesPerID)
		}
	}
}

func TestExpiredIDsLeaveMemoryAndDisk(t *testing.T) {
	t.Parallel()
	const retentionSeconds, idsPerSecond, maxBytesPerID = 100, 100, 30
	history, _ := openIDHistory(t, 256, true)
	history.AllowPackedFormats(true)
	for second := range 10 * retentionSeconds {
		timeMS := int64(second+retentionSeconds) * 1000
		history.BeginEntry(uint64(second+1), timeMS, timeMS)
		history.ExpireIDs(timeMS - retentionSeconds*1000)
		for number := second * idsPerSecond; number < (second+1)*idsPerSecond; number++ {
			key := getNumberedIDKey(number)
			history.PutID(key, machine.IDRecord{Digest: newIDKey(key).low, Cursor: uint64(second + 1), Verdict: 256})
		}
		var fileBytes, filterBits int
		for _, run := range history.ids.runs {
			fileBytes, filterBits = fileBytes+int(run.file.GetSize()), filterBits+64*len(run.filter)
		}
		// A run is removed whole, so it may stay for another retention period.
		const maxIDCount = 2 * retentionSeconds * idsPerSecond
		if fileBytes > maxIDCount*maxBytesPerID || filterBits > maxIDCount*idFilterBits {
			t.Fatalf("second=%d has file_bytes=%d and filter_bits=%d, expected at most those of %d IDs",
				second, fileBytes, filterBits, maxIDCount)
		}
	}
}
