package archivestore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var errEndOfCopy = errors.New("the last entry has been read")

// Copy is the state of one group: a snapshot, and the entries from it up to Tail.
type Copy struct {
	Group string
	Tail  Tail
	// Committed is the last entry that is known to be committed. Later ones may have been confirmed too.
	Committed Position
	// SnapshotIndex is 0 if the entries start at index 1, without a snapshot.
	SnapshotIndex uint64
	// LastAppendTime is the arrival time of the last entry.
	LastAppendTime time.Time
	// IsImported is true if the last entry came from a backup, and not from a leader.
	IsImported bool

	source       Source
	origin       *pb.StoredChainOrigin
	appendCount  uint64
	lastSequence uint64
	// checkpoint is nil unless the copy is of an open store.
	checkpoint *Checkpoint
}

// FindCopy returns the latest complete chain of group, or nil. catalog is the state at the end of segment lastSequence.
func FindCopy(source Source, catalog *pb.StoredArchiveCatalog, lastSequence uint64, group string) *Copy {
	if chain := getCompleteChain(findGroup(catalog, group)); chain != nil {
		return newCopy(source, chain.Origin, chain, lastSequence)
	}
	return nil
}

func newCopy(source Source, origin *pb.StoredChainOrigin, chain *pb.StoredChain, lastSequence uint64) *Copy {
	return &Copy{
		Group: origin.Group, Tail: getTail(chain), Committed: DecodePosition(chain.Committed), SnapshotIndex: origin.Index,
		LastAppendTime: time.UnixMilli(chain.AppendTimeMs), IsImported: getLastIndex(chain) <= chain.ImportedIndex,
		source: source, origin: origin, appendCount: chain.AppendCount, lastSequence: lastSequence,
	}
}

// Close lets the store remove the files.
func (c *Copy) Close() {
	if c.checkpoint != nil {
		c.checkpoint.Close()
	}
}

// OpenSnapshot returns a stream for storage.Store.ImportSnapshot, which verifies it. SnapshotIndex must not be 0.
func (c *Copy) OpenSnapshot() (io.ReadCloser, error) { return c.source.OpenSnapshot(c.origin) }

// ReadEntries verifies the hash chain, and passes the entries after afterIndex to visit in batches, which it may keep.
// They include the uncommitted ones, and none that was replaced. afterIndex must be at least SnapshotIndex.
// In an open store it skips corrupt records, because the hash chain shows whether one of them was the group's.
func (c *Copy) ReadEntries(afterIndex uint64, visit func(entries []*raftpb.Entry) error) error {
	if afterIndex < c.SnapshotIndex {
		return fmt.Errorf("read entries of group=%s: after_index=%d, expected at least %d", c.Group, afterIndex, c.SnapshotIndex)
	}
	if afterIndex >= c.Tail.Index {
		return nil
	}
	reader := &chainReader{Copy: c, afterIndex: afterIndex, visit: visit}
	for sequence := c.origin.FirstSegment; sequence <= c.lastSequence; sequence++ {
		if err := reader.readSegment(sequence); errors.Is(err, errEndOfCopy) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read entries of group=%s: %w", c.Group, err)
		}
	}
	return disk.NewCorruptionError("entries of group=%s end at index=%d, expected %d", c.Group, getLastIndex(reader.chain), c.Tail.Index)
}

// scanSegment passes a reader of a segment's records to scan.
func scanSegment(source Source, sequence uint64, scan func(*segmentReader) error) error {
	file, err := source.OpenSegment(sequence)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, err := newSegmentReader(file, sequence)
	if err != nil {
		return err
	}
	return scan(reader)
}

func readWholeSegment(source Source, sequence uint64) ([]byte, error) {
	file, err := source.OpenSegment(sequence)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	return content, disk.ConvertMediaError(err)
}

// chainReader holds the state of one call of ReadEntries.
type chainReader struct {
	*Copy
	afterIndex uint64
	visit      func(entries []*raftpb.Entry) error
	// chain is nil until the chain of the copy has started.
	chain *pb.StoredChain
	// pending holds the entries after afterIndex that may still be replaced.
	pending []*raftpb.Entry
}

// readSegment reports damage to the store, on which other groups' copies depend too.
func (r *chainReader) readSegment(sequence uint64) error {
	var segment *segmentReader
	err := scanSegment(r.source, sequence, func(opened *segmentReader) error {
		segment = opened
		r.selectChain(findGroup(segment.header.Catalog, r.Group).GetChain())
		return segment.readRecords(r.readRecord)
	})
	if r.checkpoint == nil || !errors.Is(err, disk.ErrCorrupt) || segment != nil && !segment.isAtDamage {
		return err
	}
	if segment == nil {
		segment = newDamagedHeaderReader(r.checkpoint.getHeader(sequence))
		r.selectChain(findGroup(segment.header.Catalog, r.Group).GetChain())
	}
	content, err := readWholeSegment(r.source, sequence)
	if err := errors.Join(err, r.checkpoint.store.ReportDamage(sequence)); err != nil {
		return err
	}
	for segment.isAtDamage {
		segment.skipDamage(content)
		err = segment.readRecords(r.readRecord)
	}
	return err
}

func (r *chainReader) selectChain(chain *pb.StoredChain) {
	if r.chain == nil && chain.GetNumber() == r.origin.ChainNumber {
		r.chain = chain
	}
}

func (r *chainReader) readRecord(record *pb.StoredArchiveRecord) error {
	switch {
	case record.Group != r.Group:
	case record.GetChain() != nil:
		r.selectChain(record.GetChain())
	case r.chain != nil && record.GetEntries() != nil:
		return r.readBatch(record.GetEntries())
	}
	return nil
}

func (r *chainReader) readBatch(batch *pb.StoredArchiveEntries) error {
	if err := applyEntries(r.chain, batch); err != nil {
		return err
	}
	r.pending = r.pending[:r.countPendingThrough(batch.FirstIndex-1)]
	for offset, stored := range batch.Entries {
		index := batch.FirstIndex + uint64(offset)
		entry := DecodeEntry(index, stored)
		if digest := DigestEntry(entry); !bytes.Equal(digest[:], batch.EntryDigests[offset]) {
			return disk.NewCorruptionError("entry at index=%d has digest=%x, expected %x", index, digest, batch.EntryDigests[offset])
		}
		if index > r.afterIndex {
			r.pending = append(r.pending, entry)
		}
	}
	if r.chain.AppendCount < r.appendCount {
		return r.deliverThrough(r.chain.Committed.Index)
	}
	if tail := getTail(r.chain); tail != r.Tail {
		return disk.NewCorruptionError("chain ends at index=%d with hash=%x, expected %x", tail.Index, tail.ChainHash, r.Tail.ChainHash)
	}
	return cmp.Or(r.deliverThrough(r.Tail.Index), errEndOfCopy)
}

func (r *chainReader) countPendingThrough(index uint64) int {
	return min(int(max(index, r.afterIndex)-r.afterIndex), len(r.pending))
}

func (r *chainReader) deliverThrough(index uint64) error {
	count := r.countPendingThrough(index)
	if count == 0 {
		return nil
	}
	entries := r.pending[:count:count]
	r.pending, r.afterIndex = r.pending[count:], index
	return r.visit(entries)
}
