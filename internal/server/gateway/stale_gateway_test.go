package gateway_test

import (
	"context"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/fault"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestRevokedTokenDoesNotWriteThroughAGatewayThatMissedTheRevocation(t *testing.T) {
	for _, action := range []fault.Action{fault.ActionPause, fault.ActionPartition} {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, twoGateways...)
			f.operator = f.newGatewayClient(t, 0)
			f.applyWrites(t, newDeposit(1, "alice", "wire", 5))
			token, ctx := f.IssueParticipantToken("alice"), newTestContext(t)
			alice, key := f.newGatewayClient(t, 1).WithToken(token), &pb.GetAccountRequest{Ledger: 1, Participant: "alice"}
			requireNoError(t, getError(alice.GetAccount(ctx, key)))
			_, endFault := f.InjectFault(fault.Fault{Action: action, Target: "gateway-2"})
			requireNoError(t, getError(f.operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: token})))
			// The withdrawal is sent after the promised 2.5 s, and is in the gateway when that returns.
			time.Sleep(3 * time.Second)
			time.AfterFunc(500*time.Millisecond, endFault)
			_, err := alice.Withdraw(ctx, &pb.FundsRequest{Ledger: 1, RequestId: "theft", Amount: 5})
			account, readError := f.operator.GetAccount(ctx, key)
			if err == nil || account.GetBalance() != 5 {
				t.Errorf("error=%v and balance=%d (%v), expected an error and 5", err, account.GetBalance(), readError)
			}
		})
	}
}

func TestWatchEndsWhenItsLedgerIsUnreachable(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleProcessGroups...)
	f.applyWrites(t, newDeposit(1, "alice", "wire", 5))
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	account, err := f.operator.WatchAccount(ctx, &pb.GetAccountRequest{Ledger: 1, Participant: "alice"})
	if err != nil || !account.Receive() {
		t.Fatalf("the watch has not begun: %v", err)
	}
	f.killNodes("ledger/1")
	if account.Receive() || client.GetError(account.Err()).GetCode() != unavailableCode || ctx.Err() != nil {
		t.Errorf("the watch has ended with %v, expected %s", account.Err(), unavailableCode)
	}
}
