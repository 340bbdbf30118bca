package fault

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
)

// GetServerOptions subjects a node's incoming calls to partitions.
func (s *State) GetServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(
			ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
		) (any, error) {
			link := s.getCallerLink(ctx)
			if err := link.waitForDelivery(inbound); err != nil {
				return nil, err
			}
			response, err := handle(ctx, request)
			return response, link.deliverResult(outbound, err)
		}),
		grpc.ChainStreamInterceptor(func(
			server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler,
		) error {
			link := s.getCallerLink(stream.Context())
			if err := link.waitForDelivery(inbound); err != nil {
				return err
			}
			return link.deliverResult(outbound, handle(server, &serverStream{ServerStream: stream, link: link}))
		}),
	}
}

// GetDialOptions subjects a node's calls to peer to partitions.
func (s *State) GetDialOptions(peer config.NodeID) []grpc.DialOption {
	peerLink := s.newLink(peer)
	return []grpc.DialOption{
		grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, response any,
			connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
		) error {
			link := peerLink.withContext(ctx)
			if err := link.waitForDelivery(outbound); err != nil {
				return err
			}
			return link.deliverResult(inbound, invoke(ctx, method, request, response, connection, options...))
		}),
		grpc.WithChainStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc,
			connection *grpc.ClientConn,
			method string, open grpc.Streamer, options ...grpc.CallOption,
		) (grpc.ClientStream, error) {
			link := peerLink.withContext(ctx)
			if err := link.waitForDelivery(outbound); err != nil {
				return nil, err
			}
			stream, err := open(ctx, description, connection, method, options...)
			if err != nil {
				return nil, err
			}
			return &clientStream{ClientStream: stream, link: link}, nil
		}),
	}
}

// link is the path of one call.
type link struct {
	ctx      context.Context
	state    *State
	peerName string
	// isExempt keeps the admin connected, because it must end the partition.
	isExempt bool
}

func (s *State) newLink(peer config.NodeID) link {
	return link{state: s, peerName: peer.String(), isExempt: peer.Role == config.RoleAdmin}
}

func (s *State) getCallerLink(ctx context.Context) link {
	// The handshake has verified the identity. An unknown caller would be blocked.
	caller, _ := auth.GetPeerIdentity(ctx)
	return s.newLink(caller.NodeID).withContext(ctx)
}

func (l link) withContext(ctx context.Context) link {
	l.ctx = ctx
	return l
}

func (l link) waitForDelivery(direction direction) error {
	if l.isExempt {
		return nil
	}
	return status.FromContextError(l.state.waitForLink(l.ctx, l.peerName, direction)).Err()
}

// deliverResult holds back a result, which may be an error, until it can cross the link.
func (l link) deliverResult(direction direction, result error) error {
	if err := l.waitForDelivery(direction); err != nil {
		return err
	}
	return result
}

type messageStream interface {
	SendMsg(message any) error
	RecvMsg(message any) error
}

func (l link) sendMessage(stream messageStream, message any) error {
	if err := l.waitForDelivery(outbound); err != nil {
		return err
	}
	return stream.SendMsg(message)
}

type serverStream struct {
	grpc.ServerStream
	link link
}

func (s *serverStream) SendMsg(message any) error { return s.link.sendMessage(s.ServerStream, message) }

func (s *serverStream) RecvMsg(message any) error {
	return s.link.deliverResult(inbound, s.ServerStream.RecvMsg(message))
}

type clientStream struct {
	grpc.ClientStream
	link link
}

func (s *clientStream) SendMsg(message any) error { return s.link.sendMessage(s.ClientStream, message) }

func (s *clientStream) RecvMsg(message any) error {
	return s.link.deliverResult(inbound, s.ClientStream.RecvMsg(message))
}
