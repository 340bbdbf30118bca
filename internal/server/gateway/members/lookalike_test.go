package members_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// expectLookalikeRejections sends request, and expects INVALID_ARGUMENT for exactly the names at expectedIndexes.
func expectLookalikeRejections(f *apitest.Fixture, t *testing.T, request *pb.AddMembersRequest, expectedIndexes ...uint32) {
	t.Helper()
	var response *pb.AddMembersResponse
	clustertest.WaitUntil(t, func() (err error) {
		response, err = f.Operator.AddMembers(apitest.NewTestContext(t), request)
		return err
	})
	if !slices.EqualFunc(response.Rejections, expectedIndexes, func(rejection *pb.MemberRejection, index uint32) bool {
		return rejection.Index == index && rejection.Error.Code == apierror.InvalidArgument &&
			strings.Contains(rejection.Error.Message, "look-alike")
	}) {
		t.Fatalf("rejections=%v, expected indexes=%v", response.Rejections, expectedIndexes)
	}
}

// removeFromRegistry omits the ledgers' part of RemoveMember, which takes 2 s.
func removeFromRegistry(f *apitest.Fixture, t *testing.T, names ...string) {
	t.Helper()
	shard, ctx := f.NewGroupClient(config.RoleCoordinator, 1), apitest.NewTestContext(t)
	defer shard.Close()
	results := make(chan error, len(names))
	for _, name := range names {
		removal := &pb.RegistryCommand{Kind: &pb.RegistryCommand_RemoveMember{RemoveMember: name}}
		go func() {
			results <- apitest.GetError(shard.Execute(ctx, registry.EncodeRequest(removal), replica.PriorityHigh))
		}()
	}
	for range names {
		require.NoError(t, <-results)
	}
}

func TestWildcardsOfLongKeysAndLargeBucketsAdmitNoLookalike(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	const suffix = " 한국종합물류산업개발 주식회사 서울본점 "
	const lookalike = "\u041c\u0441\u0406\u04cf\u04cf \u041d\u0430\u04cf\u04cf"
	expectLookalikeRejections(f, t, &pb.AddMembersRequest{Participants: []string{
		"McIll Hall" + suffix + "1", lookalike + suffix + "1", "McIll Hail" + suffix + "1",
		lookalike + suffix + "2", "McIll Hall" + suffix + "2",
	}}, 1, 4)
	var names []string
	for number := range 33 {
		names = append(names, strings.NewReplacer("0", "i", "1", "l").Replace(fmt.Sprintf("01%06b", number)))
	}
	expectLookalikeRejections(f, t, &pb.AddMembersRequest{Participants: append(names, strings.Repeat("\u0406", 8))}, 33)
}

func TestRepeatedAdditionAddsNoLookalikeOfARemovedName(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	// "Beta" is in the second page of names.
	names := []string{"acme", "Acme", "beta"}
	for len(names) < 3000 {
		names = append(names, fmt.Sprint("other", len(names)))
	}
	request := &pb.AddMembersRequest{Participants: append(names, "Beta"), RequestId: "repeated"}
	expectLookalikeRejections(f, t, request, 1, 3000)
	removeFromRegistry(f, t, "acme", "beta")
	expectLookalikeRejections(f, t, request, 1, 3000)
	expectLookalikeRejections(f, t, &pb.AddMembersRequest{Participants: []string{"ACME", "BETA"}})
}

func getRegistryAppliedIndex(f *apitest.Fixture, t *testing.T) uint64 {
	t.Helper()
	status, err := f.Operator.GetClusterStatus(apitest.NewTestContext(t), &pb.GetClusterStatusRequest{})
	require.NoError(t, err)
	return status.Shards[0].Replicas[0].AppliedIndex
}

func TestManyRemovedNamesReturnBeforeTheirLookalikes(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	var removedNames, names []string
	var expectedIndexes []uint32
	for number := range uint32(500) {
		name := fmt.Sprint("acme", number)
		removedNames, names = append(removedNames, name), append(names, name, strings.ToUpper(name))
		expectedIndexes = append(expectedIndexes, 2*number+1)
	}
	expectLookalikeRejections(f, t, &pb.AddMembersRequest{Participants: removedNames})
	removeFromRegistry(f, t, removedNames...)
	startIndex := getRegistryAppliedIndex(f, t)
	expectLookalikeRejections(f, t, &pb.AddMembersRequest{Participants: names}, expectedIndexes...)
	if entryCount := getRegistryAppliedIndex(f, t) - startIndex; entryCount >= uint64(len(names)) {
		t.Errorf("the call took entry_count=%d, expected fewer than one for each of %d names", entryCount, len(names))
	}
}

func TestRefusedRemovalKeepsTheMemberDespiteAConcurrentLookalike(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "ledger.2.commit_delay=2s")...), apitest.NewTestContext(t)
	f.AddMembers(t, "alice", "bob")
	// Once the deposit on ledger 1 has applied, the post has been sent, and the first check precedes its commit.
	stream, err := f.Operator.WriteStream(ctx)
	require.NoError(t, err)
	writes := []*pb.Write{apitest.NewPost(2, "bob", "1", "alice", 5), apitest.NewDeposit(1, "bob", "wire", 5)}
	require.NoError(t, stream.Send(&pb.WriteBatchRequest{Writes: writes}))
	require.NoError(t, apitest.GetError(stream.Receive()))
	api, removalErrors := f.NewClientWithoutRetries(t), make(chan error, 1)
	go func() {
		removalErrors <- apitest.GetError(api.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "alice"}))
	}()
	clustertest.WaitUntil(t, func() error {
		if f.IsMember(t, "alice") {
			return errors.New("the removal has not begun")
		}
		return nil
	})
	additionError := apitest.GetError(api.AddMember(ctx, &pb.AddMemberRequest{Participant: "Alice"}))
	apitest.ExpectError(t, <-removalErrors, apierror.InvalidArgument)
	if isMember := f.IsMember(t, "alice"); !isMember || additionError == nil {
		t.Errorf("alice has is_member=%t and the addition of Alice error=%v, expected true and an error",
			isMember, additionError)
	}
}

func TestLookalikeIsAddedRightAfterARemoval(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	f.AddMembers(t, "alice")
	api := f.NewClientWithoutRetries(t)
	require.NoError(t, apitest.GetError(api.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "alice"})))
	require.NoError(t, apitest.GetError(api.AddMember(ctx, &pb.AddMemberRequest{Participant: "Alice"})))
	apitest.ExpectError(t, apitest.GetError(api.AddMember(ctx, &pb.AddMemberRequest{Participant: "alice"})), apierror.InvalidArgument, "look-alike")
}

func TestLargestBatchOfRejectedNamesHasAResultForEachItem(t *testing.T) {
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	debtor, member, lookalike := strings.Repeat("d", 128), strings.Repeat("\u0431", 64), strings.Repeat("\u0411", 64)
	f.AddMembers(t, debtor, member)
	request := &pb.PostObligationsRequest{}
	for index := range contract.MaxBatchItems {
		post := apitest.NewPost(1, "", fmt.Sprintf("%0128d", index), lookalike, 1).GetPost()
		post.Reference, post.CounterpartyId = strings.Repeat("r", 430), post.Id
		request.Obligations = append(request.Obligations, post)
	}
	request.Obligations[0].Creditor = member
	api := f.NewClientWithoutRetries(t).WithToken(f.IssueParticipantToken(debtor))
	type batchMethod = func(context.Context, *pb.PostObligationsRequest) (*pb.WriteBatchResponse, error)
	for _, call := range []batchMethod{api.CheckObligations, api.PostObligations} {
		response, err := call(ctx, request)
		require.NoError(t, err)
		if err := response.Results[0].Error; err != nil {
			t.Fatalf("the post to the member has error=%v, expected none", err)
		}
		for _, result := range response.Results[1:] {
			apitest.ExpectError(t, result.Error, apierror.InvalidArgument, "creditor=", "look-alike of the member")
		}
	}
}

func TestMembersOfVersion5AreComparedThroughWildcards(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	f.AddMembers(t, "bob")
	shard := f.NewGroupClient(config.RoleCoordinator, 1)
	defer shard.Close()
	members := &pb.MemberNames{Names: []*pb.MemberName{{Name: "lIlI A", LookalikeKey: "lili a"}, {Name: "\u2161\u2161 B"}}}
	addition := &pb.RegistryCommand{Kind: &pb.RegistryCommand_RegisterMembers{RegisterMembers: members}}
	reply, err := shard.Execute(ctx, registry.EncodeRequest(addition), replica.PriorityHigh)
	require.NoError(t, err)
	var totals pb.RegistryResult
	require.NoError(t, totals.UnmarshalVT(reply))
	clusterID, _, _ := strings.Cut(totals.ImportedClusterId, "/")
	record := &pb.RegistryCommand_FinishImport{FinishImport: fmt.Sprint(clusterID, "/5/", totals.MemberCount)}
	require.NoError(t, apitest.GetError(shard.Execute(ctx, registry.EncodeRequest(&pb.RegistryCommand{Kind: record}), replica.PriorityHigh)))
	f.RestartNodes(t, "gateway")
	for _, name := range []string{"\u2161\u2161 A", "lIlI B"} {
		apitest.ExpectError(t, apitest.GetError(f.Operator.AddMember(ctx, &pb.AddMemberRequest{Participant: name})), apierror.InvalidArgument, "look-alike")
	}
	f.AddMembers(t, "lIll A")
}

func TestGatewayWithOlderLookalikeRulesAddsNoMember(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	f.AddMembers(t, "Apple", "bob")
	shard := f.NewGroupClient(config.RoleCoordinator, 1)
	defer shard.Close()
	// This is the first command of a gateway whose rules may recognise more look-alikes of "Apple".
	start := &pb.RegistryCommand{Kind: &pb.RegistryCommand_ImportMembers{ImportMembers: &pb.MemberNames{}}, LookalikeRulesVersion: 100}
	require.NoError(t, apitest.GetError(shard.Execute(ctx, registry.EncodeRequest(start), replica.PriorityHigh)))
	_, err := f.NewClientWithoutRetries(t).AddMember(ctx, &pb.AddMemberRequest{Participant: "App1e"})
	apitest.ExpectError(t, err, apierror.Unavailable, "only an upgraded gateway")
	if f.IsMember(t, "App1e") {
		t.Error("is_member=true after the refusal, expected false")
	}
	f.ApplyWrites(t, apitest.NewPost(1, "bob", "1", "Apple", 5))
}
