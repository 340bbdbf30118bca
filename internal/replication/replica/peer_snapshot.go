package replica

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/chunks"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// transferStallTimeout ends a snapshot transfer whose receiver hangs. A chunk crosses any link that the transport's
	// keepalive does not end within it.
	transferStallTimeout = 5 * time.Minute
	// maxBufferedChunks, a stream's window, can still be on their way when the last one has been sent.
	maxBufferedChunks = 8
	// The pause after a failed transfer doubles from minTransferBackoff to maxTransferBackoff. The receiver frees the
	// partial copy meanwhile.
	minTransferBackoff = 200 * time.Millisecond
	maxTransferBackoff = 30 * time.Second
)

// startTransfer replaces the transfer of an earlier term. The caller holds coreMutex.
func (l *peerLink) startTransfer(transfer core.SnapshotTransfer) {
	n := l.node
	l.cancelTransfer()
	ctx, cancel := context.WithCancel(n.ctx)
	l.cancelTransfer = cancel
	n.workers.Go(func() {
		defer cancel()
		err := l.sendSnapshot(ctx, transfer.Term)
		if err == nil {
			l.transferBackoff.Store(0)
			n.metrics.countSnapshot("sent")
		} else {
			n.config.Logger.Warn("snapshot transfer failed", "member_id", l.id, "error", err)
			n.stopIfCorrupt(err)
			// Raft starts no other transfer of this term until it has the result.
			backoff := min(max(2*time.Duration(l.transferBackoff.Load()), minTransferBackoff), maxTransferBackoff)
			l.transferBackoff.Store(int64(backoff))
			wait.SleepUnlessDone(ctx, backoff)
		}
		n.driveCore(func(now core.Instant) { n.core.FinishSnapshotTransfer(now, transfer, err == nil) })
	})
}

func (l *peerLink) sendSnapshot(ctx context.Context, term uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(transferStallTimeout, cancel)
	defer watchdog.Stop()
	stream, err := l.client.InstallSnapshot(ctx)
	if err != nil {
		return err
	}
	err = chunks.WriteBuffered(l.node.store.ExportSnapshot, func(data []byte) error {
		watchdog.Reset(transferStallTimeout)
		isBlocked := true
		l.node.driveCore(func(core.Instant) { isBlocked = l.node.core.IsBlocked(l.id) })
		if isBlocked {
			return errors.New("the replica has yet to be readmitted to its group")
		}
		return stream.Send(&pb.SnapshotChunk{FromMemberId: l.node.config.MemberID, Term: term, Data: data})
	})
	if err == nil || errors.Is(err, io.EOF) {
		watchdog.Reset(maxBufferedChunks * transferStallTimeout)
		_, err = stream.CloseAndRecv()
	}
	return err
}

// InstallSnapshot implements the group service.
func (s *service) InstallSnapshot(stream pb.GroupService_InstallSnapshotServer) error {
	n := s.node
	return s.serveCall(stream.Context(), s.allowMembers, func(_ context.Context, caller Caller) error {
		first, err := stream.Recv()
		if err != nil {
			return err
		}
		isAccepted := false
		n.driveCore(func(core.Instant) { isAccepted = n.core.AcceptsTerm(first.GetTerm()) })
		if !isAccepted {
			return status.Errorf(codes.Unavailable, "member is fenced against term=%d", first.GetTerm())
		}
		staged, err := n.store.ImportSnapshot(&chunks.Reader{Data: first.GetData(), Receive: func() ([]byte, error) {
			chunk, err := stream.Recv()
			return chunk.GetData(), err
		}})
		if err != nil {
			if errors.Is(err, storage.ErrFileSystemDamaged) {
				n.stopIfCorrupt(err)
			}
			// The error is not wrapped: damage to the stream is not damage to this disk.
			return status.Errorf(codes.Aborted, "import snapshot: %v", err)
		}
		isAccepted = false
		n.driveCore(func(now core.Instant) {
			isAccepted = n.admitSender(now, first.GetFromMemberId(), caller, nil) &&
				n.core.ReceiveSnapshot(now, first.GetFromMemberId(), first.GetTerm(), staged)
		})
		if !isAccepted {
			staged.Discard()
		}
		return stream.SendAndClose(&pb.GroupEmpty{})
	})
}
