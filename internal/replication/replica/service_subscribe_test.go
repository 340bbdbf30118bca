package replica

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestLargeRecordIsSentInPartsAndDeliveredWhole(t *testing.T) {
	t.Parallel()
	checkLargeRecordDelivery(t, startGroup(t, nil))
}

// This test is not parallel, for the same reason as TestPayloadSizeLimitWithAStableLeader.
func TestLargeRecordIsDeliveredWithAStableLeader(t *testing.T) {
	checkLargeRecordDelivery(t, startGroup(t, configureStableLeader))
}

func checkLargeRecordDelivery(t *testing.T, g *testGroup) {
	// The record is the payload and a line break, one byte above maxWholeRecordBytes.
	payload := bytes.Repeat([]byte("01234567"), maxWholeRecordBytes/8)
	g.addKey("before")
	g.addKey(string(payload))
	g.addKey("after")
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()

	var received [][]byte
	errFinished := errors.New("the last record has arrived")
	err := g.client.Subscribe(ctx, machine.StreamEvents, 0, func(_ uint64, _ int64, record []byte) error {
		if len(record) > 0 {
			received = append(received, bytes.TrimSuffix(record, []byte("\n")))
		}
		if string(record) == "after\n" {
			return errFinished
		}
		return nil
	})
	if !errors.Is(err, errFinished) || len(received) != 3 || !bytes.Equal(received[1], payload) {
		t.Fatalf("Subscribe = %v with record_count=%d, expected 3 whole records", err, len(received))
	}

	// This stream has gRPC's default limit of 4 MiB for a message.
	leader := g.client.leaders.getLeader().route.client
	stream, err := leader.Subscribe(ctx, &pb.GroupSubscription{})
	requireNoError(t, err)
	for byteCount := 0; byteCount < len(payload); {
		batch, err := stream.Recv()
		requireNoError(t, err)
		for _, record := range batch.Records {
			byteCount += len(record.Data)
		}
	}
}

func TestOnlyTheNewestRecordSharesItsReduction(t *testing.T) {
	t.Parallel()
	var cache reductionCache
	callCount := 0
	reduce := func(data []byte) []byte {
		callCount++
		return data[:1]
	}
	for _, step := range []struct{ cursor, expectedCallCount int }{{5, 1}, {5, 1}, {6, 2}, {5, 3}, {6, 3}} {
		reduced := cache.reduceRecord(&pb.GroupRecord{Cursor: uint64(step.cursor), Data: []byte{byte(step.cursor), 0}}, reduce)
		if len(reduced) != 1 || int(reduced[0]) != step.cursor || callCount != step.expectedCallCount {
			t.Errorf("step=%+v has reduced=%v and call_count=%d", step, reduced, callCount)
		}
	}
}
