package live_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/audit/live"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	ledgerCount = 3
	amount      = 500
)

// settleRing funds, posts and settles a debt on each of ledgers, and reports
// each acknowledgement to auditor. The outcome reaches it through the follower.
func settleRing(t *testing.T, api *client.Client, auditor *audit.Auditor, name string, ledgers ...uint32) {
	t.Helper()
	submission := &pb.CycleSubmission{SubmissionId: name, Amount: amount}
	for index, ledger := range ledgers {
		payer, payee := fmt.Sprintf("p%d", index), fmt.Sprintf("p%d", (index+1)%len(ledgers))
		id := fmt.Sprintf("%s-%d", name, index)
		if _, err := api.Deposit(t.Context(),
			&pb.FundsRequest{Ledger: ledger, Participant: payer, Amount: amount, RequestId: id}); err != nil {
			t.Fatal(err)
		}
		auditor.ObserveTransfer(ledger, id, "$issuer", payer, amount)
		if _, err := api.PostObligation(t.Context(), &pb.PostObligationRequest{
			Ledger: ledger, Debtor: payer, Id: id, Creditor: payee, Amount: amount,
		}); err != nil {
			t.Fatal(err)
		}
		auditor.ObservePost(ledger, payer, id, payee, amount)
		submission.Legs = append(submission.Legs, &pb.Leg{
			Ledger: ledger, Payer: payer, Payee: payee,
			Allocations: []*pb.Allocation{{ObligationId: id, Amount: amount}},
		})
	}
	// After a restart, the shard refuses cycles until it has heard every ledger.
	clustertest.WaitUntil(t, func() error {
		submission.SubmissionId += "+"
		auditor.ObserveSubmission(submission, time.Now().UnixMilli())
		if cycle, err := api.SubmitCycle(t.Context(),
			submission); cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
			return fmt.Errorf("submission %s: cycle=%v, error=%w", name, cycle, err)
		}
		return nil
	})
}

func finishAudit(t *testing.T, follower *live.Follower) *live.Result {
	t.Helper()
	result, err := follower.Finish(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// waitForLedgerTime returns a time that is later than every event so far and
// that every ledger's clock has reached.
func waitForLedgerTime(t *testing.T, api *client.Client) (timeMS int64) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		status, err := api.GetClusterStatus(t.Context(), &pb.GetClusterStatusRequest{})
		if err != nil {
			return err
		}
		var clocksMS []int64
		for _, ledger := range status.Ledgers {
			clocksMS = append(clocksMS, ledger.Status.GetTimeMs())
		}
		if slices.Min(clocksMS) != 0 {
			timeMS = cmp.Or(timeMS, slices.Max(clocksMS)+1)
		}
		if timeMS == 0 || slices.Min(clocksMS) < timeMS {
			return fmt.Errorf("clocks_ms=%v, expected at least %d", clocksMS, timeMS)
		}
		return nil
	})
	return timeMS
}

func TestFollowerSkipsExpiredHistory(t *testing.T) {
	api := clustertest.Start(t, "finder_count=0", "history_retention=8s",
		"first_timeout=3s", "stagger=200ms", "max_stagger=200ms", "max_clock_skew=200ms").NewOperatorClient()
	settleRing(t, api, audit.New(audit.Config{LedgerCount: ledgerCount}), "expired", 1, 2, 3)
	clustertest.WaitUntil(t, func() error {
		auditor := audit.New(audit.Config{LedgerCount: ledgerCount, Detached: true})
		_, err := live.Follow(t.Context(), api, auditor, live.Options{}).Finish(t.Context())
		if client.GetError(err).GetCode() != pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED {
			return fmt.Errorf("an audit from genesis ended with %w, expected CURSOR_EXPIRED", err)
		}
		return nil
	})
	network, err := api.GetNetwork(t.Context(), &pb.GetNetworkRequest{})
	if err != nil {
		t.Fatal(err)
	}
	sinceMS := live.GetEarliestSinceMS(network, waitForLedgerTime(t, api)+network.RetentionMs)
	auditor := audit.New(audit.Config{LedgerCount: ledgerCount, Detached: true, SinceMS: sinceMS})
	if err := finishAudit(t, live.Follow(t.Context(), api, auditor, live.Options{})).Report.GetError(); err != nil {
		t.Error(err)
	}
}

func TestFollowerResumesAfterShardRollback(t *testing.T) {
	cluster := clustertest.Start(t, "finder_count=0", "archive_count=0")
	api := cluster.NewOperatorClient()
	auditor := audit.New(audit.Config{LedgerCount: ledgerCount})
	follower := live.Follow(t.Context(), api, auditor, live.Options{})
	settleRing(t, api, auditor, "before", 1, 2)
	// The idle entries of these 5 s take the follower's cursor beyond the restored logs.
	_, restart := cluster.InjectFault(fault.Fault{Action: fault.ActionRollback, Target: "coordinator", ValueMS: 5000})
	restart()
	// The voting records reveal the rollback, so the shard stays fenced until the operator accepts the loss.
	shard := cluster.NewGroupClient(config.RoleCoordinator, 1)
	defer shard.Close()
	clustertest.WaitUntil(t, func() error {
		for _, member := range shard.GetStatus(t.Context()) {
			if member.DataLoss == "" {
				return fmt.Errorf("member=%d reports no data loss", member.MemberId)
			}
		}
		_, err := shard.AcceptDataLoss(t.Context())
		return err
	})
	cluster.RequireReady()
	settleRing(t, api, auditor, "after", 1, 2)
	if report := finishAudit(t, follower).Report; !report.Passed || report.Outcomes["SETTLED"] != 2 {
		t.Errorf("result = %v with outcomes %v, expected a pass with 2 settled", report.GetError(), report.Outcomes)
	}
}

func TestFollowerAuditsCluster(t *testing.T) {
	cluster := clustertest.Start(t, "finder_count=0")
	api := cluster.NewOperatorClient()

	t.Run("across a crash of every process", func(t *testing.T) {
		auditor := audit.New(audit.Config{LedgerCount: ledgerCount})
		follower := live.Follow(t.Context(), api, auditor,
			live.Options{Reread: true, StreamClients: []*client.Client{api, cluster.NewOperatorClient()}})
		settleRing(t, api, auditor, "before", 1, 2, 3)
		_, restart := cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "all"})
		restart()
		cluster.RequireReady()
		settleRing(t, api, auditor, "with-set-off", 1, 1, 2)
		result := finishAudit(t, follower)
		if report := result.Report; !report.Passed || report.Outcomes["SETTLED"] != 2 ||
			report.Counts.DischargedObligations != 6 {
			t.Errorf("report = %+v, expected a pass with 2 cycles and 6 obligations", report)
		}
		if len(result.Accounts) < 2*ledgerCount {
			t.Errorf("account_count=%d, expected an issuer and a payer on each ledger", len(result.Accounts))
		}
	})

	t.Run("with a write that the ledger lacks", func(t *testing.T) {
		auditor := audit.New(audit.Config{LedgerCount: ledgerCount})
		auditor.ObservePost(2, "p0", "never-sent", "p1", amount)
		err := finishAudit(t, live.Follow(t.Context(), api, auditor, live.Options{})).Report.GetError()
		if err == nil || !strings.Contains(err.Error(), `id="never-sent"`) {
			t.Errorf("result = %v, expected a failure that names the write", err)
		}
	})

	t.Run("since a given time", func(t *testing.T) {
		const leadMS = 30_000 + 60_000 // The default first timeout and the clocks' spread.
		auditor := audit.New(audit.Config{
			LedgerCount: ledgerCount, Detached: true, SinceMS: waitForLedgerTime(t, api) + leadMS,
		})
		settleRing(t, api, audit.New(audit.Config{LedgerCount: ledgerCount}), "recent", 1, 2)
		report := finishAudit(t, live.Follow(t.Context(), api, auditor, live.Options{Reread: true})).Report
		if !report.Passed || report.Counts.PostedObligations != 2 {
			t.Errorf("result = %v with counts %+v, expected a pass with the last 2 obligations", report.GetError(),
				report.Counts)
		}
	})

	t.Run("while a ledger is down", func(t *testing.T) {
		cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "ledger/3"})
		auditor := audit.New(audit.Config{LedgerCount: ledgerCount, Detached: true})
		auditor.ObserveOutage(audit.Outage{Ledger: 3, StartMS: time.Now().UnixMilli()})
		report := finishAudit(t,
			live.Follow(t.Context(), api, auditor, live.Options{UnreachableTimeout: 3 * time.Second})).Report
		if !report.Passed || fmt.Sprint(report.UnreadLedgers) != "[3]" {
			t.Errorf("result = %v with unread ledgers %v, expected a pass without ledger 3", report.GetError(),
				report.UnreadLedgers)
		}
	})
}
