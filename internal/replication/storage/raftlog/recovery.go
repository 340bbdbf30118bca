package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Open recovers the log in directory and joins it to the durable snapshot at
// snapshotIndex and snapshotTerm, which are 0 if there is none. It drops an
// invalid last batch, which a crash can cause, and reports any other damage as
// disk.ErrCorrupt. A new segment starts once the last has segmentBytes.
func Open(directory disk.Directory, segmentBytes int64, snapshotIndex, snapshotTerm uint64) (*Log, error) {
	log := &Log{directory: directory, segmentBytes: segmentBytes, hardState: new(pb.StoredHardState)}
	if err := log.recoverState(snapshotIndex, snapshotTerm); err != nil {
		return nil, errors.Join(fmt.Errorf("open log %s: %w", directory.Path, err), log.Close())
	}
	return log, nil
}

func (l *Log) recoverState(snapshotIndex, snapshotTerm uint64) error {
	// After a process crash, what is readable need not be durable yet.
	if err := l.directory.Sync(); err != nil {
		return err
	}
	sequences, err := listLastSequences(l.directory)
	if err != nil {
		return err
	}
	if len(sequences) == 0 && snapshotIndex > 0 {
		return disk.NewCorruptionError("no segment exists beside the snapshot at index=%d", snapshotIndex)
	}
	var lastBatch []byte
	for _, sequence := range sequences {
		lastBatch, err = l.replaySegment(sequence)
		if err != nil {
			return fmt.Errorf("segment %d: %w", sequence, err)
		}
	}
	isJoined, err := l.joinSnapshot(snapshotIndex, snapshotTerm)
	if err != nil {
		return err
	}
	err = l.directory.RemoveExcept(func(name string) bool {
		sequence, isSegment := parseSegmentName(name)
		return isSegment && slices.Contains(sequences, sequence)
	})
	switch {
	case err != nil:
		return err
	case !isJoined || len(l.segments) == 0:
		return l.Reset(snapshotIndex, snapshotTerm)
	}
	if err := l.getActiveSegment().rewriteLastBatch(lastBatch); err != nil {
		return err
	}
	// Writing continues in a new segment, whose header excludes a torn batch for good.
	return l.startSegment(l.getActiveSegment().size)
}

func parseSegmentName(name string) (sequence uint64, isSegment bool) {
	sequence, err := strconv.ParseUint(strings.TrimSuffix(name, ".log"), 10, 64)
	return sequence, err == nil && name == formatSegmentName(sequence)
}

// listLastSequences returns the last run of consecutive segments. Earlier ones
// remain from an interrupted compaction; joinSnapshot fails if they were needed.
func listLastSequences(directory disk.Directory) ([]uint64, error) {
	names, err := directory.FS.List(directory.Path)
	err = disk.ConvertMediaError(err)
	var sequences []uint64
	for _, name := range names {
		if sequence, isSegment := parseSegmentName(name); isSegment {
			sequences = append(sequences, sequence)
		}
	}
	slices.Sort(sequences)
	for position := len(sequences) - 1; position > 0; position-- {
		if sequences[position-1]+1 != sequences[position] {
			return sequences[position:], err
		}
	}
	return sequences, err
}

// replaySegment returns the bytes of the last valid batch, if there is one.
func (l *Log) replaySegment(sequence uint64) (lastBatch []byte, err error) {
	var previousSize int64
	if len(l.segments) > 0 {
		previousSize = l.getActiveSegment().size
	}
	contents, err := readSegment(l.directory, sequence)
	if err != nil {
		return nil, disk.ConvertMediaError(err)
	}
	file, err := l.directory.OpenReadWrite(formatSegmentName(sequence))
	if err != nil {
		return nil, err
	}
	replayed := &segment{sequence: sequence, file: file}
	l.segments = append(l.segments, replayed)
	reader, header := bytes.NewReader(contents), new(pb.StoredLogHeader)
	if err := segmentFormat.ReadMessage(reader, header); err != nil {
		return nil, err
	}
	switch {
	case header.Sequence != sequence || len(header.Salt) != saltBytes || header.HardState == nil:
		return nil, disk.NewCorruptionError("invalid header with sequence=%d", header.Sequence)
	case header.PreviousSize == 0:
		l.index = entryIndex{}
	case previousSize != 0 && previousSize != header.PreviousSize:
		return nil, disk.NewCorruptionError("preceding segment has valid_size=%d, expected %d",
			previousSize, header.PreviousSize)
	}
	l.hardState = header.HardState
	replayed.salt, replayed.allocatedSize = header.Salt, reader.Size()
	replayed.size = reader.Size() - int64(reader.Len())
	return l.replayBatches(replayed, contents)
}

// readSegment writes nothing, not even metadata, so its EIO is that of a read.
func readSegment(directory disk.Directory, sequence uint64) ([]byte, error) {
	file, err := directory.FS.Open(directory.GetPath(formatSegmentName(sequence)))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	contents := make([]byte, info.Size())
	_, err = io.ReadFull(file, contents)
	return contents, err
}

// replayBatches advances replayed.size over the valid batches in contents.
func (l *Log) replayBatches(replayed *segment, contents []byte) (lastBatch []byte, err error) {
	for {
		payload, isValid := parseBatch(contents[replayed.size:], replayed.salt)
		if !isValid {
			break
		}
		batch := new(pb.StoredLogBatch)
		if err := disk.Unmarshal(payload, batch); err != nil {
			return nil, err
		}
		written := extent{
			segment: replayed, offset: replayed.size + saltBytes, size: int64(disk.FrameOverhead + len(payload)),
		}
		if err := l.replayBatch(batch, written); err != nil {
			return nil, err
		}
		end := written.offset + written.size
		lastBatch, replayed.size = contents[replayed.size:end], end
	}
	// A batch is written only after its predecessor is durable, so a torn batch
	// has no valid successor.
	for rest := contents[replayed.size:]; ; rest = rest[1:] {
		saltOffset := bytes.Index(rest, replayed.salt)
		if saltOffset < 0 {
			return lastBatch, nil
		}
		rest = rest[saltOffset:]
		if _, isValid := parseBatch(rest, replayed.salt); isValid {
			return nil, disk.NewCorruptionError("invalid batch at offset=%d precedes a valid batch", replayed.size)
		}
	}
}

func parseBatch(data, salt []byte) (payload []byte, isValid bool) {
	frame, hasSalt := bytes.CutPrefix(data, salt)
	if !hasSalt {
		return nil, false
	}
	payload, _, err := disk.ParseFrame(frame)
	return payload, err == nil
}

func (l *Log) replayBatch(batch *pb.StoredLogBatch, written extent) error {
	if batch.HardState == nil {
		return disk.NewDecodingError("batch at offset=%d has no hard state", written.offset)
	}
	l.hardState = batch.HardState
	switch {
	case len(batch.Entries) == 0:
	case batch.FirstIndex == 0 || batch.FirstIndex > math.MaxInt64:
		return disk.NewDecodingError("batch at offset=%d has first_index=%d", written.offset, batch.FirstIndex)
	case len(l.index.locations) == 0 || batch.FirstIndex <= l.index.baseIndex:
		// The entries before this batch were in segments that have been compacted.
		l.index = entryIndex{baseIndex: batch.FirstIndex - 1}
	case batch.FirstIndex > l.index.getLastIndex()+1:
		return disk.NewCorruptionError("batch at offset=%d has first_index=%d, expected at most %d",
			written.offset, batch.FirstIndex, l.index.getLastIndex()+1)
	}
	l.index.addBatch(batch, written)
	return nil
}

// joinSnapshot finds the term of the entry before the first one. It returns
// false if the snapshot supersedes the entries, as after a crash between the
// installation of a snapshot and Reset.
func (l *Log) joinSnapshot(index, term uint64) (isJoined bool, err error) {
	switch {
	case len(l.index.locations) == 0:
		l.index = entryIndex{baseIndex: index, baseTerm: term}
	case l.index.baseIndex > index:
		return false, disk.NewCorruptionError("first_index=%d does not continue the snapshot at index=%d",
			l.index.baseIndex+1, index)
	case l.index.baseIndex == index:
		l.index.baseTerm = term
	case l.index.getLastIndex() < index || l.index.getTerm(index) != term:
		return false, l.checkCommit(index)
	case l.index.baseIndex > 0:
		l.index.discardThrough(l.index.baseIndex + 1)
	}
	l.adoptSnapshot(index, term)
	return true, l.checkCommit(l.index.getLastIndex())
}

// checkCommit verifies that no committed entry is missing.
func (l *Log) checkCommit(lastIndex uint64) error {
	if l.hardState.Commit > lastIndex {
		return disk.NewCorruptionError("commit=%d, expected at most last_index=%d", l.hardState.Commit, lastIndex)
	}
	return nil
}
