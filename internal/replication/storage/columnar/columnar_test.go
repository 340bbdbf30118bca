package columnar

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/storage/columnar/columnartest"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

func buildRecords(traffic columnartest.Traffic, count uint64) (records []Record) {
	for cursor := uint64(1); cursor <= count; cursor++ {
		records = append(records,
			Record{Cursor: cursor, TimeMS: int64(cursor) * traffic.IntervalMS, Data: traffic.BuildBatch(cursor)})
	}
	return records
}

func takeBlocks(encoder *Encoder, isForced bool) (blocks [][]byte) {
	for {
		block, isTaken := encoder.TakeBlock(nil, isForced)
		if !isTaken {
			return blocks
		}
		blocks = append(blocks, block.Data)
	}
}

func encodeBlocks(records []Record, recordsPerBlock int) (blocks [][]byte) {
	encoder := new(Encoder)
	for group := range slices.Chunk(records, recordsPerBlock) {
		encoder.AddBlock(group)
		blocks = append(blocks, takeBlocks(encoder, false)...)
	}
	return append(blocks, takeBlocks(encoder, true)...)
}

func decodeBlocks(blocks [][]byte) (records []Record, err error) {
	for index, block := range blocks {
		decoded, err := DecodeRecords(block, func(distance int) (*Locks, error) {
			if distance > index {
				return nil, ErrMalformed
			}
			return DecodeLocks(blocks[index-distance])
		})
		if err != nil {
			return nil, fmt.Errorf("block_index=%d: %w", index, err)
		}
		records = append(records, decoded...)
	}
	return records, nil
}

func requireRecords(t testing.TB, blocks [][]byte, expected []Record) {
	t.Helper()
	actual, err := decodeBlocks(blocks)
	require.NoError(t, err)
	if len(actual) != len(expected) {
		t.Fatalf("record_count=%d, expected %d", len(actual), len(expected))
	}
	for index, record := range expected {
		if actual[index].Cursor != record.Cursor || actual[index].TimeMS != record.TimeMS ||
			!bytes.Equal(actual[index].Data, record.Data) {
			t.Fatalf("record_index=%d is %x, expected %x", index, actual[index], record)
		}
	}
}

func TestJournalBatchesAreRestored(t *testing.T) {
	for name, testCase := range map[string]struct {
		traffic                      columnartest.Traffic
		recordCount, recordsPerBlock int
	}{
		"claims in the same block":  {columnartest.Traffic{IntervalMS: 40, SwapCount: 20, MaxDelay: 4}, 60, 30},
		"claims in later blocks":    {columnartest.Traffic{IntervalMS: 40, SwapCount: 60, MaxDelay: 10}, 30, 1},
		"claims after maxWaitMS":    {columnartest.Traffic{IntervalMS: maxWaitMS / 3, SwapCount: 20, MaxDelay: 8}, 30, 1},
		"block numbers wrap around": {columnartest.Traffic{IntervalMS: 1, SwapCount: 1, MaxDelay: 1}, 600, 1},
		"columns of several chunks": {columnartest.Traffic{IntervalMS: 40, SwapCount: 8000, MaxDelay: 2}, 3, 3},
		"maxDistance blocks wait":   {columnartest.Traffic{IntervalMS: 1, SwapCount: 50, MaxDelay: 1}, 300, 1},
	} {
		t.Run(name, func(t *testing.T) {
			records := buildRecords(testCase.traffic, uint64(testCase.recordCount))
			requireRecords(t, encodeBlocks(records, testCase.recordsPerBlock), records)
		})
	}
}

// TestJournalBatchesTakeUnderHalfOfS2 also fails if the journal's format has moved away from the layouts of row.
func TestJournalBatchesTakeUnderHalfOfS2(t *testing.T) {
	records := buildRecords(columnartest.Traffic{IntervalMS: 40, SwapCount: 250, MaxDelay: 10}, 100)
	actualBytes, s2Bytes := len(slices.Concat(encodeBlocks(records, 1)...)), 0
	for _, record := range records {
		s2Bytes += len(s2.Encode(nil, record.Data))
	}
	if actualBytes > s2Bytes/2 {
		t.Errorf("encoded_bytes=%d, expected at most half of s2_bytes=%d", actualBytes, s2Bytes)
	}
}

// A changed byte makes padded varints, unknown flags, wrong secrets, and claims that differ from their locks.
func TestArbitraryChangesOfBatchesAreRestored(t *testing.T) {
	longtest.SkipIfShort(t)
	original := buildRecords(columnartest.Traffic{IntervalMS: 40, SwapCount: 3, MaxDelay: 2}, 4)
	random := rand.New(rand.NewPCG(1, 2))
	for recordIndex, record := range original {
		for offset, value := range record.Data {
			for _, replacement := range []byte{0, value ^ 0x80, value + 1, byte(random.Uint32())} {
				records := slices.Clone(original)
				records[recordIndex].Data = slices.Clone(record.Data)
				records[recordIndex].Data[offset] = replacement
				requireRecords(t, encodeBlocks(records, 2), records)
			}
		}
	}
}

// The widest legs fill the stage fastest, and have varints and IDs of every size.
func TestWidestLegsAreRestoredAndCompressed(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var legs []journal.Leg
	for index := range 200 {
		leg := journal.Leg{Payer: random.Uint32(), Payee: 1, State: pb.LegLocked, PayerBalance: random.Int64() >> (index % 64)}
		leg.Secret[0] = byte(index)
		leg.Terms = wire.Terms{SubmissionID: fmt.Sprint("a/", 1<<59+index), Hashlock: sha256.Sum256(leg.Secret[:]), HopCount: 8}
		for range maxShortCount - 1 {
			paid := journal.Obligation{
				ID: strings.Repeat("x", random.IntN(255)) + fmt.Sprint(index%10), Amount: random.Int64(), Pending: 2, Settled: 3,
				IsClosed: true, Sequence: random.Uint64(), PreviousPaymentCursor: 5,
			}
			leg.Allocations, leg.Terms.Amount = append(leg.Allocations, journal.Allocation{Amount: 7, Obligation: paid}), leg.Terms.Amount+7
		}
		legs = append(legs, leg)
	}
	var batch journal.Encoder
	batch.BeginBatch(journal.Header{})
	for _, state := range []pb.LegState{pb.LegLocked, pb.LegClaimed} {
		for _, leg := range legs {
			leg.State = state
			batch.AddLeg(&leg)
		}
	}
	records, encoder := []Record{{Cursor: 1, Data: batch.GetBatch()}}, new(Encoder)
	encoder.AddBlock(records)
	if block := encoder.waiting[0]; len(block.locks) != len(legs) || block.unclaimedCount != 0 {
		t.Errorf("lock_count=%d and unclaimed_count=%d, expected %d and 0", len(block.locks), block.unclaimedCount, len(legs))
	}
	requireRecords(t, takeBlocks(encoder, true), records)
}

func TestRepeatedBatchesAreRestored(t *testing.T) {
	original := buildRecords(columnartest.Traffic{IntervalMS: 40, SwapCount: 5, MaxDelay: 1}, 2)
	records := []Record{original[0], original[0], original[1], original[1], original[0], original[1], {}}
	for recordsPerBlock := 1; recordsPerBlock <= len(records); recordsPerBlock++ {
		requireRecords(t, encodeBlocks(records, recordsPerBlock), records)
	}
}

func TestNumbersOfEveryLengthAreRestored(t *testing.T) {
	var values []uint64
	for shift := range 64 {
		values = append(values, 1<<shift-1, 1<<shift, 0xfedcba9876543210>>shift)
	}
	var written columnWriter
	var read columnReader
	for _, value := range values {
		written.writeNumber(columnAmount, value)
	}
	read.loadColumns(written.takeColumns(nil, new(huffmanEncoder)), &new(decoder).scratch)
	for _, expected := range values {
		var rows parser
		var row window
		binary.PutUvarint(row[:], expected)
		fromRow, _ := rows.parseUint(&row, 0)
		fromColumn := read.readNumber(columnAmount)
		if fromColumn != expected || fromRow != expected || read.hasFailed || rows.hasFailed {
			t.Errorf("column has value=%d and row has value=%d, expected %d", fromColumn, fromRow, expected)
		}
	}
}

func TestBlockWaitsOnlyForUnclaimedLocks(t *testing.T) {
	for name, testCase := range map[string]struct {
		traffic columnartest.Traffic
		// expectedCount blocks are added before the first can be taken.
		expectedCount int
	}{
		"all claimed":  {columnartest.Traffic{IntervalMS: 100, SwapCount: 10, MaxDelay: 3}, 4},
		"one refunded": {columnartest.Traffic{IntervalMS: maxWaitMS / 5, SwapCount: 50, MaxDelay: 3}, 1 + 5},
	} {
		encoder, addedCount := new(Encoder), 0
		for records := buildRecords(testCase.traffic, 10); len(takeBlocks(encoder, false)) == 0; addedCount++ {
			encoder.AddBlock(records[addedCount : addedCount+1])
		}
		if addedCount != testCase.expectedCount {
			t.Errorf("%s: added_count=%d, expected %d", name, addedCount, testCase.expectedCount)
		}
	}
}

// The file holds four blocks of the first release that wrote this format, each after its size. It never changes.
func TestStoredBlocksKeepTheirMeaning(t *testing.T) {
	const expected = "3f6870eb91eea663727894a81ab2f0cae5e5babb6fd9e09480dd88fbbb82e934"
	stored, err := os.ReadFile("testdata/blocks.bin")
	require.NoError(t, err)
	blocks, offset := make([][]byte, 4), 0
	for index := range blocks {
		blocks[index], offset = parseString(stored, offset)
	}
	records, err := decodeBlocks(blocks)
	require.NoError(t, err)
	if actual := fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, records))); actual != expected {
		t.Errorf("records have digest=%s, expected %s", actual, expected)
	}
}

func FuzzEncoder(f *testing.F) {
	records := buildRecords(columnartest.Traffic{IntervalMS: 40, SwapCount: 2, MaxDelay: 1}, 2)
	f.Add(records[0].Data, records[1].Data, 1)
	f.Fuzz(func(t *testing.T, first, second []byte, recordsPerBlock int) {
		changed := []Record{{Cursor: 1, TimeMS: 40, Data: first}, {Cursor: 2, TimeMS: 80, Data: second}}
		requireRecords(t, encodeBlocks(changed, 1+recordsPerBlock&1), changed)
	})
}

func FuzzDecoder(f *testing.F) {
	blocks := encodeBlocks(buildRecords(columnartest.Traffic{IntervalMS: 40, SwapCount: 3, MaxDelay: 1}, 2), 1)
	f.Add(blocks[0], blocks[1])
	f.Fuzz(func(t *testing.T, first, second []byte) {
		if _, err := decodeBlocks([][]byte{first, second}); err != nil && !errors.Is(err, ErrMalformed) {
			t.Fatalf("error = %v, expected ErrMalformed", err)
		}
	})
}

func BenchmarkCodec(b *testing.B) {
	records := buildRecords(columnartest.Traffic{IntervalMS: 40, SwapCount: 250, MaxDelay: 10}, 200)
	blocks, dataBytes := encodeBlocks(records, 1), 0
	for _, record := range records {
		dataBytes += len(record.Data)
	}
	b.Run("encode", func(b *testing.B) {
		for b.SetBytes(int64(dataBytes)); b.Loop(); {
			encodeBlocks(records, 1)
		}
	})
	b.Run("decode each block without a cache", func(b *testing.B) {
		for b.SetBytes(int64(dataBytes)); b.Loop(); {
			_, err := decodeBlocks(blocks)
			require.NoError(b, err)
		}
	})
}
