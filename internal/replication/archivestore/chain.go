package archivestore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Digest is a SHA-256 hash.
type Digest = [sha256.Size]byte

// Position identifies a log entry.
type Position struct {
	Index, Term uint64
	// TermID distinguishes the histories that use the same term. The store keeps it only for committed positions.
	TermID uint64
}

// Tail describes the last entry of a chain. Both hashes are zero while the chain has no entry.
type Tail struct {
	Position
	// EntryDigest is the result of DigestEntry.
	EntryDigest Digest
	// ChainHash covers every entry of the chain, in order.
	ChainHash Digest
}

// DigestEntry hashes the index, term, type and data of entry.
func DigestEntry(entry *raftpb.Entry) Digest {
	prefix := binary.LittleEndian.AppendUint64(make([]byte, 0, sha256.Size), entry.GetIndex())
	prefix = binary.LittleEndian.AppendUint64(prefix, entry.GetTerm())
	hash := sha256.New()
	hash.Write(append(prefix, byte(entry.GetType())))
	hash.Write(entry.GetData())
	return Digest(hash.Sum(prefix[:0]))
}

// EncodeEntry returns the stored form of entry, which shares its data.
func EncodeEntry(entry *raftpb.Entry) *pb.StoredLogEntry {
	return &pb.StoredLogEntry{Term: entry.GetTerm(), Type: int32(entry.GetType()), Data: entry.GetData()}
}

// DecodeEntry is the inverse of EncodeEntry.
func DecodeEntry(index uint64, stored *pb.StoredLogEntry) *raftpb.Entry {
	return &raftpb.Entry{Index: &index, Term: &stored.Term, Type: raftpb.EntryType(stored.Type).Enum(), Data: stored.Data}
}

// IsAfter reports whether a log that ends at p is more up to date than one that ends at other, in Raft's order.
func (p Position) IsAfter(other Position) bool {
	return p.Term > other.Term || p.Term == other.Term && p.Index > other.Index
}

// DecodePosition is the inverse of Position.Encode.
func DecodePosition(link *pb.StoredChainLink) Position {
	return Position{Index: link.GetIndex(), Term: link.GetTerm(), TermID: link.GetTermId()}
}

// Encode returns a link without hashes.
func (p Position) Encode() *pb.StoredChainLink {
	return &pb.StoredChainLink{Index: p.Index, Term: p.Term, TermId: p.TermID}
}

func getLastIndex(chain *pb.StoredChain) uint64 {
	return chain.GetCommitted().GetIndex() + uint64(len(chain.GetUncommitted()))
}

// getLink takes an index from the committed one to the last.
func getLink(chain *pb.StoredChain, index uint64) *pb.StoredChainLink {
	if committedIndex := chain.GetCommitted().GetIndex(); index > committedIndex {
		return chain.Uncommitted[index-committedIndex-1]
	}
	return chain.GetCommitted()
}

func getTail(chain *pb.StoredChain) Tail {
	link := getLink(chain, getLastIndex(chain))
	tail := Tail{Position: DecodePosition(link)}
	copy(tail.EntryDigest[:], link.GetEntryDigest())
	copy(tail.ChainHash[:], link.GetChainHash())
	return tail
}

// planAppend returns the change that entries, with their digests, and committed make to chain, or nil for none.
func planAppend(chain *pb.StoredChain, entries []*raftpb.Entry, digests []Digest, committed Position) (*pb.StoredArchiveEntries, error) {
	if chain == nil {
		return nil, errors.New("the group has no chain")
	}
	for len(entries) > 0 && isStored(chain, entries[0].GetIndex(), digests[0]) {
		entries, digests = entries[1:], digests[1:]
	}
	keptIndex := getLastIndex(chain)
	if len(entries) > 0 {
		keptIndex = min(keptIndex, entries[0].GetIndex()-1)
	}
	batch := &pb.StoredArchiveEntries{FirstIndex: keptIndex + 1}
	last := DecodePosition(getLink(chain, keptIndex))
	for offset, entry := range entries {
		if entry.GetIndex() != last.Index+1 || entry.GetTerm() < last.Term {
			return nil, fmt.Errorf("index=%d with term=%d follows index=%d with term=%d",
				entry.GetIndex(), entry.GetTerm(), last.Index, last.Term)
		}
		last = Position{Index: entry.GetIndex(), Term: entry.GetTerm()}
		batch.Entries = append(batch.Entries, EncodeEntry(entry))
		batch.EntryDigests = append(batch.EntryDigests, digests[offset][:])
	}
	switch {
	case committed.Index <= chain.Committed.Index && len(entries) == 0:
		return nil, nil
	case committed.Index <= chain.Committed.Index:
		return batch, nil
	case committed.Index > last.Index:
		return nil, fmt.Errorf("committed_index=%d, expected at most %d", committed.Index, last.Index)
	}
	term := getLink(chain, min(committed.Index, keptIndex)).Term
	if committed.Index > keptIndex {
		term = entries[committed.Index-batch.FirstIndex].GetTerm()
	}
	if term != committed.Term {
		return nil, fmt.Errorf("committed_index=%d has term=%d, expected %d", committed.Index, committed.Term, term)
	}
	batch.CommittedIndex, batch.CommittedTermId = committed.Index, committed.TermID
	return batch, nil
}

func isStored(chain *pb.StoredChain, index uint64, digest Digest) bool {
	return index <= chain.Committed.Index || index <= getLastIndex(chain) && bytes.Equal(getLink(chain, index).EntryDigest, digest[:])
}

// applyEntries applies a result of planAppend to chain.
func applyEntries(chain *pb.StoredChain, batch *pb.StoredArchiveEntries) error {
	committedIndex := chain.GetCommitted().GetIndex()
	if chain == nil || batch.FirstIndex <= committedIndex || batch.FirstIndex > getLastIndex(chain)+1 ||
		batch.CommittedIndex >= batch.FirstIndex+uint64(len(batch.Entries)) || len(batch.EntryDigests) != len(batch.Entries) {
		return disk.NewCorruptionError("entries from first_index=%d do not extend the chain with last_index=%d",
			batch.FirstIndex, getLastIndex(chain))
	}
	chain.AppendCount++
	chain.Uncommitted = chain.Uncommitted[:batch.FirstIndex-1-committedIndex]
	for offset, entry := range batch.Entries {
		previous, digest := getLink(chain, getLastIndex(chain)), batch.EntryDigests[offset]
		chainHash := sha256.Sum256(slices.Concat(previous.ChainHash, digest))
		chain.Uncommitted = append(chain.Uncommitted,
			&pb.StoredChainLink{Index: previous.Index + 1, Term: entry.Term, EntryDigest: digest, ChainHash: chainHash[:]})
		chain.EntryBytes += int64(len(entry.Data))
	}
	if batch.CommittedIndex > committedIndex {
		chain.Committed = getLink(chain, batch.CommittedIndex)
		chain.Committed.TermId, chain.Uncommitted = batch.CommittedTermId, chain.Uncommitted[batch.CommittedIndex-committedIndex:]
	}
	return nil
}
