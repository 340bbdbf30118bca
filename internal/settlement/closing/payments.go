package closing

import (
	"context"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxPaymentPasses bounds the payments with which a little cash could circle among large debts.
	maxPaymentPasses = 16
	// maxPaymentPlans bounds the plans for one ledger, which concurrent writes and cycles can make outdated.
	maxPaymentPlans = 4
	// paymentsPerCommand take a ledger about 10 ms.
	paymentsPerCommand = 2000
)

// plannedPayment has the index of a debt, and of the next older one that its debtor has to pay, or noDebt.
type plannedPayment struct{ debt, precedingDebt int32 }

const noDebt = -1

// payDueDebts plans again until no debtor of a due debt has free funds. A plan's own success does not show that: a
// payment between the reads of the debts and of the accounts is deducted twice.
func (c *Closer) payDueDebts(ctx context.Context, ledger, date uint32) *pb.Error {
	getFreeAmount := func(debt *pb.Obligation, timeMS int64) (int64, bool) {
		return debt.Amount - debt.Pending - debt.Settled,
			!debt.HeldByDebtor && !debt.HeldByCreditor && swap.IsDueInClose(debt.DueAtMs, date, timeMS)
	}
	for range maxPaymentPlans {
		table, err := readOpenDebts(ctx, c.environment, ledger, getFreeAmount)
		if err != nil {
			return err
		}
		pages, err := readAccountPages(ctx, c.environment, ledger)
		if err != nil {
			return err
		}
		plan := planPayments(table, pages)
		// Account pages of different cursors can have a payment's debit without its credit.
		if len(plan) == 0 && pages[0].Cursor == pages[len(pages)-1].Cursor {
			return nil
		}
		if err := c.executePlan(ctx, ledger, date, table, plan); err != nil {
			return err
		}
	}
	return nil
}

// executePlan leaves out the rest of a debtor's payments once the ledger has found an older debt of it unpaid.
func (c *Closer) executePlan(
	ctx context.Context, ledger, date uint32, table *debtTable, plan []plannedPayment,
) *pb.Error {
	isSkipped := map[string]bool{}
	for payments := range slices.Chunk(plan, paymentsPerCommand) {
		command := &pb.PayDueCommand{Date: date}
		for _, payment := range payments {
			debt, precedingID := &table.debts[payment.debt], ""
			if payment.precedingDebt != noDebt {
				precedingID = table.debts[payment.precedingDebt].getID()
			}
			if debtor := table.names[debt.debtor]; !isSkipped[debtor] {
				command.Debts = append(command.Debts, &pb.UnpaidDebt{Debtor: debtor, ObligationId: debt.getID()})
				command.PrecedingIds = append(command.PrecedingIds, precedingID)
			}
		}
		kind := &pb.DayCommand_PayDue{PayDue: command}
		result, err := c.environment.ExecuteOnLedger(ctx, ledger, pb.NewDayCommand(&pb.DayCommand{Kind: kind}))
		if err != nil {
			return err
		}
		for _, debtor := range result.Day.GetSkippedDebtors() {
			isSkipped[debtor] = true
		}
	}
	return nil
}

// planPayments lists the debts to pay, each debtor's oldest first, and again where a receipt funds more of one.
// It modifies table and accountPages. The plan is a hint: the ledger decides each payment when it applies it.
func planPayments(table *debtTable, accountPages []*pb.LedgerQueryResult) (plan []plannedPayment) {
	accounts := make([]*pb.Account, len(table.names))
	for _, page := range accountPages {
		for _, account := range page.Accounts {
			if index, isParty := table.nameIndexes[account.Participant]; isParty {
				accounts[index] = account
			}
		}
	}
	table.debts = slices.DeleteFunc(table.debts, func(debt openDebt) bool {
		return accounts[debt.debtor].Suspended || accounts[debt.debtor].SelfLocking || accounts[debt.creditor].Suspended
	})
	lastPaidDebts := slices.Repeat([]int32{noDebt}, len(accounts))
	for range maxPaymentPasses {
		previousCount, hasUnpaidDebt := len(plan), make([]bool, len(accounts))
		for index := range table.debts {
			debt := &table.debts[index]
			if debt.amount == 0 || hasUnpaidDebt[debt.debtor] {
				continue
			}
			debtor := accounts[debt.debtor]
			if amount := min(debt.amount, debtor.Balance-debtor.Reserved); amount > 0 {
				debt.amount -= amount
				debtor.Balance -= amount
				accounts[debt.creditor].Balance += amount
				plan = append(plan, plannedPayment{int32(index), lastPaidDebts[debt.debtor]})
			}
			if debt.amount == 0 {
				lastPaidDebts[debt.debtor] = int32(index)
			} else {
				hasUnpaidDebt[debt.debtor] = true
			}
		}
		if len(plan) == previousCount {
			break
		}
	}
	return plan
}
