// Package archive defines the stored form of a closed business day. It performs no I/O.
//
// Each ledger's day is an index and blocks of account statements in order of participant name. The index has the
// SHA-256 of each block and of the previous day's index, so one digest identifies a ledger's whole archive.
package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// FormatVersion is the ArchiveIndex.format_version that this release writes.
	FormatVersion = 1
	// IndexNumber stands for the index among the numbers of blocks.
	IndexNumber = -1
	// maxDecodedBytes is far above the size of any block that a Writer produces.
	maxDecodedBytes = 16 << 20
)

// The constructors fail only for invalid options.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil,
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(2*blockBytes))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxDecodedBytes))
		return decoder
	})
)

// Source returns the stored bytes of one block of a ledger's closed day, or of its index for IndexNumber.
type Source func(ctx context.Context, date string, ledger uint32, blockNumber int) ([]byte, error)

// Index is a decoded index with the digest of its stored bytes.
type Index struct {
	*pb.ArchiveIndex
	SHA256 [sha256.Size]byte
}

// GetFileName returns the name of one of a ledger's files in the export of a day.
func GetFileName(ledger uint32, extension string) string {
	return fmt.Sprintf("ledger-%d.%s", ledger, extension)
}

// FormatRecordName returns the pb.DayRecord.name of the record at cursor. The digest keeps a day that was closed again
// after a restore apart from its first version.
func FormatRecordName(seal *pb.DaySeal, ledger uint32, cursor uint64) string {
	return fmt.Sprintf("%s-ledger-%d-%.8x-%d", swap.FormatDate(seal.Date), ledger, seal.IndexSha256, cursor)
}

// FormatDigest returns the line of sha256sum for a ledger's index. A day's signature covers its ledgers' lines.
func FormatDigest(ledger uint32, digest []byte) []byte {
	return fmt.Appendf(nil, "%x  %s\n", digest, GetFileName(ledger, "index"))
}

// ReadIndex returns the index of one ledger's day.
func (s Source) ReadIndex(ctx context.Context, date string, ledger uint32) (*Index, error) {
	content, err := s(ctx, date, ledger, IndexNumber)
	if err != nil {
		return nil, err
	}
	index := &Index{ArchiveIndex: &pb.ArchiveIndex{}, SHA256: sha256.Sum256(content)}
	if err := index.UnmarshalVT(content); err != nil {
		return nil, fmt.Errorf("decode the index of date=%s and ledger=%d: %w", date, ledger, err)
	}
	if index.FormatVersion != FormatVersion || index.Date != date || index.Ledger != ledger {
		return nil, fmt.Errorf("an index has format_version=%d, date=%q and ledger=%d, expected %d, %s and %d",
			index.FormatVersion, index.Date, index.Ledger, FormatVersion, date, ledger)
	}
	return index, nil
}

// ReadIndexes returns the index of each ledger of a day.
func (s Source) ReadIndexes(ctx context.Context, date string) (indexes []*Index, err error) {
	for ledger := uint32(1); ledger == 1 || ledger <= indexes[0].LedgerCount; ledger++ {
		index, err := s.ReadIndex(ctx, date, ledger)
		if err != nil {
			return nil, err
		}
		indexes = append(indexes, index)
	}
	return indexes, nil
}

// Block identifies one block.
type Block struct {
	Index  *Index
	Number int
}

// GetEntry returns what the index says about the block.
func (b Block) GetEntry() *pb.ArchiveBlockEntry { return b.Index.Blocks[b.Number] }

// FindBlocks returns the blocks that may have a statement of participant, or all blocks if that is empty.
func (i *Index) FindBlocks(participant string) (blocks []Block) {
	number := sort.Search(len(i.Blocks), func(number int) bool {
		return i.Blocks[number].LastParticipant >= participant
	})
	for ; number < len(i.Blocks) && (participant == "" || i.Blocks[number].FirstParticipant <= participant); number++ {
		blocks = append(blocks, Block{Index: i, Number: number})
	}
	return blocks
}

// ReadBlock verifies a block, and returns the statements in it of participant, or all if that is empty.
func (s Source) ReadBlock(ctx context.Context, block Block, participant string) ([]*pb.AccountStatement, error) {
	index := block.Index
	content, err := s(ctx, index.Date, index.Ledger, block.Number)
	if err != nil {
		return nil, err
	}
	accounts, err := decodeBlock(content, block.GetEntry().Sha256)
	if err != nil {
		return nil, fmt.Errorf("block=%d of date=%s and ledger=%d: %w", block.Number, index.Date, index.Ledger, err)
	}
	accounts = slices.DeleteFunc(accounts, func(account *pb.AccountStatement) bool {
		return participant != "" && account.Participant != participant
	})
	for _, account := range accounts {
		account.Date, account.Ledger, account.Currency = index.Date, index.Ledger, index.Currency
		account.DecimalPlaces = index.DecimalPlaces
		account.CutOffCursor, account.CutOffAtMs = index.CutOffCursor, index.CutOffAtMs
	}
	return accounts, nil
}

func decodeBlock(content, expectedDigest []byte) ([]*pb.AccountStatement, error) {
	if digest := sha256.Sum256(content); !bytes.Equal(digest[:], expectedDigest) {
		return nil, fmt.Errorf("sha256=%x, expected %x", digest, expectedDigest)
	}
	encoded, err := getDecoder().DecodeAll(content, nil)
	if err != nil {
		return nil, err
	}
	block := &pb.ArchiveBlock{}
	err = block.UnmarshalVT(encoded)
	return block.Accounts, err
}
