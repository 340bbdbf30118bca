package live_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/audit/live"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// See journal/bugs/audit/audit-after-time-gap.md.
func TestAuditMayOmitHistoryThatNoDayRetains(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, "finder_count=0", "replica_count=1")
	api := cluster.NewOperatorClient()
	network, err := api.GetNetwork(t.Context(), &pb.GetNetworkRequest{})
	require.NoError(t, err)
	_, err = api.Deposit(t.Context(), &pb.FundsRequest{Ledger: 1, Participant: "alice", Amount: 1, RequestId: "closed"})
	require.NoError(t, err)
	waitForLedgerTime(t, api)
	closeDay(t, api, 3)
	report := &audit.Report{SinceMS: math.MaxInt64, UnreadLedgers: []uint32{2}}
	cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "ledger/2"})
	// As after a time gap, the groups retain more than the retention that the audit knows.
	network.RetentionMs = 0
	clustertest.WaitUntil(t, func() error { return live.CheckOmittedHistory(t.Context(), api, network, report, 0) })

	_, err = api.Deposit(t.Context(), &pb.FundsRequest{Ledger: 1, Participant: "alice", Amount: 1, RequestId: "open"})
	require.NoError(t, err)
	clustertest.WaitUntil(t, func() error {
		err := live.CheckOmittedHistory(t.Context(), api, network, report, 0)
		if expected := "ledger=1 retains history"; err == nil || !strings.Contains(err.Error(), expected) {
			return fmt.Errorf("error=%w with a deposit in the open day, expected %q", err, expected)
		}
		return nil
	})
}
