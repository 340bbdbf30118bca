package admin_test

import (
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/fault"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestResentFaultSelectsNoSecondNode(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, "ledger_count=1", "replica_count=3", "finder_count=0"), apitest.NewTestContext(t)
	request := &pb.InjectFaultRequest{Action: string(fault.ActionKill), Target: "ledger/1/leader", RequestId: "fault"}
	for range 2 {
		require.NoError(t, apitest.GetError(f.Operator.InjectFault(ctx, request)))
		// This read needs two of the ledger's three replicas.
		require.NoError(t, apitest.GetError(f.Operator.ListAccounts(ctx, &pb.ListAccountsRequest{Ledger: 1})))
	}
}
