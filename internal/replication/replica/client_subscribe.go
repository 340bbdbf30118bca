package replica

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A subscription is reopened after it has been idle, because a connection that the
// member has dropped is noticed only when something is written to it. The timeout
// doubles while it keeps expiring. It has no maximum, because nothing bounds the time that
// a member needs to read a large record. The transport's keepalive ends a dead connection.
const minIdleTimeout = 1500 * time.Millisecond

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
	s.idleTimeout, s.onCommitted = minIdleTimeout, c.config.OnCommitted
	err := c.retryCall(ctx, false, s.followMember)
	return cmp.Or(s.handlerErr, ctx.Err(), err)
}

// subscriber is the state of a subscription that outlasts its streams.
type subscriber struct {
	stream      machine.Stream
	isReduced   bool
	cursor      uint64
	handle      RecordHandler
	handlerErr  error
	onCommitted func(committed core.CommitBound)
	idleTimeout time.Duration
	// parts holds the start of the next record, as received on the current stream.
	parts []byte
}

// followMember returns nil only after the handler has failed.
func (s *subscriber) followMember(ctx context.Context, member pb.GroupServiceClient) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(s.idleTimeout, cancel)
	defer watchdog.Stop()
	s.parts = nil
	request := &pb.GroupSubscription{
		Stream: uint32(s.stream), AfterCursor: s.cursor, Reduced: s.isReduced, AcceptsParts: true,
	}
	stream, err := member.Subscribe(ctx, request, acceptLargeMessages)
	if err != nil {
		return err
	}
	for {
		batch, err := stream.Recv()
		if hasExpired := !watchdog.Stop(); hasExpired {
			s.idleTimeout *= 2
		}
		if err != nil {
			return err
		}
		if records := batch.GetRecords(); len(records) > 0 && s.onCommitted != nil {
			s.onCommitted(core.CommitBound{TimeMS: records[len(records)-1].GetTimeMs(), Term: batch.GetAppliedTerm()})
		}
		if !s.deliverRecords(batch.GetRecords()) {
			return nil
		}
		watchdog.Reset(s.idleTimeout)
	}
}

func (s *subscriber) deliverRecords(records []*pb.GroupRecord) (isHandled bool) {
	for _, record := range records {
		data := record.GetData()
		if remainingBytes := int(record.GetRemainingBytes()); remainingBytes > 0 {
			s.parts = append(slices.Grow(s.parts, len(data)+remainingBytes), data...)
			continue
		}
		if s.parts != nil {
			data, s.parts = append(s.parts, data...), nil
		}
		if len(data) == 0 {
			// A heartbeat shows that no backlog is in transit.
			s.idleTimeout = minIdleTimeout
		}
		s.handlerErr = s.handle(record.GetCursor(), record.GetTimeMs(), data)
		if s.handlerErr != nil {
			return false
		}
		s.cursor = record.GetCursor()
	}
	return true
}
