package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cervane/cervane/internal/replication/replica/core"
)

const (
	// RecordPrefix starts the last element of a Config.RecordPath.
	RecordPrefix = "cervane-record-"
	// A record whose data directory is gone is removed after abandonedRecordAge without a write.
	abandonedRecordAge = time.Hour
	// exclusionTimeouts is core.Config.ExclusionDelay in election timeouts. Until the exclusion, no other member can
	// reboot or be replaced.
	exclusionTimeouts = 5
)

// recordFile holds a core.VotingRecord, the absolute path of the member's data directory, and a CRC-32 of both.
type recordFile struct {
	file      *os.File
	directory string
	stored    core.VotingRecord
	buffer    []byte
}

// isOwnFile is false for a file that another user has put into a shared directory.
func isOwnFile(info fs.FileInfo) bool {
	details, hasDetails := info.Sys().(*syscall.Stat_t)
	return info.Mode().IsRegular() && hasDetails && int(details.Uid) == os.Geteuid()
}

// readRecordFile returns an empty directory for a file that is absent, damaged or another user's.
func readRecordFile(path string) (record core.VotingRecord, directory string) {
	if info, err := os.Lstat(path); err != nil || !isOwnFile(info) {
		return record, ""
	}
	data, _ := os.ReadFile(path)
	recordBytes, end := binary.Size(record), len(data)-crc32.Size
	if end < recordBytes || crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return record, ""
	}
	// The size has been checked.
	_, _ = binary.Decode(data, binary.LittleEndian, &record)
	return record, string(data[recordBytes:end])
}

// openRecordFile returns nil if the member cannot keep a record. Its peers then confirm none of its earlier ones.
func (c *Config) openRecordFile() *recordFile {
	if c.RecordPath == "" {
		return nil
	}
	// Without a working directory the result is empty, which matches no record.
	directory, _ := filepath.Abs(c.Directory)
	record, recordDirectory := readRecordFile(c.RecordPath)
	flags := os.O_WRONLY
	// A copy of a cluster has other directories. A group with a permit is new or restored, and has none of the commits.
	if recordDirectory == "" || recordDirectory != directory || c.Permit != PermitNone {
		record, flags = core.VotingRecord{}, os.O_WRONLY|os.O_CREATE|os.O_EXCL
		// If a file remains, O_EXCL reports it.
		_ = syscall.Unlink(c.RecordPath)
	}
	file, err := os.OpenFile(c.RecordPath, flags, 0o600)
	records := &recordFile{file: file, directory: directory}
	if err == nil {
		// This allocates the file's memory, so a full file system fails no later write.
		if err = records.writeRecord(record); err != nil {
			err = errors.Join(err, file.Close())
		}
	}
	if err != nil {
		c.Logger.Warn("cannot keep a voting record, so a restart waits for every member that is not excluded",
			"path", c.RecordPath, "error", err)
		return nil
	}
	return records
}

func (f *recordFile) writeRecord(record core.VotingRecord) error {
	// Append has no failing path for a value of a fixed size.
	data, _ := binary.Append(f.buffer[:0], binary.LittleEndian, &record)
	data = append(data, f.directory...)
	f.buffer, f.stored = binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)), record
	_, err := f.file.WriteAt(f.buffer, 0)
	return err
}

func (f *recordFile) closeFile() error {
	if f == nil {
		return nil
	}
	return f.file.Close()
}

// storeVotingRecord precedes an Output, which must be dropped after an error. The caller holds coreMutex.
func (n *Node) storeVotingRecord() error {
	if n.records == nil {
		return nil
	}
	record := n.core.GetVotingRecord()
	if record.Generations = n.generations; record != n.records.stored {
		if err := n.records.writeRecord(record); err != nil {
			return fmt.Errorf("write the voting record: %w", err)
		}
	}
	return nil
}

// removeAbandonedRecords frees the memory of the records of deleted clusters. A failure is left to the next start.
func (n *Node) removeAbandonedRecords() {
	paths, _ := filepath.Glob(filepath.Join(filepath.Dir(n.config.RecordPath), RecordPrefix+"*"))
	for _, path := range paths {
		if info, err := os.Lstat(path); err != nil || time.Since(info.ModTime()) < abandonedRecordAge {
			continue
		}
		if _, directory := readRecordFile(path); directory != "" {
			if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
				_ = os.Remove(path)
			}
		}
	}
}
