package node_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestAdviceNamesAnUnreachableLedger(t *testing.T) {
	started := clustertest.Start(t, "ledger_count=2", "replica_count=1", "finder_count=1")
	api := started.NewOperatorClient()
	postDebt(t, api, "a", "b", 30)
	waitForLedgers := func(expected ...uint32) {
		clustertest.WaitUntil(t, func() error {
			advice, err := api.GetFundingAdvice(t.Context(), &pb.GetFundingAdviceRequest{Participant: "a"})
			if err != nil || !slices.Equal(advice.UnreachableLedgers, expected) {
				return fmt.Errorf("GetFundingAdvice returned {%v}, %w, expected ledgers=%v", advice, err, expected)
			}
			return nil
		})
	}
	waitForLedgers()
	started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "ledger/2"})
	waitForLedgers(2)
}
