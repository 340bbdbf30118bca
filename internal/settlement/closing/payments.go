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

func (c *Closer) readOpenState(ctx context.Context, ledger uint32) (*pb.LedgerQueryResult, *pb.Error) {
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_OpenState{OpenState: &pb.OpenStateQuery{}}}
	return c.environment.QueryLedger(ctx, ledger, query)
}

// plannedPayment names a debt, and the next older one that its debtor has to pay, if there is one.
type plannedPayment struct{ debtor, id, precedingID string }

func (c *Closer) payDueDebts(ctx context.Context, ledger, date uint32) *pb.Error {
	for range maxPaymentPlans {
		state, err := c.readOpenState(ctx, ledger)
		if err != nil {
			return err
		}
		if isOutdated, err := c.executePlan(ctx, ledger, date, planPayments(state, date)); !isOutdated {
			return err
		}
	}
	return nil
}

// executePlan leaves out the rest of a debtor's payments once the ledger has found an older debt of it unpaid.
func (c *Closer) executePlan(
	ctx context.Context, ledger, date uint32, plan []plannedPayment,
) (isOutdated bool, err *pb.Error) {
	isSkipped := map[string]bool{}
	for payments := range slices.Chunk(plan, paymentsPerCommand) {
		command := &pb.PayDueCommand{Date: date}
		for _, payment := range payments {
			if !isSkipped[payment.debtor] {
				command.Debts = append(command.Debts, &pb.UnpaidDebt{Debtor: payment.debtor, ObligationId: payment.id})
				command.PrecedingIds = append(command.PrecedingIds, payment.precedingID)
			}
		}
		kind := &pb.DayCommand_PayDue{PayDue: command}
		result, err := c.environment.ExecuteOnLedger(ctx, ledger, pb.NewDayCommand(&pb.DayCommand{Kind: kind}))
		if err != nil {
			return false, err
		}
		for _, debtor := range result.Day.GetSkippedDebtors() {
			isSkipped[debtor] = true
		}
	}
	return len(isSkipped) > 0, nil
}

// planPayments lists the debts of date to pay, each debtor's oldest first, and again where a receipt funds more of one.
// It modifies state. The plan is a hint: the ledger decides each payment when it applies it.
func planPayments(state *pb.LedgerQueryResult, date uint32) (plan []plannedPayment) {
	accounts := make(map[string]*pb.Account, len(state.Accounts))
	for _, account := range state.Accounts {
		accounts[account.Participant] = account
	}
	debts := slices.DeleteFunc(state.Obligations, func(debt *pb.Obligation) bool {
		debtor := accounts[debt.Debtor]
		return debt.HeldByDebtor || debt.HeldByCreditor || !swap.IsDueInClose(debt.DueAtMs, date, state.TimeMs) ||
			debtor.Suspended || debtor.SelfLocking || accounts[debt.Creditor].Suspended
	})
	lastPaidIDs := map[string]string{}
	for range maxPaymentPasses {
		previousCount, hasUnpaidDebt := len(plan), map[string]bool{}
		for _, debt := range debts {
			debtor, freeAmount := accounts[debt.Debtor], debt.Amount-debt.Pending-debt.Settled
			if freeAmount == 0 || hasUnpaidDebt[debt.Debtor] {
				continue
			}
			amount := min(freeAmount, debtor.Balance-debtor.Reserved)
			if amount > 0 {
				debt.Settled += amount
				debtor.Balance -= amount
				accounts[debt.Creditor].Balance += amount
				plan = append(plan, plannedPayment{debt.Debtor, debt.Id, lastPaidIDs[debt.Debtor]})
			}
			if amount == freeAmount {
				lastPaidIDs[debt.Debtor] = debt.Id
			} else {
				hasUnpaidDebt[debt.Debtor] = true
			}
		}
		if len(plan) == previousCount {
			break
		}
	}
	return plan
}
