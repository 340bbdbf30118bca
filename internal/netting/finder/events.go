package finder

import (
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	"github.com/cervane/cervane/internal/settlement/journal"
)

// prefetchCount is the number of elements whose memory is loaded together.
const prefetchCount = 64

// Apply updates the view with input, which the caller must not use again.
func (f *Finder) Apply(input *Input) {
	for f.graph.GetParticipantCount() < input.participantCount {
		f.addParticipant()
	}
	state := &f.ledgers[input.ledger]
	state.timeMS = max(state.timeMS, input.header.TimeMS)
	for batch := range slices.Chunk(input.events, prefetchCount) {
		f.window.reserveAmounts(len(batch))
		f.prefetchEvents(input.ledger, batch)
		for index := range batch {
			f.applyEvent(input, &batch[index])
		}
	}
	state.cursor, state.heardAtMS = max(state.cursor, input.cursor), f.nowMS
	if input.header != (journal.Header{}) {
		state.openObligationCount = uint64(input.header.OpenObligationCount)
	}
	if input.isOpenState && input.isLast {
		state.isLoaded = true
		f.loadedLedgers |= input.ledger.AsSet()
		f.finishLoading(input.ledger)
	}
	inputPool.Put(input)
}

func (f *Finder) prefetchEvents(ledger graph.Ledger, events []event) {
	pairs := make([]pairgraph.Pair, 0, prefetchCount)
	for index := range events {
		e := &events[index]
		if e.Debtor == compact.None {
			continue
		}
		if e.isOwn {
			if cycle := f.cycles.findCycle(e.number); cycle != nil {
				compact.Prefetch(&f.prefetcher, cycle)
			}
			if e.kind == kindLegGranted && e.debtChange == -e.amount {
				continue
			}
		}
		compact.Prefetch(&f.prefetcher, f.getAccount(graph.Account{Participant: e.Debtor, Ledger: ledger}))
		if e.isCredited {
			compact.Prefetch(&f.prefetcher, f.getAccount(graph.Account{Participant: e.Creditor, Ledger: ledger}))
		}
		if e.debtChange != 0 {
			f.debts.Prefetch(&f.prefetcher, debt{e.Pair, ledger}.getKey())
		}
		if e.kind == kindDebt && e.debtChange > 0 {
			bucket, _ := f.window.recent.findBucket(e.debtChange)
			compact.Prefetch(&f.prefetcher, bucket)
		} else if e.debtChange != 0 {
			pairs = append(pairs, e.Pair)
		}
	}
	// A standby removes an arc for most legs.
	f.graph.PrefetchPairs(&f.prefetcher, pairs)
}

func (f *Finder) applyEvent(input *Input, e *event) {
	changed := debt{e.Pair, input.ledger}
	switch {
	case e.kind == kindPause || e.kind == kindResume:
		f.ledgers[input.ledger].isPaused = e.kind == kindPause
		f.updateUsable(input.ledger)
	case e.Debtor == compact.None:
	case e.kind == kindDebt:
		f.changeDebt(changed, e.debtChange)
		if e.debtChange > 0 {
			f.resetDust(changed.getPayer())
			f.addPosting(changed, e.debtChange)
		} else if amount := f.debts.Find(changed.getKey()); amount != nil {
			f.noteShortfall(changed, e, *amount, e.debtChange)
		}
		f.publishAccount(changed.getPayer())
	case e.kind == kindLoadedDebt:
		f.changeDebt(changed, e.debtChange)
		f.publishAccount(changed.getPayer())
		f.addToBacklog(changed)
	case e.kind == kindTransfer:
		record := f.getAccount(changed.getPayer())
		record.free += e.amount
		if e.amount > 0 {
			f.resetDust(changed.getPayer())
		}
		f.noteShortfall(newAccountSearch(changed.getPayer()).debt, e, record.free, e.amount)
		f.publishAccount(changed.getPayer())
	case e.kind == kindEligibility:
		f.setEligibility(changed, input.eligibilities[e.number])
	case e.kind == kindAccount:
		f.applyAccount(changed.getPayer(), &input.accounts[e.number], input)
	default:
		f.applyLeg(changed, e)
	}
}

func (f *Finder) applyAccount(account graph.Account, figures *journal.Account, input *Input) {
	if record := f.getAccount(account); input.isOpenState {
		record.free, record.committed = figures.Balance-figures.Reserved, figures.Reserved+figures.Escrowed
	}
	f.setEscrowCap(account, figures.EscrowCap)
	f.setSuspended(account, figures.Suspended)
	f.setSelfLocking(account, figures.SelfLocking)
	f.publishAccount(account)
	if figures.HasLockRecord {
		report := lockReport{
			missCount: figures.MissCount, isUnresponsive: figures.Unresponsive, isLoaded: input.isOpenState,
		}
		if figures.MissedAtMS != 0 {
			report.missAgeMS = input.header.TimeMS - figures.MissedAtMS
		}
		f.queueLockReport(account.Participant, report)
	}
	if figures.IsResumed {
		f.forgiveRetractions(account.Participant)
	}
}

// legChange is what a leg's transition or a hold adds to the view.
type legChange struct {
	debt, free, committed int64
}

// addGrant adds the cash of a granted leg or, with a negative amount, of a returned one.
func (c *legChange) addGrant(cash int64) {
	c.free -= cash
	c.committed += cash
}

// applyLeg applies a leg's transition. If the leg is this finder's, its hold changes
// in the same step, so that no amount is counted twice or seems free in between.
// The grant of such a leg therefore usually changes nothing.
func (f *Finder) applyLeg(paid debt, e *event) {
	change, cash := legChange{debt: e.debtChange}, e.amount
	if e.isSetOff {
		cash = 0
	}
	var own *cycleRecord
	var hop hopSet
	if e.isOwn {
		own = f.cycles.findCycle(e.number)
		if own != nil {
			hop = own.findHop(paid.Debtor)
		}
	}
	if hop != 0 && len(f.lockWindows.cycles) > 0 {
		f.followAwaitedLeg(own, hop, e)
	}
	switch e.kind {
	case kindLegGranted:
		change.addGrant(cash)
		own.setHeld(hop, false, &change)
		if hop != 0 && own.heldHops == 0 && own.roundedHops != 0 {
			f.cycles.lockedNumbers = append(f.cycles.lockedNumbers, e.number)
		}
	case kindLegLocked:
		f.observeLock(paid.getPayer())
	case kindLegReturned:
		// The leg is granted again if the coordinator makes another attempt.
		change.addGrant(-cash)
		own.setHeld(hop, true, &change)
		own.endRounding(hop, &change)
	case kindLegClaimed:
		change.committed -= cash
		if own != nil {
			f.closeLeg(own, hop, &change)
		} else if !f.isActive {
			f.congestion.observedClaimCount++
		}
	}
	if change != (legChange{}) || e.kind == kindLegClaimed {
		f.applyLegChange(paid, change)
	}
	if payee := (graph.Account{Participant: paid.Creditor, Ledger: paid.ledger}); e.isCredited {
		f.getAccount(payee).free += e.amount
		f.publishAccount(payee)
	}
	if hop != 0 && own.openHops == 0 {
		f.cycles.settledCount++
		f.finishCycle(e.number)
	}
}

func (f *Finder) applyLegChange(paid debt, change legChange) {
	record := f.getAccount(paid.getPayer())
	record.free += change.free
	record.committed += change.committed
	isOpened := f.changeDebt(paid, change.debt)
	f.publishAccount(paid.getPayer())
	if isOpened {
		f.linkDebt(paid, f.getDebtAmount(paid), false)
	}
}
