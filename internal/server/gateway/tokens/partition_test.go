package tokens_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A gateway cannot tell stopped ledgers from those beyond a partition, which may have stored a revocation.
func TestGatewayThatHearsUnderHalfOfTheLedgersMovesNoFunds(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	f.ApplyWrites(t, apitest.NewDeposit(3, "alice", "alice", 1_000_000), apitest.NewDeposit(3, "bob", "bob", 1))
	leaked := f.IssueThroughGateway(t, &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "bob"})
	alice, transferCount := f.NewClientWithoutRetries(t).WithToken(f.IssueParticipantToken("alice")), 0
	sendTransfer := func() error {
		transferCount++
		return apitest.GetError(alice.Transfer(ctx, &pb.TransferRequest{Ledger: 3, Payee: "bob", Amount: 1, RequestId: fmt.Sprint(transferCount)}))
	}
	f.KillNodes("ledger/1")
	restart := f.KillNodes("ledger/2")
	var refusal error
	clustertest.WaitUntil(t, func() error {
		if refusal = sendTransfer(); refusal == nil {
			return errors.New("the transfer has applied, expected a refusal")
		}
		return nil
	})
	apitest.ExpectError(t, refusal, apierror.Unavailable)
	// Intraday payments or a close would pay an ordinary debt.
	apitest.ExpectError(t, apitest.GetError(alice.PostObligation(ctx, apitest.NewPost(3, "alice", "invoice", "bob", 5).GetPost())), apierror.Unavailable)
	response, err := f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: leaked.Token})
	if require.NoError(t, err); !response.IsIncomplete {
		t.Errorf("response={%v} with one of three ledgers, expected is_incomplete", response)
	}

	restart()
	clustertest.WaitUntil(t, sendTransfer)
	if response, err = f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: leaked.Token}); err != nil || response.IsIncomplete {
		t.Errorf("response={%v} and error=%v with two of three ledgers, expected a complete revocation", response, err)
	}
}
