package finder

import (
	"slices"
	"sync"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	"github.com/cervane/cervane/internal/settlement/journal"
)

// prefetchCount is the number of elements whose memory is loaded together.
const prefetchCount = 64

// Apply updates the view with input, which the caller must not use again.
func (f *Finder) Apply(input *Input) {
	f.ApplyAll([]*Input{input})
}

// ApplyAll is Apply for each of inputs. This goroutine follows cycles and participants, and workers change the
// figures of each ledger that it has finished. The netting window, which neither reads, is filled beside both.
func (f *Finder) ApplyAll(inputs []*Input) {
	eventCount := 0
	for _, input := range inputs {
		eventCount += len(input.events)
		for f.graph.GetParticipantCount() < input.participantCount {
			f.addParticipant()
		}
	}
	f.dustPass.isStale = f.dustPass.isStale || eventCount > 0
	var filling sync.WaitGroup
	workers := f.selectWorkers(1+len(f.pending), eventCount*eventScanCount)
	if len(workers) > 1 {
		filling.Go(func() { f.addPostings(inputs) })
	} else {
		f.addPostings(inputs)
	}
	defer func() {
		filling.Wait()
		for _, input := range inputs {
			inputPool.Put(input)
		}
	}()
	f.applyOnWorkers(inputs, workers)
	for ledger := range f.pending {
		f.followChanges(&f.pending[ledger])
	}
	for _, input := range inputs {
		if input.isOpenState && input.isLast {
			f.ledgers[input.ledger].isLoaded = true
			f.loadedLedgers |= input.ledger.AsSet()
			f.finishLoading(input.ledger)
		}
	}
}

// applyOnWorkers applies inputs, apart from their postings and follow-ups.
func (f *Finder) applyOnWorkers(inputs []*Input, workers []*worker) {
	// Following the inputs of overlapped ledgers changes no account and no arc.
	var overlapped graph.LedgerSet
	if len(workers) > 1 && f.hasOnlyOrdinaryCycles() {
		overlapped = graph.AllLedgers
	}
	for _, input := range inputs {
		if input.hasRareEvents {
			overlapped &^= input.ledger.AsSet()
		}
	}
	f.applyLedgerInputs(inputs, ^overlapped)
	if !f.hasOnlyOrdinaryCycles() {
		f.applyLedgerInputs(inputs, overlapped)
		overlapped = 0
	}
	followed := make(chan *pendingChanges, len(f.pending))
	runOnEach(workers, func(w *worker) {
		if w == workers[len(workers)-1] {
			// No change of figures reads the graph, so this part of the last step costs no time of its own.
			f.graph.RemoveEmptyPairs()
		}
		if w == workers[0] {
			for index := range f.pending {
				f.applyLedgerInputs(inputs, overlapped&graph.Ledger(index).AsSet())
				if len(f.pending[index].changes) > 0 {
					followed <- &f.pending[index]
				}
			}
			close(followed)
		}
		for pending := range followed {
			f.changeLedgerFigures(&w.prefetcher, pending)
		}
	})
}

// hasOnlyOrdinaryCycles reports whether no cycle can be exposed, await a participant's lock or be a probe.
func (f *Finder) hasOnlyOrdinaryCycles() bool {
	return len(f.participants.selfLocking) == 0 && f.probes.refusedLedgers == 0
}

// applyLedgerInputs calls applyInput for those of inputs that belong to ledgers.
func (f *Finder) applyLedgerInputs(inputs []*Input, ledgers graph.LedgerSet) {
	for index := 0; ledgers != 0 && index < len(inputs); index++ {
		if ledgers.Contains(inputs[index].ledger) {
			f.applyInput(inputs[index])
		}
	}
}

func (f *Finder) applyInput(input *Input) {
	state := &f.ledgers[input.ledger]
	for batch := range slices.Chunk(input.events, prefetchCount) {
		f.prefetchEvents(batch)
		for index := range batch {
			f.applyEvent(input, &batch[index])
		}
	}
	if !input.isHint {
		state.cursor, state.heardAtMS = max(state.cursor, input.cursor), f.nowMS
	}
	if input.header != (journal.Header{}) {
		state.openObligationCount = uint64(input.header.OpenObligationCount)
	}
}

func (f *Finder) prefetchEvents(events []event) {
	pairs := make([]pairgraph.Pair, 0, prefetchCount)
	for index := range events {
		if e := &events[index]; e.isOwn {
			if cycle := f.cycles.findCycle(e.number); cycle != nil {
				compact.Prefetch(&f.prefetcher, cycle)
			}
		} else if e.kind == kindLoadedDebt && e.Debtor != compact.None {
			pairs = append(pairs, e.Pair)
		}
	}
	f.graph.PrefetchPairs(&f.prefetcher, pairs)
}

// applyEvent leaves the event's change of figures pending.
func (f *Finder) applyEvent(input *Input, e *event) {
	changed := debt{e.Pair, input.ledger}
	switch {
	case e.kind == kindPause || e.kind == kindResume:
		f.ledgers[input.ledger].isPaused = e.kind == kindPause
		f.updateUsable(input.ledger)
	case e.Debtor == compact.None:
	case e.kind == kindDebt:
		f.queueChange(changed, e, figureChange{debt: e.debtChange + f.lookaheads.followEvent(changed, e)})
	case e.kind == kindLookahead:
		f.queueChange(changed, e, figureChange{debt: f.lookaheads.setLookahead(changed, lookahead{e.debtChange, e.amount})})
	case e.kind == kindLoadedDebt:
		f.queueChange(changed, e, figureChange{debt: e.debtChange})
		f.addToBacklog(changed)
	case e.kind == kindTransfer:
		f.queueChange(changed, e, figureChange{free: e.amount})
	case e.kind == kindHolds:
		f.held.setHolds(changed, input.holds[e.number])
	case e.kind == kindObligationFreed || e.kind == kindObligationClosed:
		f.held.followReserved(changed, e)
	case e.kind == kindAccount:
		f.applyAccount(changed.getPayer(), &input.accounts[e.number], input)
	default:
		f.applyLeg(changed, e)
	}
}

func (f *Finder) applyAccount(account graph.Account, figures *journal.Account, input *Input) {
	if record := f.getAccount(account); input.isOpenState {
		record.free, record.committed = figures.Balance-figures.Reserved, figures.Reserved+figures.Escrowed
		record.free -= f.getLimits(account).cashReserve
	}
	f.setEscrowCap(account, figures.EscrowCap)
	f.setCashReserve(account, figures.Settings)
	f.setSuspended(account, figures.Suspended)
	f.setSelfLocking(account, figures.SelfLocking)
	f.publishAccount(account)
	if figures.HasLockRecord {
		report := lockReport{
			missCount: figures.MissCount, isUnresponsive: figures.Unresponsive, isLoaded: input.isOpenState,
			earlierMisses: figures.EarlierMisses, source: account.Ledger.AsSet(),
		}
		if figures.MissedAtMS != 0 {
			report.missAgeMS = input.header.TimeMS - figures.MissedAtMS
			report.hasClearTime = report.missCount == 0
			// Before version 3, only the time of a record without misses marks a resumption.
			report.isCleared = report.missCount == 0 && report.missAgeMS == 0 && !report.isLoaded
		}
		f.queueLockReport(account.Participant, report)
	}
	if figures.IsResumed {
		f.forgiveRetractions(account.Participant)
	}
}

// applyLeg applies a leg's transition. If the leg is this finder's, its hold changes
// in the same step, so that no amount is counted twice or seems free in between.
// The grant of such a leg therefore usually changes nothing.
func (f *Finder) applyLeg(paid debt, e *event) {
	change, cash := figureChange{debt: e.debtChange}, e.amount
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
		if hop != 0 {
			f.passLedgerProbe(paid.ledger, e.number)
		}
		change.debt += f.lookaheads.followEvent(paid, e)
		change.addGrant(cash)
		own.setHeld(hop, false, &change)
		if hop != 0 && own.heldHops == 0 && own.roundedHops != 0 {
			f.cycles.lockedNumbers = append(f.cycles.lockedNumbers, e.number)
		}
	case kindLegLocked:
		f.observeLock(paid.getPayer())
		f.forgiveMissedDebt(paid, e.amount)
	case kindLegReturned:
		// The leg is granted again if the coordinator makes another attempt.
		change.debt += f.lookaheads.followEvent(paid, e)
		change.addGrant(-cash)
		own.setHeld(hop, true, &change)
		own.endRounding(hop, &change)
	case kindLegClaimed:
		change.committed -= cash
		if own != nil {
			f.closeLeg(own, hop, &change)
		} else if !f.isActive {
			f.congestion.observeForeignClaim()
		}
	}
	if hop == 0 {
		f.followForeignLeg(paid.getPayer(), change.committed)
	}
	if change != (figureChange{}) || e.kind == kindLegClaimed {
		f.queueChange(paid, e, change)
	}
	if hop != 0 && own.openHops == 0 {
		f.cycles.settledCount++
		f.observeFinishedCycle(own)
		f.finishCycle(e.number)
	}
}
