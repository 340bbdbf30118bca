package journal

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/replication/machine"
)

const (
	// bucketBits balances the cache lines that a writer touches against the share of an index that a reader scans.
	bucketBits  = 10
	bucketCount = 1 << bucketBits
	// chunkBytes is the size at which a bucket moves to history. One write then indexes 100 to 250 entries.
	chunkBytes = 512
	// prefetchedTermCount terms have about as many cache misses as a processor can overlap.
	prefetchedTermCount = 64
)

// The first bytes of the journal's history keys.
const (
	// keyActivity, keyClosedID, keyClosing and keyRelayed, bucket, last cursor: a chunk of a termIndex.
	keyActivity = 'A'
	keyClosedID = 'I'
	keyClosing  = 'Q'
	keyRelayed  = 'R'
	// keyClaims, block, prefix: a block of the claimIndex.
	keyClaims = 'F'
	// keyTime, second: a pb.TimeIndexRecord.
	keyTime = 't'
)

// termIndex maps a term to the cursors of the batches that have it. Terms share
// buckets, so the index has a fixed size in memory and writes few keys. The low
// bits of a term select the bucket, and the others are its tag.
type termIndex struct {
	kind byte
	// buckets is nil until the first entry.
	buckets []bucket
}

type bucket struct {
	// entries holds a cursor difference and a tag for each entry after
	// storedCursor. Its bytes are never overwritten, so a copy may share them.
	entries                  []byte
	storedCursor, lastCursor uint64
}

// fullChunk is a chunk that history lacks.
type fullChunk struct{ key, entries []byte }

// addTerm adds term at the current entry's cursor to x.
func (w *Writer) addTerm(x *termIndex, term uint64) {
	if x.buckets == nil {
		x.buckets = make([]bucket, bucketCount)
	}
	target, cursor := &x.buckets[term%bucketCount], w.cursor
	// A chunk ends between two cursors, which makes its key unique.
	if len(target.entries) >= chunkBytes && target.lastCursor != cursor {
		w.fullChunks = append(w.fullChunks, fullChunk{buildChunkKey(x.kind, term, target.lastCursor), target.entries})
		target.entries, target.storedCursor = make([]byte, 0, chunkBytes+chunkBytes/8), target.lastCursor
		if !w.defersChunks {
			w.storeChunks()
		}
	}
	difference := cursor
	if len(target.entries) > 0 {
		difference -= target.lastCursor
	}
	target.entries = binary.AppendUvarint(binary.AppendUvarint(target.entries, difference), term>>bucketBits)
	target.lastCursor = cursor
}

// termQueues holds the terms that the indexes of the same names still lack.
type termQueues struct{ activity, closedIDs, closings, relayed []uint64 }

// queueTerm is addTerm, but if defersChunks it only appends to queue. An index then stays in the cache for a whole
// queue, instead of being evicted by the commands between two terms.
func (w *Writer) queueTerm(x *termIndex, queue *[]uint64, term uint64) {
	if w.defersChunks {
		*queue = append(*queue, term)
	} else {
		w.addTerm(x, term)
	}
}

// addQueuedTerms empties queue. It overlaps the cache misses of each group of terms.
func (w *Writer) addQueuedTerms(x *termIndex, queue *[]uint64) {
	for group := range slices.Chunk(*queue, prefetchedTermCount) {
		if x.buckets != nil {
			for _, term := range group {
				compact.PrefetchEnd(&w.termPrefetcher, x.buckets[term%bucketCount].entries)
			}
			w.termPrefetcher.FlushForWriting()
		}
		for _, term := range group {
			w.addTerm(x, term)
		}
	}
	*queue = (*queue)[:0]
}

// storeChunks sorts the chunks, because their order depends on the calls of IndexActivity.
func (w *Writer) storeChunks() {
	slices.SortFunc(w.fullChunks, func(left, right fullChunk) int { return bytes.Compare(left.key, right.key) })
	for _, chunk := range w.fullChunks {
		w.history.Put(chunk.key, chunk.entries)
	}
	clear(w.fullChunks)
	w.fullChunks = w.fullChunks[:0]
}

func buildChunkKey(kind byte, term, cursor uint64) []byte {
	key := binary.BigEndian.AppendUint16(append(make([]byte, 0, 11), kind), uint16(term%bucketCount))
	return binary.BigEndian.AppendUint64(key, cursor)
}

// bucketView is the bucket of term at one moment.
type bucketView struct {
	bucket
	kind byte
	term uint64
}

func (x *termIndex) captureBucket(term uint64) bucketView {
	view := bucketView{kind: x.kind, term: term}
	if x.buckets != nil {
		view.bucket = x.buckets[term%bucketCount]
	}
	return view
}

// visitEntries visits the bucket's entries after afterCursor, in cursor order, until visit returns false.
func (v *bucketView) visitEntries(
	history machine.HistoryReader, afterCursor uint64, visit func(cursor, tag uint64) bool,
) error {
	isDone := afterCursor >= v.lastCursor
	visitChunk := func(_, entries []byte) bool {
		for d, cursor := (flat.Decoder{Data: entries}), uint64(0); d.HasMore() && !isDone; {
			cursor += d.ReadUint()
			tag := d.ReadUint()
			isDone = cursor > afterCursor && !visit(cursor, tag)
		}
		return !isDone
	}
	if afterCursor < v.storedCursor {
		start, end := buildChunkKey(v.kind, v.term, afterCursor+1), buildChunkKey(v.kind, v.term, v.storedCursor+1)
		if err := history.Scan(start, end, visitChunk); err != nil {
			return err
		}
	}
	visitChunk(nil, v.entries)
	return nil
}

// visitCursors is visitEntries for the view's term. It visits each cursor once.
func (v *bucketView) visitCursors(history machine.HistoryReader, afterCursor uint64, visit func(uint64) bool) error {
	return v.visitEntries(history, afterCursor, func(cursor, tag uint64) bool {
		if tag != v.term>>bucketBits || cursor == afterCursor {
			return true
		}
		afterCursor = cursor
		return visit(cursor)
	})
}
