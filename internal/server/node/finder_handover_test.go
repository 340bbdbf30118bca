package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestFinderThatIsCutOffFromALedgerHandsOverToAStandby(t *testing.T) {
	started := clustertest.Start(t, "ledger_count=2", "replica_count=1", "finder_count=2")
	api := started.NewOperatorClient()
	first, err := config.ParseNodeID(waitForIdleFinder(t, api, 0))
	if err != nil {
		t.Fatal(err)
	}
	block := &pb.LinkBlock{Inbound: true, Outbound: true}
	for _, id := range started.Config.Settings.ListNodeIDs() {
		if id.Role != config.RoleLedger || id.Group != 1 {
			block.ReachableNodes = append(block.ReachableNodes, id.String())
		}
	}
	state := &pb.FaultState{Sequence: time.Now().UnixNano(), LinkBlocks: []*pb.LinkBlock{block}}
	if err := started.SetFaultState(t.Context(), first, state); err != nil {
		t.Fatal(err)
	}
	postDebt(t, api, "a", "b", 30)
	postDebt(t, api, "b", "a", 30)
	clustertest.WaitUntil(t, func() error {
		debt, err := api.GetObligation(t.Context(), &pb.GetObligationRequest{Ledger: 1, Debtor: "a", Id: "debt"})
		if debt.GetState() != pb.ObligationState_OBLIGATION_STATE_SETTLED {
			return fmt.Errorf("GetObligation returned {%v}, %w, expected SETTLED", debt, err)
		}
		return nil
	})
}
