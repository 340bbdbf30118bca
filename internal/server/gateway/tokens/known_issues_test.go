package tokens_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// Stopped nodes stand for the two sides of a partition: ledger 3 and the restarted gateway never hear the other ledgers.
func TestKnownIssueRevokedTokenReadsNothingBeyondAPartition(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	f.ApplyWrites(t, apitest.NewDeposit(3, "alice", "wire", 5))
	token := f.IssueParticipantToken("alice")
	restartLedger := f.KillNodes("ledger/3")
	require.NoError(t, apitest.GetError(f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: token})))
	restartGateway := f.KillNodes("gateway-1")
	f.KillNodes("ledger/1")
	f.KillNodes("ledger/2")
	restartLedger()
	restartGateway()
	// A fix refuses every token's read of an account here, but no read of legs.
	clustertest.WaitUntil(t, func() error {
		return apitest.GetError(f.Operator.ListOpenLegs(ctx, &pb.ListOpenLegsRequest{Ledger: 3, Participant: "alice"}))
	})
	key := &pb.GetAccountRequest{Ledger: 3, Participant: "alice"}
	var failure error
	if account, err := f.Operator.WithToken(token).GetAccount(ctx, key); err == nil {
		failure = fmt.Errorf("a revoked token has read balance=%d", account.Balance)
	}
	knownissue.ExpectFailure(t, "has read balance=5", failure)
}

func TestKnownIssueGatewayWithoutLedgersAndAnotherGatewayReadsCycles(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	p.ledgerFilter.blockAllQueries()
	p.expireLastPoll()
	knownissue.ExpectFailure(t, gateErrorText, apitest.GetError(p.operators[1].ListCycles(ctx, &pb.ListCyclesRequest{})))
}
