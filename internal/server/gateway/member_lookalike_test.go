package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestRefusedRemovalKeepsTheMemberDespiteAConcurrentLookalike(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, append(singleProcessGroups, "ledger.2.commit_delay=2s")...), newTestContext(t)
	f.addMembers(t, "alice", "bob")
	// Once the deposit on ledger 1 has applied, the post has been sent, and the first check precedes its commit.
	stream, err := f.operator.WriteStream(ctx)
	requireNoError(t, err)
	writes := []*pb.Write{newPost(2, "bob", "1", "alice", 5), newDeposit(1, "bob", "wire", 5)}
	requireNoError(t, stream.Send(&pb.WriteBatchRequest{Writes: writes}))
	requireNoError(t, getError(stream.Receive()))
	api, removalErrors := f.newClientWithoutRetries(t), make(chan error, 1)
	go func() {
		removalErrors <- getError(api.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "alice"}))
	}()
	clustertest.WaitUntil(t, func() error {
		if f.isMember(t, "alice") {
			return errors.New("the removal has not begun")
		}
		return nil
	})
	additionError := getError(api.AddMember(ctx, &pb.AddMemberRequest{Participant: "Alice"}))
	expectError(t, <-removalErrors, invalidCode)
	if isMember := f.isMember(t, "alice"); !isMember || additionError == nil {
		t.Errorf("alice has is_member=%t and the addition of Alice error=%v, expected true and an error",
			isMember, additionError)
	}
}

func TestLookalikeIsAddedRightAfterARemoval(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	f.addMembers(t, "alice")
	api := f.newClientWithoutRetries(t)
	requireNoError(t, getError(api.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "alice"})))
	requireNoError(t, getError(api.AddMember(ctx, &pb.AddMemberRequest{Participant: "Alice"})))
	expectError(t, getError(api.AddMember(ctx, &pb.AddMemberRequest{Participant: "alice"})), invalidCode, "look-alike")
}

func TestLargestBatchOfRejectedNamesHasAResultForEachItem(t *testing.T) {
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	debtor, member, lookalike := strings.Repeat("d", 128), strings.Repeat("\u0431", 64), strings.Repeat("\u0411", 64)
	f.addMembers(t, debtor, member)
	request := &pb.PostObligationsRequest{}
	for index := range contract.MaxBatchItems {
		post := newPost(1, "", fmt.Sprintf("%0128d", index), lookalike, 1).GetPost()
		post.Reference, post.CounterpartyId = strings.Repeat("r", 430), post.Id
		request.Obligations = append(request.Obligations, post)
	}
	request.Obligations[0].Creditor = member
	api := f.newClientWithoutRetries(t).WithToken(f.IssueParticipantToken(debtor))
	type batchMethod = func(context.Context, *pb.PostObligationsRequest) (*pb.WriteBatchResponse, error)
	for _, call := range []batchMethod{api.CheckObligations, api.PostObligations} {
		response, err := call(ctx, request)
		requireNoError(t, err)
		if err := response.Results[0].Error; err != nil {
			t.Fatalf("the post to the member has error=%v, expected none", err)
		}
		for _, result := range response.Results[1:] {
			expectError(t, result.Error, invalidCode, "creditor=", "look-alike of the member")
		}
	}
}
