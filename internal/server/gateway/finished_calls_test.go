package gateway

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// issueMemberClient has the second gateway issue a token of alice, and returns a client of the first gateway with it.
func (p *gatewayPair) issueMemberClient(ctx context.Context, t *testing.T) serviceClient {
	issued, err := p.operators[1].IssueToken(ctx,
		&pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "alice"})
	require.NoError(t, err)
	return p.newTokenClient(0, issued.Token)
}

func TestFinishedMemberCallUndoesNoLaterChange(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	for index, step := range []struct {
		method, requestID   string
		expectedMemberCount uint32
	}{
		{"AddMember", "first", 1}, {"AddMembers", "first", 1}, {"RemoveMember", "first", 0},
		{"AddMember", "first", 0}, {"AddMembers", "first", 0},
		{"AddMember", "second", 1}, {"RemoveMember", "first", 1}, {"RemoveMember", "second", 0},
	} {
		var err error
		switch operator := p.operators[index%2]; step.method {
		case "AddMember":
			_, err = operator.AddMember(ctx, &pb.AddMemberRequest{Participant: "alice", RequestId: step.requestID})
		case "AddMembers":
			_, err = operator.AddMembers(ctx, &pb.AddMembersRequest{Participants: []string{"alice"}, RequestId: step.requestID})
		case "RemoveMember":
			_, err = operator.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "alice", RequestId: step.requestID})
		}
		require.NoError(t, err)
		listed, err := p.operators[0].ListMembers(ctx, &pb.ListMembersRequest{})
		if err != nil || listed.MemberCount != step.expectedMemberCount {
			t.Errorf("ListMembers = {%v}, %v after index=%d, step=%+v", listed, err, index, step)
		}
	}
}

func TestFinishedRevocationEndsNoLaterToken(t *testing.T) {
	t.Parallel()
	for name, isProvisional := range map[string]bool{"with the ledger": false, "provisional": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, p := startGatewayPair(t)
			g, request := p.gateways[0], &pb.RevokeTokenRequest{Participant: "alice", RequestId: "first"}
			_, err := p.operators[1].RevokeToken(ctx, request)
			require.NoError(t, err)
			alice := p.issueMemberClient(ctx, t)

			p.ledgerFilter.isBlocked.Store(new(func([]byte) bool { return isProvisional }))
			if _, err = p.operators[0].RevokeToken(ctx, request); (err != nil) != isProvisional {
				t.Errorf("the delayed attempt has error=%v with is_provisional=%t", err, isProvisional)
			}
			p.ledgerFilter.isBlocked.Store(nil)
			g.pollLedgers(ctx, g.groups.Ledgers, time.Minute)
			requestCount, confirmed := g.tokens.listConfirmedRevocations()
			g.addRevocations(0, confirmed...)
			g.tokens.removeProvisionalRequests(requestCount)
			_, err = alice.GetIdentity(ctx, &pb.GetIdentityRequest{})
			require.NoError(t, err)

			_, err = p.operators[0].RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice", RequestId: "second"})
			require.NoError(t, err)
			_, err = alice.GetIdentity(ctx, &pb.GetIdentityRequest{})
			expectCode(t, err, connect.CodeUnauthenticated)
		})
	}
}

func TestKnownIssueRepeatedRevocationWithoutItsLedgersEndsNoLaterToken(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	request := &pb.RevokeTokenRequest{Participant: "alice", RequestId: "first"}
	_, err := p.operators[1].RevokeToken(ctx, request)
	require.NoError(t, err)
	alice := p.issueMemberClient(ctx, t)
	p.ledgerFilter.isBlocked.Store(new(func([]byte) bool { return true }))
	_, err = p.operators[0].RevokeToken(ctx, request)
	expectCode(t, err, connect.CodeUnavailable)
	_, err = alice.GetIdentity(ctx, &pb.GetIdentityRequest{})
	knownissue.ExpectFailure(t, "the token is revoked", err)
}
