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
		last := blocks[count-1].Location
		content, err := readRecord(last)
		if err != nil {
			return err
		}
		if expected := int(last.Offset) + int(last.Size); len(content) < expected {
			return fmt.Errorf("the record at cursor=%d has size=%d, expected %d", last.Cursor, len(content), expected)
		}
		for _, block := range blocks[:count] {
			if err := checkDigest(content[block.Location.Offset:][:block.Location.Size], block.Sha256); err != nil {
				return fmt.Errorf("the block at cursor=%d: %w", block.Location.Cursor, err)
			}
		}
		blocks = blocks[count:]
	}
	return nil
}

func checkDigest(content, expected []byte) error {
	if actual := sha256.Sum256(content); !bytes.Equal(actual[:], expected) {
		return fmt.Errorf("sha256=%x, expected %x", actual, expected)
	}
	return nil
}
