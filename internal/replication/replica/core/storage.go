package core

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/replication/storage"
)

// logPosition identifies the last entry of a log.
type logPosition struct {
	term, index uint64
}

// coversLog reports whether the log is at least as up to date as other, in Raft's order.
func (p logPosition) coversLog(other logPosition) bool {
	return p.term > other.term || p.term == other.term && p.index >= other.index
}

func selectLaterLog(left, right logPosition) logPosition {
	if left.coversLog(right) {
		return left
	}
	return right
}

func selectEarlierLog(left, right logPosition) logPosition {
	if left.coversLog(right) {
		return right
	}
	return left
}

// SplitWrites returns the writes for the next call of Persist, of which only the
// first may have a Snapshot, and those that remain.
func SplitWrites(writes []Write) (next, remaining []Write) {
	count := 1
	for count < len(writes) && writes[count].Snapshot == nil {
		count++
	}
	return writes[:count], writes[count:]
}

// Persist makes writes from SplitWrites durable, with one synchronization for
// each run of consecutive entries.
func Persist(store *storage.Store, writes []Write) error {
	var entries []*raftpb.Entry
	for index, write := range writes {
		if len(entries) > 0 && len(write.entries) > 0 &&
			write.entries[0].GetIndex() != entries[len(entries)-1].GetIndex()+1 {
			if err := store.Log.Save(writes[index-1].hardState, entries); err != nil {
				return err
			}
			entries = nil
		}
		entries = append(entries, write.entries...)
	}
	return store.Log.Save(writes[len(writes)-1].hardState, entries)
}

// storageFailure is the panic value that carries a read error out of Raft, which
// has no error path for one. Core.callRaft recovers it.
type storageFailure struct {
	err error
}

// raftStorage implements raft.Storage. Membership is fixed: a member that is
// lost for good is replaced under its own ID, and the fence catches it up.
type raftStorage struct {
	store       *storage.Store
	memberCount int
}

func checkRead[T any](value T, err error) (T, error) {
	if err != nil && !errors.Is(err, raft.ErrCompacted) && !errors.Is(err, raft.ErrUnavailable) {
		panic(storageFailure{fmt.Errorf("read Raft log: %w", err)})
	}
	return value, err
}

func (s *raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	return checkRead(s.store.Log.Entries(low, high, maxBytes))
}

func (s *raftStorage) Term(index uint64) (uint64, error) { return checkRead(s.store.Log.Term(index)) }
func (s *raftStorage) FirstIndex() (uint64, error)       { return checkRead(s.store.Log.FirstIndex()) }
func (s *raftStorage) LastIndex() (uint64, error)        { return checkRead(s.store.Log.LastIndex()) }

func (s *raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.getHardState(), newConfState(s.memberCount), nil
}

// Snapshot returns metadata only. The driver streams the data outside Raft.
func (s *raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	metadata := s.store.GetSnapshotMetadata()
	if metadata == nil {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return newSnapshot(metadata, s.memberCount), nil
}

// getHardState raises the term to that of the snapshot, which a restored backup,
// or a crash just after an installation, leaves ahead.
func (s *raftStorage) getHardState() *raftpb.HardState {
	hardState := s.store.Log.GetHardState()
	if snapshotTerm := s.store.GetSnapshotMetadata().GetTerm(); snapshotTerm > hardState.GetTerm() {
		return &raftpb.HardState{Term: new(snapshotTerm), Commit: new(hardState.GetCommit())}
	}
	return hardState
}

func (s *raftStorage) getLastPosition() (logPosition, error) {
	index, err := s.store.Log.LastIndex()
	if err != nil {
		return logPosition{}, fmt.Errorf("read last index: %w", err)
	}
	term, err := s.store.Log.Term(index)
	if err != nil {
		return logPosition{}, fmt.Errorf("read term of index=%d: %w", index, err)
	}
	return logPosition{term: term, index: index}, nil
}

func newConfState(memberCount int) *raftpb.ConfState {
	confState := &raftpb.ConfState{}
	for id := range uint64(memberCount) {
		confState.Voters = append(confState.Voters, id+1)
	}
	return raftpb.EnsureConfState(confState)
}

func newSnapshot(metadata *raftpb.SnapshotMetadata, memberCount int) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index:     new(metadata.GetIndex()),
		Term:      new(metadata.GetTerm()),
		ConfState: newConfState(memberCount),
	}}
}
