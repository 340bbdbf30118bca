package sim

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

// debtActions adds rings whose debts are paid directly, held or not yet due. The audit checks that each acknowledged
// payment moves its funds once and lowers its debt, and that no leg takes a debt that is held or not due.
type debtActions struct {
	*workload
	// postponements holds the statistic for a cycle that takes a debt, by the debt's ID.
	postponements map[string]string
}

func TestDebtActionsUnderFaults(t *testing.T) {
	longtest.SkipIfShort(t)
	runScriptSeeds(t, runDebtActionsUnderFaults, "direct payments", "payments refused for a cycle's part", "holds",
		"legs of a released debt", "legs of a debt that has become due", "snapshots installed")
}

func runDebtActionsUnderFaults(w *world) {
	w.scheduleEvent(0, func() {
		actions, runAgents := &debtActions{w.workload, map[string]string{}}, w.onLegEvent
		w.onLegEvent = func(ledger uint32, event *pb.LegEvent) {
			runAgents(ledger, event)
			actions.countClaim(event)
		}
		for range 10 + w.random.IntN(20) {
			actions.runAfter(w.drawDuration(time.Second, loadDuration-2*time.Second), actions.postRing)
		}
	})
	w.runRandomFaults()
}

func (a *debtActions) countClaim(event *pb.LegEvent) {
	for _, allocation := range event.Leg.Allocations {
		if name := a.postponements[allocation.ObligationId]; name != "" && event.Status.State == pb.LegClaimed {
			a.world.statistics[name]++
		}
	}
}

// postRing submits its cycle whether or not the debts are still eligible.
func (a *debtActions) postRing() {
	w := a.world
	payers := a.drawParticipants(swap.MinHops + w.random.IntN(2))
	submission := &pb.CycleSubmission{SubmissionId: a.newID(), Amount: 1 + w.random.Int64N(maxDebt)}
	for index, payer := range payers {
		leg := &pb.Leg{
			Ledger: a.drawLedger(), Payer: payer, Payee: payers[(index+1)%len(payers)],
			Allocations: []*pb.Allocation{{ObligationId: a.newID(), Amount: submission.Amount}},
		}
		submission.Legs = append(submission.Legs, leg)
		a.postDebt(leg)
	}
	a.runAfter(w.drawDuration(0, 2*time.Second), func() { a.submitCycle(submission) })
}

func (a *debtActions) postDebt(leg *pb.Leg) {
	w, debt := a.world, leg.Allocations[0]
	post := &pb.PostCommand{Debtor: leg.Payer, Id: debt.ObligationId, Creditor: leg.Payee, Amount: debt.Amount}
	if w.drawPercent(25) {
		post.DueAtMs = (w.getWallTime() + w.drawDuration(2*time.Second, 5*time.Second)).Milliseconds()
		post.ValueDate = uint32(post.DueAtMs / swap.DayMS)
		a.postponements[post.Id] = "legs of a debt that has become due"
	}
	a.writeCommand(leg.Ledger, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: post}}, func(rejection *pb.Error) {
		if rejection != nil {
			w.failRun("S7", "ledger=%d rejects the new obligation id=%s: %v", leg.Ledger, post.Id, rejection)
		}
		w.auditor.ObservePost(leg.Ledger, post.Debtor, post.Id, post.Creditor, post.Amount)
		if w.drawPercent(40) {
			a.runAfter(w.drawDuration(0, 2*time.Second), func() { a.payDebt(leg.Ledger, post) })
		}
		if w.drawPercent(25) {
			a.changeHold(leg.Ledger, post, drawElement(w, []string{post.Debtor, post.Creditor}), true)
		}
	})
}

func (a *debtActions) payDebt(ledger uint32, debt *pb.PostCommand) {
	w, requestID, amount := a.world, a.newID(), 1+a.world.random.Int64N(debt.Amount)
	newCommand := func(amount int64) *pb.LedgerCommand {
		payment := &pb.PayObligationCommand{RequestId: requestID, Debtor: debt.Debtor, Id: debt.Id, Amount: amount}
		return &pb.LedgerCommand{Kind: &pb.LedgerCommand_PayObligation{PayObligation: payment}}
	}
	a.writeCommand(ledger, newCommand(amount), func(rejection *pb.Error) {
		if rejection.GetCode() == pb.ErrorCode_ERROR_CODE_AMOUNT_COMMITTED {
			w.statistics["payments refused for a cycle's part"]++
		}
		if rejection != nil {
			return
		}
		w.statistics["direct payments"]++
		w.auditor.ObserveTransfer(ledger, requestID, debt.Debtor, debt.Creditor, amount)
		a.reuseID(ledger, newCommand(amount+1))
		a.writeCommand(ledger, newCommand(amount), func(rejection *pb.Error) {
			if rejection != nil {
				w.failRun("S7", "ledger=%d rejects the repetition of request_id=%s: %v", ledger, requestID, rejection)
			}
		})
	})
}

// changeHold releases most holds again.
func (a *debtActions) changeHold(ledger uint32, debt *pb.PostCommand, party string, isHeld bool) {
	w := a.world
	hold := &pb.HoldObligationCommand{
		RequestId: a.newID(), Debtor: debt.Debtor, Id: debt.Id, Party: party, Held: isHeld,
	}
	command := &pb.LedgerCommand{Kind: &pb.LedgerCommand_HoldObligation{HoldObligation: hold}}
	a.writeCommand(ledger, command, func(rejection *pb.Error) {
		switch {
		case rejection != nil:
		case !isHeld:
			a.postponements[debt.Id] = "legs of a released debt"
		default:
			w.statistics["holds"]++
			if w.drawPercent(80) {
				a.runAfter(w.drawDuration(0, 2*time.Second), func() { a.changeHold(ledger, debt, party, false) })
			}
		}
	})
}
