package gateway_test

import (
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestWritesAreAnsweredAfterTheirTokenHasEnded(t *testing.T) {
	f, ctx := startFixture(t, append(singleProcessGroups, "ledger.2.commit_delay=2s")...), newTestContext(t)
	f.addMembers(t, "alice", "bob")
	token := f.IssueParticipantToken("alice")
	alice := f.newClientWithoutRetries(t).WithToken(token)
	// Once the post on ledger 1 has applied, the one on ledger 2 has been sent.
	newRequest := func(id string) *pb.WriteBatchRequest {
		return &pb.WriteBatchRequest{Writes: []*pb.Write{newPost(2, "", id, "bob", 1), newPost(1, "", id, "bob", 1)}}
	}
	var calls errgroup.Group
	calls.Go(func() error { return getError(alice.WriteBatch(ctx, newRequest("batch"))) })
	stream, err := alice.WriteStream(ctx)
	requireNoError(t, err)
	requireNoError(t, stream.Send(newRequest("stream")))
	for _, id := range []string{"batch", "stream"} {
		clustertest.WaitUntil(t, func() error {
			return getError(f.operator.GetObligation(ctx, &pb.GetObligationRequest{Ledger: 1, Debtor: "alice", Id: id}))
		})
	}
	requireNoError(t, getError(f.operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: token})))
	if err := calls.Wait(); err != nil {
		t.Errorf("the batch failed with %v, expected its verdicts", err)
	}
	for resultCount := 0; resultCount < 2; {
		response, err := stream.Receive()
		requireNoError(t, err)
		resultCount += len(response.Results)
	}
	expectError(t, getError(stream.Receive()), unauthenticatedCode, "revoked")
}

func TestSubmissionIsUncertainAfterItsTokenHasEnded(t *testing.T) {
	f, ctx := startFixture(t, append(singleProcessGroups, "lock_timeout=20s")...), newTestContext(t)
	submission := f.prepareCycle(t, "pending", 5, 1, 2)
	f.withdrawMandate(t, "pending-0")
	token := issueOperatorToken(t, f.operator, "olga").Token
	olga := f.newClientWithoutRetries(t).WithToken(token)
	var calls errgroup.Group
	calls.Go(func() error { return getError(olga.SubmitCycle(ctx, submission)) })
	f.waitForLeg(t, "pending-0", pb.LegReserved)
	requireNoError(t, getError(f.operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: token})))
	expectError(t, calls.Wait(), unavailableCode, "revoked")
}
