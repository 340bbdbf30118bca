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
	"slices"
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

// recordHeader is the start of a recordFile: a core.VotingRecord without the index of its commit, as release 0.5.0 reads it.
type recordHeader struct {
	ID, Term, LogTerm, LogIndex uint64
	CommittedTimeMS             int64
	CommittedTerm               uint64
	PeerRecordIDs               [len(core.VotingRecord{}.PeerRecordIDs)]uint64
	Generations                 core.Generations
}

// recordPayload follows the header of a replica. A part that an earlier release has not written stays the zero value.
type recordPayload struct {
	// Served is the core.Config.ServedTermStart.
	Served core.TermStart
	Clock  recordedClock
	// CommittedIndex counts only if CommittedTerm is the header's, because release 0.5.0 keeps a payload that it does not update.
	CommittedTerm, CommittedIndex uint64
	Seal                          core.Seal
	// IsFenced is true if the header's commit may stem from a disk that no peer has compared. ServedCommit is then that of
	// the last unfenced run.
	IsFenced     bool
	ServedCommit core.CommitBound
}

// recordFile holds a recordHeader, the absolute path of the member's data directory, optionally a zero byte and
// a payload, and a CRC-32 of all these.
type recordFile struct {
	file      *os.File
	directory string
	stored    core.VotingRecord
	// initialCommit is stored.Committed at the end of the last earlier run that has lifted its fence.
	initialCommit core.CommitBound
	isFenced      bool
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
	return decodeRecord(data)
}

func decodeRecord(data []byte) (record core.VotingRecord, directory string, payload []byte) {
	var header recordHeader
	recordBytes, end := binary.Size(header), len(data)-crc32.Size
	if end < recordBytes || crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return record, "", nil
	}
	// The size has been checked.
	_, _ = binary.Decode(data, binary.LittleEndian, &header)
	record = core.VotingRecord{
		ID: header.ID, Term: header.Term, LogTerm: header.LogTerm, LogIndex: header.LogIndex,
		Committed:     core.CommitBound{TimeMS: header.CommittedTimeMS, Term: header.CommittedTerm},
		PeerRecordIDs: header.PeerRecordIDs, Generations: header.Generations,
	}
	directoryBytes, payload, _ := bytes.Cut(data[recordBytes:end], []byte{0})
	return record, string(directoryBytes), payload
}

// openRecordFile returns nil if the member cannot keep a record. Its peers then confirm none of its earlier ones.
func (c *Config) openRecordFile() *recordFile {
	if c.RecordPath == "" {
		return nil
	}
	c.loadSealedRecord()
	// A group with a permit is new or restored, and has none of the commits.
	records, err := createRecordFile(c.RecordPath, c.Directory, nil, c.Permit != PermitNone)
	if err != nil {
		c.Logger.Warn("cannot keep a voting record, so a restart waits for every other replica",
			"path", c.RecordPath, "error", err)
		return nil
	}
	records.decodePayload()
	return records
}

// decodePayload completes f.stored, and sets the other fields that a replica's payload has.
func (f *recordFile) decodePayload() {
	var payload recordPayload
	// The padding makes the size sufficient.
	_, _ = binary.Decode(slices.Concat(f.payload, make([]byte, binary.Size(payload))), binary.LittleEndian, &payload)
	if payload.CommittedTerm == f.stored.Committed.Term {
		f.stored.Committed.Index = payload.CommittedIndex
	}
	f.stored.Seal = payload.Seal
	f.initialCommit, f.served, f.clock = f.stored.Committed, payload.Served, payload.Clock
	if f.isFenced = payload.IsFenced; f.isFenced {
		f.initialCommit = payload.ServedCommit
	}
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

// encodeRecord returns the content of the file, and overwrites f.buffer.
func (f *recordFile) encodeRecord(record core.VotingRecord) []byte {
	// Append has no failing path for a value of a fixed size.
	data, _ := binary.Append(f.buffer[:0], binary.LittleEndian, &recordHeader{
		ID: record.ID, Term: record.Term, LogTerm: record.LogTerm, LogIndex: record.LogIndex,
		CommittedTimeMS: record.Committed.TimeMS, CommittedTerm: record.Committed.Term,
		PeerRecordIDs: record.PeerRecordIDs, Generations: record.Generations,
	})
	data = append(data, f.directory...)
	if f.payload != nil {
		data = append(append(data, 0), f.payload...)
	}
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func (f *recordFile) writeRecord(record core.VotingRecord) error {
	previousBytes := len(f.buffer)
	f.buffer, f.stored = f.encodeRecord(record), record
	if _, err := f.file.WriteAt(f.buffer, 0); err != nil || len(f.buffer) == previousBytes {
		return err
	}
	return f.file.Truncate(int64(len(f.buffer)))
}

// writeReplicaRecord is writeRecord with a recordPayload.
func (f *recordFile) writeReplicaRecord(record core.VotingRecord) error {
	f.encodePayload(record)
	return f.writeRecord(record)
}

func (f *recordFile) encodePayload(record core.VotingRecord) {
	f.payload, _ = binary.Append(f.payload[:0], binary.LittleEndian, &recordPayload{
		Served: f.served, Clock: f.clock, CommittedTerm: record.Committed.Term, CommittedIndex: record.Committed.Index,
		Seal: record.Seal, IsFenced: f.isFenced, ServedCommit: f.initialCommit,
	})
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
	wasFenced := n.records.isFenced
	n.records.isFenced = n.core.IsFenced()
	if record.Generations = n.generations; record != n.records.stored || isNewTerm || isNewClock || wasFenced != n.records.isFenced {
		if err := n.records.writeReplicaRecord(record); err != nil {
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
