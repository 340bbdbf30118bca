package gateway_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

func TestRefusedRemovalKeepsTokens(t *testing.T) {
	f, ctx := startFixture(t, append(singleProcessGroups, "ledger.2.commit_delay=2s")...), newTestContext(t)
	f.addMembers(t, "alice", "bob")
	alice := f.newParticipantClient("alice")
	// Once the deposit on ledger 1 has applied, the post has been sent, and the first check precedes its commit.
	stream, err := f.operator.WriteStream(ctx)
	requireNoError(t, err)
	writes := []*pb.Write{newPost(2, "bob", "1", "alice", 5), newDeposit(1, "bob", "wire", 5)}
	requireNoError(t, stream.Send(&pb.WriteBatchRequest{Writes: writes}))
	requireNoError(t, getError(stream.Receive()))
	expectError(t, getError(f.operator.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "alice"})), invalidCode)
	requireNoError(t, getError(alice.PostObligation(ctx, newPost(1, "", "2", "bob", 5).GetPost())))
}

func TestAdditionDuringRemovalKeepsItsToken(t *testing.T) {
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	f.addMembers(t, "alice")
	oldToken := f.IssueParticipantToken("alice")
	api, removed := f.newClientWithoutRetries(t), make(chan error, 1)
	go func() { removed <- getError(api.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "alice"})) }()
	clustertest.WaitUntil(t, func() error {
		if f.isMember(t, "alice") {
			return errors.New("the removal has not begun")
		}
		return nil
	})
	request := &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "alice"}
	issued := f.issueThroughGateway(t, request)
	requireNoError(t, <-removed)
	requireNoError(t, getError(api.WithToken(issued.Token).GetIdentity(ctx, &pb.GetIdentityRequest{})))
	expectRevoked(t, api, oldToken)
}

func TestOwnTokenDoesNotUndoRemoval(t *testing.T) {
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	f.addMembers(t, "alice", "bob")
	requireNoError(t, getError(f.operator.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "alice"})))
	err := getError(f.newParticipantClient("alice").PostObligation(ctx, newPost(1, "", "1", "bob", 5).GetPost()))
	expectError(t, err, notFoundCode, "not a member")
}

// issueTokenOfFastClock returns a token of participant from a clock that is an hour ahead.
func (f *fixture) issueTokenOfFastClock(t *testing.T, participant string) (token string) {
	issueTime := time.Now().Add(time.Hour)
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(issueTime))
		token = f.IssueParticipantToken(participant)
	})
	return token
}

func TestMemberRevocationCoversTokenOfFastClock(t *testing.T) {
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	f.addMembers(t, "alice")
	token := f.issueTokenOfFastClock(t, "alice")
	requireNoError(t, getError(f.operator.WithToken(token).GetIdentity(ctx, &pb.GetIdentityRequest{})))
	requireNoError(t, getError(f.operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})))
	expectRevoked(t, f.operator, token)
}

func TestKnownIssueMemberRevocationCoversUnusedTokenOfFastClock(t *testing.T) {
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	f.addMembers(t, "alice")
	token := f.issueTokenOfFastClock(t, "alice")
	requireNoError(t, getError(f.operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})))
	_, err := f.operator.WithToken(token).GetIdentity(ctx, &pb.GetIdentityRequest{})
	if err == nil {
		err = errors.New("the token is still valid")
	} else if client.GetError(err).GetCode() == unauthenticatedCode {
		err = nil
	}
	knownissue.ExpectFailure(t, "still valid", err)
}

func TestNamesWithLongKeysAreChecked(t *testing.T) {
	f, request := startFixture(t, singleProcessGroups...), &pb.PostObligationsRequest{}
	for index := range 10_000 {
		name := fmt.Sprint(strings.Repeat("\ufdfa", 41), index)
		request.Obligations = append(request.Obligations, newPost(1, "", name, name, 1).GetPost())
	}
	response, err := f.newParticipantClient("alice").CheckObligations(newTestContext(t), request)
	requireNoError(t, err)
	expectError(t, response.Results[0].Error, notFoundCode)
}

func TestDepositedMemberIsKnownWithoutRegistryAfterRemoval(t *testing.T) {
	f, ctx := startFixture(t, twoGateways...), newTestContext(t)
	f.operator = f.newGatewayClient(t, 0)
	f.addMembers(t, "alice", "removed")
	requireNoError(t, getError(f.operator.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "removed"})))
	_, resume := f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "gateway-2"})
	f.applyWrites(t, newDeposit(1, "bob", "wire", 5))
	f.killNodes("coordinator")
	resume()
	post := newPost(1, "alice", "1", "bob", 5).GetPost()
	requireNoError(t, getError(f.newGatewayClient(t, 1).PostObligation(ctx, post)))
}

func TestNewGatewayKnowsEveryMemberWithoutRegistry(t *testing.T) {
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	f.addMembers(t, "no-account", "returned", "removed")
	for _, name := range []string{"returned", "removed"} {
		requireNoError(t, getError(f.operator.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: name})))
	}
	f.applyWrites(t, newDeposit(1, "alice", "first", 5), newDeposit(1, "carol", "second", 5),
		newDeposit(1, "returned", "third", 5))
	f.killNodes("coordinator")
	f.killNodes("gateway")()
	api := f.newClientWithoutRetries(t)
	postDebt := func(creditor string) error {
		return getError(api.PostObligation(ctx, newPost(1, "alice", creditor, creditor, 5).GetPost()))
	}
	clustertest.WaitUntil(t, func() error { return postDebt("carol") })
	for _, name := range []string{"no-account", "returned"} {
		clustertest.WaitUntil(t, func() error { return postDebt(name) })
	}
	expectError(t, postDebt("removed"), unavailableCode, "in the member registry")
}
