package ledger

import (
	"fmt"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// payDueObligations pays each debt as far as its debtor's free funds reach.
func (l *Ledger) payDueObligations(command *pb.PayDueCommand) *pb.LedgerResult {
	// From version 4 on, a restored ledger is skipped like any other that only an operator resumes.
	if l.paymentsSuspended && l.version < 4 || l.isPausedOnlyByBackup() {
		return newRejection(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"ledger=%d is paused by a backup or a restore", l.config.ID)
	}
	result := &pb.DayResult{}
	if day := l.days.FindDay(command.Date); day.GetPhase() != pb.DayBegun || !day.PayDue || l.paused {
		return &pb.LedgerResult{Day: result}
	}
	if l.version >= 4 {
		defer l.setActor(l.actor)
		l.setActor(wire.NewActor(pb.ActorRole_ACTOR_ROLE_OPERATOR, swap.CloseOperator, ""))
	}
	isSkipped := map[string]bool{}
	for index, debt := range command.Debts {
		if isSkipped[debt.Debtor] {
			continue
		}
		if l.version >= 4 && index < len(command.PrecedingIds) &&
			l.findDueObligation(debt.Debtor, command.PrecedingIds[index], command.Date) != nil {
			isSkipped[debt.Debtor], result.SkippedDebtors = true, append(result.SkippedDebtors, debt.Debtor)
			continue
		}
		target := l.findDueObligation(debt.Debtor, debt.ObligationId, command.Date)
		if target == nil {
			continue
		}
		debtor := l.accounts.records.Get(target.debtor)
		amount := min(target.getFreeAmount(), debtor.balance-debtor.reserved)
		if amount <= 0 {
			continue
		}
		// An ordinary payment has an ID and a stored request, so a restore can repeat it.
		payment := &pb.PayObligationCommand{
			RequestId: l.choosePaymentID(debt.Debtor, target),
			Debtor:    debt.Debtor, Id: debt.ObligationId, Amount: amount, Operator: swap.CloseOperator,
		}
		kind := &pb.LedgerCommand_PayObligation{PayObligation: payment}
		if l.applyCommand(machine.RoleGateway, &pb.LedgerCommand{Kind: kind}).Error == nil {
			result.PaidCount++
		}
	}
	return &pb.LedgerResult{Day: result}
}

// findDueObligation returns nil unless the close of date may pay a part of the obligation. It pays what a cycle could
// have taken: nothing that is held or not yet due, and nothing for a suspended party or a debtor without a mandate.
func (l *Ledger) findDueObligation(debtorName, id string, date uint32) *obligation {
	found, target := l.findChangeable(debtorName, id)
	if target == nil || target.getNettableAmount() == 0 ||
		l.version >= 4 && !swap.IsDueInClose(target.getAttributes(found.getText()).DueAtMS, date, l.timeMS) {
		return nil
	}
	debtor := l.accounts.records.Get(target.debtor)
	if debtor.suspended || debtor.selfLocking || l.accounts.records.Get(target.creditor).suspended {
		return nil
	}
	return target
}

// choosePaymentID returns a request ID in the scope of debtor. From version 4 on, it is one that debtor has not used.
func (l *Ledger) choosePaymentID(debtor string, target *obligation) string {
	firstID := fmt.Sprintf("close-%d-%d-%d-%d", l.config.ID, l.cursor, target.sequence, target.settled)
	id := firstID
	for suffix := 1; l.version >= 4; suffix++ {
		if _, isUsed := l.history.GetID(machine.NewIDKey(idRequest, debtor, id)); !isUsed {
			break
		}
		id = fmt.Sprintf("%s-%d", firstID, suffix)
	}
	return id
}
