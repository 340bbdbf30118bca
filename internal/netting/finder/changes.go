package finder

import (
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
)

// pendingChange is what an event adds to the figures of its ledger.
type pendingChange struct {
	cause  *event
	change figureChange
}

// followUp is a change that affects more than the figures of its ledger.
type followUp struct {
	cause *event
	// isClosed and isReturned tell that the debt has ceased to be positive, or that a leg has made it positive.
	isClosed, isReturned bool
	// isShort tells that a write has left less than the planned cycles need.
	isShort bool
}

// pendingChanges holds one ledger's share of a call of ApplyAll.
type pendingChanges struct {
	ledger    graph.Ledger
	changes   []pendingChange
	followUps []followUp
	// repetitions holds posting.isRepeated for each element of the ledger's queue in the netting window.
	repetitions compact.Queue[bool]
	// The padding keeps the workers from writing to a common cache line.
	_ [128]byte
}

func (f *Finder) queueChange(changed debt, cause *event, change figureChange) {
	pending := &f.pending[changed.ledger]
	pending.changes = append(pending.changes, pendingChange{cause, change})
}

// changeLedgerFigures applies pending.changes, and lists their follow-ups. It writes only to one ledger's tables.
func (f *Finder) changeLedgerFigures(prefetcher *compact.Prefetcher, pending *pendingChanges) {
	for batch := range slices.Chunk(pending.changes, prefetchCount) {
		for index := range batch {
			changed := debt{batch[index].cause.Pair, pending.ledger}
			compact.Prefetch(prefetcher, f.getAccount(changed.getPayer()))
			if batch[index].cause.isCredited {
				compact.Prefetch(prefetcher, f.getAccount(changed.getPayee()))
			}
			if batch[index].change.debt != 0 {
				f.debts.prefetchAmount(prefetcher, changed)
			}
		}
		prefetcher.Flush()
		for index := range batch {
			if next, isNeeded := f.applyChange(pending, &batch[index]); isNeeded {
				pending.followUps = append(pending.followUps, next)
			}
		}
	}
	pending.changes = pending.changes[:0]
}

func (f *Finder) applyChange(pending *pendingChanges, applied *pendingChange) (next followUp, isNeeded bool) {
	cause, changed := applied.cause, debt{applied.cause.Pair, pending.ledger}
	before, after := f.changeFigures(changed, &applied.change)
	payer := f.getAccount(changed.getPayer())
	next = followUp{cause: cause, isClosed: before > 0 && after <= 0}
	switch cause.kind {
	case kindDebt:
		next.isShort = before >= 0 && after < 0
		if cause.isIncrease() && !cause.isReleased {
			pending.repetitions.Push(before > 0)
		}
	case kindTransfer:
		next.isShort = payer.free < 0 && payer.free >= cause.amount
	default:
		next.isReturned = cause.kind != kindLoadedDebt && before <= 0 && after > 0
	}
	isNeeded = next.isClosed || next.isReturned || next.isShort || payer.hasLimits && cause.resetsDust() ||
		f.needsPublishing(changed.getPayer())
	if cause.isCredited {
		f.getAccount(changed.getPayee()).free += cause.amount
		isNeeded = isNeeded || f.needsPublishing(changed.getPayee())
	}
	return next, isNeeded
}

// isIncrease reports whether e raises a debt outside any cycle.
func (e *event) isIncrease() bool {
	return e.kind == kindDebt && e.debtChange > 0 && e.Debtor != compact.None
}

// resetsDust reports whether e is a transfer into the payer's account, or a new debt of it.
func (e *event) resetsDust() bool {
	return e.kind == kindTransfer && e.amount > 0 || e.isIncrease()
}

// followChanges brings the graph and the searches up to date with the figures that changeLedgerFigures has left.
func (f *Finder) followChanges(pending *pendingChanges) {
	pairs := make([]pairgraph.Pair, 0, prefetchCount)
	for batch := range slices.Chunk(pending.followUps, prefetchCount) {
		// A standby removes an arc for most legs.
		for _, next := range batch {
			changed := debt{next.cause.Pair, pending.ledger}
			compact.Prefetch(&f.prefetcher, f.getAccount(changed.getPayer()))
			if next.isClosed {
				f.debts.prefetchAmount(&f.prefetcher, changed)
				pairs = append(pairs, changed.Pair)
			}
		}
		f.graph.PrefetchPairs(&f.prefetcher, pairs)
		for _, next := range batch {
			f.followChange(debt{next.cause.Pair, pending.ledger}, next)
		}
		pairs = pairs[:0]
	}
	pending.followUps = pending.followUps[:0]
}

func (f *Finder) followChange(changed debt, next followUp) {
	if next.cause.resetsDust() {
		f.resetDust(changed.getPayer())
	}
	if next.isShort && next.cause.kind == kindTransfer {
		f.noteShortfall(newAccountSearch(changed.getPayer()).debt, next.cause)
	} else if next.isShort {
		f.noteShortfall(changed, next.cause)
	}
	// A later change may have reversed this one.
	if next.isClosed && f.getDebtAmount(changed) == 0 {
		f.graph.RemoveLedger(changed.Pair, changed.ledger)
	}
	f.publishAccount(changed.getPayer())
	if next.isReturned && f.getDebtAmount(changed) > 0 {
		f.linkDebt(changed, f.getDebtAmount(changed), false)
	}
	if next.cause.isCredited {
		f.publishAccount(changed.getPayee())
	}
}
