package archive_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/settlement/archive"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestBlocksAreReadConcurrentlyAndVisitedInOrder(t *testing.T) {
	const readCount, damagedNumber = 4, 6
	var records [][]byte
	index := &archive.Index{ArchiveIndex: &pb.ArchiveIndex{}}
	writer := archive.NewWriter(index.ArchiveIndex, func(record []byte) (uint64, error) {
		records = append(records, record)
		return uint64(len(records)), nil
	})
	for number := range 30_000 {
		writer.StartAccount(fmt.Sprintf("%060d", number), 0, 0)
	}
	require.NoError(t, writer.FinishDay(&pb.DaySeal{}))
	if len(index.Blocks) < damagedNumber+readCount {
		t.Fatalf("block_count=%d, expected at least %d", len(index.Blocks), damagedNumber+readCount)
	}
	readContent := func(_ context.Context, _ string, _ uint32, number int) ([]byte, error) {
		location := index.Blocks[number].Location
		return records[location.Cursor-1][location.Offset:][:location.Size], nil
	}
	// This also creates the shared decompressor, whose channel must not belong to the bubble.
	sequential := archive.Reader{Source: readContent, ReadCount: 1}
	require.NoError(t, sequential.VisitBlocks(t.Context(), index, "", func(archive.Block, []*pb.AccountStatement) error { return nil }))
	synctest.Test(t, func(t *testing.T) {
		var activeCount atomic.Int32
		source := func(ctx context.Context, date string, ledger uint32, number int) ([]byte, error) {
			activeCount.Add(1)
			defer activeCount.Add(-1)
			// A later block arrives first.
			time.Sleep(time.Second - time.Duration(number))
			if number == damagedNumber {
				return nil, nil
			}
			return readContent(ctx, date, ledger, number)
		}
		visitedCount, start := 0, time.Now()
		reader := archive.Reader{Source: source, ReadCount: readCount}
		err := reader.VisitBlocks(t.Context(), index, "", func(block archive.Block, parts []*pb.AccountStatement) error {
			if block.Number != visitedCount || parts[0].Participant != block.GetEntry().FirstParticipant {
				t.Errorf("visit_index=%d has block=%d from participant=%s", visitedCount, block.Number, parts[0].Participant)
			}
			visitedCount++
			return nil
		})
		if visitedCount != damagedNumber || !strings.Contains(fmt.Sprint(err), "block=6") || activeCount.Load() != 0 {
			t.Errorf("visited_count=%d, error=%v and active_count=%d, expected an end at block=%d",
				visitedCount, err, activeCount.Load(), damagedNumber)
		}
		// The clock is simulated. The damaged block is in the second round of reads, and a third has begun by then.
		if roundCount := time.Since(start).Round(time.Second) / time.Second; roundCount != 3 {
			t.Errorf("round_count=%d, expected 3", roundCount)
		}
	})
}
