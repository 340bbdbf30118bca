package raftlog

import (
	"maps"
	"slices"
	"sort"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// The cache holds about half a second of entries at the highest load, so that
	// only a follower that lags is served from disk. The limit on the count keeps
	// the cache of a lightly loaded member small.
	cacheBytes     = 16 << 20
	maxCachedCount = 256
	// entryOverheadBytes is charged for each entry on top of its data, so that
	// empty entries also count toward the cache limit and the next snapshot.
	entryOverheadBytes = 128
)

// location is what stays in memory of one entry. An idle member holds hours of them, so it is small and has no
// pointer, which would double its share of the collector's target. See journal/measurements/long-runs.md.
type location struct {
	// endBytes is the running total of the entries' charges.
	endBytes int64
	// A segment ends with the first batch that exceeds its size, and a batch has at most disk.MaxPayloadBytes.
	batchOffset, batchSize uint32
}

// entryRun holds the term and the segment of the entries from firstIndex up to the next run.
type entryRun struct {
	firstIndex, term uint64
	segment          *segment
}

// entryIndex locates the entries that follow baseIndex.
type entryIndex struct {
	baseIndex, baseTerm uint64
	// baseBytes is the endBytes of the entry at baseIndex.
	baseBytes int64
	locations []location
	runs      []entryRun
	// cached holds the last entries, and those of ReadAhead, by index.
	cached map[uint64]*raftpb.Entry
	// uncachedCount is the number of locations that precede the cache of the last entries.
	uncachedCount int
}

func (x *entryIndex) getLastIndex() uint64 {
	return x.baseIndex + uint64(len(x.locations))
}

// countRunsThrough returns the number of runs that start at or before index.
func (x *entryIndex) countRunsThrough(index uint64) int {
	return sort.Search(len(x.runs), func(position int) bool { return x.runs[position].firstIndex > index })
}

// getBatch returns the extent of the batch that has the entry at index.
func (x *entryIndex) getBatch(index uint64) extent {
	located := x.locations[index-x.baseIndex-1]
	return extent{
		segment: x.runs[x.countRunsThrough(index)-1].segment,
		offset:  int64(located.batchOffset), size: int64(located.batchSize),
	}
}

func (x *entryIndex) getTerm(index uint64) uint64 {
	if index == x.baseIndex {
		return x.baseTerm
	}
	return x.runs[x.countRunsThrough(index)-1].term
}

func (x *entryIndex) getEndBytes(index uint64) int64 {
	if index == x.baseIndex {
		return x.baseBytes
	}
	return x.locations[index-x.baseIndex-1].endBytes
}

// getBytesAfter takes an index in [baseIndex, lastIndex].
func (x *entryIndex) getBytesAfter(index uint64) int64 {
	return x.getEndBytes(x.getLastIndex()) - x.getEndBytes(index)
}

// addBatch replaces the locations from batch.FirstIndex on, which must be in
// [baseIndex+1, lastIndex+1].
func (x *entryIndex) addBatch(batch *pb.StoredLogBatch, written extent) {
	if len(batch.Entries) == 0 {
		return
	}
	if batch.FirstIndex <= x.getLastIndex() {
		x.discardFrom(batch.FirstIndex)
	}
	for _, entry := range batch.Entries {
		x.locations = append(x.locations, location{
			endBytes:    x.getEndBytes(x.getLastIndex()) + getChargedBytes(entry.Data),
			batchOffset: uint32(written.offset), batchSize: uint32(written.size),
		})
		last := len(x.runs) - 1
		if last < 0 || x.runs[last].term != entry.Term || x.runs[last].segment != written.segment {
			x.runs = append(x.runs, entryRun{firstIndex: x.getLastIndex(), term: entry.Term, segment: written.segment})
		}
	}
	written.segment.maxIndex = max(written.segment.maxIndex, x.getLastIndex())
}

func getChargedBytes(data []byte) int64 { return entryOverheadBytes + int64(len(data)) }

func (x *entryIndex) cacheEntry(entry *raftpb.Entry) {
	if x.cached == nil {
		x.cached = map[uint64]*raftpb.Entry{}
	}
	x.cached[entry.GetIndex()] = entry
}

// cacheLastEntries keeps the entries of the last addBatch in memory, and evicts
// older ones.
func (x *entryIndex) cacheLastEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		x.cacheEntry(entry)
	}
	for x.uncachedCount < len(x.locations)-len(entries) && (len(x.locations)-x.uncachedCount > maxCachedCount ||
		x.getBytesAfter(x.baseIndex+uint64(x.uncachedCount)) > cacheBytes) {
		x.uncachedCount++
		delete(x.cached, x.baseIndex+uint64(x.uncachedCount))
	}
}

func (x *entryIndex) discardFrom(index uint64) {
	x.locations = x.locations[:index-x.baseIndex-1]
	x.runs = x.runs[:x.countRunsThrough(index-1)]
	maps.DeleteFunc(x.cached, func(cachedIndex uint64, _ *raftpb.Entry) bool { return cachedIndex >= index })
	x.uncachedCount = min(x.uncachedCount, len(x.locations))
}

func (x *entryIndex) discardThrough(index uint64) {
	discardedCount := int(index - x.baseIndex)
	x.baseTerm, x.baseBytes = x.getTerm(index), x.getEndBytes(index)
	x.baseIndex = index
	x.locations = x.locations[discardedCount:]
	// The run of the entry at index stays, because it may continue.
	x.runs = slices.Delete(x.runs, 0, x.countRunsThrough(index)-1)
	maps.DeleteFunc(x.cached, func(cachedIndex uint64, _ *raftpb.Entry) bool { return cachedIndex <= index })
	x.uncachedCount = max(x.uncachedCount-discardedCount, 0)
}
