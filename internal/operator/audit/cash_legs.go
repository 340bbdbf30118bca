package audit

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// trade is an open trade, as its ledger's events describe it. Closed ones are forgotten, so a later leg finds nothing.
type trade struct {
	firstPayer                fingerprint
	firstAmount, secondAmount int64
	dueAtMS                   int64
	secondLedger              uint32
	sliceCount, settledCount  uint32
	isMatched, isCancelling   bool
	// isInFlight is true while a leg holds slices.
	isInFlight bool
	// legDueAtMS is 0 unless an event has reported pending slices, and no leg has shown them since. It is the time from
	// which that leg is missing.
	legDueAtMS int64
}

// getTradeKey is equal for both orders of the parties.
func getTradeKey(party, counterparty fingerprint, id string) fingerprint {
	return min(party, counterparty).addNumber(uint64(max(party, counterparty))).addText(id)
}

// computeSliceSum returns what a side with amount pays from the first slice up to, but without, the second.
func (t trade) computeSliceSum(amount int64, fromSlice, toSlice uint32) int64 {
	computePaid := func(slice uint32) int64 {
		product := new(big.Int).Mul(big.NewInt(amount), big.NewInt(int64(slice)))
		return product.Quo(product, big.NewInt(int64(max(t.sliceCount, 1)))).Int64()
	}
	return computePaid(toSlice) - computePaid(fromSlice)
}

// countLeadingSlices returns the number of settled slices that are not in state.LaterSlices.
func countLeadingSlices(state *pb.Trade) (count uint32) {
	for _, later := range state.LaterSlices {
		count += later.ToSlice - later.FromSlice
	}
	return state.SettledSliceCount - count
}

// computeSettledSum returns what a side with amount has paid in the settled slices of state.
func (t trade) computeSettledSum(amount int64, state *pb.Trade) int64 {
	sum := t.computeSliceSum(amount, 0, countLeadingSlices(state))
	for _, later := range state.LaterSlices {
		sum += t.computeSliceSum(amount, later.FromSlice, later.ToSlice)
	}
	return sum
}

// getCycleAmount returns the amount of the leg of a trade on its lower-numbered ledger, and that of its other leg.
// For any other swap it returns the one amount and 0.
func (e *legEvent) getCycleAmount() (amount, secondAmount int64) {
	counterAmount := e.Leg.GetPurpose().GetCounterAmount()
	if counterAmount != 0 && len(e.Terms.Ledgers) > 0 && e.Leg.Ledger != slices.Min(e.Terms.Ledgers) {
		return counterAmount, e.Terms.Amount
	}
	return e.Terms.Amount, counterAmount
}

// hashAmounts adds to digest what every leg of the swap must state alike: its amounts, and what it settles.
func (e *legEvent) hashAmounts(digest fingerprint) fingerprint {
	purpose := e.Leg.GetPurpose()
	if purpose == nil {
		return digest.addNumber(uint64(e.Terms.Amount))
	}
	amount, secondAmount := e.getCycleAmount()
	return digest.addNumber(uint64(amount)).addNumber(uint64(secondAmount)).addText(purpose.TradeId).
		addNumber(uint64(purpose.FromSlice)).addNumber(uint64(purpose.ToSlice))
}

// hasUnclaimedPendingSlices reports whether state has pending slices that need a leg on the ledger that keeps it.
func hasUnclaimedPendingSlices(state *pb.Trade) bool {
	return state.PendingSliceCount > 0 && state.SettledSliceCount+state.PendingSliceCount > state.UnconfirmedSwap.GetToSlice()
}

func (l *ledgerAudit) observeTrade(event *pb.Trade) {
	first, second := event.GetFirst(), event.GetSecond()
	key := getTradeKey(hashText(first.GetPayer()), hashText(second.GetPayer()), event.Id)
	l.observeConfirmation(key, event)
	previous, isOpen := l.trades.getValue(key)
	claimedCount := max(event.SettledSliceCount, event.UnconfirmedSwap.GetToSlice())
	for _, later := range event.LaterSlices {
		claimedCount = max(claimedCount, later.ToSlice)
	}
	next := trade{
		firstPayer: hashText(first.GetPayer()), firstAmount: first.GetAmount(), secondAmount: second.GetAmount(), dueAtMS: event.DueAtMs,
		secondLedger: second.GetLedger(), sliceCount: event.SliceCount, settledCount: claimedCount,
		isMatched:    first.GetIsPosted() && second.GetIsPosted(),
		isCancelling: first.GetCancelRequested() && second.GetCancelRequested(), isInFlight: hasUnclaimedPendingSlices(event),
	}
	previous.isMatched, previous.isCancelling = previous.isMatched || next.isMatched, next.isCancelling
	switch {
	case !next.isInFlight || previous.isInFlight:
	case !isOpen && l.isTruncated():
		// The leg may precede the audited period.
		previous.legDueAtMS = l.timeMS + maxLostTimeoutMS
	default:
		// After a loss, slices are also pending until their leg is completed.
		previous.isInFlight, previous.legDueAtMS = true, l.timeMS
		l.completions.firstMissingLegMS = cmp.Or(l.completions.firstMissingLegMS, l.timeMS)
	}
	next.legDueAtMS = previous.legDueAtMS
	var defect string
	switch {
	case !isOpen && event.State < pb.TradeSettled && l.writes.observeOpening(key, l.timeMS):
		defect = "is opened again after it has closed"
	case isOpen && next != previous:
		defect = "has other terms or slices than its earlier events and legs"
	case len(event.LaterSlices) > 0 && event.PendingSliceCount == 0:
		defect = "has later_slices without an earlier pending one"
	case first.GetPaid() != next.computeSettledSum(next.firstAmount, event) || second.GetPaid() != next.computeSettledSum(next.secondAmount, event):
		defect = "has paid amounts that differ from its settled slices"
	case event.State == pb.TradeSettled && event.SettledSliceCount != next.sliceCount:
		defect = "is SETTLED with unpaid slices"
	case event.State == pb.TradeCancelled && (event.PendingSliceCount > 0 || next.isMatched && !next.isCancelling):
		defect = "is CANCELLED during a swap, or without the request of both parties"
	}
	if defect != "" {
		l.addViolation(checkDebt, "trade id=%q of %q and %q %s", event.Id, first.GetPayer(), second.GetPayer(), defect)
	}
	if event.State >= pb.TradeSettled {
		l.trades.removeKey(key)
	} else {
		l.trades.putValue(key, next)
	}
}

// checkMissingTradeLegs follows the last event.
func (l *ledgerAudit) checkMissingTradeLegs() {
	missingCount := 0
	for _, state := range l.trades.iterateEntries() {
		if state.legDueAtMS != 0 && state.legDueAtMS <= l.timeMS {
			missingCount++
		}
	}
	if missingCount = max(missingCount, l.halfPaidTradeCount); missingCount > 0 {
		l.addViolation(checkDebt, `trade_count=%d still have pending slices without a leg; see "cervane trade list", `+
			`and after an accepted loss run "cervane cluster complete-legs ledger-%d"`, missingCount, l.ledger)
	}
}

// applyPurpose is applyAllocations for a leg of a move or a trade.
func (l *ledgerAudit) applyPurpose(event *legEvent, previous pb.LegState) {
	purpose, next := event.Leg.GetPurpose(), event.Status.State
	if previous == pb.LegUnknown && !isCompletion(event) {
		l.checkCashLegConsent(event)
	}
	l.applyProviderLeg(event, previous)
	l.tradeWatch.addLeg(event.Leg)
	if purpose.TradeId == "" || l.ledger != slices.Min(event.Terms.Ledgers) {
		return
	}
	key := getTradeKey(event.payer, event.payee, purpose.TradeId)
	if next == pb.LegClaimed && !isCompletion(event) {
		l.unconfirmedSwaps[key] = unconfirmedSwap{
			toSlice: purpose.ToSlice, secondLedger: slices.Max(event.Terms.Ledgers), sinceMS: max(l.timeMS, event.Terms.FirstTimeoutMs),
		}
	}
	state, isOpen := l.trades.getValue(key)
	if !isOpen && (l.isTruncated() || isCompletion(event)) {
		return
	}
	// A completion may precede that of earlier slices, and the lost post that has matched the trade.
	if previous == pb.LegUnknown && !isCompletion(event) {
		if defect := l.findSliceDefect(event, state); defect != "" {
			l.addViolation(checkDebt, "%s pays trade id=%q, %s", describeLeg(event), purpose.TradeId, defect)
		}
	}
	if state.isInFlight, state.legDueAtMS = isOpenState(next), 0; next == pb.LegClaimed {
		state.settledCount = max(state.settledCount, purpose.ToSlice)
	}
	if isOpen {
		l.trades.putValue(key, state)
	}
}

// findSliceDefect returns why a new leg may not pay state, or "".
func (l *ledgerAudit) findSliceDefect(event *legEvent, state trade) string {
	switch purpose := event.Leg.GetPurpose(); {
	case !state.isMatched || state.isCancelling || l.timeMS < state.dueAtMS:
		return "which is not open, matched and due"
	case state.isInFlight || purpose.FromSlice != state.settledCount || purpose.ToSlice > state.sliceCount:
		return fmt.Sprintf("whose slices %d to %d are not the next ones", purpose.FromSlice, purpose.ToSlice)
	case event.payer != state.firstPayer || slices.Max(event.Terms.Ledgers) != state.secondLedger ||
		event.Terms.Amount != state.computeSliceSum(state.firstAmount, purpose.FromSlice, purpose.ToSlice) ||
		purpose.CounterAmount != state.computeSliceSum(state.secondAmount, purpose.FromSlice, purpose.ToSlice):
		return "with other ledgers or amounts than agreed"
	}
	return ""
}

// observeOpening reports whether the trade with key was opened before.
func (m *writeMatcher) observeOpening(key fingerprint, timeMS int64) (isRepeat bool) {
	_, isRepeat = m.applied.getValue(key)
	m.applied.putValue(key, struct{}{}, timeMS)
	return isRepeat
}
