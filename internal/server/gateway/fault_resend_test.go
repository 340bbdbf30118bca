package gateway_test

import (
	"testing"

	"github.com/cervane/cervane/internal/lab/fault"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestResentFaultSelectsNoSecondNode(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, "ledger_count=1", "replica_count=3", "finder_count=0"), newTestContext(t)
	request := &pb.InjectFaultRequest{Action: string(fault.ActionKill), Target: "ledger/1/leader", RequestId: "fault"}
	for range 2 {
		requireNoError(t, getError(f.operator.InjectFault(ctx, request)))
		// This read needs two of the ledger's three replicas.
		requireNoError(t, getError(f.operator.ListAccounts(ctx, &pb.ListAccountsRequest{Ledger: 1})))
	}
}
