package cycles

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
)

func TestOutcomesAreReadFromBeforeTheFirstWaiterUntilTheLast(t *testing.T) {
	// The waiter is added before entry 3 is read, and entry 4 has its outcome.
	const registeredCursor, outcomeCursor, lastCursor = 3, 4, 6
	reader := outcomeReader{demand: newOutcomeDemand(), idleTimeout: -1}
	var records []string
	reader.handleRecord = func(timeMS int64, record []byte) error {
		records = append(records, fmt.Sprintf("%d%s", timeMS, record))
		if timeMS == outcomeCursor {
			reader.demand.addWaiters(-1)
		}
		return nil
	}
	reader.subscribe = func(_ context.Context, stream machine.Stream, cursor uint64,
		handle replica.RecordHandler) error {
		for cursor++; cursor <= lastCursor; cursor++ {
			record := []byte(" outcomes")
			if stream == machine.StreamNotices && cursor == registeredCursor {
				reader.demand.addWaiters(1)
			}
			if stream == machine.StreamNotices {
				record = []byte(" notice")
			}
			if err := handle(cursor, int64(cursor), record); err != nil {
				return err
			}
		}
		return io.EOF
	}
	err := reader.readStreams(t.Context())
	expected := []string{"1", "2", "3 outcomes", "4 outcomes", "5", "6"}
	if !errors.Is(err, io.EOF) || !slices.Equal(records, expected) {
		t.Errorf("records=%q and error %v, expected %q and the end of the stream", records, err, expected)
	}
}
