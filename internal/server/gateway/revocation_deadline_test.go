package gateway_test

import (
	"context"
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

func TestKnownIssueRevocationWithoutShard1AndALedgerMeetsItsDeadline(t *testing.T) {
	t.Parallel()
	f := startFixture(t, append(singleProcessGroups, "ledger_count=2")...)
	f.addMembers(t, "alice")
	f.killNodes("coordinator")
	f.killNodes("ledger/2")
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := f.operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})
	knownissue.ExpectFailure(t, "deadline exceeded", err)
}
