package replica

import (
	"context"
	"errors"
	"io"
	"path"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A leader whose link to the log archive is cut reaches it through a peer, so that the group stays attached.
const (
	directRouteIndex = 0
	// directRouteAdvantage is the time for which the direct route may answer a ping after a peer has.
	directRouteAdvantage = 50 * time.Millisecond
	// routePingInterval separates the rounds of pings, and is their timeout.
	routePingInterval = time.Second
	// snapshotDialTimeout covers a handshake on a link that other groups' snapshots fill.
	snapshotDialTimeout = 3 * time.Second
)

// archiveRoute is the element of archiveLink.routes in use. Its ctx ends when another replaces it.
type archiveRoute struct {
	index  int
	ctx    context.Context
	cancel context.CancelFunc
}

func (l *archiveLink) setRoute(index int) {
	route := &archiveRoute{index: index}
	route.ctx, route.cancel = context.WithCancel(l.ctx)
	if previous := l.route.Swap(route); previous != nil {
		previous.cancel()
		l.node.config.Logger.Info("changed the route to the log archive", "is_direct", index == directRouteIndex)
	}
}

// maintainRoute selects a route when the archive is silent, and periodically while the route is not the direct one.
func (l *archiveLink) maintainRoute() {
	for {
		current := l.route.Load().index
		var isRecheckDue <-chan time.Time
		if current != directRouteIndex {
			isRecheckDue = time.After(routePingInterval)
		}
		select {
		case <-l.silence:
		case <-isRecheckDue:
		case <-l.ctx.Done():
			return
		}
		nextRoundAt := time.Now().Add(routePingInterval)
		if selected := l.selectRoute(current); selected != current {
			l.setRoute(selected)
		}
		wait.SleepUnlessDone(l.ctx, time.Until(nextRoundAt))
	}
}

// selectRoute pings the archive on every route. It prefers the direct one and then current, which it also returns if
// none answers.
func (l *archiveLink) selectRoute(current int) int {
	ctx, cancel := context.WithTimeout(l.ctx, routePingInterval)
	defer cancel()
	answered := make(chan int, len(l.routes))
	for index, client := range l.routes {
		go func() {
			if pingArchive(ctx, client, routePingInterval) {
				answered <- index
			}
		}()
	}
	for selected, hasAnswer := current, false; ; hasAnswer = true {
		select {
		case index := <-answered:
			if index == directRouteIndex {
				return index
			}
			if !hasAnswer {
				time.AfterFunc(directRouteAdvantage, cancel)
			}
			if !hasAnswer || index == current {
				selected = index
			}
		case <-ctx.Done():
			return selected
		}
	}
}

func pingArchive(ctx context.Context, client pb.LogArchiveServiceClient, timeout time.Duration) (isAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stream, err := client.Ping(ctx, &pb.ArchiveEmpty{})
	if err == nil {
		_, err = stream.Recv()
	}
	return errors.Is(err, io.EOF)
}

// registerArchiveRelay repeats the calls of the replica's peers on the archive, which gives them the same access.
func (s *service) registerArchiveRelay(server grpc.ServiceRegistrar) {
	relay := grpc.ServiceDesc{ServiceName: pb.LogArchiveService_ServiceDesc.ServiceName, HandlerType: (*any)(nil)}
	for _, method := range pb.LogArchiveService_ServiceDesc.Streams {
		name := path.Join("/", relay.ServiceName, method.StreamName)
		relay.Streams = append(relay.Streams, grpc.StreamDesc{
			StreamName: method.StreamName, ClientStreams: true, ServerStreams: true,
			Handler: func(_ any, stream grpc.ServerStream) error { return s.relayArchiveCall(name, stream) },
		})
	}
	server.RegisterService(&relay, s)
}

func (s *service) relayArchiveCall(method string, downstream grpc.ServerStream) error {
	return s.serveCall(downstream.Context(), s.allowMembers, func(ctx context.Context, _ Caller) error {
		link := s.node.getArchiveLink()
		if link == nil {
			return status.Error(codes.Unavailable, "the replica's cluster file has no log archive")
		}
		upstream, err := link.connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method,
			grpc.MaxRetryRPCBufferSize(0))
		if err != nil {
			return err
		}
		return joinStreams(downstream, upstream)
	})
}
