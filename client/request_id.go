package client

import (
	"context"
	"crypto/rand"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ensureRequestID returns request, or a copy with a random request_id if it has none. All attempts of a call thus
// share one ID, and an abandoned attempt has no effect after another has succeeded.
func ensureRequestID[Request proto.Message](request Request) Request {
	message := request.ProtoReflect()
	field := message.Descriptor().Fields().ByName("request_id")
	if message.IsValid() && !message.Has(field) {
		request = proto.CloneOf(request)
		request.ProtoReflect().Set(field, protoreflect.ValueOfString(rand.Text()))
	}
	return request
}

// AddMember calls the method of that name, with a random request_id if request has none.
func (c *Client) AddMember(ctx context.Context, request *pb.AddMemberRequest) (*pb.AddMemberResponse, error) {
	return c.ClearingServiceClient.AddMember(ctx, ensureRequestID(request))
}

// AddMembers calls the method of that name, with a random request_id if request has none.
func (c *Client) AddMembers(ctx context.Context, request *pb.AddMembersRequest) (*pb.AddMembersResponse, error) {
	return c.ClearingServiceClient.AddMembers(ctx, ensureRequestID(request))
}

// RemoveMember calls the method of that name, with a random request_id if request has none.
func (c *Client) RemoveMember(ctx context.Context, request *pb.RemoveMemberRequest) (*pb.RemoveMemberResponse, error) {
	return c.ClearingServiceClient.RemoveMember(ctx, ensureRequestID(request))
}

// RevokeToken calls the method of that name, with a random request_id if request has none.
func (c *Client) RevokeToken(ctx context.Context, request *pb.RevokeTokenRequest) (*pb.RevokeTokenResponse, error) {
	return c.ClearingServiceClient.RevokeToken(ctx, ensureRequestID(request))
}

// InjectFault calls the method of that name, with a random request_id if request has none.
func (c *Client) InjectFault(ctx context.Context, request *pb.InjectFaultRequest) (*pb.InjectFaultResponse, error) {
	return c.ClearingServiceClient.InjectFault(ctx, ensureRequestID(request))
}
