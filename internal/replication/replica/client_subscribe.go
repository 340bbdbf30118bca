package replica

import (
	"cmp"
	"context"
	"math"
	"time"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A subscription is reopened after a silence, because a connection that the
// member has dropped is noticed only when something is written to it. The timeout
// doubles while it keeps expiring, in case the link is slow and the messages large.
const (
	minSilenceTimeout = 1500 * time.Millisecond
	maxSilenceTimeout = 12 * time.Second
)

// Subscribe passes the records of stream after afterCursor to handle, and
// resumes by itself after failures. It returns the error of ctx or of handle, or
// machine.ErrCursorExpired if the group's history does not include the cursor.
func (c *Client) Subscribe(ctx context.Context, stream machine.Stream, afterCursor uint64, handle RecordHandler) error {
	return c.runSubscriber(ctx, &subscriber{stream: stream, cursor: afterCursor, handle: handle})
}

// SubscribeReduced is Subscribe for the events as Hooks.ReduceRecord returns them.
func (c *Client) SubscribeReduced(ctx context.Context, afterCursor uint64, handle RecordHandler) error {
	s := &subscriber{stream: machine.StreamEvents, isReduced: true, cursor: afterCursor, handle: handle}
	return c.runSubscriber(ctx, s)
}

func (c *Client) runSubscriber(ctx context.Context, s *subscriber) error {
	s.silenceTimeout = minSilenceTimeout
	err := c.retryCall(ctx, false, s.followMember)
	return cmp.Or(s.handlerErr, ctx.Err(), err)
}

// subscriber is the state of a subscription that outlasts its streams.
type subscriber struct {
	stream         machine.Stream
	isReduced      bool
	cursor         uint64
	handle         RecordHandler
	handlerErr     error
	silenceTimeout time.Duration
}

// followMember returns nil only after the handler has failed.
func (s *subscriber) followMember(ctx context.Context, member pb.GroupServiceClient) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(s.silenceTimeout, cancel)
	defer watchdog.Stop()
	request := &pb.GroupSubscription{Stream: uint32(s.stream), AfterCursor: s.cursor, Reduced: s.isReduced}
	// A record can be many times larger than the commands of its entry, and must be delivered whatever its size.
	stream, err := member.Subscribe(ctx, request, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	if err != nil {
		return err
	}
	for {
		batch, err := stream.Recv()
		if hasExpired := !watchdog.Stop(); hasExpired {
			s.silenceTimeout = min(2*s.silenceTimeout, maxSilenceTimeout)
		}
		if err != nil {
			return err
		}
		if !s.deliverRecords(batch.GetRecords()) {
			return nil
		}
		watchdog.Reset(s.silenceTimeout)
	}
}

func (s *subscriber) deliverRecords(records []*pb.GroupRecord) (isHandled bool) {
	for _, record := range records {
		if len(record.GetData()) == 0 {
			// A heartbeat shows that no backlog is in transit.
			s.silenceTimeout = minSilenceTimeout
		}
		s.handlerErr = s.handle(record.GetCursor(), record.GetTimeMs(), record.GetData())
		if s.handlerErr != nil {
			return false
		}
		s.cursor = record.GetCursor()
	}
	return true
}
