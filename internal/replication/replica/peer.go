package replica

import (
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxQueuedPeerMessages exceeds the appends that Raft keeps in flight, whose
	// size Raft bounds. Further messages are lost, which Raft tolerates.
	maxQueuedPeerMessages = 1024
	// targetMessageBytes is the size at which a batch or a chunk is sent.
	targetMessageBytes = 1 << 20
)

// peerLink carries what this member sends to one peer.
type peerLink struct {
	node     *Node
	id       uint64
	client   pb.GroupServiceClient
	messages *queue[core.Message]
	// buffer holds the encoded Raft messages of one batch.
	buffer []byte
	// cancelTransfer is guarded by the node's coreMutex.
	cancelTransfer context.CancelFunc
	// transferBackoff is the time.Duration of the pause after the last transfer, or 0 if that has succeeded.
	transferBackoff atomic.Int64
}

func newPeerLink(node *Node, id uint64, connection grpc.ClientConnInterface) *peerLink {
	return &peerLink{
		node:           node,
		id:             id,
		client:         pb.NewGroupServiceClient(connection),
		messages:       newQueue[core.Message](),
		cancelTransfer: func() {},
	}
}

func (l *peerLink) enqueueMessage(message core.Message) {
	for range l.node.config.Faults.getCopyCount() {
		if l.messages.getLength() < maxQueuedPeerMessages {
			l.messages.push(message)
		}
	}
}

// sendMessages opens a stream whenever there are messages and none is open. The
// messages that meet a failure are lost.
func (l *peerLink) sendMessages() {
	n := l.node
	for messages := l.messages.waitForItems(n.ctx); messages != nil; messages = l.messages.waitForItems(n.ctx) {
		if err := l.runStream(messages); status.Code(err) == codes.PermissionDenied {
			n.config.Logger.Warn("peer refuses this member", "member_id", l.id, "error", err)
			wait.SleepUnlessDone(n.ctx, time.Second)
		}
		n.driveCore(func(now core.Instant) { n.core.ReportUnreachable(now, l.id) })
	}
}

func (l *peerLink) runStream(messages []core.Message) error {
	ctx, cancel := context.WithCancel(l.node.ctx)
	defer cancel()
	// The peer sends no response, so gRPC would keep thousands of small messages for a retry.
	stream, err := l.client.Exchange(ctx, grpc.MaxRetryRPCBufferSize(0))
	if err != nil {
		return err
	}
	for ; messages != nil; messages = l.messages.waitForItems(ctx) {
		for len(messages) > 0 {
			batch := &pb.PeerMessageBatch{
				FromMemberId: l.node.config.MemberID, ToMemberId: l.id,
				Successors: l.node.config.Successors.ListSuccessors(),
			}
			// Send has copied the previous batch out of the buffer.
			l.buffer = l.buffer[:0]
			for ; len(messages) > 0 && len(l.buffer) < targetMessageBytes; messages = messages[1:] {
				encoded, err := l.encodeMessage(messages[0])
				if err != nil {
					return err
				}
				batch.Messages = append(batch.Messages, encoded)
			}
			if stream.Send(batch) != nil {
				// The reason for a failed Send is the status of the stream.
				_, err = stream.CloseAndRecv()
				return err
			}
		}
	}
	return nil
}

// encodeMessage returns a message that refers to the end of l.buffer.
func (l *peerLink) encodeMessage(message core.Message) (*pb.PeerMessage, error) {
	if message.Report != nil {
		return &pb.PeerMessage{Body: &pb.PeerMessage_Report{Report: message.Report}}, nil
	}
	start := len(l.buffer)
	buffer, err := proto.MarshalOptions{}.MarshalAppend(l.buffer, message.Raft)
	if err != nil {
		return nil, err
	}
	l.buffer = buffer
	return &pb.PeerMessage{Body: &pb.PeerMessage_Raft{Raft: buffer[start:]}}, nil
}

func decodePeerMessages(batch *pb.PeerMessageBatch) ([]core.Message, error) {
	messages := make([]core.Message, len(batch.GetMessages()))
	for index, encoded := range batch.GetMessages() {
		message := core.Message{From: batch.GetFromMemberId(), To: batch.GetToMemberId(), Report: encoded.GetReport()}
		if message.Report == nil {
			message.Raft = &raftpb.Message{}
			if err := proto.Unmarshal(encoded.GetRaft(), message.Raft); err != nil {
				return nil, status.Errorf(codes.InvalidArgument, "decode Raft message: %v", err)
			}
		}
		messages[index] = message
	}
	return messages, nil
}

// Exchange implements the group service.
func (s *service) Exchange(stream pb.GroupService_ExchangeServer) error {
	n := s.node
	return s.serveCall(stream.Context(), s.allowMembers, func(_ context.Context, caller Caller) error {
		var sender *peerLink
		for {
			batch, err := stream.Recv()
			if err != nil {
				if sender != nil {
					n.driveCore(func(now core.Instant) { n.core.ReportDisconnect(now, sender.id) })
				}
				return err
			}
			if sender == nil {
				sender, err = n.acceptPeer(batch)
				if err != nil {
					return err
				}
			}
			messages, err := decodePeerMessages(batch)
			if err != nil {
				return err
			}
			if err := core.ReadAhead(n.store, messages); err != nil {
				n.cancel(err)
			}
			n.config.Successors.AdoptSuccessors(batch.GetSuccessors())
			n.driveCore(func(now core.Instant) {
				if n.admitSender(now, sender.id, caller, batch.GetSuccessors()) {
					for _, message := range messages {
						n.core.Receive(now, message)
					}
				}
			})
		}
	})
}

// acceptPeer checks the first batch of a stream.
func (n *Node) acceptPeer(batch *pb.PeerMessageBatch) (*peerLink, error) {
	sender := n.peers[batch.GetFromMemberId()]
	if sender == nil || batch.GetToMemberId() != n.config.MemberID {
		return nil, status.Errorf(codes.PermissionDenied, "member %d of %s received from_member_id=%d, to_member_id=%d",
			n.config.MemberID, n.config.Group, batch.GetFromMemberId(), batch.GetToMemberId())
	}
	return sender, nil
}
