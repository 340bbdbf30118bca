package replica

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxQueuedReplies is the number of unsent replies at which a stream stops
// reading commands, so that a client that does not read cannot fill the memory.
const maxQueuedReplies = 4096

// Submit implements the group service.
func (s *service) Submit(stream pb.GroupService_SubmitServer) error {
	return s.serveCall(stream.Context(), allowNodes, func(ctx context.Context, caller Caller) error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		session := &submitSession{
			node:    s.node,
			order:   &s.streamOrder,
			stream:  stream,
			caller:  caller,
			replies: newQueue[*pb.GroupReply](),
			drained: make(chan struct{}, 1),
		}
		s.node.workers.Go(func() { cancel(session.receiveCommands(ctx)) })
		return session.sendReplies(ctx)
	})
}

// submitSession is the server's side of one Submit stream.
type submitSession struct {
	node    *Node
	order   *streamOrder
	stream  pb.GroupService_SubmitServer
	caller  Caller
	replies *queue[*pb.GroupReply]
	drained chan struct{}
}

func (s *submitSession) receiveCommands(ctx context.Context) error {
	for {
		for s.replies.getLength() >= maxQueuedReplies {
			select {
			case <-s.drained:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		batch, err := s.stream.Recv()
		if err != nil {
			return err
		}
		// A command that some member would not understand is never logged.
		if version, logged := batch.GetVersion(), s.node.getLoggedVersion(); version > logged {
			return status.Errorf(codes.FailedPrecondition,
				"commands have version=%d, but the group runs version=%d until the upgrade is finished",
				version, logged)
		}
		if observe := s.node.config.OnSenderTime; observe != nil && batch.GetSenderTimeMs() != 0 {
			observe(s.caller.Group, batch.GetSenderTimeMs())
		}
		commands := make([]core.Command, len(batch.GetCommands()))
		for index, command := range batch.GetCommands() {
			if err := checkPayloadSize(command.GetPayload()); err != nil {
				return status.Errorf(codes.InvalidArgument, "command id=%d: %v", command.GetId(), err)
			}
			id := command.GetId()
			commands[index] = core.Command{
				Request:      machine.Request{Caller: s.caller.Role, Payload: command.GetPayload()},
				HighPriority: command.GetHighPriority(),
				Done:         func(response []byte, err error) { s.replies.push(newReply(id, response, err)) },
			}
		}
		var refusals []error
		leadership, _ := s.node.getLeadership()
		err = s.order.admitBatch(batch, leadership.GetTerm(), func() { refusals = s.node.submitCommands(commands...) })
		if err != nil {
			return err
		}
		for index, refusal := range refusals {
			if refusal != nil {
				commands[index].Done(nil, refusal)
			}
		}
	}
}

func newReply(id uint64, response []byte, err error) *pb.GroupReply {
	reply := &pb.GroupReply{Id: id, Response: response}
	switch {
	case errors.Is(err, core.ErrOverloaded):
		reply.Code = pb.GroupReplyCode_GROUP_REPLY_CODE_OVERLOADED
	case err != nil:
		reply.Code = pb.GroupReplyCode_GROUP_REPLY_CODE_NOT_LEADER
	}
	return reply
}

func (s *submitSession) sendReplies(ctx context.Context) error {
	for replies := s.replies.waitForItems(ctx); replies != nil; replies = s.replies.waitForItems(ctx) {
		wait.NotifyWaiter(s.drained)
		for len(replies) > 0 {
			count := 0
			for bytes := 0; count < len(replies) && bytes < targetMessageBytes; count++ {
				bytes += replies[count].SizeVT()
			}
			applied := s.node.getAppliedBound()
			batch := &pb.GroupReplyBatch{
				Replies: replies[:count], AppliedTimeMs: applied.TimeMS, AppliedTerm: applied.Term, AppliedIndex: applied.Index,
			}
			if start := s.node.termStart.Load(); start != nil {
				batch.IdentifiedTerm, batch.TermId = start.Term, start.ID
			}
			if err := s.stream.Send(batch); err != nil {
				return err
			}
			replies = replies[count:]
		}
	}
	return context.Cause(ctx)
}
