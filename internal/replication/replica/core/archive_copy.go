package core

import (
	"errors"
	"fmt"
	"io"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/base/chunks"
	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// GetReplaceableLog reports whether the replica may replace its log with a copy from the log archive that is later
// than last in Raft's order.
//
// The archive may hold unconfirmed entries of a history that the group has abandoned. So its copy replaces only a log
// that is empty or is known to lack a commit, and only while the group cannot continue without it. See spec/archive.pml.
func (c *Core) GetReplaceableLog() (last *pb.ArchivePosition, isReplaceable bool) {
	// A commit that only an awaited replica holds would be lost by a decision to continue without that one.
	if c.fence.isLifted || c.loss.description == "" && c.getAwaitedWrites().GetConfirmedUntilMs() == 0 {
		return nil, false
	}
	required := c.getRequiredCommit()
	// No log reaches LostCommitBound, and the replica's may hold later commits.
	lacksCommit := required.TimeMS != LostCommitBound.TimeMS && !required.isReachedBy(c.last.term, c.getLoggedTimeMS())
	return &pb.ArchivePosition{Index: c.last.index, Term: c.last.term}, !c.HasLog() || lacksCommit
}

// hasCurrentArchiveCopy reports whether the replica's log stems from the log archive and has every known commit.
func (c *Core) hasCurrentArchiveCopy() bool {
	own := &pb.SavedCommit{Term: c.last.term, TimeMs: c.getLoggedTimeMS()}
	return c.store.IsReplacement && c.loss.committed.isReachedBy(own.Term, own.TimeMs) && SelectLaterCommit(own, c.loss.saved) == own
}

// LoadArchiveCopy writes a copy into the empty store. receive returns the parts after header, and then io.EOF.
func LoadArchiveCopy(store *storage.Store, header *pb.ArchiveCopyPart_Header, receive func() (*pb.ArchiveCopyPart, error)) error {
	if header.GetSnapshotIndex() != 0 {
		staged, err := store.ImportSnapshot(&chunks.Reader{Receive: func() ([]byte, error) {
			part, err := receive()
			return part.GetSnapshotData(), err
		}})
		if err != nil {
			return err
		}
		if err := store.InstallSnapshot(staged); err != nil {
			return err
		}
	}
	for {
		part, err := receive()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if err := saveArchivedEntries(store, DecodeArchiveEntries(part.GetEntries()), header.GetCommitIndex()); err != nil {
			return err
		}
	}
	last, err := (&raftStorage{store: store}).getLastPosition()
	if expected := header.GetLast(); err == nil && last != (logPosition{term: expected.GetTerm(), index: expected.GetIndex()}) {
		return fmt.Errorf("the copy ends at term=%d and index=%d, expected term=%d and index=%d",
			last.term, last.index, expected.GetTerm(), expected.GetIndex())
	}
	return err
}

func saveArchivedEntries(store *storage.Store, entries []*raftpb.Entry, commitIndex uint64) error {
	if len(entries) == 0 {
		return errors.New("a part of the copy has no entries")
	}
	last := entries[len(entries)-1]
	return store.Log.Save(&raftpb.HardState{Term: new(last.GetTerm()), Commit: new(min(commitIndex, last.GetIndex()))}, entries)
}

// EncodeArchiveEntries takes at least one entry. The result refers to their data.
func EncodeArchiveEntries(entries []*raftpb.Entry) *pb.ArchiveEntries {
	encoded := &pb.ArchiveEntries{FirstIndex: entries[0].GetIndex(), Entries: make([]*pb.ArchiveEntries_Entry, len(entries))}
	for index, entry := range entries {
		encoded.Entries[index] = &pb.ArchiveEntries_Entry{Term: entry.GetTerm(), Data: entry.GetData()}
	}
	return encoded
}

// DecodeArchiveEntries is the inverse of EncodeArchiveEntries. No group changes its membership, so every type is EntryNormal.
func DecodeArchiveEntries(encoded *pb.ArchiveEntries) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, len(encoded.GetEntries()))
	for offset, entry := range encoded.GetEntries() {
		entries[offset] = &raftpb.Entry{Index: new(encoded.FirstIndex + uint64(offset)), Term: new(entry.Term), Data: entry.Data}
	}
	return entries
}
