package tokens_test

import (
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestWritesAreAnsweredAfterTheirTokenHasEnded(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "ledger.2.commit_delay=2s")...), apitest.NewTestContext(t)
	f.AddMembers(t, "alice", "bob")
	token := f.IssueParticipantToken("alice")
	alice := f.NewClientWithoutRetries(t).WithToken(token)
	// Once the post on ledger 1 has applied, the one on ledger 2 has been sent.
	newRequest := func(id string) *pb.WriteBatchRequest {
		return &pb.WriteBatchRequest{Writes: []*pb.Write{apitest.NewPost(2, "", id, "bob", 1), apitest.NewPost(1, "", id, "bob", 1)}}
	}
	var calls errgroup.Group
	calls.Go(func() error { return apitest.GetError(alice.WriteBatch(ctx, newRequest("batch"))) })
	stream, err := alice.WriteStream(ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(newRequest("stream")))
	for _, id := range []string{"batch", "stream"} {
		clustertest.WaitUntil(t, func() error {
			return apitest.GetError(f.Operator.GetObligation(ctx, &pb.GetObligationRequest{Ledger: 1, Debtor: "alice", Id: id}))
		})
	}
	require.NoError(t, apitest.GetError(f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: token})))
	if err := calls.Wait(); err != nil {
		t.Errorf("the batch failed with %v, expected its verdicts", err)
	}
	for resultCount := 0; resultCount < 2; {
		response, err := stream.Receive()
		require.NoError(t, err)
		resultCount += len(response.Results)
	}
	apitest.ExpectError(t, apitest.GetError(stream.Receive()), apierror.Unauthenticated, "revoked")
}

func TestSubmissionIsUncertainAfterItsTokenHasEnded(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "lock_timeout=20s")...), apitest.NewTestContext(t)
	submission := f.PrepareCycle(t, "pending", 5, 1, 2)
	f.WithdrawMandate(t, "pending-0")
	token := issueOperatorToken(t, f.Operator, "olga").Token
	olga := f.NewClientWithoutRetries(t).WithToken(token)
	var calls errgroup.Group
	calls.Go(func() error { return apitest.GetError(olga.SubmitCycle(ctx, submission)) })
	f.WaitForLeg(t, "pending-0", pb.LegReserved)
	require.NoError(t, apitest.GetError(f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: token})))
	apitest.ExpectError(t, calls.Wait(), apierror.Unavailable, "revoked")
}
