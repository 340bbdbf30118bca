package raftlog

import (
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	saltBytes = 8
	// A new file is zero-filled ahead of its last batch, by its own size within
	// these limits. Only one fdatasync in many then has to commit a new file size,
	// and an idle replica's log stays small.
	minGrowthBytes = 64 << 10
	maxGrowthBytes = 1 << 20
	// No zeros follow while the batches of a segment have a mean of largeBatchBytes: writing every byte twice would
	// cost more than the new sizes (journal/decisions/disk-bandwidth.md).
	largeBatchBytes = 16 << 10
	// A segment uses direct I/O if the batches of its predecessor had a mean of minDirectBatchBytes. The kernel then
	// need not allocate, clear and fill a page for each block. A lighter log stays cached for followers that catch up.
	minDirectBatchBytes = 64 << 10
)

var segmentFormat = disk.Format{Name: "cervane-log", Version: 1}

// segment is one file of the log: a header, batches, and then bytes without meaning.
type segment struct {
	sequence uint64
	salt     []byte
	file     vfs.File
	// size is the end of the last batch; allocatedSize is the end of the file.
	size          int64
	allocatedSize int64
	// maxIndex is the highest index ever written to the segment.
	maxIndex   uint64
	batchCount int64

	// isDirect makes every read and write cover whole blocks. It does not change once the segment has a batch.
	isDirect bool
	// lastBlock holds the valid bytes of a direct segment's last, partial block, which the next write repeats.
	lastBlock, blockBuffer []byte
}

func formatSegmentName(sequence uint64) string {
	return fmt.Sprintf("%010d.log", sequence)
}

func formatSpareName(sequence uint64) string {
	return fmt.Sprintf("%010d.spare", sequence)
}

// createSegment turns the file called spareName, which need not exist, into a
// segment. The header is durable before the file gets its name, so an invalid
// header always means corruption.
func createSegment(
	directory disk.Directory, spareName string, header *pb.StoredLogHeader, isDirect bool,
) (*segment, error) {
	file, err := directory.OpenReadWrite(spareName)
	if err != nil {
		return nil, err
	}
	header.Salt = make([]byte, saltBytes)
	rand.Read(header.Salt)
	created := &segment{sequence: header.Sequence, salt: header.Salt, file: file}
	info, err := file.Stat()
	if err == nil {
		created.allocatedSize = info.Size()
		err = created.writeDurably(segmentFormat.EncodeMessage(header))
	}
	if err == nil {
		err = directory.Rename(spareName, formatSegmentName(header.Sequence))
	}
	if err == nil {
		err = directory.Sync()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if isDirect {
		created.isDirect, created.lastBlock = true, segmentFormat.EncodeMessage(header)
		disk.SetDirectIO(file, true)
	}
	return created, nil
}

func (s *segment) hasLargeBatches() bool {
	return s.batchCount > 0 && s.size/s.batchCount >= minDirectBatchBytes
}

// finishWriting lets the kernel read ahead for a follower that catches up.
func (s *segment) finishWriting() {
	if s.isDirect {
		disk.SetDirectIO(s.file, false)
		s.lastBlock, s.blockBuffer = nil, nil
	}
}

// getGrowthBytes returns the number of zeros that follow the next write, which has byteCount bytes.
func (s *segment) getGrowthBytes(byteCount int) int64 {
	if end := s.size + int64(byteCount); end <= s.allocatedSize || end >= largeBatchBytes*max(s.batchCount, 1) {
		return 0
	}
	return min(max(s.allocatedSize, minGrowthBytes), maxGrowthBytes)
}

// writeDurably appends data to the valid part of the segment. It may overwrite the spare capacity of data.
func (s *segment) writeDurably(data []byte) error {
	end := s.size + int64(len(data))
	offset, growth := s.size, s.getGrowthBytes(len(data))
	if s.isDirect {
		offset -= int64(len(s.lastBlock))
		data = s.alignWrite(data, growth)
	} else {
		data = append(data, make([]byte, growth)...)
	}
	s.allocatedSize = max(s.allocatedSize, offset+int64(len(data)))
	_, err := s.file.WriteAt(data, offset)
	if err == nil {
		err = s.file.SyncData()
	}
	if err != nil {
		return fmt.Errorf("write log segment %d at offset=%d: %w", s.sequence, s.size, err)
	}
	s.size = end
	return nil
}

// alignWrite returns whole blocks with s.lastBlock, data and at least zeroCount zeros, and updates s.lastBlock.
func (s *segment) alignWrite(data []byte, zeroCount int64) []byte {
	validCount := len(s.lastBlock) + len(data)
	blocks := disk.GrowAligned(s.blockBuffer, disk.RoundUpToBlock(int64(validCount)+zeroCount))
	copy(blocks[copy(blocks, s.lastBlock):], data)
	clear(blocks[validCount:])
	s.lastBlock = append(s.lastBlock[:0], blocks[validCount-validCount%disk.BlockBytes:validCount]...)
	s.blockBuffer = blocks
	return blocks
}

// rewriteLastBatch makes the bytes of batch, which recovery has read, durable. A sync alone would
// not: after a failed one, the page cache holds them as clean pages that the device lacks. Every
// earlier batch was durable before its successor was written.
func (s *segment) rewriteLastBatch(batch []byte) error {
	s.size -= int64(len(batch))
	return s.writeDurably(batch)
}

// extent is the position of a batch's frame.
type extent struct {
	segment      *segment
	offset, size int64
}

func (e extent) readFrame() ([]byte, error) {
	if !e.segment.isDirect {
		return disk.ReadAt(e.segment.file, nil, e.offset, e.size)
	}
	skippedCount := e.offset % disk.BlockBytes
	size := disk.RoundUpToBlock(skippedCount + e.size)
	blocks, err := disk.ReadAt(e.segment.file, disk.GrowAligned(nil, size), e.offset-skippedCount, size)
	if err != nil {
		return nil, err
	}
	return blocks[skippedCount:], nil
}

func (e extent) readBatch() (*pb.StoredLogBatch, error) {
	batch := new(pb.StoredLogBatch)
	data, err := e.readFrame()
	if err == nil {
		data, _, err = disk.ParseFrame(data)
	}
	if err == nil {
		err = disk.Unmarshal(data, batch)
	}
	if err != nil {
		return nil, fmt.Errorf("read log segment %d at offset=%d: %w", e.segment.sequence, e.offset, err)
	}
	return batch, nil
}
