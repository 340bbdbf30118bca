package archive

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// CheckRecords reads each record of a sealed day, the index first, and compares it with the digests of seal.
// readRecord returns the record that ends with the location last.
func CheckRecords(seal *pb.DaySeal, readRecord func(last *pb.ArchiveLocation) ([]byte, error)) error {
	return CheckEachRecord(seal, readRecord, func(err error) error { return err })
}

// CheckEachRecord is CheckRecords that passes the error of each record of blocks to handleError, and continues if that
// returns nil. It always returns an error of the index, without which the other records are unknown.
func CheckEachRecord(seal *pb.DaySeal, readRecord func(last *pb.ArchiveLocation) ([]byte, error), handleError func(error) error) error {
	var encodedIndex []byte
	for _, part := range ListIndexParts(seal) {
		content, err := readRecord(part)
		if err != nil {
			return err
		}
		encodedIndex = append(encodedIndex, content...)
	}
	index := &pb.ArchiveIndex{}
	if err := errors.Join(checkDigest(encodedIndex, seal.IndexSha256), index.UnmarshalVT(encodedIndex)); err != nil {
		return fmt.Errorf("the index: %w", err)
	}
	for blocks := index.Blocks; len(blocks) > 0; {
		count := 1
		for count < len(blocks) && blocks[count].Location.Cursor == blocks[0].Location.Cursor {
			count++
		}
		if err := checkBlockRecord(blocks[:count], readRecord); err != nil {
			if err := handleError(err); err != nil {
				return err
			}
		}
		blocks = blocks[count:]
	}
	return nil
}

// checkBlockRecord takes all blocks of one record.
func checkBlockRecord(blocks []*pb.ArchiveBlockEntry, readRecord func(last *pb.ArchiveLocation) ([]byte, error)) error {
	last := blocks[len(blocks)-1].Location
	content, err := readRecord(last)
	if err != nil {
		return err
	}
	if expected := int(last.Offset) + int(last.Size); len(content) < expected {
		return fmt.Errorf("the record at cursor=%d has size=%d, expected %d", last.Cursor, len(content), expected)
	}
	for _, block := range blocks {
		if err := checkDigest(content[block.Location.Offset:][:block.Location.Size], block.Sha256); err != nil {
			return fmt.Errorf("the block at cursor=%d: %w", block.Location.Cursor, err)
		}
	}
	return nil
}

func checkDigest(content, expected []byte) error {
	if actual := sha256.Sum256(content); !bytes.Equal(actual[:], expected) {
		return fmt.Errorf("sha256=%x, expected %x", actual, expected)
	}
	return nil
}
