package tokens_test

import (
	"context"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/apitest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

func TestKnownIssueRevocationWithoutShard1AndALedgerMeetsItsDeadline(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "ledger_count=2")...)
	f.AddMembers(t, "alice")
	f.KillNodes("coordinator")
	f.KillNodes("ledger/2")
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})
	knownissue.ExpectFailure(t, "deadline exceeded", err)
}
