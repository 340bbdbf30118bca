package raftlog

import (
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

// location is what stays in memory of one entry.
type location struct {
	term  uint64
	batch extent
	// startBytes and endBytes are running totals of the entries' charges.
	startBytes, endBytes int64
	cached               *raftpb.Entry
}

// entryIndex locates the entries that follow baseIndex.
type entryIndex struct {
	baseIndex, baseTerm uint64
	locations           []location
	// uncachedCount is the number of leading locations without a cached entry.
	uncachedCount int
}

func (x *entryIndex) getLastIndex() uint64 {
	return x.baseIndex + uint64(len(x.locations))
}

func (x *entryIndex) getLocation(index uint64) *location {
	return &x.locations[index-x.baseIndex-1]
}

func (x *entryIndex) getTerm(index uint64) uint64 {
	if index == x.baseIndex {
		return x.baseTerm
	}
	return x.getLocation(index).term
}

func (x *entryIndex) getEndBytes() int64 {
	if len(x.locations) == 0 {
		return 0
	}
	return x.locations[len(x.locations)-1].endBytes
}

// addBatch replaces the locations from batch.FirstIndex on, which must be in
// [baseIndex+1, lastIndex+1].
func (x *entryIndex) addBatch(batch *pb.StoredLogBatch, written extent) {
	if len(batch.Entries) == 0 {
		return
	}
	keptCount := int(batch.FirstIndex - x.baseIndex - 1)
	clear(x.locations[keptCount:])
	x.locations = x.locations[:keptCount]
	x.uncachedCount = min(x.uncachedCount, keptCount)
	for _, entry := range batch.Entries {
		startBytes := x.getEndBytes()
		endBytes := startBytes + entryOverheadBytes + int64(len(entry.Data))
		x.locations = append(x.locations,
			location{term: entry.Term, batch: written, startBytes: startBytes, endBytes: endBytes})
	}
	written.segment.maxIndex = max(written.segment.maxIndex, x.getLastIndex())
}

// cacheLastEntries keeps the entries of the last addBatch in memory, and evicts
// older ones.
func (x *entryIndex) cacheLastEntries(entries []*raftpb.Entry) {
	firstPosition := len(x.locations) - len(entries)
	for position, entry := range entries {
		x.locations[firstPosition+position].cached = entry
	}
	for x.uncachedCount < firstPosition && (len(x.locations)-x.uncachedCount > maxCachedCount ||
		x.getEndBytes()-x.locations[x.uncachedCount].startBytes > cacheBytes) {
		x.locations[x.uncachedCount].cached = nil
		x.uncachedCount++
	}
}

func (x *entryIndex) discardThrough(index uint64) {
	discardedCount := int(index - x.baseIndex)
	x.baseTerm = x.getTerm(index)
	x.baseIndex = index
	clear(x.locations[:discardedCount])
	x.locations = x.locations[discardedCount:]
	x.uncachedCount = max(x.uncachedCount-discardedCount, 0)
}
