package advice

import (
	"math/bits"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
)

// A dry run is one of many orders in which the finder can take the cycles. A quote holds for all of them.
//
// The finder stops when the deposit is spent, or when each cycle through its account has an exhausted debt or
// account. If only the participant's own cycles can have exhausted that, they have cleared at least the width of the
// cycle. That is so in two cases: if no other cycle shares its debts or accounts, and before the first receipts fund
// other cycles. See journal/bugs/netting/quote-not-cleared.md.
const (
	// VisibleBitCount is the number of binary digits of another account's funds that advice may depend on.
	VisibleBitCount = 3
	// MinLockWindow is the number of cycles that may always await the locks of one participant.
	MinLockWindow = 8
	// maxAcyclicScanCount bounds the proof that no other cycle exists.
	maxAcyclicScanCount = 10_000
	// An escrow cap divides a payment among cycles in sequence. A quote counts at most maxCappedCycleCount of those.
	maxCappedCycleCount = 64
	// Each search for a wider cycle asks for 1/widthStepDivisor more.
	widthStepDivisor = 16
	// Funds of VisibleBitCount digits lose at most 1/roundingLossDivisor if any remainder of them is rounded again.
	roundingLossDivisor = 1<<(VisibleBitCount-1) + 1
)

// widthSearch measures the cycles that account pays into.
type widthSearch struct {
	book    *Book
	account graph.Account
	ledgers graph.LedgerSet
	// isFirstRound counts only the funds that the finder uses before any cycle has ended.
	isFirstRound bool
}

// quoter holds what the cycles of one account clear at least, with any deposit that is large enough.
type quoter struct {
	exclusiveWidth, firstRoundWidth int64
	escrowCap                       int64
	book                            *Book
}

// newQuoter takes the dry run of the largest deposit.
func (b *Book) newQuoter(full *dryRun, maxDeposit int64) quoter {
	defer b.undoChanges(len(b.changes))
	request, account := full.request, full.funded
	b.setAccount(account, accountState{funds: maxDeposit})
	exclusive := widthSearch{book: b, account: account, ledgers: request.CycleLedgers[account.Ledger]}
	firstRound := exclusive
	firstRound.isFirstRound = true
	q := quoter{book: b, escrowCap: request.EscrowCaps[account.Ledger], exclusiveWidth: exclusive.sumMutualWidths()}
	if q.exclusiveWidth < maxDeposit && b.hasOnlyCyclesThrough(account.Participant) {
		q.exclusiveWidth = max(q.exclusiveWidth, exclusive.findMaxWidth())
	}
	if q.exclusiveWidth < maxDeposit && !full.mayFillLockWindow() && !b.probed[account.Participant] {
		// The finder takes the cycles of two hops first, and they share nothing with one another.
		maxWidth, mutualWidth := firstRound.findMaxWidth(), firstRound.sumMutualWidths()
		q.firstRoundWidth = maxWidth
		if mutualWidth > 0 {
			firstRound.removeMutualCycles()
			q.firstRoundWidth = max(maxWidth, addCapped(mutualWidth, firstRound.findMaxWidth()))
		}
	}
	return q
}

// getQuote returns the least that deposit clears.
func (q quoter) getQuote(deposit int64) int64 {
	return max(min(limitByCap(deposit, q.escrowCap), q.exclusiveWidth),
		min(q.book.getFirstRoundFunds(deposit, q.escrowCap), q.firstRoundWidth))
}

// roundToVisibleBits rounds funds down to VisibleBitCount binary digits.
func roundToVisibleBits(funds int64) int64 {
	hiddenBitCount := max(bits.Len64(uint64(funds))-VisibleBitCount, 0)
	return funds >> hiddenBitCount << hiddenBitCount
}

// getFirstRoundFunds returns the least that the finder takes from funds at once. escrowCap is 0 if there is none.
func (b *Book) getFirstRoundFunds(funds, escrowCap int64) int64 {
	if escrowCap > 0 {
		funds = min(funds, escrowCap)
	}
	funds = roundToVisibleBits(funds)
	if b.hasExposure {
		// A cycle by mandate can take any part first, and one that awaits a lock gets the remainder rounded down.
		funds -= funds / roundingLossDivisor
	}
	return funds
}

// limitByCap returns the part of funds that maxCappedCycleCount cycles take. escrowCap is 0 if there is none.
func limitByCap(funds, escrowCap int64) int64 {
	if visibleCap := roundToVisibleBits(escrowCap); escrowCap > 0 && visibleCap <= funds/maxCappedCycleCount {
		return visibleCap * maxCappedCycleCount
	}
	return funds
}

// getMinFunds returns what cycles can certainly take from the account of another participant.
func (s *widthSearch) getMinFunds(account graph.Account) int64 {
	b := s.book
	switch state := b.getAccount(account); {
	case state.dust.LimitCash(1) == 0:
		return 0
	case s.isFirstRound:
		return b.getFirstRoundFunds(state.funds, b.escrowCaps[account])
	case b.isRounded[b.problem.GetAccountIndex(account)]:
		return limitByCap(roundToVisibleBits(state.funds), b.escrowCaps[account])
	default:
		return limitByCap(state.funds, b.escrowCaps[account])
	}
}

// listFirstEdges calls visit for each debt of the account that is left.
func (s *widthSearch) listFirstEdges(visit func(index int32, edge graph.Edge)) {
	for index, end := s.book.getEdgeRange(s.account.Participant); index < end; index++ {
		if edge := s.book.network.GetEdge(index); edge.Ledger == s.account.Ledger && edge.Capacity > 0 {
			visit(index, edge)
		}
	}
}

// sumMutualWidths adds up the cycles of two hops. If isFirstRound, it skips a creditor that awaits a probe, and
// otherwise one that owes a third party.
func (s *widthSearch) sumMutualWidths() (sum int64) {
	s.listFirstEdges(func(_ int32, first graph.Edge) {
		if s.isFirstRound && s.book.probed[first.Creditor] {
			return
		}
		var width int64
		for index, end := s.book.getEdgeRange(first.Creditor); index < end; index++ {
			switch edge := s.book.network.GetEdge(index); {
			case !s.ledgers.Contains(edge.Ledger):
			case edge.Creditor == first.Debtor:
				width = addCapped(width, min(edge.Capacity, s.getMinFunds(edge.GetPayerAccount())))
			case !s.isFirstRound:
				return
			}
		}
		sum = addCapped(sum, min(first.Capacity, width))
	})
	return sum
}

// removeMutualCycles removes every debt and all funds that a cycle of two hops can take.
func (s *widthSearch) removeMutualCycles() {
	b := s.book
	s.listFirstEdges(func(firstIndex int32, first graph.Edge) {
		for index, end := b.getEdgeRange(first.Creditor); index < end; index++ {
			edge := b.network.GetEdge(index)
			if payer := edge.GetPayerAccount(); edge.Creditor == first.Debtor && s.ledgers.Contains(edge.Ledger) &&
				edge.Capacity > 0 && b.getAccount(payer).funds > 0 {
				b.reduceDebt(firstIndex, b.network.GetEdge(firstIndex).Capacity)
				b.reduceDebt(index, edge.Capacity)
				b.setAccount(payer, accountState{})
			}
		}
	})
}

// findMaxWidth returns the amount of about the widest cycle, or of the widest one found within runScanLimit.
func (s *widthSearch) findMaxWidth() (maxWidth int64) {
	defer s.book.undoChanges(len(s.book.changes))
	network := s.book.network
	query := graph.Query{
		Payer: s.account, Edge: compact.None, Ledgers: s.ledgers, MinAmount: 1, ScanLimit: runScanLimit,
	}
	for query.MinAmount <= network.GetCash(s.account) && query.ScanLimit > 0 {
		found := s.book.searcher.FindCycle(query)
		if found.Outcome != graph.OutcomeFound {
			break
		}
		query.ScanLimit -= found.ScanCount
		if delayed := s.findDelayedPayer(&found.Cycle); delayed != compact.None {
			query.ScanLimit -= hopScanCount * s.book.removeDebts(delayed)
			continue
		}
		width, _ := network.GetLimits(&found.Cycle)
		for hopIndex, index := range found.Cycle.GetEdges() {
			if hopIndex > 0 && network.NeedsCash(&found.Cycle, hopIndex) {
				width = min(width, s.getMinFunds(network.GetEdge(index).GetPayerAccount()))
			}
		}
		maxWidth = max(maxWidth, width)
		query.MinAmount = max(query.MinAmount, found.Amount)
		query.MinAmount += query.MinAmount/widthStepDivisor + 1
	}
	return maxWidth
}

// findDelayedPayer returns a payer whose probe or lock window can keep cycle out of the first round, or compact.None.
// How many cycles precede it in such a window depends on their order. Those of two hops go first, and
// sumMutualWidths counts them.
func (s *widthSearch) findDelayedPayer(cycle *graph.Cycle) int32 {
	for _, index := range cycle.GetEdges() {
		if payer := s.book.network.GetEdge(index).Debtor; s.isFirstRound && s.book.hasLockWindow(payer) {
			return payer
		}
	}
	return compact.None
}

// hasOnlyCyclesThrough reports whether it has proved that participant is on every cycle that its debts lead to.
func (b *Book) hasOnlyCyclesThrough(participant int32) bool {
	// isFinished holds false for the participants on the current path.
	isFinished, scanCount := map[int32]bool{}, 0
	var isAcyclic func(debtor int32) bool
	isAcyclic = func(debtor int32) bool {
		isFinished[debtor] = debtor == participant
		for index, end := b.getEdgeRange(debtor); index < end; index++ {
			creditor := b.problem.Edges[index].Creditor
			wasFinished, isVisited := isFinished[creditor]
			scanCount++
			if scanCount > maxAcyclicScanCount || !wasFinished && (isVisited || !isAcyclic(creditor)) {
				return false
			}
		}
		isFinished[debtor] = true
		return true
	}
	return isAcyclic(participant)
}
