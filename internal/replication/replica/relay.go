package replica

import (
	"context"
	"errors"
	"io"
	"path"
	"slices"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A client that cannot reach a leader calls relayServiceName on a follower, which repeats the call as
// relayedServiceName on its leader. Both services have the relayedMethods of GroupService. Their names differ from
// GroupService, so that a leader that does not know them cannot take the follower for the caller.
const (
	relayServiceName   = "cervane.v1.GroupRelayService"
	relayedServiceName = "cervane.v1.RelayedGroupService"

	// The follower describes the Caller that it has authenticated in these headers.
	callerRoleHeader  = "cervane-relayed-role"
	callerGroupHeader = "cervane-relayed-group"
)

var relayedMethods = []string{"Submit", "Query", "Subscribe", "WatchLeadership", "ExportSnapshot"}

// relayConnection reaches a group's leader through the replica at the other end of its connection.
type relayConnection struct{ grpc.ClientConnInterface }

// NewStream implements grpc.ClientConnInterface.
func (c relayConnection) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	return c.ClientConnInterface.NewStream(ctx, description, path.Join("/", relayServiceName, path.Base(method)),
		options...)
}

// registerRelayServices adds the follower's and the leader's side of a relayed call to server.
func (s *service) registerRelayServices(server grpc.ServiceRegistrar) {
	relay := grpc.ServiceDesc{ServiceName: relayServiceName, HandlerType: (*pb.GroupServiceServer)(nil)}
	relayed := grpc.ServiceDesc{ServiceName: relayedServiceName, HandlerType: relay.HandlerType}
	for _, method := range pb.GroupService_ServiceDesc.Streams {
		if slices.Contains(relayedMethods, method.StreamName) {
			relayed.Streams = append(relayed.Streams, method)
			relay.Streams = append(relay.Streams, grpc.StreamDesc{
				StreamName: method.StreamName, ClientStreams: true, ServerStreams: true,
				Handler: func(_ any, stream grpc.ServerStream) error { return s.relayCall(method.StreamName, stream) },
			})
		}
	}
	server.RegisterService(&relay, s)
	server.RegisterService(&relayed, s)
}

// identifyCaller returns the node that has made a call, also if it has made it through a follower. Only a replica of
// the group may name another caller. That gives it no new power, because as a leader it logs the callers itself.
func (s *service) identifyCaller(ctx context.Context) (Caller, error) {
	sender, err := s.node.config.Identify(ctx)
	if method, _ := grpc.Method(ctx); err != nil || path.Dir(method) != "/"+relayedServiceName {
		return sender, err
	}
	roles := metadata.ValueFromIncomingContext(ctx, callerRoleHeader)
	groups := metadata.ValueFromIncomingContext(ctx, callerGroupHeader)
	if !s.allowMembers(sender) || len(roles) != 1 || len(groups) != 1 {
		return Caller{}, errors.New("a relayed call must come from a replica of the group, and name one caller")
	}
	role, err := strconv.ParseUint(roles[0], 10, 8)
	return Caller{Role: machine.Role(role), Group: groups[0]}, err
}

// relayCall repeats a call on this replica's leader, which authorizes it, and copies its messages in both directions.
func (s *service) relayCall(method string, downstream grpc.ServerStream) error {
	n := s.node
	return s.serveCall(downstream.Context(), allowNodes, func(ctx context.Context, caller Caller) error {
		leaderID := n.GetStatus().GetLeaderId()
		if leaderID == 0 || leaderID == n.config.MemberID {
			return status.Errorf(codes.Unavailable, "member %d of %s follows no leader to which it could relay a call",
				n.config.MemberID, n.config.Group)
		}
		headers, _ := metadata.FromIncomingContext(ctx)
		headers.Set(callerRoleHeader, strconv.Itoa(int(caller.Role)))
		headers.Set(callerGroupHeader, caller.Group)
		upstream, err := n.config.Members[leaderID-1].NewStream(metadata.NewOutgoingContext(ctx, headers),
			&grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, path.Join("/", relayedServiceName, method),
			acceptLargeMessages)
		if err != nil {
			return err
		}
		if method != "WatchLeadership" {
			n.metrics.relayedCalls.Inc()
		}
		return joinStreams(downstream, upstream)
	})
}

// joinStreams copies messages in both directions, until upstream ends.
func joinStreams(downstream grpc.ServerStream, upstream grpc.ClientStream) error {
	go func() {
		// A failure of either stream also ends the copy in the other direction, which reports it.
		if copyMessages(upstream, downstream) == nil {
			_ = upstream.CloseSend()
		}
	}()
	return copyMessages(downstream, upstream)
}

// messageStream is what grpc.ClientStream and grpc.ServerStream have in common.
type messageStream interface {
	SendMsg(message any) error
	RecvMsg(message any) error
}

// copyMessages returns nil at the end of source. It does not decode the messages, because an empty message keeps every
// field as an unknown one.
func copyMessages(destination, source messageStream) error {
	for {
		var message pb.GroupEmpty
		err := source.RecvMsg(&message)
		if err == io.EOF { //nolint:errorlint // gRPC returns io.EOF itself.
			return nil
		}
		if err == nil {
			err = destination.SendMsg(&message)
		}
		if err != nil {
			return err
		}
	}
}
