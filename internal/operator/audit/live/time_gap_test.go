package live_test

import (
	"math"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/audit/live"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// See journal/bug-audit-after-time-gap.md.
func TestKnownIssueAuditMayOmitHistoryThatNoDayRetains(t *testing.T) {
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
	knownissue.ExpectFailure(t, "retains history", live.CheckOmittedHistory(t.Context(), api, network, report, 0))
}
