package replica

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/base/chunks"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// archiveLink carries a leader's requests to one log archive, and the responses.
type archiveLink struct {
	node       *Node
	connection grpc.ClientConnInterface
	// routes holds the direct client, and then one through each peer.
	routes []pb.LogArchiveServiceClient
	route  atomic.Pointer[archiveRoute]
	// silence is signalled while responses are overdue.
	silence  chan struct{}
	requests *queue[*pb.ArchiveRequest]
	// ctx ends when the replica stops, or when another archive replaces this one.
	ctx    context.Context
	cancel context.CancelFunc
}

// SetArchive connects the group to its log archive. A repetition changes nothing.
func (n *Node) SetArchive(connection grpc.ClientConnInterface) {
	n.driveCore(func(now core.Instant) {
		if n.archive == nil || n.archive.connection != connection {
			n.core.ChangeArchive(now)
			n.startArchiveLink(connection)
		}
	})
}

// startArchiveLink needs coreMutex.
func (n *Node) startArchiveLink(connection grpc.ClientConnInterface) {
	if n.archive == nil {
		n.workers.Go(n.runRebuild)
		n.workers.Go(n.runLateProof)
	} else {
		n.archive.cancel()
	}
	link := &archiveLink{
		node: n, connection: connection, routes: []pb.LogArchiveServiceClient{pb.NewLogArchiveServiceClient(connection)},
		silence: make(chan struct{}, 1), requests: newQueue[*pb.ArchiveRequest](),
	}
	for index, peer := range n.config.Members {
		if uint64(index+1) != n.config.MemberID {
			link.routes = append(link.routes, pb.NewLogArchiveServiceClient(peer))
		}
	}
	link.ctx, link.cancel = context.WithCancel(n.ctx)
	link.setRoute(directRouteIndex)
	n.archive = link
	n.workers.Go(link.sendRequests)
	n.workers.Go(link.maintainRoute)
}

// getArchiveLink returns nil if the group has no log archive.
func (n *Node) getArchiveLink() *archiveLink {
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	return n.archive
}

func (n *Node) getArchiveDetachmentCount() uint64 {
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	return n.core.GetArchiveDetachmentCount()
}

// dispatchOutput needs coreMutex. A link is nil if the group has no archive, and the Core then has no output for it.
func (l *archiveLink) dispatchOutput(output core.Output) {
	// The Core bounds its appends, but keeps probing an archive that reads nothing.
	if len(output.ArchiveRequests) > 0 && l.requests.getLength() < maxQueuedPeerMessages {
		l.requests.push(output.ArchiveRequests...)
	}
	if output.NeedsArchiveSnapshot {
		l.node.workers.Go(l.transferSnapshot)
	}
	if output.MinSnapshotIndex != 0 {
		l.node.minSnapshotIndex.Store(output.MinSnapshotIndex)
		wait.NotifyWaiter(l.node.snapshotDue)
	}
	if output.IsArchiveSilent {
		wait.NotifyWaiter(l.silence)
	}
}

// sendRequests opens a stream whenever there are requests and none is open.
func (l *archiveLink) sendRequests() {
	n := l.node
	for requests := l.requests.waitForItems(l.ctx); requests != nil; requests = l.requests.waitForItems(l.ctx) {
		err := l.runStream(requests)
		n.config.Logger.Debug("the stream to the log archive has ended", "error", err)
		l.driveCore(func(now core.Instant) {
			l.requests.takeAll()
			n.core.ReportArchiveFailure(now)
		})
	}
}

// driveCore drops the input of a link that has been replaced.
func (l *archiveLink) driveCore(input func(now core.Instant)) {
	l.node.driveCore(func(now core.Instant) {
		if l.node.archive == l {
			input(now)
		}
	})
}

func (l *archiveLink) runStream(requests []*pb.ArchiveRequest) error {
	var receiver sync.WaitGroup
	defer receiver.Wait()
	route := l.route.Load()
	ctx, cancel := context.WithCancelCause(route.ctx)
	defer cancel(nil)
	stream, err := l.routes[route.index].Append(ctx, grpc.MaxRetryRPCBufferSize(0))
	if err != nil {
		return err
	}
	receiver.Go(func() { cancel(l.receiveResponses(stream)) })
	for ; requests != nil; requests = l.requests.waitForItems(ctx) {
		for _, request := range requests {
			// Recv reports the cause of a failure.
			if stream.Send(request) != nil {
				receiver.Wait()
				break
			}
		}
	}
	return context.Cause(ctx)
}

func (l *archiveLink) receiveResponses(stream pb.LogArchiveService_AppendClient) error {
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		l.driveCore(func(now core.Instant) { l.node.core.ReceiveArchiveResponse(now, response) })
		if response.IsStopping {
			return io.EOF
		}
	}
}

// transferSnapshot answers core.Output.NeedsArchiveSnapshot.
func (l *archiveLink) transferSnapshot() {
	n, startTime := l.node, time.Now()
	var wastedDuration time.Duration
	err := l.sendSnapshot()
	if err == nil {
		n.metrics.countSnapshot("archived")
	} else {
		wastedDuration = time.Since(startTime)
		n.config.Logger.Warn("cannot send a snapshot to the log archive", "error", err)
		n.stopIfCorrupt(err)
	}
	n.driveCore(func(now core.Instant) { n.core.FinishArchiveSnapshot(now, wastedDuration) })
}

// sendSnapshot prefers a connection of its own, on which the snapshot delays no append. It outlasts a change of the
// route, which its own traffic may cause. The transport ends it if its link is cut.
func (l *archiveLink) sendSnapshot() error {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	route := l.route.Load()
	client := l.routes[route.index]
	if dial := l.node.config.DialArchive; dial != nil {
		connection := dial()
		defer connection.Close()
		if direct := pb.NewLogArchiveServiceClient(connection); route.index == directRouteIndex || pingArchive(ctx, direct, snapshotDialTimeout) {
			client = direct
		}
	}
	watchdog := time.AfterFunc(transferStallTimeout, cancel)
	defer watchdog.Stop()
	stream, err := client.SaveSnapshot(ctx)
	if err != nil {
		return err
	}
	err = chunks.WriteBuffered(l.node.store.ExportSnapshot, func(data []byte) error {
		watchdog.Reset(transferStallTimeout)
		return stream.Send(&pb.ArchiveSnapshotChunk{Data: data})
	})
	if err == nil || errors.Is(err, io.EOF) {
		watchdog.Reset(maxBufferedChunks * transferStallTimeout)
		_, err = stream.CloseAndRecv()
	}
	return err
}
