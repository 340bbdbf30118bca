package finder

import (
	"cmp"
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
// cycle that it has not been through, and stops when it only circulates. See journal/bug-dust-waits.md.
// After any change, a pass therefore looks for such cycles from each restricted account.
const (
	dustPassIntervalMS = 1_000
	// dustScanLimit bounds one search, which tries short cycles first.
	dustScanLimit = 100_000
	// A step ends after dustStepScanCount scans. While postings arrive, the next waits 1 ms for every
	// dustScansPerMS of them.
	dustStepScanCount, dustScansPerMS = 50_000, 500
)

type dustPassState struct {
	// accounts holds those whose dust record restricts funds below some amount, and queue the rest of the pass.
	accounts map[graph.Account]struct{}
	queue    []graph.Account
	// usedLengths holds, for each debt, the bit lengths of the restricted funds that have paid it in a dust cycle.
	usedLengths map[debt]uint64
	// isStale is true if the view may have changed since the last pass began.
	isStale                    bool
	nextPassAtMS, nextStepAtMS int64
}

// getPendingCount returns the number of searches that are due.
func (s *dustPassState) getPendingCount() int {
	if s.isStale {
		return len(s.queue) + len(s.accounts)
	}
	return len(s.queue)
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
	if !f.isActive || state.getPendingCount() == 0 || f.nowMS < state.nextStepAtMS && f.window.postings.GetCount() > 0 {
		return
	}
	if len(state.queue) == 0 && f.nowMS >= state.nextPassAtMS {
		state.isStale, state.nextPassAtMS = false, f.nowMS+dustPassIntervalMS
		maps.DeleteFunc(state.usedLengths, func(owed debt, _ uint64) bool { return f.getDebtAmount(owed) == 0 })
		state.queue = slices.SortedFunc(maps.Keys(state.accounts), func(left, right graph.Account) int {
			return cmp.Or(cmp.Compare(left.Participant, right.Participant), cmp.Compare(left.Ledger, right.Ledger))
		})
	}
	scanCount := 0
	for len(state.queue) > 0 && scanCount < dustStepScanCount && f.hasCapacity(shareAll) {
		search := dustSearch{finder: f, payer: state.queue[0]}
		if search.findCycle() {
			search.startCycle()
		} else {
			state.queue = state.queue[1:]
		}
		scanCount += 1 + search.scanCount
	}
	state.nextStepAtMS = f.nowMS + int64(scanCount/dustScansPerMS)
}

// dustState is a participant on a path, and whether the rest of the path must contain a small debt.
type dustState struct {
	participant    int32
	needsSmallDebt bool
}

// dustSearch finds a cycle that the funds of payer serve. Of the other restricted accounts it uses only those with
// at least the same funds, which then do not limit it.
type dustSearch struct {
	finder  *Finder
	payer   graph.Account
	funds   int64
	ledgers graph.LedgerSet
	// arrivals holds, by hop count, the ledgers on which a state can be paid and then reach payer in that many
	// hops or fewer.
	arrivals map[dustState]*[swap.MaxHops]graph.LedgerSet
	// frontier holds the states that have gained a ledger at the last hop count.
	frontier  []dustState
	route     Route
	scanCount int
}

// findCycle reports whether it has set route.
func (s *dustSearch) findCycle() bool {
	f := s.finder
	if f.getCash(s.payer) > 0 || f.getUnrestrictedCash(s.payer) == 0 {
		return false
	}
	s.funds, s.ledgers = f.getDustFunds(s.payer), f.getCycleLedgers(s.payer.Ledger)
	s.arrivals = map[dustState]*[swap.MaxHops]graph.LedgerSet{}
	s.addArrival(dustState{participant: s.payer.Participant}, 0, s.ledgers)
	for hopCount := 1; hopCount < swap.MaxHops && s.labelLevel(hopCount); hopCount++ {
		if s.extendRoute(dustState{s.payer.Participant, true}, s.payer.Ledger.AsSet(), hopCount) {
			return true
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
func (s *dustSearch) labelLevel(hopCount int) bool {
	f, payees := s.finder, s.frontier
	s.frontier = nil
	for _, payee := range payees {
		paidLedgers := s.getArrival(payee, hopCount-1) &^ f.getBlocked(payee.participant)
		for debtor, ledgers := range f.graph.ListArcs(payee.participant, pairgraph.Backward) {
			s.scanCount++
			if s.scanCount > dustScanLimit {
				return false
			}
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
	return true
}

// extendRoute appends a debt of from on one of ledgers, and at most hopCount more hops that end at payer.
// If it fails, route is unchanged.
func (s *dustSearch) extendRoute(from dustState, ledgers graph.LedgerSet, hopCount int) bool {
	f := s.finder
	for creditor, debtLedgers := range f.graph.ListArcs(from.participant, pairgraph.Forward) {
		s.scanCount++
		if s.scanCount > dustScanLimit {
			return false
		}
		debtLedgers &= ledgers & s.getArrival(dustState{participant: creditor}, hopCount) &^
			f.getBlocked(from.participant) &^ f.getBlocked(creditor)
		for ledger := range debtLedgers.ListLedgers() {
			if s.appendHop(from, debt{pairgraph.Pair{Debtor: from.participant, Creditor: creditor}, ledger}, hopCount) {
				return true
			}
		}
	}
	return false
}

// appendHop is extendRoute for one debt.
func (s *dustSearch) appendHop(from dustState, owed debt, hopCount int) bool {
	next := dustState{owed.Creditor, from.needsSmallDebt && !s.isSmall(owed)}
	isLast := owed.Creditor == s.payer.Participant
	if !s.getArrival(next, hopCount).Contains(owed.ledger) || s.finder.getDebtAmount(owed) == 0 ||
		!isLast && slices.Contains(s.route.GetPayers(), owed.Creditor) {
		return false
	}
	if length := s.route.HopCount; length > 0 &&
		!s.getFundingLedgers(owed.getPayer()).Contains(s.route.Ledgers[length-1]) {
		return false
	}
	s.route.addHop(owed.getPayer())
	if isLast || s.extendRoute(next, s.ledgers, hopCount-1) {
		return true
	}
	s.route.HopCount--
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
