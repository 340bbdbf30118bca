package finder

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// The other searches read no amounts, so they take an account that the dust rule restricts for unfunded. Its
// funds still serve every cycle that is not dust for it: one with a debt of at most graph.DustRatio times those funds.
// They also serve dust cycles, but each debt only once for each bit length of the funds. Cash therefore takes every
// cycle that it has not been through, and waits for renewDustAccounts when it only circulates.
// After any change, a pass therefore looks for such cycles from each restricted account.
const (
	dustPassIntervalMS = 1_000
	// dustScanLimit bounds the first search from an account, which tries short cycles first. After a pass without a
	// change, an exhaustive pass repeats the searches that reached it, up to graph.MaxScanLimit.
	dustScanLimit = 100_000
	// A step ends after dustStepScanCount scans. While postings arrive, the next waits 1 ms for every
	// dustScansPerMS of them.
	dustStepScanCount, dustScansPerMS = 50_000, 500
)

type dustPassState struct {
	// accounts holds those whose dust record restricts funds below some amount, and queue the rest of the pass.
	accounts map[graph.Account]struct{}
	queue    []graph.Account
	// search is that of queue[0], if a step has ended within it.
	search *dustSearch
	// truncated holds the accounts whose search has reached dustScanLimit in this pass.
	truncated    []graph.Account
	isExhaustive bool
	// suspendedQueue and suspendedSearch hold the rest of an exhaustive pass while a bounded pass runs.
	suspendedQueue  []graph.Account
	suspendedSearch *dustSearch
	// usedLengths holds, for each debt, the bit lengths of the restricted funds that have paid it in a dust cycle.
	usedLengths map[debt]uint64
	// isStale is true if the view may have changed since the last pass began.
	isStale                    bool
	nextPassAtMS, nextStepAtMS int64
}

// getPendingCount returns the number of searches that are due.
func (s *dustPassState) getPendingCount() int {
	if s.isStale {
		return len(s.queue) + len(s.suspendedQueue) + len(s.accounts)
	}
	return len(s.queue) + len(s.suspendedQueue) + len(s.truncated)
}

// scheduleExhaustivePass gives short cycles priority. Postings cancel an exhaustive pass. Any other change only
// suspends it for one bounded pass, because its own cycles are such changes, and each would restart it.
func (s *dustPassState) scheduleExhaustivePass(nowMS int64, hasPostings bool) {
	switch {
	case hasPostings:
		s.suspendedQueue, s.suspendedSearch = nil, nil
		if s.isExhaustive {
			s.queue, s.search = nil, nil
		}
	case s.isExhaustive && s.isStale && nowMS >= s.nextPassAtMS:
		s.suspendedQueue, s.suspendedSearch = s.queue, s.search
		s.queue, s.search = nil, nil
	case len(s.queue) == 0 && len(s.suspendedQueue) > 0:
		s.queue, s.search = s.suspendedQueue, s.suspendedSearch
		s.suspendedQueue, s.suspendedSearch = nil, nil
		s.isExhaustive, s.nextPassAtMS = true, nowMS+dustPassIntervalMS
	}
}

// forgetRoute lets dust take route again, after a refusal.
func (s *dustPassState) forgetRoute(route *Route) {
	for hopIndex := range int(route.HopCount) {
		delete(s.usedLengths, route.getDebt(hopIndex))
	}
}

// continueDustPass runs the next searches of the pass, or of a new one.
func (f *Finder) continueDustPass() {
	state := &f.dustPass
	if !f.isActive || state.getPendingCount() == 0 || f.nowMS < state.nextStepAtMS && f.hasWaitingDebts() {
		return
	}
	state.scheduleExhaustivePass(f.nowMS, f.hasWaitingDebts())
	if len(state.queue) == 0 && !state.isStale {
		state.queue, state.truncated, state.isExhaustive = state.truncated, nil, true
	} else if len(state.queue) == 0 && f.nowMS >= state.nextPassAtMS {
		state.truncated, state.isExhaustive = nil, false
		state.isStale, state.nextPassAtMS = false, f.nowMS+dustPassIntervalMS
		maps.DeleteFunc(state.usedLengths, func(owed debt, _ uint64) bool { return f.getDebtAmount(owed) == 0 })
		state.queue = slices.SortedFunc(maps.Keys(state.accounts), compareAccounts)
	}
	scanCount := 0
	for len(state.queue) > 0 && scanCount < dustStepScanCount && f.hasCapacity(shareAll) {
		scanCount += 1 + f.continueDustSearch()
	}
	state.nextStepAtMS = f.nowMS + int64(scanCount/dustScansPerMS)
}

// continueDustSearch runs the search from the first queued account for one step, and returns its scan count.
func (f *Finder) continueDustSearch() int {
	state := &f.dustPass
	payer, search := state.queue[0], state.search
	state.search = nil
	if f.getCash(payer) > 0 || f.getUnrestrictedCash(payer) == 0 {
		state.queue = state.queue[1:]
		return 0
	}
	if search == nil || search.funds != f.getDustFunds(payer) || search.ledgers != f.getCycleLedgers(payer.Ledger) {
		search = f.newDustSearch(payer)
	}
	previousScanCount := search.scanCount
	search.scanLimit = previousScanCount + dustScanLimit
	switch {
	case search.findCycle():
		search.startCycle()
	case search.isInterrupted() && !state.isExhaustive:
		state.queue, state.truncated = state.queue[1:], append(state.truncated, payer)
	case search.isInterrupted() && search.scanCount < graph.MaxScanLimit:
		state.search = search
	default:
		state.queue = state.queue[1:]
	}
	return search.scanCount - previousScanCount
}

// dustState is a participant on a path, and whether the rest of the path must contain a small debt.
type dustState struct {
	participant    int32
	needsSmallDebt bool
}

// dustVisit is a state that is paid on ledger, with hopCount hops left.
type dustVisit struct {
	dustState
	ledger   graph.Ledger
	hopCount int
}

// dustSearch finds a cycle that the funds of payer serve. Of the other restricted accounts it uses only those with
// at least the same funds, which then do not limit it. The view may change between its steps: stale arrivals and
// failures can only hide a cycle until the next pass, because each step builds route from the current view.
type dustSearch struct {
	finder  *Finder
	payer   graph.Account
	funds   int64
	ledgers graph.LedgerSet
	// arrivals holds, by hop count, the ledgers on which a state can be paid and then reach payer in that many
	// hops or fewer.
	arrivals map[dustState]*[swap.MaxHops]graph.LedgerSet
	// hopCount is the level being labelled. payees holds the states that have gained a ledger at the level before
	// and are not yet scanned, and frontier those that have gained one at this level.
	hopCount         int
	payees, frontier []dustState
	// failures holds the visits that lead to no cycle while all the listed participants are on route.
	failures map[dustVisit][]int32
	route    Route
	// conflicts holds the hops of route whose payers the current visit could not repeat.
	conflicts hopSet
	// isUnwinding is true once an interruption has left the visits on route incomplete.
	isUnwinding          bool
	scanCount, scanLimit int
}

func (f *Finder) newDustSearch(payer graph.Account) *dustSearch {
	s := &dustSearch{
		finder: f, payer: payer, funds: f.getDustFunds(payer), ledgers: f.getCycleLedgers(payer.Ledger),
		arrivals: map[dustState]*[swap.MaxHops]graph.LedgerSet{}, failures: map[dustVisit][]int32{},
	}
	s.addArrival(dustState{participant: payer.Participant}, 0, s.ledgers)
	s.startLevel()
	return s
}

func (s *dustSearch) startLevel() { s.hopCount, s.payees, s.frontier = s.hopCount+1, s.frontier, nil }

func (s *dustSearch) isInterrupted() bool { return s.scanCount > s.scanLimit }

// findCycle reports whether it has set route. After an interruption, a call with a higher scanLimit continues.
func (s *dustSearch) findCycle() bool {
	s.isUnwinding = false
	for ; s.hopCount < swap.MaxHops && s.labelLevel(); s.startLevel() {
		isFound := s.extendRoute(dustState{s.payer.Participant, true}, s.payer.Ledger.AsSet(), s.hopCount)
		if isFound || s.isUnwinding {
			return isFound
		}
	}
	return false
}

// isSmall reports whether owed lets the funds serve a cycle.
func (s *dustSearch) isSmall(owed debt) bool {
	return s.finder.dustPass.usedLengths[owed]&s.getLengthBit() == 0 ||
		!graph.IsDust(s.funds, s.finder.getDebtAmount(owed))
}

func (s *dustSearch) getLengthBit() uint64 { return 1 << bits.Len64(uint64(s.funds)) }

// getFundingLedgers returns the ledgers on which the participant of account can be paid, if it pays from account.
func (s *dustSearch) getFundingLedgers(account graph.Account) graph.LedgerSet {
	switch f := s.finder; {
	case f.getCash(account) > 0 || f.getUnrestrictedCash(account) > 0 && f.getDustFunds(account) >= s.funds:
		return s.ledgers
	case f.config.SetOff:
		return account.Ledger.AsSet()
	}
	return 0
}

func (s *dustSearch) getArrival(state dustState, hopCount int) graph.LedgerSet {
	if levels := s.arrivals[state]; levels != nil {
		return levels[hopCount]
	}
	return 0
}

func (s *dustSearch) addArrival(state dustState, hopCount int, ledgers graph.LedgerSet) {
	if ledgers&^s.getArrival(state, hopCount) == 0 {
		return
	}
	levels := s.arrivals[state]
	if levels == nil {
		levels = new([swap.MaxHops]graph.LedgerSet)
		s.arrivals[state] = levels
	}
	if hopCount == 0 || levels[hopCount] == levels[hopCount-1] {
		s.frontier = append(s.frontier, state)
	}
	for index := hopCount; index < len(levels); index++ {
		levels[index] |= ledgers
	}
}

// labelLevel fills arrivals at hopCount, and reports false at the scan limit.
func (s *dustSearch) labelLevel() bool {
	f, hopCount := s.finder, s.hopCount
	for ; len(s.payees) > 0 && !s.isInterrupted(); s.payees = s.payees[1:] {
		payee := s.payees[0]
		paidLedgers := s.getArrival(payee, hopCount-1) &^ f.getBlocked(payee.participant)
		for debtor, ledgers := range f.graph.ListArcs(payee.participant, pairgraph.Backward) {
			s.scanCount++
			if debtor == s.payer.Participant {
				continue
			}
			for ledger := range (ledgers & paidLedgers &^ f.getBlocked(debtor)).ListLedgers() {
				owed := debt{pairgraph.Pair{Debtor: debtor, Creditor: payee.participant}, ledger}
				funding := s.getFundingLedgers(owed.getPayer())
				s.addArrival(dustState{debtor, payee.needsSmallDebt}, hopCount, funding)
				if !payee.needsSmallDebt && funding != 0 && s.isSmall(owed) {
					s.addArrival(dustState{debtor, true}, hopCount, funding)
				}
			}
		}
	}
	return !s.isInterrupted()
}

// extendRoute appends a debt of from on one of ledgers, and at most hopCount more hops that end at payer.
// If it fails, route is unchanged.
func (s *dustSearch) extendRoute(from dustState, ledgers graph.LedgerSet, hopCount int) bool {
	f, arcCount := s.finder, 0
	// The arcs count only at the end, so that rebuilding route after an interruption cannot use up a step.
	defer func() { s.scanCount += arcCount }()
	for creditor, debtLedgers := range f.graph.ListArcs(from.participant, pairgraph.Forward) {
		arcCount++
		debtLedgers &= ledgers & s.getArrival(dustState{participant: creditor}, hopCount) &^
			f.getBlocked(from.participant) &^ f.getBlocked(creditor)
		for ledger := range debtLedgers.ListLedgers() {
			if s.appendHop(from, debt{pairgraph.Pair{Debtor: from.participant, Creditor: creditor}, ledger}, hopCount) {
				return true
			}
			if s.isInterrupted() {
				s.isUnwinding = true
				return false
			}
		}
	}
	return false
}

// appendHop is extendRoute for one debt.
func (s *dustSearch) appendHop(from dustState, owed debt, hopCount int) bool {
	next := dustState{owed.Creditor, from.needsSmallDebt && !s.isSmall(owed)}
	isLast := owed.Creditor == s.payer.Participant
	if !s.getArrival(next, hopCount).Contains(owed.ledger) || s.finder.getDebtAmount(owed) == 0 {
		return false
	}
	if length := s.route.HopCount; length > 0 &&
		!s.getFundingLedgers(owed.getPayer()).Contains(s.route.Ledgers[length-1]) {
		return false
	}
	s.route.addHop(owed.getPayer())
	if isLast || !s.addConflicts(owed.Creditor) && s.runVisit(dustVisit{next, owed.ledger, hopCount - 1}) {
		return true
	}
	s.route.HopCount--
	return false
}

// addConflicts reports whether all participants are payers of route, and if so adds their hops to conflicts.
func (s *dustSearch) addConflicts(participants ...int32) bool {
	var hops hopSet
	for _, participant := range participants {
		hopIndex := slices.Index(s.route.GetPayers(), participant)
		if hopIndex < 0 {
			return false
		}
		hops |= getHop(hopIndex)
	}
	s.conflicts |= hops
	return true
}

// runVisit is extendRoute unless a recorded failure applies. Otherwise the search would enumerate every walk that
// repeats a hub.
func (s *dustSearch) runVisit(visit dustVisit) bool {
	if participants, hasFailed := s.failures[visit]; hasFailed && s.addConflicts(participants...) {
		return false
	}
	previous := s.conflicts
	s.conflicts = 0
	if s.extendRoute(visit.dustState, s.ledgers, visit.hopCount) {
		return true
	}
	if !s.isUnwinding {
		var participants []int32
		for hopIndex, payer := range s.route.GetPayers() {
			if s.conflicts&getHop(hopIndex) != 0 {
				participants = append(participants, payer)
			}
		}
		s.failures[visit] = participants
	}
	s.conflicts |= previous
	return false
}

func (s *dustSearch) startCycle() {
	f, cashHops := s.finder, s.finder.getCashHops(&s.route)
	debtLimit, _ := f.getLimitsExcept(&s.route, cashHops)
	amount := debtLimit
	for hopIndex := range cashHops.listHops() {
		amount = min(amount, f.getUnrestrictedCash(s.route.getDebt(hopIndex).getPayer()))
	}
	if _, isProbe := f.assessRisk(&s.route); !isProbe && graph.IsDust(s.funds, debtLimit) {
		for hopIndex := range int(s.route.HopCount) {
			f.dustPass.usedLengths[s.route.getDebt(hopIndex)] |= s.getLengthBit()
		}
	}
	f.startCycle(&s.route, amount, debtLimit)
	f.dustPass.isStale = true
}
