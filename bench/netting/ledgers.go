package main

import (
	"fmt"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

type obligation struct {
	remainder  int64
	atMS, next int32
}

// pairState holds the obligations of one debtor to one creditor that no leg has taken, oldest first.
type pairState struct {
	// nettable sums the first nettableCount obligations, which waiting follows.
	nettable                int64
	nettableCount           int32
	oldest, waiting, newest int32
}

// modelLedger is the part of a ledger that the finder sees: it allocates legs, checks them and writes the journal.
type modelLedger struct {
	pairs       compact.Map[pairState]
	obligations compact.Slab[obligation]
	// balances is indexed by participant, which is also the account number.
	balances []int64
	encoder  journal.Encoder
	// hasIssuer is true once the issuer has the account after the last participant's.
	hasIssuer bool
	// postAction is that of the record of a posting.
	postAction pb.ObligationAction
}

func getPairKey(debtor, creditor int32) uint64 {
	return uint64(debtor)<<32 | uint64(creditor)
}

// addObligation returns the change of the pair's nettable amount.
func (l *modelLedger) addObligation(added posting) int64 {
	index := l.obligations.Add(obligation{remainder: added.amount, atMS: added.atMS, next: compact.None})
	pair := l.pairs.Insert(getPairKey(added.debtor, added.creditor))
	if pair.nettableCount == 0 {
		pair.oldest, pair.waiting = index, compact.None
	} else {
		l.obligations.Get(pair.newest).next = index
	}
	pair.newest = index
	if pair.waiting == compact.None {
		pair.waiting = index
	}
	return l.extendNettable(pair)
}

func (l *modelLedger) extendNettable(pair *pairState) (change int64) {
	for ; pair.nettableCount < swap.MaxPairAllocations && pair.waiting != compact.None; pair.nettableCount++ {
		next := l.obligations.Get(pair.waiting)
		change, pair.waiting = change+next.remainder, next.next
	}
	pair.nettable += change
	return change
}

func (l *modelLedger) postObligation(added posting) {
	l.encoder.AddObligation(&journal.ObligationChange{
		Debtor: uint32(added.debtor), Creditor: uint32(added.creditor),
		Obligation: journal.Obligation{Amount: added.amount, PostedAmount: added.amount},
		Action:     l.postAction, NettableChange: l.addObligation(added),
	})
}

// lockLeg allocates leg and records its effect on cycle. It fails if a ledger would refuse the leg.
func (l *modelLedger) lockLeg(leg *journal.Leg, cycle *settlement) error {
	key, amount := getPairKey(int32(leg.Payer), int32(leg.Payee)), leg.Terms.Amount
	pair := l.pairs.Find(key)
	if !leg.SetOff {
		l.balances[leg.Payer] -= amount
	}
	if pair == nil || pair.nettable < amount || l.balances[leg.Payer] < 0 {
		return fmt.Errorf("cycle %d has a leg of amount=%d with pair=%+v and remaining balance=%d",
			cycle.Number, amount, pair, l.balances[leg.Payer])
	}
	pair.nettable -= amount
	for rest := amount; rest > 0; {
		paid := l.obligations.Get(pair.oldest)
		part := min(rest, paid.remainder)
		rest, paid.remainder, cycle.lastPostingMS = rest-part, paid.remainder-part, max(cycle.lastPostingMS, paid.atMS)
		if next := paid.next; paid.remainder == 0 {
			l.obligations.Remove(pair.oldest)
			pair.oldest, pair.nettableCount = next, pair.nettableCount-1
			cycle.dischargedCount++
		}
	}
	leg.State, leg.NettableChange = pb.LegState_LEG_STATE_LOCKED, l.extendNettable(pair)-amount
	if pair.nettableCount == 0 {
		l.pairs.Remove(key)
	}
	l.encoder.AddLeg(leg)
	return nil
}

func (l *modelLedger) claimLeg(leg *journal.Leg) {
	leg.PreviousState, leg.State = pb.LegState_LEG_STATE_LOCKED, pb.LegClaimed
	if leg.IsCredited {
		l.balances[leg.Payee] += leg.Terms.Amount
	}
	l.encoder.AddLeg(leg)
}

// loadOpenState sets the state from the accounts and the backlog of loaded, and returns its journal batch.
func (l *modelLedger) loadOpenState(loaded *day, ledger graph.Ledger, ledgerCount int) []byte {
	if !loaded.isReleased {
		l.postAction = pb.ObligationAction_OBLIGATION_ACTION_POSTED
	}
	l.encoder.BeginBatch(journal.Header{})
	for number := range loaded.names.GetCount() {
		l.balances = append(l.balances, loaded.balances[number*ledgerCount+int(ledger)])
		l.encoder.AddAccountOpened(uint32(number), loaded.names.GetView(int32(number)))
		l.encoder.AddAccount(&journal.Account{Number: uint32(number), Balance: l.balances[number]})
	}
	for _, debt := range loaded.postings[:loaded.backlogCount] {
		if debt.ledger == ledger {
			debt.atMS = 0
			l.encoder.AddPair(uint32(debt.debtor), uint32(debt.creditor), l.addObligation(debt))
		}
	}
	return l.encoder.GetBatch()
}
