package ledger_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// expectPairLegPays requires that a set-off of 1 from carol to bob takes the obligation with expectedID.
func (f *fixture) expectPairLegPays(expectedID string) {
	f.t.Helper()
	reserve := buildReserve(buildTerms(f.newRequestID(), 1, 1, 1), 0, "carol", "bob", "")
	reserve.Leg.Allocations, reserve.Leg.SetOff = nil, true
	f.requireAccepted(reserve)
	if debt := f.getObligation("carol", expectedID); debt.Pending != 1 {
		f.t.Fatalf("version=%d leaves debt={%v}, expected pending=1", f.version, debt)
	}
	f.requireAccepted(buildCancel(reserve))
}

func TestPairLegPaysUrgentDebtFirst(t *testing.T) {
	t.Parallel()
	f := newFundedFixtureInVersion(t, machine.VersionUrgentFirst-1)
	// The routine debts fill the pair's window.
	for index := range swap.MaxPairAllocations {
		f.postDebt("carol", fmt.Sprint(index), "bob", 10)
	}
	f.requireAccepted(&pb.PostCommand{Debtor: "carol", Id: "earlier", Creditor: "bob", Amount: 1, Urgent: true})
	f.expectPairLegPays("0")
	f.restartLedger()
	f.expectPairLegPays("0")
	f.version = machine.VersionUrgentFirst
	f.requireAccepted(&pb.PostCommand{Debtor: "carol", Id: "later", Creditor: "bob", Amount: 1, Urgent: true})
	f.expectPairLegPays("earlier")
	f.restartLedger()
	f.expectPairLegPays("earlier")
	f.requireAccepted(&pb.CancelObligationCommand{RequestId: "cancel", Debtor: "carol", Id: "earlier"})
	f.expectPairLegPays("later")
}

func TestQueuedLegLeavesReleasedFundsToUrgentDebt(t *testing.T) {
	t.Parallel()
	for version, expected := range map[uint8]int64{machine.VersionUrgentFirst - 1: 0, machine.VersionUrgentFirst: 100} {
		f := newFundedFixtureInVersion(t, version)
		first := buildLastLeg("first", "x", 100)
		f.requireAccepted(first)
		f.requireAccepted(withWait(buildLastLeg("queued", "y", 100)))
		f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "margin", Creditor: "carol", Amount: 100, Urgent: true})
		f.requireAccepted(buildCancel(first))
		f.expectSettled("alice", "margin", expected)
	}
}

func TestValueDateReleasesUrgentDebtsFirst(t *testing.T) {
	t.Parallel()
	const valueDate = presentDate + 1
	for version, expected := range map[uint8]int64{machine.VersionUrgentFirst - 1: 0, machine.VersionUrgentFirst: 10} {
		f := newFundedFixtureInVersion(t, version)
		f.advanceTo(presentMS)
		f.depositFunds("carol", 10)
		f.updateSettings("carol", true, 0)
		post := func(id string, isUrgent bool) {
			f.requireAccepted(&pb.PostCommand{Debtor: "carol", Id: id, Creditor: "bob", Amount: 10, ValueDate: valueDate, Urgent: isUrgent})
		}
		post("invoice", false)
		f.postDated(5000, valueDate)
		post("cancelled", true)
		post("margin", true)
		f.requireAccepted(&pb.CancelObligationCommand{RequestId: "cancel", Debtor: "carol", Id: "cancelled"})
		f.advanceTo(valueDate*swap.DayMS - 1)
		f.expectDeferredCount(5002)
		f.expectSettled("carol", "margin", 0)
		for f.ledger.GetStatus().DeferredObligationCount > 0 {
			f.advanceTo(f.timeMS + 50)
			f.restartLedger()
		}
		f.expectSettled("carol", "margin", expected)
		f.expectSettled("carol", "invoice", 10-expected)
	}
}

func TestKnownIssueValueDateDuringTheUpgradesScanReleasesTheOldestUrgentDebtFirst(t *testing.T) {
	t.Parallel()
	const valueDate = presentDate + 1
	f := newFundedFixtureInVersion(t, machine.VersionUrgentFirst-1)
	f.advanceTo(presentMS)
	f.depositFunds("carol", 10)
	f.updateSettings("carol", true, 0)
	for _, id := range []string{"older", "younger"} {
		posts := []any{&pb.PostCommand{Debtor: "carol", Id: id, Creditor: "bob", Amount: 10, ValueDate: valueDate, Urgent: true}}
		for index := range 60_000 {
			posts = append(posts, &pb.PostCommand{Debtor: "dave", Id: fmt.Sprint(id, index), Creditor: "bob", Amount: 1, ValueDate: valueDate})
		}
		f.applyEntry(buildRequest(posts))
	}
	f.advanceTo(valueDate*swap.DayMS - 400)
	f.version = machine.VersionUrgentFirst
	for f.ledger.GetStatus().DeferredObligationCount > 0 {
		f.advanceTo(f.timeMS + 200)
	}
	var err error
	if debt := f.getObligation("carol", "older"); debt.GetSettled() == 0 {
		err = fmt.Errorf("obligation={%v}, expected a paid one", debt)
	}
	knownissue.ExpectFailure(t, "expected a paid one", err)
}

func TestUpgradeRanksTheUrgentDebtsThatAreDeferred(t *testing.T) {
	t.Parallel()
	const valueDate, routineCount = presentDate + 1, 30_000
	// The upgrade comes long before the release, just before it, or during it.
	for _, leadMS := range []int64{60_000, 1, -100} {
		f := newFundedFixtureInVersion(t, machine.VersionUrgentFirst-1)
		f.advanceTo(presentMS)
		f.depositFunds("carol", 20)
		f.updateSettings("carol", true, 0)
		post := func(id string, date uint32, isUrgent bool) {
			f.requireAccepted(&pb.PostCommand{Debtor: "carol", Id: id, Creditor: "bob", Amount: 10, ValueDate: date, Urgent: isUrgent})
		}
		f.postDated(routineCount/6, valueDate)
		post("invoice", valueDate, false)
		var posts []any
		for index := range routineCount {
			posts = append(posts, &pb.PostCommand{Debtor: "dave", Id: fmt.Sprint(index), Creditor: "bob", Amount: 1, ValueDate: valueDate})
		}
		f.applyEntry(buildRequest(posts))
		post("margin", valueDate, true)
		post("second margin", valueDate, true)
		post("later margin", valueDate+1, true)
		f.advanceTo(valueDate*swap.DayMS - leadMS)
		f.version = machine.VersionUrgentFirst
		for range 40 {
			f.advanceTo(f.timeMS + 50)
			f.restartLedger()
		}
		for f.timeMS = max(f.timeMS, valueDate*swap.DayMS); f.ledger.GetStatus().DeferredObligationCount > 1; {
			f.advanceTo(f.timeMS + 200)
		}
		for id, expected := range map[string]int64{"margin": 10, "second margin": 10, "invoice": 0, "later margin": 0} {
			f.expectSettled("carol", id, expected)
		}
		if count := f.ledger.GetStatus().OpenObligationCount; count != routineCount*7/6+4 {
			t.Errorf("lead_ms=%d leaves open_obligation_count=%d, expected %d", leadMS, count, routineCount*7/6+4)
		}
	}
}

func TestLatePaymentRecordsMissedDeadlineBehindBacklog(t *testing.T) {
	t.Parallel()
	const deadlineMS, backlogCount = presentMS + 1000, 20_000
	for _, version := range []uint8{machine.VersionDeadlineBeforeChange - 1, machine.VersionDeadlineBeforeChange} {
		f := newFundedFixtureInVersion(t, version)
		f.advanceTo(presentMS)
		var posts []any
		for index := range backlogCount {
			posts = append(posts, &pb.PostCommand{Debtor: "dave", Id: fmt.Sprint(index), Creditor: "bob", Amount: 1, DeadlineMs: deadlineMS})
		}
		lateDebtors := map[string]string{"paid": "alice", "cancelled": "alice", "claimed": "alice", "intraday": "carol"}
		for id, debtor := range lateDebtors {
			posts = append(posts, &pb.PostCommand{Debtor: debtor, Id: id, Creditor: "bob", Amount: 1, DeadlineMs: deadlineMS})
		}
		f.applyEntry(buildRequest(posts))
		f.updateSettings("carol", true, 0)
		reserve := withLock(buildLastLeg("cycle", "claimed", 1))
		reserve.Terms.FirstTimeoutMs, reserve.Terms.LeaseUntilMs = presentMS+30_000, presentMS+30_000
		f.requireAccepted(reserve)
		f.timeMS = deadlineMS + 1
		f.applyEntry(buildRequest([]any{
			&pb.PayObligationCommand{RequestId: "pay", Debtor: "alice", Id: "paid"},
			&pb.CancelObligationCommand{RequestId: "cancel", Debtor: "alice", Id: "cancelled"},
			&pb.TransferCommand{RequestId: "deposit", Payer: swap.Issuer, Payee: "carol", Amount: 1},
			buildClaim("cycle"),
		}))
		for id, debtor := range lateDebtors {
			debt, expected := f.getObligation(debtor, id), version == machine.VersionDeadlineBeforeChange
			if debt.State == pb.ObligationState_OBLIGATION_STATE_OPEN || debt.DeadlineMissed != expected {
				t.Errorf("version=%d gives debt={%v}, expected a closed one with deadline_missed=%t", version, debt, expected)
			}
		}
	}
}
