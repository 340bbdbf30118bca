package closing

import (
	"context"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxPaymentPasses bounds the payments with which a little cash could circle among large debts.
	maxPaymentPasses = 16
	// paymentsPerCommand take a ledger about 10 ms.
	paymentsPerCommand = 2000
)

func (c *Closer) readOpenState(ctx context.Context, ledger uint32) (*pb.LedgerQueryResult, *pb.Error) {
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_OpenState{OpenState: &pb.OpenStateQuery{}}}
	return c.environment.QueryLedger(ctx, ledger, query)
}

func (c *Closer) payDueDebts(ctx context.Context, ledger, date uint32) *pb.Error {
	state, err := c.readOpenState(ctx, ledger)
	if err != nil {
		return err
	}
	for debts := range slices.Chunk(planPayments(state), paymentsPerCommand) {
		command := &pb.DayCommand{Kind: &pb.DayCommand_PayDue{PayDue: &pb.PayDueCommand{Date: date, Debts: debts}}}
		if _, err := c.environment.ExecuteOnLedger(ctx, ledger, pb.NewDayCommand(command)); err != nil {
			return err
		}
	}
	return nil
}

// planPayments lists the debts to pay, oldest first, and again where a receipt funds more of one.
// It modifies state. The plan is a hint: the ledger decides each payment when it applies it.
func planPayments(state *pb.LedgerQueryResult) (plan []*pb.UnpaidDebt) {
	accounts := make(map[string]*pb.Account, len(state.Accounts))
	for _, account := range state.Accounts {
		accounts[account.Participant] = account
	}
	debts := slices.DeleteFunc(state.Obligations, func(debt *pb.Obligation) bool {
		debtor := accounts[debt.Debtor]
		return debt.HeldByDebtor || debt.HeldByCreditor || debt.DueAtMs > state.TimeMs ||
			debtor.Suspended || debtor.SelfLocking || accounts[debt.Creditor].Suspended
	})
	for range maxPaymentPasses {
		previousCount := len(plan)
		for _, debt := range debts {
			debtor := accounts[debt.Debtor]
			if amount := min(debt.Amount-debt.Pending-debt.Settled, debtor.Balance-debtor.Reserved); amount > 0 {
				debt.Settled += amount
				debtor.Balance -= amount
				accounts[debt.Creditor].Balance += amount
				plan = append(plan, &pb.UnpaidDebt{Debtor: debt.Debtor, ObligationId: debt.Id})
			}
		}
		if len(plan) == previousCount {
			break
		}
	}
	return plan
}
