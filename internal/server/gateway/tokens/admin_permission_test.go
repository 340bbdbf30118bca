package tokens_test

import (
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestAdminTokenWithoutReadGetsNoBalance(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	p.depositFunds(ctx, t, "first")
	request := &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_OPERATOR, Subject: "adam", Permissions: []string{"admin"}}
	issued, err := p.operators[0].IssueToken(ctx, request)
	require.NoError(t, err)
	admin := p.newTokenClient(0, issued.Token)
	response, err := admin.ConfigureParticipant(ctx, &pb.ConfigureParticipantRequest{Participant: "alice", RequestId: "mandate", SelfLocking: new(false)})
	require.NoError(t, err)
	if len(response.Accounts) > 0 {
		t.Errorf("a token without the permission read has received accounts=%v", response.Accounts)
	}
	if _, err := admin.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "alice"}); err == nil || strings.Contains(err.Error(), "balance=") {
		t.Errorf("the removal of a member with funds has error=%v, expected one without the amount", err)
	}
	if _, err := admin.RetireLedger(ctx, &pb.RetireLedgerRequest{Ledger: 1}); err == nil || strings.Contains(err.Error(), "alice") {
		t.Errorf("the retirement of a ledger with funds has error=%v, expected one without a balance", err)
	}
	if members, err := admin.ListMembers(ctx, &pb.ListMembersRequest{Participant: "alice"}); len(members.GetMembers()) != 1 {
		t.Errorf("members={%v} and error=%v, expected alice", members, err)
	}
}
