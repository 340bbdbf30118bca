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
	// maxQueuedTermCount terms have about as many cache misses as a processor can overlap.
	maxQueuedTermCount = 64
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

// queuedTerm is a term that its index still lacks.
type queuedTerm struct {
	index *termIndex
	term  uint64
}

// queueTerm is addTerm for a term whose bucket is probably not in the cache. If defersChunks, it takes effect at the
// latest in addQueuedTerms.
func (w *Writer) queueTerm(x *termIndex, term uint64) {
	if !w.defersChunks || x.buckets == nil {
		w.addTerm(x, term)
		return
	}
	compact.PrefetchBounds(&w.termPrefetcher, &x.buckets[term%bucketCount])
	if w.queuedTerms = append(w.queuedTerms, queuedTerm{x, term}); len(w.queuedTerms) == maxQueuedTermCount {
		w.addQueuedTerms()
	}
}

// addQueuedTerms overlaps the two dependent cache misses of each term with those of the others.
func (w *Writer) addQueuedTerms() {
	w.termPrefetcher.FlushForWriting()
	for _, queued := range w.queuedTerms {
		if entries := queued.index.buckets[queued.term%bucketCount].entries; len(entries) > 0 {
			compact.Prefetch(&w.termPrefetcher, &entries[len(entries)-1])
		}
	}
	w.termPrefetcher.FlushForWriting()
	for _, queued := range w.queuedTerms {
		w.addTerm(queued.index, queued.term)
	}
	w.queuedTerms = w.queuedTerms[:0]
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
