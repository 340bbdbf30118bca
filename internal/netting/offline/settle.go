package offline

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// SettledCycle is one cycle of a plan.
type SettledCycle struct {
	Amount int64
	// Payments is ordered by LegIndex.
	Payments []Payment
}

// Payment is the part of a leg that pays one obligation.
type Payment struct {
	LegIndex     int
	Ledger       uint32
	Payer, Payee int32
	// ObligationID stays valid, and must not be changed.
	ObligationID []byte
	Amount       int64
	// IsDischarged is true if nothing of the obligation is left.
	IsDischarged bool
	// IsSetOff is true if the payer needs no cash. IsCredited is false if the
	// payment funds the payee's set-off and so never reaches its balance.
	IsSetOff, IsCredited bool
}

// settleCycle pays amount on each edge of cycle, in as many swaps as the limit on a leg's allocations requires.
func (p *planner) settleCycle(cycle *graph.Cycle, amount int64) {
	var buffer [swap.MaxHops]*pair
	legs := buffer[:0]
	for _, edge := range cycle.GetEdges() {
		legs = append(legs, p.getPair(edge))
	}
	for amount > 0 {
		part := amount
		for _, leg := range legs {
			part = p.book.getLegLimit(leg, part)
		}
		p.settled = SettledCycle{Amount: part, Payments: p.settled.Payments[:0]}
		for legIndex := range legs {
			p.payLeg(legs, legIndex)
		}
		p.visitCycle(&p.settled)
		amount -= part
	}
}

// getLegLimit returns the part of amount that swap.MaxAllocations obligations of leg cover.
func (b *Book) getLegLimit(leg *pair, amount int64) int64 {
	var total int64
	for index, count := leg.oldest, 0; count < swap.MaxAllocations && total < amount; count++ {
		open := b.obligations.Get(index)
		total, index = total+open.remainder, open.next
	}
	return min(total, amount)
}

func (p *planner) payLeg(legs []*pair, legIndex int) {
	book, leg, amount := p.book, legs[legIndex], p.settled.Amount
	payment := Payment{
		LegIndex: legIndex, Ledger: uint32(leg.ledger) + 1, Payer: leg.debtor, Payee: leg.creditor,
		IsSetOff:   book.config.SetOff && legs[(legIndex+len(legs)-1)%len(legs)].ledger == leg.ledger,
		IsCredited: !book.config.SetOff || legs[(legIndex+1)%len(legs)].ledger != leg.ledger,
	}
	if !payment.IsSetOff {
		*book.getBalance(graph.Account{Participant: leg.debtor, Ledger: leg.ledger}) -= amount
	}
	if payment.IsCredited {
		*book.getBalance(graph.Account{Participant: leg.creditor, Ledger: leg.ledger}) += amount
	}
	for leg.total.Add(-amount); amount > 0; amount -= payment.Amount {
		paid := book.obligations.Get(leg.oldest)
		payment.ObligationID, payment.Amount = book.getID(leg.oldest), min(amount, paid.remainder)
		paid.remainder -= payment.Amount
		payment.IsDischarged = paid.remainder == 0
		if payment.IsDischarged {
			leg.oldest = paid.next
		}
		p.settled.Payments = append(p.settled.Payments, payment)
	}
}

// prefetchCycles loads the memory that settling cycles changes.
func (p *planner) prefetchCycles(cycles []graph.PlannedCycle) {
	for index := range cycles {
		for _, edge := range cycles[index].GetEdges() {
			compact.Prefetch(&p.prefetcher, p.getPair(edge))
		}
	}
	p.prefetcher.Flush()
	for index := range cycles {
		for _, edge := range cycles[index].GetEdges() {
			leg := p.getPair(edge)
			compact.Prefetch(&p.prefetcher, p.book.obligations.Get(leg.oldest))
			compact.Prefetch(
				&p.prefetcher,
				p.book.getBalance(graph.Account{Participant: leg.debtor, Ledger: leg.ledger}),
			)
			compact.Prefetch(
				&p.prefetcher,
				p.book.getBalance(graph.Account{Participant: leg.creditor, Ledger: leg.ledger}),
			)
		}
	}
	p.prefetcher.Flush()
}
