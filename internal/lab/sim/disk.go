package sim

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxStorageDelay lets entries, reads, snapshots and crashes come before a background write.
const maxStorageDelay = 400 * time.Millisecond

// scheduleStorageWork runs a flush, a merge, a block of records, a writeback or a removal
// later. Its delay is drawn apart from the world's, so it does not change a seed's faults.
func (m *member) scheduleStorageWork(work func()) {
	w := m.world
	random := rand.New(rand.NewPCG(w.eventCount, uint64(w.now)))
	// Most delays are short.
	delay := time.Duration(random.Int64N(int64(maxStorageDelay))) >> random.IntN(10)
	m.runAfter(delay, func() {
		w.statistics["background writes"]++
		work()
	})
}

// cloneDisk keeps none (0) or all (100) of the data that is not synchronized. With
// any other share the result would depend on the order of a map. Torn writes are
// the subject of package storage's own crash tests.
func cloneDisk(disk *vfs.MemFS, keptPercent int) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: rand.New(rand.NewPCG(0, 0))})
}

// damageDisk wipes, rolls back or corrupts the disk of a member that is down,
// unless another member of its group may have lost data.
func (m *member) damageDisk() {
	w, g := m.world, m.group
	if g.damaged != nil && g.damaged != m || g.corrupted != nil && g.corrupted != m || len(g.members) == 1 || g.isRebuilding() {
		return
	}
	g.damaged = m
	kind := drawElement(w, []string{"wipe", "rollback", "rollback", "corruption"})
	switch {
	case kind == "corruption":
		g.corrupted = m
		m.flipBit()
	case kind == "rollback" && m.oldDisk != nil:
		m.disk = cloneDisk(m.oldDisk, 100)
		if m.votingRecord.ID != 0 && m.formerRecord.ID != 0 {
			m.votingRecord, m.formerRecord, m.hasServedWithRecord = m.formerRecord, m.votingRecord, false
			w.recordFault("former voting record", m.name)
		}
	default:
		kind, m.disk = "wipe", vfs.NewCrashableMem()
	}
	w.recordFault(kind, m.name)
}

// flipBit changes one bit of one file, short of the zeros that preallocate it.
func (m *member) flipBit() {
	w := m.world
	paths := w.listFiles(m.disk, dataDirectory)
	if len(paths) == 0 {
		return
	}
	path := drawElement(w, paths)
	content, err := m.disk.UnsafeGetFileDataBuffer(path)
	w.requireNoError(err)
	// The draws must not depend on the content, which includes random salts.
	position, bit := w.random.Float64(), w.random.IntN(8)
	if length := len(bytes.TrimRight(content, "\x00")); length > 0 {
		content[int(position*float64(length))] ^= 1 << bit
		m.disk = cloneDisk(m.disk, 100)
	}
}

func (w *world) listFiles(disk *vfs.MemFS, directory string) (paths []string) {
	// A wiped disk has no directory, and so no files.
	names, _ := disk.List(directory)
	slices.Sort(names)
	for _, name := range names {
		path := disk.PathJoin(directory, name)
		info, err := disk.Stat(path)
		w.requireNoError(err)
		if info.IsDir() {
			paths = append(paths, w.listFiles(disk, path)...)
		} else {
			paths = append(paths, path)
		}
	}
	return paths
}
