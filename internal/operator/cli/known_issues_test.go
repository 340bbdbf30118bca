package cli

import (
	"fmt"
	"strings"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// Leg 0 funds the set-off leg 1, so both can be claimed until the final timeout.
func TestKnownIssueCycleShowsTheTimeoutOfASetOffLeg(t *testing.T) {
	cycle := &pb.Cycle{FirstTimeoutMs: 1_000_000, StaggerMs: 30_000, Legs: []*pb.Leg{
		{Ledger: 1, Payer: "a", Payee: "b"}, {Ledger: 1, Payer: "b", Payee: "c", SetOff: true},
		{Ledger: 2, Payer: "c", Payee: "a"},
	}}
	network := &pb.Network{RefundGuard: true, Ledgers: []*pb.LedgerDescription{{Ledger: 1}, {Ledger: 2}}}
	var output strings.Builder
	writeCycle(&session{network: network}, &output, cycle)
	var err error
	if expected := "set-off\t" + formatTime(1_060_000); !strings.Contains(output.String(), expected) {
		err = fmt.Errorf("output=%q, expected %q", output.String(), expected)
	}
	knownissue.ExpectFailure(t, fmt.Sprintf(`set-off\t%s`, formatTime(1_030_000)), err)
}
