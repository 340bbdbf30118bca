package members_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestRefusedRemovalKeepsTokens(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "ledger.2.commit_delay=2s")...), apitest.NewTestContext(t)
	f.AddMembers(t, "alice", "bob")
	alice := f.NewParticipantClient("alice")
	// Once the deposit on ledger 1 has applied, the post has been sent, and the first check precedes its commit.
	stream, err := f.Operator.WriteStream(ctx)
	require.NoError(t, err)
	writes := []*pb.Write{apitest.NewPost(2, "bob", "1", "alice", 5), apitest.NewDeposit(1, "bob", "wire", 5)}
	require.NoError(t, stream.Send(&pb.WriteBatchRequest{Writes: writes}))
	require.NoError(t, apitest.GetError(stream.Receive()))
	apitest.ExpectError(t, apitest.GetError(f.Operator.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "alice"})), apierror.InvalidArgument)
	require.NoError(t, apitest.GetError(alice.PostObligation(ctx, apitest.NewPost(1, "", "2", "bob", 5).GetPost())))
}

func TestAdditionDuringRemovalKeepsItsToken(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	f.AddMembers(t, "alice")
	oldToken := f.IssueParticipantToken("alice")
	api, removed := f.NewClientWithoutRetries(t), make(chan error, 1)
	go func() {
		removed <- apitest.GetError(api.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "alice"}))
	}()
	clustertest.WaitUntil(t, func() error {
		if f.IsMember(t, "alice") {
			return errors.New("the removal has not begun")
		}
		return nil
	})
	request := &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "alice"}
	issued := f.IssueThroughGateway(t, request)
	require.NoError(t, <-removed)
	require.NoError(t, apitest.GetError(api.WithToken(issued.Token).GetIdentity(ctx, &pb.GetIdentityRequest{})))
	apitest.ExpectRevoked(t, api, oldToken)
}

func TestOwnTokenDoesNotUndoRemoval(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	f.AddMembers(t, "alice", "bob")
	require.NoError(t, apitest.GetError(f.Operator.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "alice"})))
	token, _, err := f.GetTokenIssuer().SignToken(auth.TokenTerms{Scope: auth.ScopeParticipant, Subject: "alice", Lifetime: time.Hour, Epoch: 1})
	require.NoError(t, err)
	err = apitest.GetError(f.Operator.WithToken(token).PostObligation(ctx, apitest.NewPost(1, "", "1", "bob", 5).GetPost()))
	apitest.ExpectError(t, err, apierror.NotFound, "not a member")
}

func TestNamesWithLongKeysAreChecked(t *testing.T) {
	f, request := apitest.StartFixture(t, apitest.SingleProcessGroups...), &pb.PostObligationsRequest{}
	for index := range 10_000 {
		name := fmt.Sprint(strings.Repeat("\ufdfa", 41), index)
		request.Obligations = append(request.Obligations, apitest.NewPost(1, "", name, name, 1).GetPost())
	}
	response, err := f.NewParticipantClient("alice").CheckObligations(apitest.NewTestContext(t), request)
	require.NoError(t, err)
	apitest.ExpectError(t, response.Results[0].Error, apierror.NotFound)
}

func TestDepositedMemberIsKnownWithoutRegistryAfterRemoval(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.TwoGateways...), apitest.NewTestContext(t)
	f.Operator = f.NewGatewayClient(t, 0)
	f.AddMembers(t, "alice", "removed")
	require.NoError(t, apitest.GetError(f.Operator.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "removed"})))
	_, resume := f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "gateway-2"})
	f.ApplyWrites(t, apitest.NewDeposit(1, "bob", "wire", 5))
	f.KillNodes("coordinator")
	resume()
	post := apitest.NewPost(1, "alice", "1", "bob", 5).GetPost()
	require.NoError(t, apitest.GetError(f.NewGatewayClient(t, 1).PostObligation(ctx, post)))
}

func TestNewGatewayKnowsEveryMemberWithoutRegistry(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	f.AddMembers(t, "no-account", "returned", "removed")
	for _, name := range []string{"returned", "removed"} {
		require.NoError(t, apitest.GetError(f.Operator.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: name})))
	}
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "first", 5), apitest.NewDeposit(1, "carol", "second", 5),
		apitest.NewDeposit(1, "returned", "third", 5))
	f.KillNodes("coordinator")
	f.KillNodes("gateway")()
	api := f.NewClientWithoutRetries(t)
	postDebt := func(creditor string) error {
		return apitest.GetError(api.PostObligation(ctx, apitest.NewPost(1, "alice", creditor, creditor, 5).GetPost()))
	}
	clustertest.WaitUntil(t, func() error { return postDebt("carol") })
	for _, name := range []string{"no-account", "returned"} {
		clustertest.WaitUntil(t, func() error { return postDebt(name) })
	}
	apitest.ExpectError(t, postDebt("removed"), apierror.Unavailable, "in the member registry")
}

func TestRemovalThatIsDelayedInItsFirstCheckUndoesNoLaterAddition(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "ledger_count=2", "gateway_count=2")...), apitest.NewTestContext(t)
	f.Operator = f.NewGatewayClient(t, 1)
	delayedAPI := f.NewClient(t, func(config *client.Config) {
		config.Addresses, config.RetryTimeout = config.Addresses[:1], -1
	})
	require.NoError(t, apitest.GetError(delayedAPI.AddMember(ctx, &pb.AddMemberRequest{Participant: "alice"})))
	request, delayedErrors := &pb.RemoveMemberRequest{Participant: "alice"}, make(chan error, 1)

	_, resumeLedger := f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "ledger/2"})
	go func() { delayedErrors <- apitest.GetError(delayedAPI.RemoveMember(ctx, request)) }()
	// The call reads the registry, and then waits up to 5 s for ledger 2.
	time.Sleep(1500 * time.Millisecond)
	_, resumeGateway := f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "gateway-1"})
	resumeLedger()
	require.NoError(t, apitest.GetError(f.Operator.RemoveMember(ctx, request)))
	f.AddMembers(t, "alice")
	resumeGateway()

	if err := <-delayedErrors; err == nil || !f.IsMember(t, "alice") {
		t.Errorf("the delayed removal has error=%v and is_member=%t, expected an error and true", err, f.IsMember(t, "alice"))
	}
}

func TestRemovalThatIsDelayedBeforeItsGatewayUndoesNoLaterAddition(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.TwoGateways...), apitest.NewTestContext(t)
	f.Operator = f.NewGatewayClient(t, 1)
	delayedAPI := f.NewGatewayClient(t, 0)
	require.NoError(t, apitest.GetError(delayedAPI.AddMember(ctx, &pb.AddMemberRequest{Participant: "alice"})))
	request, delayedErrors := &pb.RemoveMemberRequest{Participant: "alice", RequestId: "removal"}, make(chan error, 1)

	// The first attempt stays in the socket buffer of the paused gateway.
	resumeGateway := f.PauseFirstGateway(t, delayedAPI)
	go func() { delayedErrors <- apitest.GetError(delayedAPI.RemoveMember(ctx, request)) }()
	require.NoError(t, apitest.GetError(f.Operator.RemoveMember(ctx, request)))
	f.AddMembers(t, "alice")
	resumeGateway()

	if err := <-delayedErrors; !f.IsMember(t, "alice") {
		t.Errorf("is_member=false after the delayed attempt with error=%v, expected true", err)
	}
}

func TestRemovalAfterARegistrysRollbackSupersedesANote(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "ledger_count=2", "archive_count=0")...), apitest.NewTestContext(t)
	removeMember := func(name string) {
		require.NoError(t, apitest.GetError(f.Operator.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: name})))
	}
	f.AddMembers(t, "alice", "bob", "payer")
	shardID, copyDirectory := config.NodeID{Role: config.RoleCoordinator, Group: 1, Member: 1}, filepath.Join(t.TempDir(), "copy")
	restartShard := f.StopProcess(shardID, false)
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(f.GetDataDirectory(shardID))))
	restartShard()
	f.RequireReady()
	removeMember("bob")
	// This note of alice has the sequence of a removal that the registry then loses.
	f.AddMembers(t, "alice")

	restartShard = f.StopProcess(shardID, false)
	require.NoError(t, errors.Join(os.RemoveAll(f.GetDataDirectory(shardID)), os.Rename(copyDirectory, f.GetDataDirectory(shardID))))
	restartShard()
	shard := f.NewGroupClient(config.RoleCoordinator, 1)
	defer shard.Close()
	clustertest.WaitUntil(t, func() error { return apitest.GetError(shard.AcceptDataLoss(ctx)) })
	f.RequireReady()
	f.AddMembers(t, "payer")
	removeMember("alice")
	f.KillNodes("coordinator")
	_, err := f.NewClientWithoutRetries(t).PostObligation(ctx, apitest.NewPost(1, "payer", "late", "alice", 1).GetPost())
	apitest.ExpectError(t, err, apierror.Unavailable, `creditor="alice"`)
}
