package compatibility_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/audit/live"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The archive is a cluster of three ledgers and a finder that release 0.1.0 ran
// until every process was killed under load, with escrows open.
const (
	crashTimeMS = 1799380388442
	// Release 0.1.0 reports these when it opens the archive itself.
	crashPostedCount = 797
	crashValuePosted = 1266639105
)

func TestClusterKilledUnderLoadOpensWhole(t *testing.T) {
	directory := extractArchive(t, "testdata/crash/format-1.zip")
	operator := clustertest.StartInDirectory(t, directory,
		"ledger_count=3", "finder_count=1", "history_retention=876000h").NewOperatorClient()
	ctx := t.Context()
	waitUntilIdle(t, operator)

	// The last entries hold a suspended debtor's cancellation, which today's rules would refuse.
	request := &pb.GetObligationRequest{Ledger: 1, Debtor: "defaulter", Id: "defaulted"}
	if cancelled := requireValue(operator.GetObligation(ctx, request))(t); cancelled.Cancelled != 500 {
		t.Errorf("obligation={%v}, expected cancelled=500", cancelled)
	}

	report := auditHistory(t, operator, crashTimeMS)
	counts := report.Counts
	if err := report.GetError(); err != nil || counts.PostedObligations != crashPostedCount ||
		counts.ValuePosted != crashValuePosted || counts.LockedLegs != counts.ClaimedLegs+counts.RefundedLegs {
		t.Errorf("audit error=%v and counts=%+v, expected %d obligations of value=%d and no open escrow",
			err, counts, crashPostedCount, crashValuePosted)
	}
}

func waitUntilIdle(t *testing.T, operator *client.Client) {
	ctx := t.Context()
	clustertest.WaitUntil(t, func() error {
		status := requireValue(operator.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{}))(t)
		legs := requireValue(operator.ListOpenLegs(ctx, &pb.ListOpenLegsRequest{}))(t).Legs
		if len(legs) > 0 || !status.Finders[0].Status.GetIdle() || status.Shards[0].Status.GetInFlightCount() > 0 {
			return errors.New("cycles are in flight")
		}
		return nil
	})
}

// auditHistory audits the ledgers from genesis, which were down from outageStartMS until this test.
func auditHistory(t *testing.T, operator *client.Client, outageStartMS int64) *audit.Report {
	auditor := audit.New(audit.Config{LedgerCount: len(readCursors(t, operator)), Detached: true})
	auditor.ObserveOutage(audit.Outage{StartMS: outageStartMS, EndMS: time.Now().UnixMilli(), Description: "archived"})
	return requireValue(live.Follow(t.Context(), operator, auditor, live.Options{}).Finish(t.Context()))(t).Report
}
