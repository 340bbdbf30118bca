package sim

import (
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

// intradayActions adds changing settings, urgent debts with deadlines, and confirmations that race with amendments. The
// audit checks each intraday payment against its debtor's settings, each leg against its payer's reserve, and each
// change of a debt against its confirmation.
type intradayActions struct{ *workload }

func TestIntradayPaymentsUnderFaults(t *testing.T) {
	longtest.SkipIfShort(t)
	runScriptSeeds(t, runIntradayPaymentsUnderFaults, "intraday payments", "intraday set-offs", "missed deadlines",
		"confirmations of changed terms", "changes refused for a confirmation", "snapshots installed")
}

func runIntradayPaymentsUnderFaults(w *world) {
	w.scheduleEvent(0, func() {
		actions := intradayActions{w.workload}
		for range 10 + w.random.IntN(20) {
			actions.runAfter(w.drawDuration(0, loadDuration), actions.changeSettings)
			actions.runAfter(w.drawDuration(time.Second, loadDuration-2*time.Second), actions.postDebtWithDeadline)
		}
	})
	w.runRandomFaults()
}

func (a intradayActions) changeSettings() {
	w := a.world
	change := &pb.UpdateSettingsCommand{
		RequestId: a.newID(), Participant: drawElement(w, a.participants),
		Settings: &pb.AccountSettings{IntradayPayments: new(w.drawPercent(75)), CashReserve: new(w.random.Int64N(2 * maxDebt))},
	}
	a.writeCommand(a.drawLedger(), &pb.LedgerCommand{Kind: &pb.LedgerCommand_UpdateSettings{UpdateSettings: change}}, func(rejection *pb.Error) {
		if rejection != nil {
			w.failRun("S7", "the change of settings {%v} is rejected: %v", change, rejection)
		}
	})
}

func (a intradayActions) postDebtWithDeadline() {
	w, ledger, parties := a.world, a.drawLedger(), a.drawParticipants(2)
	post := &pb.PostCommand{
		Debtor: parties[0], Id: a.newID(), Creditor: parties[1], Amount: 1 + w.random.Int64N(3*maxDebt), Urgent: w.drawPercent(50),
		DeadlineMs: (w.getWallTime() + w.drawDuration(0, time.Second)).Milliseconds(),
	}
	a.writeCommand(ledger, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: post}}, func(rejection *pb.Error) {
		if rejection != nil {
			w.failRun("S7", "ledger=%d rejects the new obligation id=%s: %v", ledger, post.Id, rejection)
		}
		w.auditor.ObservePost(ledger, post.Debtor, post.Id, post.Creditor, post.Amount)
		a.runAfter(w.drawDuration(0, 2*time.Second), func() { a.confirmDebt(ledger, post) })
		if w.drawPercent(30) {
			a.runAfter(w.drawDuration(0, 2*time.Second), func() { a.changeDebt(ledger, post.Debtor, post.Id) })
		}
	})
}

// confirmDebt then requires that the debtor cannot lower the debt.
func (a intradayActions) confirmDebt(ledger uint32, debt *pb.PostCommand) {
	w := a.world
	confirmation := &pb.ConfirmObligationCommand{
		RequestId: a.newID(), Debtor: debt.Debtor, Id: debt.Id, Creditor: debt.Creditor, Amount: debt.Amount, MinAmount: debt.Amount,
	}
	command := &pb.LedgerCommand{Kind: &pb.LedgerCommand_ConfirmObligation{ConfirmObligation: confirmation}}
	a.writeCommand(ledger, command, func(rejection *pb.Error) {
		if rejection.GetCode() == pb.ErrorCode_ERROR_CODE_TERMS_MISMATCH {
			w.statistics["confirmations of changed terms"]++
		}
		if rejection != nil {
			return
		}
		amendment := &pb.AmendCommand{RequestId: a.newID(), Debtor: debt.Debtor, Id: debt.Id, Amount: debt.Amount - 1}
		a.writeCommand(ledger, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Amend{Amend: amendment}}, func(rejection *pb.Error) {
			if rejection == nil {
				w.failRun("S7", "ledger=%d lowers the confirmed obligation id=%s", ledger, debt.Id)
			} else if rejection.Code == pb.ErrorCode_ERROR_CODE_CONFIRMED {
				w.statistics["changes refused for a confirmation"]++
			}
		})
	})
}
