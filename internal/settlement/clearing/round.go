package clearing

import "slices"

const (
	// stepsPerDebt steps along a path take about as long as the caller needs to apply one payment.
	stepsPerDebt = 256
	// stepsPerRead is the cost of reading one account and its oldest debt from the Book.
	stepsPerRead = 64
	// maxSourceCount pending accounts start one pass. With more, a round would read many that it cannot pay for.
	maxSourceCount = 1024
	// notOnPath is the pathIndex of a party that round.path lacks.
	notOnPath = -1
)

// party is an account as it is after the round's payments so far.
type party struct {
	// current is the oldest debt that is not paid in full, or nil.
	current *flow
	funds   int64
	account int32
	// sortedPass is the last pass that has added the party to round.sorted.
	sortedPass int32
	pathIndex  int32
	// cashFlows has the debts of which the party has paid a part in cash, oldest first. sortCashFlows has finished
	// the first sortedFlowCount.
	sortedFlowCount int32
	cashFlows       []*flow
}

// flow accumulates what the round pays of one debt.
type flow struct {
	// creditor is nil until round.getCreditor has read it.
	creditor                *party
	remaining, setOff, cash int64
	debt                    Debt
}

// round is the state of ComputeRound. Every funded debtor is pending, and so is one debtor of each cycle of current debts.
type round struct {
	book    Book
	pending *AccountSet
	parties map[int32]*party
	// changed has the accounts that the current pass has made pending. The others are found from nextAccount on.
	changed     []int32
	nextAccount int32
	// debtBudget limits the paid debts, and stepBudget the reads and the steps along paths.
	debtBudget, stepBudget int
	pass                   int32
	// path is a chain of current debts. In sorted, each party follows its creditors.
	path, sorted []*party
	// paidFlows has each debt of which a part is paid, and cashPayers each party with cashFlows.
	paidFlows  []*flow
	cashPayers []*party
}

func (r *round) hasBudget() bool { return r.debtBudget > 0 && r.stepBudget > 0 }

// takeSources returns the pending accounts from which the next pass starts.
func (r *round) takeSources() []int32 {
	sources := slices.DeleteFunc(r.changed, func(account int32) bool { return !r.pending.HasAccount(account) })
	r.changed = nil
	for isFound := true; isFound && len(sources) < maxSourceCount; {
		if r.nextAccount, isFound = r.pending.findNextAccount(r.nextAccount); isFound {
			sources = append(sources, r.nextAccount)
			r.nextAccount++
		}
	}
	return sources
}

// runPass sets off the cycles that sources reach, and then moves funds along the remaining paths. Each debtor pays
// before its creditor, so funds on one path merge and pass each debt once.
func (r *round) runPass(sources []int32) {
	r.startPass()
	for index := 0; index < len(sources) && r.hasBudget(); index++ {
		r.sortPath(r.getParty(sources[index]))
	}
	for _, debtor := range slices.Backward(r.sorted) {
		r.spendFunds(debtor)
	}
}

func (r *round) startPass() {
	r.pass++
	r.sorted = r.sorted[:0]
}

func (r *round) getParty(account int32) *party {
	found := r.parties[account]
	if found == nil {
		found = &party{account: account, funds: r.book.GetFreeFunds(account), pathIndex: notOnPath}
		r.parties[account] = found
		r.readNextDebt(found, 0)
	}
	return found
}

func (r *round) readNextDebt(debtor *party, afterSequence uint64) {
	r.stepBudget -= stepsPerRead
	debtor.current = nil
	if debt, isFound := r.book.FindNextDebt(debtor.account, afterSequence); isFound {
		debtor.current = &flow{remaining: debt.Amount, debt: debt}
	}
}

func (r *round) getCreditor(source *flow) *party {
	if source.creditor == nil {
		source.creditor = r.getParty(source.debt.Creditor)
	}
	return source.creditor
}

func (r *round) markPending(account int32) {
	if !r.pending.HasAccount(account) {
		r.pending.AddAccount(account)
		r.changed = append(r.changed, account)
	}
}

// sortPath follows the current debts from source, and sets off each cycle that they close. Once the path ends at a
// party that is sorted or has no debt, it adds the path to sorted. It adds nothing if set-offs use up the budget.
func (r *round) sortPath(source *party) {
	for next := source; next.sortedPass != r.pass; {
		if next.pathIndex == notOnPath {
			r.extendPath(next)
		} else if r.setOffCycle(int(next.pathIndex)); !r.hasBudget() {
			r.truncatePath(0)
			return
		}
		current := r.path[len(r.path)-1].current
		if current == nil {
			break
		}
		next = r.getCreditor(current)
	}
	for len(r.path) > 0 {
		r.sortLastParty()
	}
}

func (r *round) extendPath(added *party) {
	r.stepBudget--
	added.pathIndex = int32(len(r.path))
	r.path = append(r.path, added)
}

func (r *round) truncatePath(length int) {
	for _, removed := range r.path[length:] {
		removed.pathIndex = notOnPath
	}
	r.path = r.path[:length]
}

// sortLastParty moves the last party of path to sorted.
func (r *round) sortLastParty() {
	last := r.path[len(r.path)-1]
	r.truncatePath(len(r.path) - 1)
	last.sortedPass = r.pass
	r.sorted = append(r.sorted, last)
}

// findSmallestDebt returns the first index of path, from firstIndex on, whose current debt has the least remaining.
func (r *round) findSmallestDebt(firstIndex int) (smallestIndex int, amount int64) {
	smallestIndex, amount = firstIndex, r.path[firstIndex].current.remaining
	for index := firstIndex + 1; index < len(r.path); index++ {
		if remaining := r.path[index].current.remaining; remaining < amount {
			smallestIndex, amount = index, remaining
		}
	}
	return smallestIndex, amount
}

// setOffCycle sets off the smallest debt of the cycle path[firstIndex:]. The path then ends at that debt's debtor.
func (r *round) setOffCycle(firstIndex int) {
	smallestIndex, amount := r.findSmallestDebt(firstIndex)
	r.stepBudget -= len(r.path) - firstIndex
	for _, debtor := range r.path[firstIndex:] {
		debtor.current.setOff += amount
		r.reduceCurrentDebt(debtor, amount)
	}
	r.truncatePath(smallestIndex + 1)
}

// spendFunds requires that debtor is on no cycle of current debts.
func (r *round) spendFunds(debtor *party) {
	r.pending.removeAccount(debtor.account)
	for debtor.current != nil && debtor.funds > debtor.current.debt.KeptFunds {
		if r.debtBudget <= 0 {
			r.markPending(debtor.account)
			return
		}
		paid := debtor.current
		if paid.cash == 0 {
			if len(debtor.cashFlows) == 0 {
				r.cashPayers = append(r.cashPayers, debtor)
			}
			debtor.cashFlows = append(debtor.cashFlows, paid)
		}
		amount, creditor := min(debtor.funds-paid.debt.KeptFunds, paid.remaining), r.getCreditor(paid)
		paid.cash += amount
		debtor.funds -= amount
		creditor.funds += amount
		r.markPending(creditor.account)
		r.reduceCurrentDebt(debtor, amount)
	}
}

func (r *round) reduceCurrentDebt(debtor *party, amount int64) {
	paid := debtor.current
	if paid.remaining == paid.debt.Amount {
		r.debtBudget--
		r.paidFlows = append(r.paidFlows, paid)
	}
	if paid.remaining -= amount; paid.remaining == 0 {
		r.readNextDebt(debtor, paid.debt.Sequence)
		// The next debt may close a cycle.
		r.markPending(debtor.account)
	}
}
