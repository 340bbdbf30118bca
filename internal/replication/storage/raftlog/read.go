package raftlog

import (
	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.index.baseIndex + 1, nil
}

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.index.getLastIndex(), nil
}

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	switch {
	case index < l.index.baseIndex:
		return 0, raft.ErrCompacted
	case index > l.index.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.index.getTerm(index), nil
}

// Entries implements raft.Storage. Raft panics on an I/O error or on corruption,
// so its caller has to intercept those.
func (l *Log) Entries(low, high, maxSize uint64) (entries []*raftpb.Entry, err error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	switch {
	case low <= l.index.baseIndex:
		return nil, raft.ErrCompacted
	case high > l.index.getLastIndex()+1:
		return nil, raft.ErrUnavailable
	}
	var reader entryReader
	var totalSize uint64
	for index := low; index < high; index++ {
		entry, err := reader.readEntry(&l.index, index)
		if err != nil {
			return nil, err
		}
		totalSize += uint64(proto.Size(entry))
		if totalSize > maxSize && index > low {
			break
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// GetBytesAfter returns the approximate size of the retained entries that follow index.
func (l *Log) GetBytesAfter(index uint64) int64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.index.getBytesAfter(min(max(index, l.index.baseIndex), l.index.getLastIndex()))
}

// entryReader reads a batch once for consecutive entries.
type entryReader struct {
	extent extent
	batch  *pb.StoredLogBatch
}

func (r *entryReader) readEntry(x *entryIndex, index uint64) (*raftpb.Entry, error) {
	if cached := x.cached[index]; cached != nil {
		return cached, nil
	}
	if located := x.getBatch(index); located != r.extent {
		batch, err := located.readBatch()
		if err != nil {
			return nil, err
		}
		r.extent, r.batch = located, batch
	}
	position := index - r.batch.FirstIndex
	if position >= uint64(len(r.batch.Entries)) {
		return nil, disk.NewCorruptionError("log batch with first_index=%d lacks index=%d", r.batch.FirstIndex, index)
	}
	stored := r.batch.Entries[position]
	return &raftpb.Entry{
		Index: new(index), Term: new(stored.Term), Type: new(raftpb.EntryType(stored.Type)), Data: stored.Data,
	}, nil
}
