package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
)

func runClusterStatus(clusterFile string, flags ...string) (exitStatus int, output string) {
	var written strings.Builder
	arguments := append([]string{"cluster", "status", "--cluster", clusterFile}, flags...)
	return Run(Extension{}, arguments, strings.NewReader(""), &written, &written), written.String()
}

func TestStatusFailsWhileClockSkewRefusesCycles(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=2", "replica_count=1", "finder_count=0", "stagger=1s", "max_stagger=10s", "max_clock_skew=0s")
	shiftMS := (25 * time.Second).Milliseconds()
	started.InjectFault(fault.Fault{Action: fault.ActionClockSkew, Target: "ledger/2", ValueMS: shiftMS})
	clustertest.WaitUntil(t, func() error {
		const expected = "ahead of that of ledger-1"
		if exitStatus, output := runClusterStatus(started.ClusterFile); exitStatus != 1 || !strings.Contains(output, expected) {
			return fmt.Errorf("exit_status=%d and output=%q, expected 1 and %q", exitStatus, output, expected)
		}
		return nil
	})
	started.InjectFault(fault.Fault{Action: fault.ActionClockSkew, Target: "ledger/1", ValueMS: shiftMS})
	if exitStatus, output := runClusterStatus(started.ClusterFile, "--wait", clustertest.WaitTimeout.String()); exitStatus != 0 {
		t.Errorf("exit_status=%d and output=%q without a skew, expected 0", exitStatus, output)
	}
}

func TestStatusFailsWhileAGroupIsDetachedFromAReadyArchive(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "replica_count=1", "finder_count=0")
	_, endPartition := started.InjectFault(fault.Fault{Action: fault.ActionPartition, Target: "archive"})
	clustertest.WaitUntil(t, func() error {
		if exitStatus, output := runClusterStatus(started.ClusterFile); exitStatus != 1 || !strings.Contains(output, errStaysDetached.Error()) {
			return fmt.Errorf("exit_status=%d and output=%q, expected 1 for a detached group", exitStatus, output)
		}
		return nil
	})
	endPartition()
	if exitStatus, output := runClusterStatus(started.ClusterFile, "--wait", clustertest.WaitTimeout.String()); exitStatus != 0 {
		t.Errorf("exit_status=%d and output=%q after the partition, expected 0", exitStatus, output)
	}
}

func TestStatusWaitOutlastsAMissedAnswer(t *testing.T) {
	t.Parallel()
	started, pollCount := clustertest.Start(t, "ledger_count=1", "replica_count=1", "finder_count=0"), 0
	pollUntilReady(t.Context(), started.Access, clustertest.WaitTimeout, func() (isReady bool) {
		pollCount++
		return pollCount > 1
	})
	if pollCount < 2 {
		t.Errorf("poll_count=%d, expected another poll after one with a missed answer", pollCount)
	}
}

func TestStatusNamesShortNodesAndRefusedWrites(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=2", "replica_count=1", "finder_count=0")
	waitForOutput := func(expected string, isRefusalExpected bool) {
		clustertest.WaitUntil(t, func() error {
			exitStatus, output := runClusterStatus(started.ClusterFile)
			if !strings.Contains(output, expected) || strings.Contains(output, "Writes are refused") != isRefusalExpected ||
				(exitStatus != 0) != isRefusalExpected {
				return fmt.Errorf("exit_status=%d and output=%q, expected %q and is_refusal_expected=%t", exitStatus, output, expected, isRefusalExpected)
			}
			return nil
		})
	}
	for _, id := range []config.NodeID{config.BackupArchiveID, {Role: config.RoleGateway, Member: 1}} {
		started.SetAvailableMemory(id, 100)
		waitForOutput(fmt.Sprintf("%s is short of memory: its machine or cgroup has 100 MiB available", id), false)
	}
	replicaID := config.NodeID{Role: config.RoleLedger, Group: 2, Member: 1}
	started.SetAvailableMemory(replicaID, 100)
	waitForOutput("ledgers=[2] refuse new debts, trades and accounts, because node=ledger-2-1 is short of resource=memory", true)
	if exitStatus, output := runClusterStatus(started.ClusterFile, "--wait", "1m"); exitStatus != 0 {
		t.Errorf("with --wait, exit_status=%d and output=%q, expected 0", exitStatus, output)
	}
	started.SetAvailableMemory(replicaID, 7000)
	waitForOutput("is short of memory", false)
}
