package client_test

import (
	"context"
	"testing"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (g *scriptedGateway) RemoveMember(
	_ context.Context, request *pb.RemoveMemberRequest,
) (*pb.RemoveMemberResponse, error) {
	if err := g.recordAttempt(request.RequestId); err != nil {
		return nil, contract.EncodeError(err)
	}
	return &pb.RemoveMemberResponse{}, nil
}

func TestOnlyTheAttemptsOfOneCallShareAGeneratedRequestID(t *testing.T) {
	gateway := &scriptedGateway{failures: []pb.ErrorCode{codeUnavailable}}
	_, config := startServer(t, gateway)
	api, reused := newClient(t, config), &pb.RemoveMemberRequest{}
	for _, request := range []*pb.RemoveMemberRequest{reused, reused, {RequestId: "given"}} {
		_, err := api.RemoveMember(t.Context(), request)
		require.NoError(t, err)
	}
	gateway.mutex.Lock()
	defer gateway.mutex.Unlock()
	if ids := gateway.attemptedIDs; len(ids) != 4 || ids[0] != ids[1] || ids[1] == ids[2] || ids[3] != "given" {
		t.Errorf(`the gateway got IDs %q, expected one ID twice, another ID, and "given"`, ids)
	}
}
