package replica

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cervane/cervane/internal/base/atomicfile"
)

// A voting record leaves its machine's memory in two ways: sealed at a shutdown, and with the final copy of a move.
// See journal/decisions/sealed-records.md.

// sealedRecordSuffix names a file beside the data directory, which holds a record with a core.Seal until the next start.
const sealedRecordSuffix = ".sealed"

func (c *Config) getSealedRecordPath() string {
	return filepath.Clean(c.Directory) + sealedRecordSuffix
}

// sealVotingRecord follows the end of every worker. It keeps a record that stays in memory, because any majority
// confirms that one, but only its guarantors confirm a sealed one.
func (n *Node) sealVotingRecord() error {
	n.coreMutex.Lock()
	record, isSealed := n.core.SealRecord()
	n.coreMutex.Unlock()
	if !isSealed || n.records == nil || n.config.IsMachineShuttingDown == nil || !n.config.IsMachineShuttingDown() {
		return nil
	}
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	// The record in memory loses its ID first. A run with that ID would outdate the copy without a guarantor's knowledge.
	record.Generations = n.generations
	if err := n.records.writeReplicaRecord(record); err != nil {
		return fmt.Errorf("seal the voting record: %w", err)
	}
	// The copy confirms no peer's record, or two disks that are rolled back would confirm each other.
	clear(record.PeerRecordIDs[:])
	sealed := recordFile{directory: n.records.directory, served: n.records.served}
	sealed.encodePayload(record)
	if err := atomicfile.Write(n.config.getSealedRecordPath(), sealed.encodeRecord(record)); err != nil {
		return fmt.Errorf("store the sealed voting record: %w", err)
	}
	n.config.Logger.Info("sealed the voting record, because the group has no replica to spare")
	return nil
}

// loadSealedRecord moves a sealed record into memory, unless that has one.
func (c *Config) loadSealedRecord() {
	path := c.getSealedRecordPath()
	sealed, sealedDirectory, _ := readRecordWithPayload(path)
	_, presentDirectory := readRecordFile(c.RecordPath)
	if directory, _ := filepath.Abs(c.Directory); sealedDirectory == directory && sealed.ID == 0 && presentDirectory == "" {
		if err := ImportRecord(c.RecordPath, directory, ExportRecord(path)); err != nil {
			c.Logger.Warn("cannot load the sealed voting record", "path", path, "error", err)
		}
	}
	// The file is usually absent, and no guarantor confirms one that remains.
	_ = os.Remove(path)
}

// ExportRecord returns the content of the record at path, or nil if that has none. The record counts as current wherever
// it is imported, so the caller ensures that no replica starts from path again, unless the export is discarded.
func ExportRecord(path string) []byte {
	if _, directory := readRecordFile(path); directory == "" {
		return nil
	}
	content, _ := os.ReadFile(path)
	return content
}

// ImportRecord stores a result of ExportRecord for the replica with Config.RecordPath and Config.Directory, which has
// not started. An export must be imported at most once.
func ImportRecord(path, directory string, exported []byte) error {
	record, sourceDirectory, payload := decodeRecord(exported)
	if sourceDirectory == "" {
		return fmt.Errorf("the exported voting record of %d bytes is damaged", len(exported))
	}
	records, err := createRecordFile(path, directory, nil, true)
	if err != nil {
		return err
	}
	records.stored, records.payload = record, payload
	records.decodePayload()
	// The clock is relative to the boot of another machine.
	records.clock = recordedClock{}
	return errors.Join(records.writeReplicaRecord(records.stored), records.closeFile())
}
