package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var (
	errSubmitTimeout = errors.New("no reply within the submit timeout")
	errResentRefused = errors.New("the leader is overloaded, and an earlier copy of the command may have taken effect")
)

// minTransferBitsPerSecond is the rate of the slowest link that a command of PriorityTransfer crosses.
const minTransferBitsPerSecond = 50_000

// Submit sends a command without blocking, and takes ownership of payload. After
// a failover or a change of route it resends the unanswered commands in their order, so a command can
// be applied more than once and must be idempotent. No copy is applied after the one that is answered.
func (c *Client) Submit(payload []byte, priority Priority, callback Callback) {
	c.SubmitReportingResend(payload, priority, func(response []byte, _ bool, err error) { callback(response, err) })
}

// ResendCallback is a Callback that also learns whether a response may be that of a later copy of the command.
type ResendCallback func(response []byte, isResent bool, err error)

// SubmitReportingResend is Submit with a ResendCallback.
func (c *Client) SubmitReportingResend(payload []byte, priority Priority, callback ResendCallback) {
	timeout := c.config.SubmitTimeout
	if priority == PriorityTransfer {
		timeout += time.Duration(8*len(payload)) * time.Second / minTransferBitsPerSecond
	}
	c.startSending.Do(func() {
		go c.sendCommands()
		go c.expireCommands()
	})
	err := checkPayloadSize(payload)
	if err == nil {
		err = c.commands.addCommand(commandCall{
			command:  &pb.GroupCommand{Payload: payload, HighPriority: priority != PriorityNormal},
			deadline: time.Now().Add(timeout), callback: callback, isTransfer: priority == PriorityTransfer,
		})
	}
	if err != nil {
		go callback(nil, false, fmt.Errorf("%s: %w", c.config.Group, err))
	}
}

// Execute is Submit that waits for the response.
func (c *Client) Execute(ctx context.Context, payload []byte, priority Priority) ([]byte, error) {
	type result struct {
		response []byte
		err      error
	}
	done := make(chan result, 1)
	c.Submit(payload, priority, func(response []byte, err error) { done <- result{response, err} })
	select {
	case finished := <-done:
		return finished.response, finished.err
	case <-ctx.Done():
		return nil, c.newUnavailableError(ctx.Err(), nil)
	}
}

// sendCommands keeps one Submit stream open to the leader.
func (c *Client) sendCommands() {
	for c.ctx.Err() == nil {
		// The call ends early only on a refusal, which a new certificate can cure.
		c.leaders.setLastError(c.runAttempts(c.ctx, false, c.runSubmitStream))
		wait.SleepUnlessDone(c.ctx, watchRetryInterval)
	}
}

func (c *Client) runSubmitStream(ctx context.Context, member pb.GroupServiceClient) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stream, err := member.Submit(ctx, acceptLargeMessages)
	if err != nil {
		return err
	}
	go func() { cancel(c.receiveReplies(stream)) }()
	if c.writeCommands(ctx, stream) != nil {
		// The receiver is about to get the reason, which is the status of the stream.
		wait.SleepUnlessDone(ctx, retryInterval)
		cancel(status.Error(codes.Unavailable, "send failed"))
	}
	return context.Cause(ctx)
}

// writeCommands sends every unanswered command, and then each new one, until ctx ends.
func (c *Client) writeCommands(ctx context.Context, stream pb.GroupService_SubmitClient) error {
	var commands []*pb.GroupCommand
	// If the choice has changed since the stream was opened, ctx is about to end.
	term, streamNumber := c.leaders.getLeader().term, c.streamCount
	c.streamCount++
	if streamNumber > 0 && c.config.ResendDelay > 0 {
		wait.SleepUnlessDone(ctx, c.config.ResendDelay)
	}
	for nextID := uint64(0); ctx.Err() == nil; {
		copyCount := c.config.Faults.getCopyCount()
		commands, nextID = c.commands.takeUnsent(nextID, copyCount)
		if len(commands) == 0 {
			select {
			case <-c.commands.added:
			case <-ctx.Done():
			}
			continue
		}
		batch := &pb.GroupCommandBatch{
			Commands: commands, Version: c.getPayloadVersion(),
			Term: term, ClientId: c.id, StreamNumber: streamNumber,
		}
		if c.config.GetSenderTimeMS != nil {
			batch.SenderTimeMs = c.config.GetSenderTimeMS()
		}
		for range copyCount {
			if err := stream.Send(batch); err != nil {
				return err
			}
		}
	}
	return nil
}

// receiveReplies returns when the stream must be replaced.
func (c *Client) receiveReplies(stream pb.GroupService_SubmitClient) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		if c.config.OnTermID != nil && batch.GetTermId() != 0 {
			c.config.OnTermID(batch.GetIdentifiedTerm(), batch.GetTermId())
		}
		if c.config.OnCommitted != nil {
			c.config.OnCommitted(core.CommitBound{TimeMS: batch.GetAppliedTimeMs(), Term: batch.GetAppliedTerm(), Index: batch.GetAppliedIndex()})
		}
		for _, reply := range batch.GetReplies() {
			if reply.GetCode() == pb.GroupReplyCode_GROUP_REPLY_CODE_NOT_LEADER {
				return status.Error(codes.Unavailable, "member is not the leader")
			}
			switch call, isPending := c.commands.removeCommand(reply.GetId()); {
			case !isPending:
			case reply.GetCode() == pb.GroupReplyCode_GROUP_REPLY_CODE_OK:
				call.callback(reply.GetResponse(), call.sendCount > 1, nil)
			case call.sendCount > 1:
				call.callback(nil, false, c.newUnavailableError(errResentRefused, nil))
			default:
				call.callback(nil, false, fmt.Errorf("%s: %w", c.config.Group, ErrOverloaded))
			}
		}
	}
}

// expireCommands fails each command at its deadline, and all of them at Close.
// It wakes about once per timeout while replies arrive.
func (c *Client) expireCommands() {
	for c.ctx.Err() == nil {
		expired, nextDeadline := c.commands.removeExpired(time.Now(), c.config.SubmitTimeout)
		for _, call := range expired {
			call.callback(nil, false, c.newUnavailableError(errSubmitTimeout, nil))
		}
		wait.SleepUnlessDone(c.ctx, time.Until(nextDeadline))
	}
	for _, call := range c.commands.close() {
		call.callback(nil, false, c.newUnavailableError(c.ctx.Err(), nil))
	}
}
