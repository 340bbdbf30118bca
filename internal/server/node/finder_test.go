package node_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func postDebt(t *testing.T, api *client.Client, debtor, creditor string, amount int64) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		request := &pb.PostObligationRequest{Ledger: 1, Debtor: debtor, Id: "debt", Creditor: creditor, Amount: amount}
		_, err := api.PostObligation(t.Context(), request)
		return err
	})
}

// waitForIdleFinder waits until exactly one finder is active, and is idle with the expected view.
func waitForIdleFinder(t *testing.T, api *client.Client, expectedOpenCount uint64) (name string) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		response, err := api.GetClusterStatus(t.Context(), &pb.GetClusterStatusRequest{})
		if err != nil {
			return err
		}
		var active []*pb.FinderInfo
		for _, finder := range response.Finders {
			if finder.Status.GetActive() {
				active = append(active, finder)
			}
		}
		if len(active) != 1 || !active[0].Status.Idle || active[0].Status.OpenObligationCount != expectedOpenCount {
			return fmt.Errorf("active finders = %v, expected one that is idle with open_obligation_count=%d", active,
				expectedOpenCount)
		}
		name = active[0].Name
		return nil
	})
	return name
}

func TestStandbyTakesOverAndRestartedFinderRebuildsItsView(t *testing.T) {
	started := clustertest.Start(t, "ledger_count=2", "replica_count=1", "finder_count=2")
	api := started.NewOperatorClient()
	postDebt(t, api, "a", "b", 30)
	postDebt(t, api, "c", "d", 30)
	first := waitForIdleFinder(t, api, 2)

	_, restartFirst := started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: first})
	postDebt(t, api, "b", "a", 30)
	second := waitForIdleFinder(t, api, 1)

	started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: second})
	postDebt(t, api, "d", "c", 30)
	restartFirst()
	if third := waitForIdleFinder(t, api, 0); first == second || third != first {
		t.Errorf("the active finders were %s, %s and %s, expected the first to hand over and return",
			first, second, third)
	}
}
