// Package archivetest generates entries and snapshots for the tests of the log archive.
package archivetest

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/replication/storage"
)

// Term is that of every generated entry.
const Term = 1

// NewEntry returns the same entry for the same group and index.
func NewEntry(group string, index uint64) *raftpb.Entry {
	data := bytes.Repeat(fmt.Appendf(nil, "%s/%d;", group, index), 1+int(index%7)*40)
	return &raftpb.Entry{Index: new(index), Term: new(uint64(Term)), Data: data}
}

// AppendEntries extends the chain of group by entryCount committed results of NewEntry.
func AppendEntries(store *archivestore.Store, group string, entryCount uint64) error {
	previous := store.GetGroup(group).Tail.Position
	var entries []*raftpb.Entry
	for offset := range entryCount {
		entries = append(entries, NewEntry(group, previous.Index+1+offset))
	}
	return store.Append(group, entries, archivestore.Position{Index: previous.Index + entryCount, Term: Term})
}

// ExportSnapshot returns the exported snapshot of group at index, whose state machine has written state.
func ExportSnapshot(t testing.TB, group string, index uint64, state []byte) io.Reader {
	t.Helper()
	store, err := storage.Open(storage.Options{FS: vfs.NewMem(), Directory: "/replica", Group: group, Synchronous: true})
	require.NoError(t, err)
	defer store.Close()
	store.History.BeginEntry(index, 1, 0)
	require.NoError(t, store.History.EndEntry())
	pending := store.BeginSnapshot(&raftpb.SnapshotMetadata{Index: &index, Term: new(uint64(Term))})
	require.NoError(t, pending.Commit(func(writer io.Writer) error {
		_, err := writer.Write(state)
		return err
	}))
	var exported bytes.Buffer
	require.NoError(t, store.ExportSnapshot(&exported))
	return &exported
}

// VerifyCopy checks that groupCopy holds a valid snapshot, followed by every result of NewEntry up to its tail.
func VerifyCopy(groupCopy *archivestore.Copy) error {
	if groupCopy.SnapshotIndex > 0 {
		if err := verifySnapshot(groupCopy); err != nil {
			return err
		}
	}
	lastIndex := groupCopy.SnapshotIndex
	err := groupCopy.ReadEntries(lastIndex, func(entries []*raftpb.Entry) error {
		for _, entry := range entries {
			lastIndex++
			if archivestore.DigestEntry(entry) != archivestore.DigestEntry(NewEntry(groupCopy.Group, lastIndex)) {
				return fmt.Errorf("group=%s has entry=%v at index=%d", groupCopy.Group, entry, lastIndex)
			}
		}
		return nil
	})
	if err == nil && lastIndex != groupCopy.Tail.Index {
		return fmt.Errorf("group=%s ends at index=%d, expected %d", groupCopy.Group, lastIndex, groupCopy.Tail.Index)
	}
	return err
}

func verifySnapshot(groupCopy *archivestore.Copy) error {
	stream, err := groupCopy.OpenSnapshot()
	if err != nil {
		return err
	}
	defer stream.Close()
	store, err := storage.Open(storage.Options{FS: vfs.NewMem(), Directory: "/replica", Group: groupCopy.Group, Synchronous: true})
	if err != nil {
		return err
	}
	defer store.Close()
	staged, err := store.ImportSnapshot(stream)
	if err == nil && staged.Metadata.GetIndex() != groupCopy.SnapshotIndex {
		return fmt.Errorf("snapshot has index=%d, expected %d", staged.Metadata.GetIndex(), groupCopy.SnapshotIndex)
	}
	return err
}
