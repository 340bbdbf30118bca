package cli

import (
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestClusterStatusListsEachAcceptedLossOnce(t *testing.T) {
	t.Parallel()
	var nodes []config.Node
	for index := range uint32(6) {
		id := config.NodeID{Role: config.RoleLedger, Group: 1 + index/3, Member: 1 + index%3}
		nodes = append(nodes, config.Node{ID: id})
	}
	losses := []*pb.AcceptedLoss{{EndMs: 1_000}, {StartMs: 2_000, EndMs: 3_500}}
	rows, _ := buildNodeRows(nodes, map[config.NodeID]*pb.NodeStatus{
		nodes[0].ID: {Leader: true},
		nodes[3].ID: {AcceptedLosses: losses[:1]},
		nodes[4].ID: {AcceptedLosses: losses},
	})
	var table strings.Builder
	writeNodeRows(&table, rows)
	const expected = `unreachable

ledger-2: an operator has accepted the loss of any write confirmed before 1970-01-01T00:00:01.000Z.
ledger-2: an operator has accepted the loss of any write confirmed between 1970-01-01T00:00:02.000Z and 1970-01-01T00:00:03.500Z.
`
	if !strings.HasSuffix(table.String(), expected) {
		t.Errorf("output = %q, expected the suffix %q", table.String(), expected)
	}
}

// Leg 0 funds the set-off leg 1, so both can be claimed until the final timeout.
func TestCycleShowsTheTimeoutOfASetOffLeg(t *testing.T) {
	cycle := &pb.Cycle{FirstTimeoutMs: 1_000_000, StaggerMs: 30_000, Legs: []*pb.Leg{
		{Ledger: 1, Payer: "a", Payee: "b"}, {Ledger: 1, Payer: "b", Payee: "c", SetOff: true},
		{Ledger: 2, Payer: "c", Payee: "a"},
	}}
	network := &pb.Network{RefundGuard: true, Ledgers: []*pb.LedgerDescription{{Ledger: 1}, {Ledger: 2}}}
	var output strings.Builder
	writeCycle(&session{network: network}, &output, cycle)
	if expected := "set-off\t" + formatTime(1_060_000); !strings.Contains(output.String(), expected) {
		t.Errorf("output=%q, expected %q", output.String(), expected)
	}
}
