package gateway_test

import (
	"context"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/fault"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// pauseFirstGateway returns once a call of api, which must be a client of gateway-1 alone, has timed out.
// SIGSTOP is asynchronous, so the gateway may answer further calls before it stops.
func (f *fixture) pauseFirstGateway(t *testing.T, api *client.Client) (resume func()) {
	_, resume = f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "gateway-1"})
	for isPaused := false; !isPaused; {
		probeContext, cancel := context.WithTimeout(t.Context(), time.Second)
		isPaused = getError(api.GetIdentity(probeContext, &pb.GetIdentityRequest{})) != nil
		cancel()
	}
	return resume
}

// See journal/bugs/tokens/late-member-revocation.md.
func TestRevocationThatIsDelayedBeforeItsGatewayEndsNoLaterToken(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, twoGateways...), newTestContext(t)
	f.operator = f.newGatewayClient(t, 1)
	delayedAPI := f.newGatewayClient(t, 0)
	requireNoError(t, getError(delayedAPI.AddMember(ctx, &pb.AddMemberRequest{Participant: "alice"})))
	request, delayedErrors := &pb.RevokeTokenRequest{Participant: "alice", RequestId: "revocation"}, make(chan error, 1)

	// The first attempt stays in the socket buffer of the paused gateway.
	resumeGateway := f.pauseFirstGateway(t, delayedAPI)
	go func() { delayedErrors <- getError(delayedAPI.RevokeToken(ctx, request)) }()
	requireNoError(t, getError(f.operator.RevokeToken(ctx, request)))
	issued, err := f.operator.IssueToken(ctx,
		&pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "alice"})
	requireNoError(t, err)
	requireNoError(t, getError(f.operator.WithToken(issued.Token).GetIdentity(ctx, &pb.GetIdentityRequest{})))
	resumeGateway()

	t.Logf("the delayed attempt has error=%v", <-delayedErrors)
	requireNoError(t, getError(delayedAPI.WithToken(issued.Token).GetIdentity(ctx, &pb.GetIdentityRequest{})))
}
