package tokens_test

import (
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// See journal/bugs/tokens/late-member-revocation.md.
func TestRevocationThatIsDelayedBeforeItsGatewayEndsNoLaterToken(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.TwoGateways...), apitest.NewTestContext(t)
	f.Operator = f.NewGatewayClient(t, 1)
	delayedAPI := f.NewGatewayClient(t, 0)
	require.NoError(t, apitest.GetError(delayedAPI.AddMember(ctx, &pb.AddMemberRequest{Participant: "alice"})))
	request, delayedErrors := &pb.RevokeTokenRequest{Participant: "alice", RequestId: "revocation"}, make(chan error, 1)

	// The first attempt stays in the socket buffer of the paused gateway.
	resumeGateway := f.PauseFirstGateway(t, delayedAPI)
	go func() { delayedErrors <- apitest.GetError(delayedAPI.RevokeToken(ctx, request)) }()
	require.NoError(t, apitest.GetError(f.Operator.RevokeToken(ctx, request)))
	issued, err := f.Operator.IssueToken(ctx,
		&pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "alice"})
	require.NoError(t, err)
	require.NoError(t, apitest.GetError(f.Operator.WithToken(issued.Token).GetIdentity(ctx, &pb.GetIdentityRequest{})))
	resumeGateway()

	t.Logf("the delayed attempt has error=%v", <-delayedErrors)
	require.NoError(t, apitest.GetError(delayedAPI.WithToken(issued.Token).GetIdentity(ctx, &pb.GetIdentityRequest{})))
}
