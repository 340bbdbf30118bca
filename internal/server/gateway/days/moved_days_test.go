package days

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/settlement/archive"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// slowDayStore answers after longer than a record stays cached, and fails its first failureCount calls.
type slowDayStore struct {
	pb.DayStoreServiceClient
	failureCount int64
	callCount    atomic.Int64
}

func (s *slowDayStore) GetDayRecord(ctx context.Context, _ *pb.GetDayRecordRequest, _ ...grpc.CallOption) (*pb.DayRecord, error) {
	if s.callCount.Add(1) <= s.failureCount {
		return nil, errors.New("injected failure")
	}
	time.Sleep(5 * time.Second)
	return &pb.DayRecord{Content: []byte("0123456789")}, ctx.Err()
}

func newBlockReader(store *slowDayStore) func(ctx context.Context, offset uint32) ([]byte, *pb.Error) {
	moved := &movedDays{getStore: func() pb.DayStoreServiceClient { return store }}
	return func(ctx context.Context, offset uint32) ([]byte, *pb.Error) {
		seal := &pb.DaySeal{Date: firstTestDate, IndexSha256: make([]byte, 32)}
		return moved.readLocation(ctx, seal, 1, &pb.ArchiveLocation{Cursor: 1, Offset: offset, Size: 1})
	}
}

func TestConcurrentReadsOfAMovedRecordShareOneFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &slowDayStore{}
		readBlock := newBlockReader(store)
		requireBlock := func(offset uint32) {
			if block, err := readBlock(t.Context(), offset); err != nil || len(block) != 1 || uint32(block[0]-'0') != offset {
				t.Errorf("block=%q and error=%v, expected the byte at offset=%d", block, err, offset)
			}
		}
		// The cancellation of the read that has started the fetch fails no other.
		var reads sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		reads.Go(func() { _, _ = readBlock(ctx, 0) })
		synctest.Wait()
		for offset := range uint32(10) {
			reads.Go(func() { requireBlock(offset) })
		}
		synctest.Wait()
		cancel()
		reads.Wait()
		if requireBlock(0); store.callCount.Load() != 1 {
			t.Errorf("call_count=%d, expected 1", store.callCount.Load())
		}
		time.Sleep(2 * time.Second)
		if requireBlock(0); store.callCount.Load() != 2 {
			t.Errorf("call_count=%d after the record has expired, expected 2", store.callCount.Load())
		}
	})
}

func TestFailedFetchOfAMovedRecordIsNotCached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readBlock := newBlockReader(&slowDayStore{failureCount: 1})
		for _, isErrorExpected := range []bool{true, false} {
			if _, err := readBlock(t.Context(), 0); (err != nil) != isErrorExpected {
				t.Errorf("error=%v, expected is_error=%t", err, isErrorExpected)
			}
		}
	})
}

func TestCheckOfEachMovedRecordContinuesAfterAnError(t *testing.T) {
	t.Parallel()
	f, mover := newMoverFixture(t)
	require.NoError(t, mover.moveDueDays(t.Context(), 1))
	result, _ := f.QueryLedger(t.Context(), 1, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Day{Day: &pb.DayQuery{}}})
	seal, readCount, errorCount := result.Day.State.Days[0].Seal, 0, 0
	require.NoError(t, archive.CheckEachRecord(seal, func(last *pb.ArchiveLocation) ([]byte, error) {
		if readCount++; readCount == 2 {
			return nil, errors.New("injected failure")
		}
		return f.records[archive.FormatRecordName(seal, 1, last.Cursor)], nil
	}, func(error) error { errorCount++; return nil }))
	if readCount != len(f.records) || readCount < 3 || errorCount != 1 {
		t.Errorf("read_count=%d and error_count=%d, expected all %d records, at least 3, and 1", readCount, errorCount, len(f.records))
	}
}
