package streams_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// readPosts appends the IDs of the posts that one stream delivers to ids, until isDone returns true after a batch. It
// returns the cursor of that batch.
func readPosts(
	ctx context.Context, api *client.Client, cursor uint64, ids *[]string, isDone func(*pb.LedgerEventBatch) bool,
) (uint64, error) {
	request := &pb.StreamParticipantEventsRequest{AfterCursors: map[uint32]uint64{1: cursor}}
	err := api.FollowParticipant(ctx, request, func(batch *pb.LedgerEventBatch) error {
		for _, event := range batch.Events {
			*ids = append(*ids, event.GetObligation().GetObligation().GetId())
		}
		if cursor = batch.Cursor; isDone(batch) {
			return apitest.ErrEndOfStream
		}
		return nil
	})
	if errors.Is(err, apitest.ErrEndOfStream) {
		return cursor, nil
	}
	return cursor, err
}

func TestMembersResumeOnAnUnusedGatewayWithoutReadingHistory(t *testing.T) {
	t.Parallel()
	const memberCount, roundCount = 200, 3
	f := apitest.StartFixture(t, apitest.TwoGateways...)
	ctx, cancel := context.WithCancel(apitest.NewTestContext(t))
	defer cancel()
	names := make([]string, memberCount)
	for index := range names {
		names[index] = fmt.Sprintf("member-%03d", index)
	}
	f.AddMembers(t, append(names, "creditor")...)
	var startCursor uint64
	for round := range roundCount {
		var posts []*pb.Write
		for _, name := range names {
			posts = append(posts, apitest.NewPost(1, name, fmt.Sprint(round), "creditor", 5))
		}
		if f.LoadWrites(t, posts...); round == 0 {
			startCursor = f.GetEventCursors(t)[0]
		}
	}
	gateway := f.NewGatewayClient(t, 1)
	for _, name := range names {
		stream, err := gateway.WithToken(f.IssueParticipantToken(name)).StreamParticipantEvents(ctx,
			&pb.StreamParticipantEventsRequest{AfterCursors: map[uint32]uint64{1: startCursor}})
		require.NoError(t, err)
		var ids []string
		for stream.Receive() && len(stream.Msg().Events) > 0 {
			ids = append(ids, stream.Msg().Events[0].GetObligation().GetObligation().GetId())
		}
		if !slices.Equal(ids, []string{"1", "2"}) {
			t.Fatalf("%s got ids=%v and error=%v before its first progress, expected 1 and 2", name, ids, stream.Err())
		}
	}
	// The first streams are too few for a backfill.
	if count := f.ReadMetric(t, "gateway-2", "cervane_gateway_history_pages_total"); count == 0 || count > memberCount/4 {
		t.Errorf("history_pages_total=%g, expected 1 to %d", count, memberCount/4)
	}
}

func TestReopenedStreamsDeliverEachEventOnceDuringWrites(t *testing.T) {
	t.Parallel()
	const streamCount, postCount = 40, 150
	f, ctx := apitest.StartFixture(t, apitest.TwoGateways...), apitest.NewTestContext(t)
	f.AddMembers(t, "alice", "bob")
	var expected []string
	for index := range postCount {
		expected = append(expected, fmt.Sprint(index))
	}
	token := f.IssueParticipantToken("bob")
	gateways := []*client.Client{f.NewGatewayClient(t, 0).WithToken(token), f.NewGatewayClient(t, 1).WithToken(token)}
	var readers errgroup.Group
	for range streamCount {
		readers.Go(func() (err error) {
			var ids []string
			for cursor := uint64(0); err == nil && len(ids) < postCount; {
				cursor, err = readPosts(ctx, gateways[rand.IntN(2)], cursor, &ids,
					func(*pb.LedgerEventBatch) bool { return len(ids) >= postCount || rand.IntN(8) == 0 })
			}
			if err == nil && !slices.Equal(ids, expected) {
				return fmt.Errorf("a reader got ids=%v, expected 0 to %d", ids, postCount-1)
			}
			return err
		})
	}
	for _, id := range expected {
		f.LoadWrites(t, apitest.NewPost(1, "alice", id, "bob", 5))
	}
	require.NoError(t, readers.Wait())
}

func TestSlowReaderLosesItsQueueButNoEvent(t *testing.T) {
	t.Parallel()
	const batchPostCount = 1000
	f, ctx := apitest.StartFixture(t, apitest.TwoGateways...), apitest.NewTestContext(t)
	f.AddMembers(t, "alice", "bob")
	api := f.NewGatewayClient(t, 0).WithToken(f.IssueParticipantToken("bob"))
	var ids, expected []string
	_, err := readPosts(ctx, api, 0, &ids, func(*pb.LedgerEventBatch) bool {
		// The reader's first call writes more than the 4 MiB of its flow-control window and the gateway's queue.
		for len(ids) == 0 && len(expected) < 40*batchPostCount {
			var posts []*pb.Write
			for range batchPostCount {
				expected = append(expected, fmt.Sprint(strings.Repeat("x", 100), len(expected)))
				posts = append(posts, apitest.NewPost(1, "alice", expected[len(expected)-1], "bob", 5))
			}
			f.LoadWrites(t, posts...)
		}
		return len(ids) >= len(expected)
	})
	if err != nil || !slices.Equal(ids, expected) {
		t.Fatalf("the reader got %d events and error=%v, expected the %d posts in order", len(ids), err, len(expected))
	}
	if count := f.ReadMetric(t, "gateway-1", "cervane_gateway_stream_catch_ups_total"); count == 0 {
		t.Error("stream_catch_ups_total=0, expected the gateway to have dropped the reader's queue")
	}
}

func TestCaughtUpStreamNeedsOneGoroutineForAllLedgers(t *testing.T) {
	t.Parallel()
	const streamCount = 300
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	ctx, cancel := context.WithCancel(apitest.NewTestContext(t))
	defer cancel()
	api, initialCount := f.NewParticipantClient("alice"), f.ReadMetric(t, "gateway-1", "go_goroutines")
	for range streamCount {
		stream, err := api.StreamParticipantEvents(ctx, &pb.StreamParticipantEventsRequest{FromTip: true})
		if err != nil || !stream.Receive() {
			t.Fatalf("the stream has not begun: %v", err)
		}
	}
	clustertest.WaitUntil(t, func() error {
		if addedCount := f.ReadMetric(t, "gateway-1", "go_goroutines") - initialCount; addedCount > 1.5*streamCount {
			return fmt.Errorf("%d streams have added %g goroutines, expected one each", streamCount, addedCount)
		}
		return nil
	})
}
