package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
)

func TestStatusFailsWhileAGroupIsDetachedFromAReadyArchive(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "replica_count=1", "finder_count=0")
	runStatus := func(flags ...string) (exitStatus int, output string) {
		var written strings.Builder
		arguments := append([]string{"cluster", "status", "--cluster", started.ClusterFile}, flags...)
		return Run(Extension{}, arguments, strings.NewReader(""), &written, &written), written.String()
	}
	_, endPartition := started.InjectFault(fault.Fault{Action: fault.ActionPartition, Target: "archive"})
	clustertest.WaitUntil(t, func() error {
		if exitStatus, output := runStatus(); exitStatus != 1 || !strings.Contains(output, errStaysDetached.Error()) {
			return fmt.Errorf("exit_status=%d and output=%q, expected 1 for a detached group", exitStatus, output)
		}
		return nil
	})
	endPartition()
	if exitStatus, output := runStatus("--wait", clustertest.WaitTimeout.String()); exitStatus != 0 {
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
