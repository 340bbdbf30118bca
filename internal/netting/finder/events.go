package finder

import (
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Apply updates the view with input, which the caller must not use again. For
// each ledger, pass the inputs of its open state once, then those of every
// later record of its event stream, in order.
func (f *Finder) Apply(input *Input) {
	for batch := range slices.Chunk(input.events, prefetchBatchSize) {
		f.prefetchEvents(batch)
		for index := range batch {
			f.applyEvent(&batch[index])
		}
	}
	state := &f.ledgers[input.ledger]
	state.cursor, state.heardAtMS = max(state.cursor, input.cursor), f.nowMS
	input.returnToPool()
}

func (f *Finder) applyEvent(e *event) {
	switch e.kind {
	case kindObligation:
		f.applyObligation(e)
	case kindBacklog:
		payer := f.internPayer(e)
		f.publishBacklogEdge(f.setRemainder(f.addObligation(payer, e), &e.obligations[0]))
		f.updateCash(payer)
	case kindWithdrawal:
		f.setBalance(f.internPayer(e), e.balance)
	case kindDeposit:
		account := f.internPayer(e)
		f.setBalance(account, e.balance)
		f.resetDust(account)
	case kindAccount:
		account := f.internPayer(e)
		f.getAccountRecord(account).reserved = e.reserved
		f.setEscrowCap(account, e.escrowCap, e.escrowed)
		f.setSuspended(account, e.isSuspended)
		f.setSelfLocking(account, e.isSelfLocking)
		f.setBalance(account, e.balance)
	case kindLockRecord:
		f.queueLockReport(f.internParticipant(e.payer), *e.lockReport)
	case kindLeg:
		f.applyLeg(e)
	case kindPause:
		f.ledgers[e.ledger].isPaused = e.isPaused
		f.updateUsable(e.ledger)
	case kindLoaded:
		f.ledgers[e.ledger].isLoaded = true
		f.updateUsable(e.ledger)
	}
}

func (f *Finder) internPayer(e *event) graph.Account {
	return graph.Account{Participant: f.internParticipant(e.payer), Ledger: e.ledger}
}

func (f *Finder) setBalance(account graph.Account, balance int64) {
	f.getAccountRecord(account).balance = balance
	f.updateCash(account)
}

func (f *Finder) applyObligation(e *event) {
	payer, state := f.internPayer(e), &e.obligations[0]
	index := f.findObligation(payer, state.id)
	if index == compact.None {
		index = f.addObligation(payer, e)
		f.resetDust(payer)
	}
	if f.publishEdge(f.setRemainder(index, state)); state.isClosed() {
		f.closeObligation(index)
	}
	f.updateCash(payer)
}

func (f *Finder) setRemainder(index int32, state *obligationState) (edgeIndex int32) {
	return f.changeObligation(index, state.getRemainder()-f.debts.obligations.Get(index).remainder, 0)
}

// applyLeg takes over the ledger's figures after a leg's transition. If the leg
// is this finder's, its hold changes in the same step, so that no amount is
// counted twice or seems free in between.
func (f *Finder) applyLeg(e *event) {
	payer, own := f.internPayer(e), f.flights.findBySubmissionID(e.submissionID)
	if own != nil {
		// A refunded or released leg is reserved again if the coordinator makes another attempt.
		f.setLegHeld(own.findLeg(payer.Participant), e.state == pb.LegState_LEG_STATE_REFUNDED || e.state == pb.LegState_LEG_STATE_RELEASED)
	}
	f.applyLegObligations(payer, e.obligations)
	record := f.getAccountRecord(payer)
	if record.reserved = e.reserved; record.hasCap {
		f.accounts.caps[payer].escrowed += e.escrowed
	}
	f.setBalance(payer, e.balance)
	if e.isCredited {
		f.setBalance(graph.Account{Participant: f.internParticipant(e.payee), Ledger: e.ledger}, e.payeeBalance)
	}
	if e.state == pb.LegState_LEG_STATE_LOCKED {
		f.observeLock(payer)
	}
	if own != nil && e.state == pb.LegState_LEG_STATE_CLAIMED {
		// Releasing now, and not with the last leg, finds the leg's obligations in the cache.
		f.releaseLeg(own.findLeg(payer.Participant))
		if own.claimedCount++; own.claimedCount == len(own.legs) {
			f.flights.settledCount++
			f.finishFlight(own)
		}
	}
}

func (f *Finder) applyLegObligations(payer graph.Account, states []obligationState) {
	var buffer [swap.MaxAllocations]int32
	closed, edge := buffer[:0], compact.None
	for position := range states {
		state := &states[position]
		index := f.findObligation(payer, state.id)
		if index == compact.None {
			continue
		}
		if edge = f.setRemainder(index, state); state.isClosed() {
			closed = append(closed, index)
		}
	}
	if edge != compact.None {
		f.publishEdge(edge)
	}
	for _, index := range closed {
		f.closeObligation(index)
	}
}
