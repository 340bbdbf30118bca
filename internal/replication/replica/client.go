package replica

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// retryInterval separates the attempts of one call at the same leader.
	retryInterval = 20 * time.Millisecond
	// memberTimeout bounds a call to a member that may be paused.
	memberTimeout = time.Second
)

var acceptLargeMessages = grpc.MaxCallRecvMsgSize(MaxMessageBytes)

// Client reaches a group through its leader or, while the link to that is cut, through a follower that relays its
// calls. It is safe for concurrent use.
type Client struct {
	config  ClientConfig
	members []pb.GroupServiceClient
	ctx     context.Context
	cancel  context.CancelFunc
	leaders *leaderTracker
	// commands holds the submitted commands that have no reply yet.
	commands     *commandTable
	startSending sync.Once
	// id and streamCount order the Submit streams. The goroutine that sends commands owns streamCount.
	id, streamCount uint64
	// openCallCount counts the running calls of retryCall.
	openCallCount atomic.Int64
}

// NewClient returns a client that connects on first use.
func NewClient(config ClientConfig) *Client {
	config.SubmitTimeout = cmp.Or(config.SubmitTimeout, defaultSubmitTimeout)
	c := &Client{config: config, commands: newCommandTable(), id: rand.Uint64()}
	for _, connection := range config.Members {
		c.members = append(c.members, pb.NewGroupServiceClient(connection))
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.leaders = newLeaderTracker(c.ctx, config.Members, func() bool {
		return c.openCallCount.Load() > 0 || c.commands.hasCommands()
	})
	return c
}

// Connect starts to follow the group's leader, which the first call would otherwise do. It does not block.
func (c *Client) Connect() { c.leaders.getLeader() }

// Close fails the outstanding calls with ErrUnavailable. It does not close the
// connections.
func (c *Client) Close() { c.cancel() }

// HasLeader reports, without I/O, whether a replica claims to lead, directly or through a relay. A
// group that is paused as a whole still counts as having a leader.
func (c *Client) HasLeader() bool { return c.leaders.getLeader().route != nil }

// WaitForLeaderLoss returns true once HasLeader is false, or false once ctx has ended.
func (c *Client) WaitForLeaderLoss(ctx context.Context) bool {
	for ctx.Err() == nil && c.ctx.Err() == nil {
		leader := c.leaders.getLeader()
		if leader.route == nil {
			return true
		}
		select {
		case <-leader.ctx.Done():
		case <-ctx.Done():
		}
	}
	return false
}

// Query returns the state machine's response. It retries until ctx ends, and then
// fails with ErrUnavailable. A *pb.Error or machine.ErrCursorExpired from the
// state machine is passed on.
func (c *Client) Query(ctx context.Context, payload []byte, consistency Consistency) ([]byte, error) {
	if err := checkPayloadSize(payload); err != nil {
		return nil, err
	}
	if consistency == LinearizableOnFollower {
		if answer, isAnswered := c.queryFollower(ctx, payload); isAnswered {
			return answer, nil
		}
	}
	var response bytes.Buffer
	query := &pb.GroupQuery{Payload: payload, AllowStale: consistency == Stale}
	err := c.retryCall(ctx, query.GetAllowStale(), func(ctx context.Context, member pb.GroupServiceClient) error {
		response.Reset()
		stream, err := member.Query(ctx, query)
		if err != nil {
			return err
		}
		return receiveAnswer(ctx, &response, witnessingStream{stream, c.config.OnCommitted})
	})
	if err != nil {
		return nil, err
	}
	return response.Bytes(), nil
}

func copyChunks(writer io.Writer, stream grpc.ServerStreamingClient[pb.GroupChunk]) error {
	for {
		chunk, err := stream.Recv()
		if err == io.EOF { //nolint:errorlint // gRPC returns io.EOF itself.
			return nil
		}
		if err != nil {
			return err
		}
		if _, err := writer.Write(chunk.GetData()); err != nil {
			return err
		}
	}
}

// ExportSnapshot writes a snapshot that includes every command acknowledged
// before the call. It needs machine.RoleAdmin. After an error, what it wrote is
// incomplete.
func (c *Client) ExportSnapshot(ctx context.Context, writer io.Writer) error {
	var copyErr error
	err := c.retryCall(ctx, false, func(ctx context.Context, member pb.GroupServiceClient) error {
		stream, err := member.ExportSnapshot(ctx, &pb.GroupEmpty{})
		if err != nil {
			return err
		}
		first, err := stream.Recv()
		if err != nil {
			return err
		}
		// Another attempt cannot take back what has been written.
		_, copyErr = writer.Write(first.GetData())
		if copyErr == nil {
			copyErr = copyChunks(writer, stream)
		}
		return nil
	})
	if copyErr != nil {
		return fmt.Errorf("export snapshot of %s: %w", c.config.Group, copyErr)
	}
	return err
}

// GetStatus returns each member's status, by member ID - 1.
func (c *Client) GetStatus(ctx context.Context) []*pb.MemberStatus {
	return c.GetStatusWithin(ctx, memberTimeout)
}

// GetStatusWithin is GetStatus that reports a member as unreachable only after timeout.
func (c *Client) GetStatusWithin(ctx context.Context, timeout time.Duration) []*pb.MemberStatus {
	return fetchStatuses(ctx, c.members, timeout)
}

// fetchStatuses returns a nil status for a nil element of members.
func fetchStatuses(ctx context.Context, members []pb.GroupServiceClient, timeout time.Duration) []*pb.MemberStatus {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	statuses := make([]*pb.MemberStatus, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		if member == nil {
			continue
		}
		calls.Go(func() {
			status, err := member.GetStatus(ctx, &pb.GroupEmpty{})
			if err != nil {
				status = &pb.MemberStatus{MemberId: uint64(index + 1), Error: err.Error()}
			}
			statuses[index] = status
		})
	}
	calls.Wait()
	return statuses
}

// retryCall is runAttempts for a call that expects messages, so that an idle route is probed meanwhile.
func (c *Client) retryCall(
	ctx context.Context, allowsFollowers bool, attempt func(context.Context, pb.GroupServiceClient) error,
) error {
	c.openCallCount.Add(1)
	defer c.openCallCount.Add(-1)
	return c.runAttempts(ctx, allowsFollowers, attempt)
}

// runAttempts runs attempt at the leader until it succeeds, fails permanently or
// ctx ends. A change of leader or of route cancels the attempt. If allowsFollowers is set, the
// members take turns while there is no leader. The first is random, because one that
// is cut off from its group would otherwise give every call the same stale answer.
func (c *Client) runAttempts(
	ctx context.Context, allowsFollowers bool, attempt func(context.Context, pb.GroupServiceClient) error,
) error {
	var lastErr error
	for turn := rand.IntN(len(c.members)); ctx.Err() == nil && c.ctx.Err() == nil; turn++ {
		leader := c.leaders.getLeader()
		if leader.route == nil && !allowsFollowers {
			select {
			case <-leader.ctx.Done():
			case <-ctx.Done():
			}
			continue
		}
		attemptCtx, cancel := context.WithCancel(ctx)
		stopWatching := context.AfterFunc(leader.ctx, cancel)
		member := c.members[turn%len(c.members)]
		if leader.route != nil {
			member = leader.route.client
		} else {
			time.AfterFunc(memberTimeout, cancel)
		}
		lastErr = attempt(attemptCtx, member)
		isCancelled := attemptCtx.Err() != nil
		stopWatching()
		cancel()
		if lastErr == nil {
			return nil
		}
		if isCancelled {
			continue
		}
		if permanent := getPermanentError(lastErr); permanent != nil {
			return fmt.Errorf("%s: %w", c.config.Group, permanent)
		}
		wait.SleepUnlessDone(ctx, retryInterval)
	}
	return c.newUnavailableError(cmp.Or(ctx.Err(), c.ctx.Err()), lastErr)
}

// newUnavailableError adds the last failure of an attempt or, failing that, of a
// connection to a member.
func (c *Client) newUnavailableError(cause, lastErr error) error {
	err := fmt.Errorf("%s: %w: %w", c.config.Group, ErrUnavailable, cause)
	lastErr = cmp.Or(lastErr, c.leaders.getLastError())
	if lastErr != nil {
		return fmt.Errorf("%w (last failure: %s)", err, lastErr.Error())
	}
	return err
}
