package tokens_test

import (
	"errors"
	"testing"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// The second gateway's last poll is recent, and precedes the revocation.
func TestKnownIssueRevocationActsAtOnceOnEveryGateway(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	p.depositFunds(ctx, t, "first")
	issued, err := p.operators[0].IssueToken(ctx, newIssueRequest("alice"))
	require.NoError(t, err)
	require.NoError(t, p.revokeAlice(ctx, 0, false))
	withdrawal := &pb.FundsRequest{Ledger: 1, Participant: "alice", Amount: 5, RequestId: "withdrawal"}
	err = apitest.GetError(p.newTokenClient(1, issued.Token).Withdraw(ctx, withdrawal))
	if err == nil {
		err = errors.New("a revoked token has withdrawn funds")
	} else if connect.CodeOf(err) == connect.CodeUnauthenticated {
		err = nil
	}
	knownissue.ExpectFailure(t, "has withdrawn funds", err)
}

func TestKnownIssueGatewayWithoutLedgersReadsCyclesFromTheirShard(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	p.ledgerFilter.blockAllQueries()
	p.expireLastPoll()
	knownissue.ExpectFailure(t, gateErrorText, apitest.GetError(p.operators[1].ListCycles(ctx, &pb.ListCyclesRequest{})))
}
