package cli

import (
	"strings"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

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
