// Package checkpoint keeps an audit's checkpoint in a directory. It uses a replica's store for its rows, its checksums
// and its atomic snapshots, and decides nothing about the audit.
package checkpoint

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/audit/live"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
)

// rowsPerEntry rows are written together. The store flushes its memory only between two entries.
const rowsPerEntry = 1 << 14

// Position says how far the audits of a checkpoint have read.
type Position struct {
	live.Cursors
	TimeMS int64
	// LastDate is the last closed day that was verified, or empty. DayDigests has the index_sha256 of its ledgers.
	LastDate   string
	DayDigests []string
}

// Directory is an open and locked checkpoint.
type Directory struct {
	// Position is nil until the first Save.
	Position *Position

	store *storage.Store
	state []byte
	// readError is the first error of a row's read.
	readError atomic.Pointer[error]
}

// Open creates the directory at path if it is missing. The caller calls Close.
func Open(path string) (*Directory, error) { return openDirectory(storage.Options{Directory: path}) }

func openDirectory(options storage.Options) (*Directory, error) {
	// A merge in the background would be abandoned at the end of each audit.
	options.Group, options.Synchronous = "audit", true
	store, err := storage.Open(options)
	if err != nil {
		return nil, err
	}
	d := &Directory{store: store}
	err = store.ReadSnapshotState(func(reader io.Reader) error {
		content, err := io.ReadAll(reader)
		if err != nil {
			return err
		}
		header, state, _ := bytes.Cut(content, []byte("\n"))
		d.state = state
		return json.Unmarshal(header, &d.Position)
	})
	if err != nil && !errors.Is(err, storage.ErrNoSnapshot) {
		return nil, errors.Join(err, store.Close())
	}
	return d, nil
}

// Close discards whatever Save has not stored.
func (d *Directory) Close() error { return d.store.Close() }

func buildKey(table uint32, key uint64) machine.RowKey {
	return machine.RowKey{High: machine.RowKeyIndexed | uint64(table), Low: key}
}

// Resume is audit.Resume for a directory with a Position. The auditor's report is valid only if GetReadError is nil.
func (d *Directory) Resume(config audit.Config, horizonMS int64) (*audit.Auditor, error) {
	rows, state := d.store.History.GetRows(), d.state
	d.state = nil
	rows.ExpireRows(horizonMS)
	return audit.Resume(config, state, func(table uint32, key uint64) []byte {
		row, err := rows.GetRow(buildKey(table, key))
		if err != nil {
			d.readError.CompareAndSwap(nil, new(err))
		}
		return row.Value
	}, horizonMS)
}

// GetReadError reports a row that the auditor has taken for missing, because it could not be read.
func (d *Directory) GetReadError() error {
	if err := d.readError.Load(); err != nil {
		return *err
	}
	return nil
}

// Save replaces the checkpoint at once with that of auditor, whose audit has passed.
func (d *Directory) Save(auditor *audit.Auditor, position Position) (err error) {
	history, index := d.store.History, d.store.GetSnapshotMetadata().GetIndex()
	var rows []machine.Row
	writeEntry := func() {
		index++
		history.BeginEntry(index, position.TimeMS, 0)
		history.GetRows().PutRows(rows)
		// The history repeats its first error.
		rows, err = rows[:0], history.EndEntry()
	}
	state := auditor.SaveCheckpoint(position.TimeMS, func(row audit.Row) {
		rows = append(rows, machine.Row{Key: buildKey(row.Table, row.Key), ExpiryMS: row.TimeMS, Value: bytes.Clone(row.Value)})
		if len(rows) == rowsPerEntry {
			writeEntry()
		}
	})
	if writeEntry(); err != nil {
		return fmt.Errorf("write the rows: %w", err)
	}
	return d.store.BeginSnapshot(&raftpb.SnapshotMetadata{Index: &index}).Commit(func(writer io.Writer) error {
		// The encoder ends the header with a newline.
		if err := json.NewEncoder(writer).Encode(position); err != nil {
			return err
		}
		_, err := writer.Write(state)
		return err
	})
}
