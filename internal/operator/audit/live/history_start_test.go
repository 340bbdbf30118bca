package live_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/audit/days"
	"github.com/cervane/cervane/internal/operator/audit/live"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// shortLeadMS is the first timeout of startOpenDay and the clocks' spread.
const shortLeadMS = 3000 + 60_000

// closeDay returns the latest cut-off time among the ledgers, once the day is closed.
func closeDay(t *testing.T, api *client.Client, ageDays int) (cutOffMS int64) {
	t.Helper()
	date := time.Now().UTC().AddDate(0, 0, -ageDays).Format(time.DateOnly)
	clustertest.WaitUntil(t, func() error {
		day, err := api.CloseDay(t.Context(), &pb.CloseDayRequest{Date: date})
		if day.GetPhase() != pb.DayClosed {
			return fmt.Errorf("day={%v} with error=%w, expected CLOSED", day, err)
		}
		for _, ledger := range day.Ledgers {
			cutOffMS = max(cutOffMS, ledger.CutOffAtMs)
		}
		return nil
	})
	return cutOffMS
}

// waitForExpiry returns once an audit that needs the history from timeMS is refused.
func waitForExpiry(t *testing.T, api *client.Client, timeMS int64) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		auditor := audit.New(audit.Config{LedgerCount: ledgerCount, Detached: true, SinceMS: timeMS + shortLeadMS})
		_, err := live.Follow(t.Context(), api, auditor, live.Options{}).Finish(t.Context())
		if client.GetError(err).GetCode() != pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED {
			return fmt.Errorf("an audit from time_ms=%d ended with error=%w, expected CURSOR_EXPIRED", timeMS, err)
		}
		return nil
	})
}

// startOpenDay returns a cluster whose first day, with one cycle, has just closed.
func startOpenDay(t *testing.T) (api *client.Client, network *pb.Network, cutOffMS int64) {
	t.Helper()
	api = clustertest.Start(t, "finder_count=0", "replica_count=1", "history_retention=8s",
		"first_timeout=3s", "stagger=200ms", "max_stagger=200ms", "max_clock_skew=200ms").NewOperatorClient()
	network, err := api.GetNetwork(t.Context(), &pb.GetNetworkRequest{})
	require.NoError(t, err)
	settleRing(t, api, audit.New(audit.Config{LedgerCount: ledgerCount}), "closed", 1, 2, 3)
	// A shard also retains the first timeout and twice the skew before an open day.
	time.Sleep(4 * time.Second)
	return api, network, closeDay(t, api, 3)
}

// waitForCompleteSince returns FindCompleteSinceMS once it exceeds minimumMS.
func waitForCompleteSince(t *testing.T, api *client.Client, network *pb.Network, minimumMS int64) (sinceMS int64) {
	t.Helper()
	clustertest.WaitUntil(t, func() (err error) {
		if sinceMS, err = live.FindCompleteSinceMS(t.Context(), api, network, 0); sinceMS <= minimumMS {
			return fmt.Errorf("since_ms=%d with error=%w, expected more than %d", sinceMS, err, minimumMS)
		}
		return nil
	})
	return sinceMS
}

func TestOpenDayIsAuditedUntilItsCloseExpiresIt(t *testing.T) {
	t.Parallel()
	api, network, cutOffMS := startOpenDay(t)
	// A record with the cut-off's own time may expire during an audit.
	laterMS := time.Now().Add(time.Hour).UnixMilli()
	if sinceMS, _ := live.FindDefaultSinceMS(t.Context(), api, network, laterMS, 0); sinceMS-shortLeadMS <= cutOffMS {
		t.Fatalf("the history starts at time_ms=%d, expected more than %d", sinceMS-shortLeadMS, cutOffMS)
	}
	// Ledger 3 stays idle, so only its cut-off dates its expired records.
	settleRing(t, api, audit.New(audit.Config{LedgerCount: ledgerCount}), "first", 1, 2)
	startMS := waitForLedgerTime(t, api)
	settleRing(t, api, audit.New(audit.Config{LedgerCount: ledgerCount}), "second", 1, 2)
	time.Sleep(time.Duration(network.RetentionMs) * time.Millisecond)
	waitForCompleteSince(t, api, network, 0)

	sinceMS, _ := live.FindDefaultSinceMS(t.Context(), api, network, time.Now().UnixMilli(), 0)
	if fromMS := sinceMS - shortLeadMS; fromMS < cutOffMS || fromMS > startMS {
		t.Fatalf("the history starts at time_ms=%d, expected %d to %d", fromMS, cutOffMS, startMS)
	}
	auditor := audit.New(audit.Config{LedgerCount: ledgerCount, Detached: true, SinceMS: sinceMS})
	report := finishAudit(t, live.Follow(t.Context(), api, auditor, live.Options{})).Report
	if !report.Passed || report.Counts.PostedObligations < 2 {
		t.Errorf("error=%v with counts=%+v, expected a pass with the second cycle", report.GetError(), report.Counts)
	}

	closeDay(t, api, 2)
	waitForLedgerTime(t, api)
	sinceMS, _ = live.FindDefaultSinceMS(t.Context(), api, network, time.Now().UnixMilli(), 0)
	listed, err := api.ListDays(t.Context(), &pb.ListDaysRequest{})
	require.NoError(t, err)
	dayReport, err := days.AuditDays(t.Context(), api.ReadArchive, api.FollowLedger, listed.Days, sinceMS)
	if fromMS := sinceMS - shortLeadMS; err != nil || dayReport.ComparedDayCount != 1 || fromMS > startMS {
		t.Errorf("report=%+v with error=%v from time_ms=%d, expected 1 compared day from at most %d",
			dayReport, err, fromMS, startMS)
	}

	closeDay(t, api, 1)
	waitForExpiry(t, api, startMS)
	waitForCompleteSince(t, api, network, startMS+shortLeadMS)
}

func TestDefaultPeriodAllowsForTheWaitForAnUnreachableLedger(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, "finder_count=0", "replica_count=1")
	api := cluster.NewOperatorClient()
	network, err := api.GetNetwork(t.Context(), &pb.GetNetworkRequest{})
	require.NoError(t, err)
	defer cluster.StopProcess(config.NodeID{Role: config.RoleLedger, Group: 1, Member: 1}, false)()
	// The list of days fails only at its timeout.
	const minWaitMS = 5000
	nowMS := time.Now().UnixMilli()
	sinceMS, isFallback := live.FindDefaultSinceMS(t.Context(), api, network, nowMS, 0)
	if minimumMS := live.GetEarliestSinceMS(network, nowMS+minWaitMS); sinceMS < minimumMS || !isFallback {
		t.Errorf("since_ms=%d with is_fallback=%t, expected at least %d and true", sinceMS, isFallback, minimumMS)
	}
}

// See journal/bugs/audit/audit-refuses-open-day.md.
func TestAuditCoversAnOpenDayBeforeItsFirstOutcome(t *testing.T) {
	t.Parallel()
	api, network, _ := startOpenDay(t)
	startMS := waitForLedgerTime(t, api)
	settleRing(t, api, audit.New(audit.Config{LedgerCount: ledgerCount}), "first", 1, 2)
	clustertest.WaitUntil(t, func() error {
		err := api.FollowCycles(t.Context(), &pb.StreamCyclesRequest{Shard: 1}, func(batch *pb.StreamCyclesResponse) error {
			return fmt.Errorf("read cursor=%d, expected CURSOR_EXPIRED", batch.Cursor)
		})
		if client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED {
			return nil
		}
		return err
	})
	// The shard's horizon advances until it reaches the open day.
	clustertest.WaitUntil(t, func() error {
		if sinceMS := waitForCompleteSince(t, api, network, 0); sinceMS-shortLeadMS > startMS {
			return fmt.Errorf("the history starts at time_ms=%d, expected at most %d", sinceMS-shortLeadMS, startMS)
		}
		return nil
	})
	auditor := audit.New(audit.Config{LedgerCount: ledgerCount, Detached: true, SinceMS: startMS + shortLeadMS})
	require.NoError(t, finishAudit(t, live.Follow(t.Context(), api, auditor, live.Options{})).Report.GetError())
}
