package tokens_test

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/fault"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The second gateway's last poll is recent, and precedes the revocation.
func TestRevocationActsAtOnceOnEveryGateway(t *testing.T) {
	t.Parallel()
	for _, isRemoval := range []bool{false, true} {
		ctx, p := startGatewayPair(t)
		p.areConnected = true
		if !isRemoval {
			p.depositFunds(ctx, t, "first")
		}
		issued, err := p.operators[0].IssueToken(ctx, newIssueRequest("alice"))
		require.NoError(t, err)
		require.NoError(t, p.revokeAlice(ctx, 0, isRemoval))
		alice := p.newTokenClient(1, issued.Token)
		withdrawal := &pb.FundsRequest{Ledger: 1, Participant: "alice", Amount: 5, RequestId: "withdrawal"}
		expectCode(t, apitest.GetError(alice.Withdraw(ctx, withdrawal)), connect.CodeUnauthenticated)
		expectCode(t, apitest.GetError(alice.ListAccounts(ctx, &pb.ListAccountsRequest{})), connect.CodeUnauthenticated)
	}
}

func TestConfirmedRevocationActsOnAnotherGatewayProcess(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.TwoGateways...), apitest.NewTestContext(t)
	first, second := f.NewGatewayClient(t, 0), f.NewGatewayClient(t, 1)
	// A poll could hide a missing announcement once.
	for index := range 5 {
		token := issueOperatorToken(t, first, fmt.Sprint("leaked", index)).Token
		require.NoError(t, apitest.GetError(second.WithToken(token).GetIdentity(ctx, &pb.GetIdentityRequest{})))
		require.NoError(t, apitest.GetError(first.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: token})))
		apitest.ExpectRevoked(t, second, token)
	}
}

// The second gateway resumes as soon as the revocation is confirmed, with a withdrawal in its socket.
func TestConfirmedRevocationActsOnAGatewayThatWasSilent(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.TwoGateways...), apitest.NewTestContext(t)
	f.Operator = f.NewGatewayClient(t, 0)
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "wire", 5))
	token, key := f.IssueParticipantToken("alice"), &pb.GetAccountRequest{Ledger: 1, Participant: "alice"}
	alice := f.NewGatewayClient(t, 1).WithToken(token)
	require.NoError(t, apitest.GetError(alice.GetAccount(ctx, key)))
	_, resumeGateway := f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "gateway-2"})
	require.NoError(t, apitest.GetError(f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: token})))
	time.AfterFunc(100*time.Millisecond, resumeGateway)
	_, err := alice.Withdraw(ctx, &pb.FundsRequest{Ledger: 1, RequestId: "theft", Amount: 5})
	account, readError := f.Operator.GetAccount(ctx, key)
	if err == nil || account.GetBalance() != 5 {
		t.Errorf("error=%v and balance=%d (%v), expected an error and 5", err, account.GetBalance(), readError)
	}
	apitest.ExpectError(t, apitest.GetError(alice.GetAccount(ctx, key)), apierror.Unauthenticated, "revoked")
}
