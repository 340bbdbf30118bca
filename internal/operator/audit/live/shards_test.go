package live_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/audit/live"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// startSubmission submits a cycle of unknown debts through one gateway, and returns once the shard has admitted it.
func startSubmission(t *testing.T, cluster *clustertest.Cluster, gatewayIndex int, id string) (cycle *pb.Cycle) {
	t.Helper()
	config, err := cluster.NewClientConfig()
	if err != nil {
		t.Fatal(err)
	}
	config.Addresses, config.RetryTimeout = config.Addresses[gatewayIndex:][:1], -1
	api, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(api.Close)
	allocations := []*pb.Allocation{{ObligationId: "unknown", Amount: amount}}
	go func() {
		// The gateway keeps the submission also if this call fails.
		_, _ = api.SubmitCycle(context.Background(), &pb.CycleSubmission{SubmissionId: id, Amount: amount, Legs: []*pb.Leg{
			{Ledger: 2, Payer: "alice", Payee: "bob", Allocations: allocations},
			{Ledger: 2, Payer: "bob", Payee: "alice", Allocations: allocations},
		}})
	}()
	clustertest.WaitUntil(t, func() (err error) {
		cycle, err = api.GetCycle(t.Context(), &pb.GetCycleRequest{SubmissionId: id})
		return err
	})
	return cycle
}

// Both cycles are in flight when the shard fails for longer than their bound. One of their gateways fails with it.
func TestDetachedAuditFailsOnlyTheOutcomeThatNoGatewayGaveInTime(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, "finder_count=0", "replica_count=1", "ledger.2.commit_delay=4s",
		"gateway_count=2", "first_timeout=10s", "stagger=100ms", "max_stagger=100ms")
	startSubmission(t, cluster, 0, "answered")
	last := startSubmission(t, cluster, 1, "unanswered")
	_, restartShard := cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "coordinator"})
	cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "gateway-2"})
	time.Sleep(time.Until(time.UnixMilli(last.FirstTimeoutMs + last.StaggerMs).Add(31 * time.Second)))
	restartShard()
	api := cluster.NewOperatorClient()
	clustertest.WaitUntil(t, func() error {
		request := &pb.ListCyclesRequest{Selection: pb.CycleSelection_CYCLE_SELECTION_FINISHED}
		if listed, err := api.ListCycles(t.Context(), request); len(listed.GetCycles()) != 2 {
			return fmt.Errorf("cycles=%v, error=%w; expected 2 outcomes", listed, err)
		}
		return nil
	})
	auditor := audit.New(audit.Config{LedgerCount: ledgerCount, Detached: true})
	report := finishAudit(t, live.Follow(t.Context(), api, auditor, live.Options{})).Report
	if late := report.LateOutcomes; len(late) != 1 || late[0].SubmissionID != "unanswered" || report.GetError() == nil {
		t.Errorf("late_outcomes=%v and error=%v, expected a failure for only submission_id=unanswered",
			late, report.GetError())
	}
}

func TestDetachedAuditFailsWithoutAShard(t *testing.T) {
	cluster := clustertest.Start(t, "finder_count=0", "replica_count=1")
	cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "coordinator"})
	auditor := audit.New(audit.Config{LedgerCount: ledgerCount, Detached: true})
	options := live.Options{UnreachableTimeout: 3 * time.Second}
	err := finishAudit(t, live.Follow(t.Context(), cluster.NewOperatorClient(), auditor, options)).Report.GetError()
	if err == nil || !strings.Contains(err.Error(), "shard=1 could not be read") {
		t.Errorf("result = %v, expected a failure that names shard=1", err)
	}
}
