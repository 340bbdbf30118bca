package cluster

import (
	"bufio"
	"errors"
	"io"
	"os"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/replication/storage"
)

// snapshotCopy is a group's state in this process, which no other process sees.
type snapshotCopy struct {
	store    *storage.Store
	position core.Position
}

// withSnapshotCopy restores state from a group's exported snapshot, and calls use. The copy of
// the history is kept in a temporary directory inside parentDirectory until use returns.
func withSnapshotCopy(
	snapshot io.Reader, group, parentDirectory string, state machine.StateMachine, use func(snapshotCopy) error,
) (err error) {
	directory, err := os.MkdirTemp(parentDirectory, "."+group+"-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	store, err := storage.Open(storage.Options{Directory: directory, Group: group, Member: 1})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	staged, err := store.ImportSnapshot(bufio.NewReader(snapshot))
	if err != nil {
		return err
	}
	if err := store.InstallSnapshot(staged); err != nil {
		return err
	}
	applier, err := loadSnapshot(store, state)
	if err != nil {
		return err
	}
	return use(snapshotCopy{store: store, position: applier.GetPosition()})
}

// loadSnapshot restores state from the latest snapshot in store, which must not have format 1.
func loadSnapshot(store *storage.Store, state machine.StateMachine) (*core.Applier, error) {
	return core.NewApplier(core.ApplierConfig{StateMachine: state, MaxVersion: machine.NewestVersion}, store)
}
