package clearing

import "slices"

// listPayments ends the round. It returns the set-offs, and then the payments in cash, in which each account receives
// before it pays.
func (r *round) listPayments() []Payment {
	// From here on, a flow's remaining amount is its cash, and a party's current debt is its next cash flow.
	for _, paid := range r.paidFlows {
		paid.remaining = paid.cash
	}
	r.startPass()
	for _, payer := range r.cashPayers {
		r.sortCashFlows(payer)
	}
	payments := make([]Payment, 0, len(r.paidFlows))
	for _, paid := range r.paidFlows {
		if amount := paid.setOff + paid.cash - paid.remaining; amount > 0 {
			payments = append(payments, Payment{Debt: paid.debt, Amount: amount, IsSetOff: true})
		}
	}
	for _, payer := range slices.Backward(r.sorted) {
		for _, paid := range payer.cashFlows {
			if paid.remaining > 0 {
				payments = append(payments, Payment{Debt: paid.debt, Amount: paid.remaining})
			}
		}
	}
	return payments
}

// sortCashFlows adds source, and the parties that its cash reaches, to sorted. Funds may have passed a debt several
// times, and no debtor could pay their sum at once. So it removes each cycle from the cash, which makes that a set-off.
func (r *round) sortCashFlows(source *party) {
	if source.sortedPass == r.pass {
		return
	}
	for r.extendPath(source); len(r.path) > 0; {
		last := r.path[len(r.path)-1]
		if int(last.sortedFlowCount) == len(last.cashFlows) {
			r.sortLastParty()
			continue
		}
		last.current = last.cashFlows[last.sortedFlowCount]
		switch creditor := last.current.creditor; {
		case last.current.remaining == 0 || creditor.sortedPass == r.pass:
			last.sortedFlowCount++
		case creditor.pathIndex == notOnPath:
			r.extendPath(creditor)
		default:
			smallestIndex, amount := r.findSmallestDebt(int(creditor.pathIndex))
			for _, debtor := range r.path[creditor.pathIndex:] {
				debtor.current.remaining -= amount
			}
			r.truncatePath(smallestIndex + 1)
		}
	}
}
