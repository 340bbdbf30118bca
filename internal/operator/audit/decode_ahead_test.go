package audit

import (
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestBatchDecoderVisitsEveryEventInOrder(t *testing.T) {
	const ringSize = groupCount * eventsPerGroup
	var decoder batchDecoder
	for _, eventCount := range []int{
		1, minConcurrentEvents - 1, minConcurrentEvents, 3*ringSize + chunkSize + 1, ringSize, chunkSize + 1,
	} {
		events, malformedIndex := make([][]byte, eventCount), eventCount*2/3
		for index := range events {
			transfer := &pb.LedgerEvent_Transfer{Transfer: &pb.TransferEvent{Amount: int64(index)}}
			events[index] = pb.Encode(&pb.LedgerEvent{Kind: transfer})
		}
		events[malformedIndex] = []byte{0xff}
		visitedCount := 0
		decoder.visitChunks(events, func(chunk *decodedChunk) {
			for index := range chunk.events {
				event, isMalformed := &chunk.events[index], visitedCount == malformedIndex
				if (event.err != nil) != isMalformed || !isMalformed && event.transfer.Amount != int64(visitedCount) {
					t.Fatalf("event %d of %d has amount=%d and err=%v", visitedCount, eventCount,
						event.transfer.Amount, event.err)
				}
				visitedCount++
			}
		})
		if visitedCount != eventCount {
			t.Fatalf("visitedCount=%d, expected %d", visitedCount, eventCount)
		}
	}
}
