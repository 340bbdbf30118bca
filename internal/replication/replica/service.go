package replica

import (
	"context"
	"io"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/chunks"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var (
	errStatusStopped = status.Error(codes.Unavailable, errStopped.Error())
	errStatusFenced  = status.Error(codes.Unavailable, "member has not caught up since it started")
)

// service implements pb.GroupServiceServer.
type service struct {
	pb.UnimplementedGroupServiceServer
	node *Node
	// queryMutex lets one query at a time contend for the state lock, so an entry waits for at most one.
	queryMutex  sync.Mutex
	streamOrder streamOrder
	reductions  [machine.StreamCount]reductionCache
}

// allowNodes admits every role of the node network. State machines decide what
// each of them may do.
func allowNodes(caller Caller) bool {
	return caller.Role >= machine.RoleLedger && caller.Role <= machine.RoleAdmin
}

// allowAdmin guards snapshots, which hold secrets that have not been revealed.
func allowAdmin(caller Caller) bool { return caller.Role == machine.RoleAdmin }

func (s *service) allowMembers(caller Caller) bool {
	return allowNodes(caller) && caller.Group == s.node.config.Group
}

// serveCall authorizes an RPC and runs handle as a worker of the member. It returns
// as soon as the member stops, which ends the stream and so unblocks handle.
func (s *service) serveCall(
	ctx context.Context, allow func(Caller) bool, handle func(context.Context, Caller) error,
) error {
	n := s.node
	caller, err := s.identifyCaller(ctx)
	if err != nil {
		return status.Errorf(codes.Unauthenticated, "identify caller: %v", err)
	}
	if !allow(caller) {
		return status.Errorf(codes.PermissionDenied, "%s refuses this call from role=%d, group=%q",
			n.config.Group, caller.Role, caller.Group)
	}
	result := make(chan error, 1)
	n.coreMutex.Lock()
	if n.ctx.Err() == nil {
		n.workers.Go(func() { result <- handle(ctx, caller) })
	}
	n.coreMutex.Unlock()
	select {
	case err := <-result:
		n.stopIfCorrupt(err)
		return encodeError(err)
	case <-n.ctx.Done():
		return errStatusStopped
	}
}

// GetStatus implements the group service.
func (s *service) GetStatus(ctx context.Context, _ *pb.GroupEmpty) (*pb.MemberStatus, error) {
	if err := s.serveCall(ctx, allowNodes, s.node.sendLogReport); err != nil {
		return nil, err
	}
	return s.node.GetStatus(), nil
}

// WatchLeadership implements the group service.
func (s *service) WatchLeadership(_ *pb.GroupEmpty, stream pb.GroupService_WatchLeadershipServer) error {
	return s.serveCall(stream.Context(), allowNodes, func(ctx context.Context, _ Caller) error {
		for {
			leadership, changed := s.node.getLeadership()
			if err := stream.Send(leadership); err != nil {
				return err
			}
			select {
			case <-changed:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
}

// passReadBarrier returns nil once the state includes every command that was
// acknowledged before the call.
func (n *Node) passReadBarrier(ctx context.Context) error {
	result := make(chan error, 1)
	refusal := core.ErrNotLeader
	n.driveCore(func(now core.Instant) { refusal = n.core.AddReadBarrier(now, func(err error) { result <- err }) })
	if refusal != nil {
		return refusal
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ExportSnapshot implements the group service.
func (s *service) ExportSnapshot(_ *pb.GroupEmpty, stream pb.GroupService_ExportSnapshotServer) error {
	n := s.node
	return s.serveCall(stream.Context(), allowAdmin, func(ctx context.Context, _ Caller) error {
		if err := n.passReadBarrier(ctx); err != nil {
			return err
		}
		n.takeSnapshot(true)
		if n.ctx.Err() != nil {
			return errStatusStopped
		}
		send := func(data []byte) error { return stream.Send(&pb.GroupChunk{Data: data}) }
		return chunks.WriteBuffered(func(buffered io.Writer) error {
			// The first bytes tell a backup that the snapshot is fixed, so they wait for no full message.
			return n.store.ExportSnapshot(&switchingWriter{current: chunks.Writer(send), later: buffered})
		}, send)
	})
}

// switchingWriter passes the first write to current, and the others to later.
type switchingWriter struct{ current, later io.Writer }

func (w *switchingWriter) Write(data []byte) (int, error) {
	writer := w.current
	w.current = w.later
	return writer.Write(data)
}
