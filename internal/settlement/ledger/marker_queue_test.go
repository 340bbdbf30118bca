package ledger_test

import (
	"testing"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// newMarkedFixture has the marker CONTENTION for the submission "s". It returns a waiting leg of another attempt.
func newMarkedFixture(t *testing.T, version uint8) (*fixture, *reserveCommand) {
	f := newFixture(t)
	for _, command := range []any{
		&pb.TransferCommand{RequestId: "d", Payer: swap.Issuer, Payee: "alice", Amount: 100},
		buildPost("x", 100, 0), buildCancel(buildLastLeg("s", "x", 10)),
	} {
		if result, _ := f.executeInVersion(version, command); result.Error != nil {
			t.Fatalf("%T has error=%v", command, result.Error)
		}
	}
	late := withWait(withLock(buildLastLeg("s", "x", 10)))
	late.Terms.Attempt, late.Terms.Hashlock = 1, getSecret("another attempt")
	return f, late
}

func TestLegIsNeverQueuedUnderAMarker(t *testing.T) {
	f, late := newMarkedFixture(t, 4)
	f.expectReserve(late, pb.LegRefused, contention, "")
	f.depositFunds("alice", 1)
	f.expectFunds("alice", 101, 0, 0)
}

func TestLegThatVersion3HasQueuedUnderAMarkerIsNotGranted(t *testing.T) {
	f, late := newMarkedFixture(t, 3)
	if result, _ := f.executeInVersion(3, late); result.Legs[0].State != pb.LegQueued {
		t.Fatalf("result={%v}, expected a queued leg as in version 3", result)
	}
	f.depositFunds("alice", 1)
	f.expectFunds("alice", 101, 0, 0)
}

// Release 0.3.0 panics at these entries, or cannot restore the state between them.
func TestVersion3AppliesAnUnresolvedLegUnderAMarker(t *testing.T) {
	for name, change := range map[string]func(leg *pb.Leg){
		"unknown obligation": func(leg *pb.Leg) { leg.Allocations[0].ObligationId = "unknown" },
		"unknown payer":      func(leg *pb.Leg) { leg.Payer = "nobody" },
	} {
		f, late := newMarkedFixture(t, 3)
		change(late.Leg)
		f.executeInVersion(3, late)
		f.restartLedger()
		f.executeInVersion(3, &pb.TransferCommand{RequestId: "e", Payer: swap.Issuer, Payee: "alice", Amount: 1})
		if status := f.getSubmission("s").Swaps[1].Legs[0].Status; status.State != pb.LegRefused {
			t.Errorf("%s: the leg has status={%v}, expected REFUSED", name, status)
		}
	}
}
