package paging

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestLongListReadsFewSourcesInVain(t *testing.T) {
	const sourceCount, pageSize = 14, 1000
	for itemCount, maxReadCount := range map[int]int64{0: sourceCount, 300: 2 * sourceCount, 700: sourceCount} {
		synctest.Test(t, func(t *testing.T) {
			var readCount atomic.Int64
			var expected, actual []*pb.Position
			sources := make([]Source[*pb.Position], sourceCount)
			for index := range sources {
				items := slices.Repeat([]*pb.Position{{Ledger: uint32(index + 1)}}, itemCount)
				expected = append(expected, items...)
				sources[index].Read = func(context.Context, []byte) ([]*pb.Position, []byte, *pb.Error) {
					readCount.Add(1)
					return items, nil, nil
				}
			}
			for position := (&Position{}); position != nil; {
				listed, err := ReadPage(t.Context(), sources, *position, pageSize, false)
				if err != nil {
					t.Fatal(err)
				}
				actual, position = append(actual, listed.Items...), listed.Next
			}
			synctest.Wait()
			if !slices.Equal(actual, expected) || readCount.Load() > maxReadCount {
				t.Errorf("with item_count=%d, %d reads listed %d items, expected at most %d reads and %d items",
					itemCount, readCount.Load(), len(actual), maxReadCount, len(expected))
			}
		})
	}
}
