package closing

import (
	"container/heap"
	"context"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxPaymentsPerDebtor bounds a plan, in case small funds circulate among large debts. A debtor gets
	// maxPaymentsPerDebt more for each debt that it pays in full.
	maxPaymentsPerDebtor = 64
	maxPaymentsPerDebt   = 16
	// topologicalPassCount is the number of passes over all debtors after they have reached their limits.
	topologicalPassCount = 16
	// postingOrderPassCount is the number of passes over all debts at the end of a plan.
	postingOrderPassCount = 16
	// maxPaymentPlans bounds the plans for one ledger, which concurrent writes and cycles can make outdated.
	maxPaymentPlans = 4
	// paymentsPerCommand take a ledger about 10 ms.
	paymentsPerCommand = 2000
	// blockedDebtsPerCommand bounds the entries that a command has in addition to its planned payments.
	blockedDebtsPerCommand = 2000
)

// plannedPayment has the index of a debt, and of the next older one that its debtor has to pay, or noDebt.
type plannedPayment struct{ debt, precedingDebt int32 }

const noDebt = -1

// payDueDebts plans again until no debtor of a due debt has free funds. A plan's own success does not show that: a
// payment between the reads of the debts and of the accounts is deducted twice. So the last plan is followed by one
// that depends on no balance.
func (c *Closer) payDueDebts(ctx context.Context, ledger, date uint32) *pb.Error {
	getFreeAmount := func(debt *pb.Obligation, timeMS int64) (int64, bool) {
		isDue := swap.IsDueInClose(debt.DueAtMs, date, timeMS)
		if debt.HeldByDebtor || debt.HeldByCreditor {
			return 0, isDue
		}
		return debt.Amount - debt.Pending - debt.Settled, isDue
	}
	for planCount := 1; ; planCount++ {
		table, err := readOpenDebts(ctx, c.environment, ledger, getFreeAmount)
		if err != nil {
			return err
		}
		pages, err := readAccountPages(ctx, c.environment, ledger)
		if err != nil {
			return err
		}
		planner := newPaymentPlanner(table, pages)
		plan := planner.planPayments()
		// Account pages of different cursors can have a payment's debit without its credit.
		if len(plan) == 0 && pages[0].Cursor == pages[len(pages)-1].Cursor {
			return nil
		}
		if err := c.executePlan(ctx, ledger, date, planner, plan); err != nil {
			return err
		}
		if planCount == maxPaymentPlans {
			return c.executePlan(ctx, ledger, date, planner, planner.listAllPayments())
		}
	}
}

// executePlan leaves out the rest of a debtor's payments once the ledger has found an older debt of it unpaid.
func (c *Closer) executePlan(
	ctx context.Context, ledger, date uint32, planner *paymentPlanner, plan []plannedPayment,
) *pb.Error {
	isSkipped := map[string]bool{}
	for len(plan) > 0 {
		command := &pb.PayDueCommand{Date: date}
		plan = planner.fillCommand(command, plan, isSkipped)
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

// fillCommand moves the first payments of plan to command, and returns the others. A blocked debt may have been
// released since it was read, so each command lists it before its debtor's first newer debt.
func (p *paymentPlanner) fillCommand(
	command *pb.PayDueCommand, plan []plannedPayment, isSkipped map[string]bool,
) []plannedPayment {
	blockedCount, listedCounts := 0, map[uint32]int{}
	for ; len(plan) > 0 && len(command.Debts)-blockedCount < paymentsPerCommand; plan = plan[1:] {
		payment := plan[0]
		debtor, precedingID := p.debts[payment.debt].debtor, ""
		if isSkipped[p.names[debtor]] {
			continue
		}
		if payment.precedingDebt != noDebt {
			precedingID = p.debts[payment.precedingDebt].getID()
		}
		appendDebt := func(index int32) {
			id := p.debts[index].getID()
			command.Debts = append(command.Debts, &pb.UnpaidDebt{Debtor: p.names[debtor], ObligationId: id})
			command.PrecedingIds, precedingID = append(command.PrecedingIds, precedingID), id
		}
		for _, index := range p.blockedIndexes[debtor][listedCounts[debtor]:] {
			if index >= payment.debt || blockedCount == blockedDebtsPerCommand {
				break
			}
			appendDebt(index)
			listedCounts[debtor]++
			blockedCount++
		}
		appendDebt(payment.debt)
	}
	return plan
}

// paymentPlanner orders the debts of one ledger. A plan is a hint: the ledger decides each payment when it applies it.
type paymentPlanner struct {
	debts []openDebt
	names []string
	// accounts and debtIndexes are indexed like debtTable.names. Each debtor's debts are listed oldest first.
	accounts    []*pb.Account
	debtIndexes [][]int32
	// blockedIndexes has each debtor's debts of which a hold, a cycle or a suspended creditor blocks any part.
	blockedIndexes map[uint32][]int32
	// paidCounts has the number of each debtor's debts that plan pays in full.
	paidCounts []int
	plan       []plannedPayment
}

func newPaymentPlanner(table *debtTable, accountPages []*pb.LedgerQueryResult) *paymentPlanner {
	accounts, debtIndexes := make([]*pb.Account, len(table.names)), make([][]int32, len(table.names))
	for _, page := range accountPages {
		for _, account := range page.Accounts {
			if index, isParty := table.nameIndexes[account.Participant]; isParty {
				accounts[index] = account
			}
		}
	}
	blockedIndexes := map[uint32][]int32{}
	for index, debt := range table.debts {
		if debt.isHeld || debt.hasPendingPart || accounts[debt.creditor].Suspended {
			blockedIndexes[debt.debtor] = append(blockedIndexes[debt.debtor], int32(index))
		}
		if debtor := accounts[debt.debtor]; !debtor.Suspended && !debtor.SelfLocking &&
			!accounts[debt.creditor].Suspended && debt.amount > 0 {
			debtIndexes[debt.debtor] = append(debtIndexes[debt.debtor], int32(index))
		}
	}
	return &paymentPlanner{
		debts: table.debts, names: table.names, accounts: accounts, debtIndexes: debtIndexes,
		blockedIndexes: blockedIndexes, paidCounts: make([]int, len(accounts)),
	}
}

// sortParties returns the parties in reverse postorder: a debtor precedes its creditor unless both are on a cycle.
func (p *paymentPlanner) sortParties() (parties []uint32) {
	isVisited := make([]bool, len(p.accounts))
	var visitParty func(party uint32)
	visitParty = func(party uint32) {
		if isVisited[party] {
			return
		}
		isVisited[party] = true
		for _, index := range p.debtIndexes[party] {
			visitParty(p.debts[index].creditor)
		}
		parties = append(parties, party)
	}
	for party := range p.accounts {
		visitParty(uint32(party))
	}
	slices.Reverse(parties)
	return parties
}

// planPayments lists the debts to pay, each debtor's oldest first, and again where a receipt funds more of one.
// It modifies the debts' amounts and the accounts' balances.
func (p *paymentPlanner) planPayments() []plannedPayment {
	var queue debtorQueue
	paymentCounts := make([]int, len(p.accounts))
	spendFunds := func(debtor uint32) {
		for p.canPay(debtor) && paymentCounts[debtor] < maxPaymentsPerDebtor+maxPaymentsPerDebt*p.paidCounts[debtor] {
			paymentCounts[debtor]++
			creditor := p.payOldestDebt(debtor)
			heap.Push(&queue, fundedDebtor{creditor, p.getFreeFunds(creditor)})
		}
	}
	parties := p.sortParties()
	for _, debtor := range parties {
		spendFunds(debtor)
	}
	// The largest funds move first, so they merge with the other funds on their cycle.
	for len(queue) > 0 {
		if next := heap.Pop(&queue).(fundedDebtor); next.freeFunds == p.getFreeFunds(next.debtor) {
			spendFunds(next.debtor)
		}
	}
	p.payInTopologicalOrder(parties)
	p.payInPostingOrder()
	return p.plan
}

// payInTopologicalOrder ignores the debtors' limits. It merges the funds on parallel paths of a cycle, which remain
// queued while larger funds circulate. parties is the result of sortParties.
func (p *paymentPlanner) payInTopologicalOrder(parties []uint32) {
	for range topologicalPassCount {
		for _, debtor := range parties {
			for p.canPay(debtor) {
				p.payOldestDebt(debtor)
			}
		}
	}
}

// payInPostingOrder ignores the debtors' limits. An earlier payment never reduces what a pass has paid in total, so
// any plan pays at least as much of each debt as postingOrderPassCount passes alone.
func (p *paymentPlanner) payInPostingOrder() {
	for range postingOrderPassCount {
		for index := range p.debts {
			debtor := p.debts[index].debtor
			if p.canPay(debtor) && p.debtIndexes[debtor][p.paidCounts[debtor]] == int32(index) {
				p.payOldestDebt(debtor)
			}
		}
	}
}

func (p *paymentPlanner) getFreeFunds(party uint32) int64 {
	return p.accounts[party].Balance - p.accounts[party].Reserved
}

func (p *paymentPlanner) canPay(debtor uint32) bool {
	return p.paidCounts[debtor] < len(p.debtIndexes[debtor]) && p.getFreeFunds(debtor) > 0
}

// payOldestDebt appends one payment to the plan. It requires canPay(debtor).
func (p *paymentPlanner) payOldestDebt(debtor uint32) (creditor uint32) {
	payment := newPlannedPayment(p.debtIndexes[debtor], p.paidCounts[debtor])
	p.plan = append(p.plan, payment)
	debt := &p.debts[payment.debt]
	amount := min(debt.amount, p.getFreeFunds(debtor))
	debt.amount -= amount
	p.accounts[debtor].Balance -= amount
	p.accounts[debt.creditor].Balance += amount
	if debt.amount == 0 {
		p.paidCounts[debtor]++
	}
	return debt.creditor
}

// listAllPayments lists every debt once. That spends all funds that reach no cycle of debts, whatever the balances are.
func (p *paymentPlanner) listAllPayments() (plan []plannedPayment) {
	for _, debtor := range p.sortParties() {
		for position := range p.debtIndexes[debtor] {
			plan = append(plan, newPlannedPayment(p.debtIndexes[debtor], position))
		}
	}
	return plan
}

func newPlannedPayment(debtIndexes []int32, position int) plannedPayment {
	if position == 0 {
		return plannedPayment{debtIndexes[0], noDebt}
	}
	return plannedPayment{debtIndexes[position], debtIndexes[position-1]}
}
