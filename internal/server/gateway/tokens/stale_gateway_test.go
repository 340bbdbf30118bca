package tokens_test

import (
	"context"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/fault"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestRevokedTokenDoesNotWriteThroughAGatewayThatMissedTheRevocation(t *testing.T) {
	t.Parallel()
	for _, action := range []fault.Action{fault.ActionPause, fault.ActionPartition} {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			f := apitest.StartFixture(t, apitest.TwoGateways...)
			f.Operator = f.NewGatewayClient(t, 0)
			f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "wire", 5))
			token, ctx := f.IssueParticipantToken("alice"), apitest.NewTestContext(t)
			alice, key := f.NewGatewayClient(t, 1).WithToken(token), &pb.GetAccountRequest{Ledger: 1, Participant: "alice"}
			require.NoError(t, apitest.GetError(alice.GetAccount(ctx, key)))
			_, endFault := f.InjectFault(fault.Fault{Action: action, Target: "gateway-2"})
			require.NoError(t, apitest.GetError(f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: token})))
			// The withdrawal is sent after the promised 2.5 s, and is in the gateway when that returns.
			time.Sleep(3 * time.Second)
			time.AfterFunc(500*time.Millisecond, endFault)
			_, err := alice.Withdraw(ctx, &pb.FundsRequest{Ledger: 1, RequestId: "theft", Amount: 5})
			account, readError := f.Operator.GetAccount(ctx, key)
			if err == nil || account.GetBalance() != 5 {
				t.Errorf("error=%v and balance=%d (%v), expected an error and 5", err, account.GetBalance(), readError)
			}
		})
	}
}

func TestWatchEndsWhenItsLedgerIsUnreachable(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "wire", 5))
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	account, err := f.Operator.WatchAccount(ctx, &pb.GetAccountRequest{Ledger: 1, Participant: "alice"})
	if err != nil || !account.Receive() {
		t.Fatalf("the watch has not begun: %v", err)
	}
	f.KillNodes("ledger/1")
	if account.Receive() || client.GetError(account.Err()).GetCode() != apierror.Unavailable || ctx.Err() != nil {
		t.Errorf("the watch has ended with %v, expected %s", account.Err(), apierror.Unavailable)
	}
}
