package replica

import (
	"bytes"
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
)

// recordFile holds a core.VotingRecord, the absolute path of the member's data directory, optionally a zero byte and
// a payload, and a CRC-32 of all these. A replica's payload is its core.Config.ServedTermStart, and then its recordedClock.
type recordFile struct {
	file      *os.File
	directory string
	stored    core.VotingRecord
	// initialCommit is stored.Committed at the start of a member.
	initialCommit core.CommitBound
	// served and clock are the decoded payload of a replica.
	served  core.TermStart
	clock   recordedClock
	payload []byte
	buffer  []byte
}

// isOwnFile is false for a file that another user has put into a shared directory.
func isOwnFile(info fs.FileInfo) bool {
	details, hasDetails := info.Sys().(*syscall.Stat_t)
	return info.Mode().IsRegular() && hasDetails && int(details.Uid) == os.Geteuid()
}

// readRecordFile returns an empty directory for a file that is absent, damaged or another user's.
func readRecordFile(path string) (record core.VotingRecord, directory string) {
	record, directory, _ = readRecordWithPayload(path)
	return record, directory
}

func readRecordWithPayload(path string) (record core.VotingRecord, directory string, payload []byte) {
	if info, err := os.Lstat(path); err != nil || !isOwnFile(info) {
		return record, "", nil
	}
	data, _ := os.ReadFile(path)
	recordBytes, end := binary.Size(record), len(data)-crc32.Size
	if end < recordBytes || crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return record, "", nil
	}
	// The size has been checked.
	_, _ = binary.Decode(data, binary.LittleEndian, &record)
	directoryBytes, payload, _ := bytes.Cut(data[recordBytes:end], []byte{0})
	return record, string(directoryBytes), payload
}

// openRecordFile returns nil if the member cannot keep a record. Its peers then confirm none of its earlier ones.
func (c *Config) openRecordFile() *recordFile {
	if c.RecordPath == "" {
		return nil
	}
	// A group with a permit is new or restored, and has none of the commits.
	records, err := createRecordFile(c.RecordPath, c.Directory, nil, c.Permit != PermitNone)
	if err != nil {
		c.Logger.Warn("cannot keep a voting record, so a restart waits for every other replica",
			"path", c.RecordPath, "error", err)
		return nil
	}
	records.initialCommit = records.stored.Committed
	// A part that the payload lacks stays the zero value.
	servedBytes, _ := binary.Decode(records.payload, binary.LittleEndian, &records.served)
	_, _ = binary.Decode(records.payload[servedBytes:], binary.LittleEndian, &records.clock)
	return records
}

// createRecordFile keeps the record of an existing file of dataDirectory, unless discardsRecord is set. With that
// record, it keeps the file's payload if payload is nil.
func createRecordFile(path, dataDirectory string, payload []byte, discardsRecord bool) (*recordFile, error) {
	// Without a working directory the result is empty, which matches no record.
	directory, _ := filepath.Abs(dataDirectory)
	record, recordDirectory, storedPayload := readRecordWithPayload(path)
	flags := os.O_WRONLY
	// A copy of a cluster has other directories.
	if recordDirectory == "" || recordDirectory != directory || discardsRecord {
		record, flags = core.VotingRecord{}, os.O_WRONLY|os.O_CREATE|os.O_EXCL
		// If a file remains, O_EXCL reports it.
		_ = syscall.Unlink(path)
	} else if payload == nil {
		payload = storedPayload
	}
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	records := &recordFile{file: file, directory: directory, payload: payload}
	// This allocates the file's memory, so a full file system fails no later write of the same size.
	if err := records.writeRecord(record); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return records, nil
}

func (f *recordFile) writeRecord(record core.VotingRecord) error {
	previousBytes := len(f.buffer)
	// Append has no failing path for a value of a fixed size.
	data, _ := binary.Append(f.buffer[:0], binary.LittleEndian, &record)
	data = append(data, f.directory...)
	if f.payload != nil {
		data = append(append(data, 0), f.payload...)
	}
	f.buffer, f.stored = binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)), record
	if _, err := f.file.WriteAt(f.buffer, 0); err != nil || len(f.buffer) == previousBytes {
		return err
	}
	return f.file.Truncate(int64(len(f.buffer)))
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
	record, served := n.core.GetVotingRecord(), n.core.GetServedTermStart()
	clock := n.machineStart.recordClock(n.core.GetSteadyOffset())
	isNewTerm, isNewClock := served.ID != 0 && served.ID != n.records.served.ID, clock.supersedes(n.records.clock)
	if isNewTerm {
		n.records.served = served
	}
	if isNewClock {
		n.records.clock = clock
	}
	if isNewTerm || isNewClock {
		n.records.payload, _ = binary.Append(nil, binary.LittleEndian, &n.records.served)
		n.records.payload, _ = binary.Append(n.records.payload, binary.LittleEndian, &n.records.clock)
	}
	if record.Generations = n.generations; record != n.records.stored || isNewTerm || isNewClock {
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
