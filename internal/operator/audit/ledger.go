package audit

import (
	"fmt"
	"math/big"
	"sync"
	"sync/atomic"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ledgerAudit recomputes one ledger's open state from its events. After a
// mismatch it adopts the reported value, so that one fault is reported once.
// A checkpoint stores every field without the tag "-".
type ledgerAudit struct {
	ledger   uint32
	config   *Config     `checkpoint:"-"`
	findings *findings   `checkpoint:"-"`
	cycles   *cycleAudit `checkpoint:"-"`

	mutex sync.Mutex
	// cursor is that of the last non-empty batch.
	cursor uint64
	// firstVersion8Cursor is that of pb.LedgerStatus, or 0 if every entry must follow those rules.
	firstVersion8Cursor atomic.Uint64
	// skippedCursor is the end of the history that is not read, or 0.
	skippedCursor uint64
	timeMS        int64
	// complete and statusCursor are set by the final state; see LedgerResult.
	complete     bool   `checkpoint:"-"`
	statusCursor uint64 `checkpoint:"-"`

	accounts table[account]
	// settings has the accounts whose events have reported any.
	settings map[fingerprint]accountSettings
	// names holds the owner of each account, after its length.
	names       []byte
	escrowTotal int64
	obligations obligationTable
	order       debtOrder
	trades      largeTable[trade]
	tradeWatch  tradeWatch `checkpoint:"-"`
	// unconfirmedSwaps has the keys of trades.
	unconfirmedSwaps map[fingerprint]unconfirmedSwap
	// halfPaidTradeCount is the result of ObserveOpenTrades.
	halfPaidTradeCount int `checkpoint:"-"`
	openLegs           openLegTable
	// highestNamedLedger is the highest ledger in the terms of any leg.
	highestNamedLedger uint32
	// setOffBalances is +1 for each leg whose funding was withheld from its
	// payer in the current batch, and -1 for each set-off leg claimed in it.
	setOffBalances map[legKey]int

	// paymentKey describes the transfer whose PAID event is next, if hasOpenPayment.
	paymentKey                      fingerprint
	hasOpenPayment, isPaymentSetOff bool
	// closeSetOffSums has what each participant has received less what it has paid in the set-offs of a close in the
	// current batch. A sum of 0 is left out.
	closeSetOffSums map[string]*big.Int

	funding      fundingState
	fundingBatch fundingBatch `checkpoint:"-"`

	completions completionBounds
	writes      writeMatcher
	history     historyDigest
	counts      Counts `checkpoint:"-"`
	batchCounts Counts `checkpoint:"-"`

	// These are reused by each batch.
	decoder batchDecoder `checkpoint:"-"`
	queue   legQueue     `checkpoint:"-"`
}

func newLedgerAudit(ledger uint32, config *Config, findings *findings, cycles *cycleAudit) *ledgerAudit {
	l := &ledgerAudit{
		ledger: ledger, config: config, findings: findings, cycles: cycles, setOffBalances: map[legKey]int{},
		closeSetOffSums: map[string]*big.Int{}, settings: map[fingerprint]accountSettings{}, order: newDebtOrder(),
		unconfirmedSwaps: map[fingerprint]unconfirmedSwap{},
	}
	l.obligations.source.table, l.writes.applied.source.table = tableObligations|ledger, tableWrites|ledger
	l.writes.expectsAcknowledgements = !config.Detached
	if config.HasWindows {
		l.writes.applied.capacity = recentWriteCapacity
	}
	l.openAccount(hashText(issuer), issuer).balance = supply
	return l
}

func (l *ledgerAudit) addViolation(failed check, format string, arguments ...any) {
	l.findings.addFinding(failed, "ledger=%d cursor=%d: %s", l.ledger, l.cursor, fmt.Sprintf(format, arguments...))
}

func (l *ledgerAudit) observeBatch(batch *pb.LedgerEventBatch, events [][]byte) {
	defer l.writes.matchAcknowledgements(false)
	if len(events) == 0 {
		l.timeMS = max(l.timeMS, batch.TimeMs)
		return
	}
	if batch.Cursor <= l.cursor {
		l.addViolation(checkStream, "the next batch has cursor=%d, expected a greater one", batch.Cursor)
		return
	}
	followsSkippedHistory := l.cursor == 0 && l.isTruncated() && batch.PreviousCursor <= l.skippedCursor
	if batch.PreviousCursor != l.cursor && !followsSkippedHistory {
		l.addViolation(checkStream, "the next batch has previous_cursor=%d", batch.PreviousCursor)
	}
	if batch.TimeMs < l.timeMS {
		l.addViolation(checkStream, "the next batch has time_ms=%d, expected at least %d", batch.TimeMs, l.timeMS)
	}
	l.cursor, l.timeMS = batch.Cursor, batch.TimeMs
	l.history.first.addBatch(batch, events)

	l.batchCounts = Counts{Events: int64(len(events))}
	l.decoder.visitChunks(events, func(chunk *decodedChunk) {
		l.prefetchState(&chunk.keys)
		l.observeEvents(chunk.events)
	})
	l.joinQueuedLegs()
	l.checkSetOffPairs()
	l.requireNoOpenPayment()
	l.checkCloseSetOffs()
	l.checkDebtOrder()
	l.finishFundingBatch()
	if batch.EscrowTotal != l.escrowTotal && !followsSkippedHistory {
		l.addViolation(checkBalances, "escrow_total=%d, expected %d", batch.EscrowTotal, l.escrowTotal)
	}
	l.escrowTotal = batch.EscrowTotal
	l.counts.Add(l.batchCounts)
	if l.config.OnCounts != nil {
		l.config.OnCounts(l.ledger, batch.TimeMs, l.batchCounts)
	}
}

func (l *ledgerAudit) prefetchState(keys *chunkKeys) {
	l.accounts.prefetchKeys(keys.accounts)
	l.obligations.prefetchKeys(keys.obligations)
	l.openLegs.prefetchKeys(keys.legs)
	l.openLegs.prefetchFreeBuffers(len(keys.legs))
	l.writes.prefetchKeys(keys.writes)
}

func (l *ledgerAudit) observeEvents(events []decodedEvent) {
	for index := range events {
		event := &events[index]
		if event.err != nil {
			l.addViolation(checkStream, "an event cannot be decoded: %v", event.err)
			continue
		}
		switch event.field {
		case fieldObligation:
			l.observeObligation(&event.obligationEvent)
			if l.funding.isLarge(event.obligation.Amount) && event.obligationEvent.Action == pb.ObligationAction_OBLIGATION_ACTION_POSTED {
				l.requireApproval("the "+getObligationWrite(&event.obligationEvent).String(), l.decodeWholeEvent(event).Actor)
			}
		case fieldTransfer:
			l.observeTransfer(&event.transfer, event.actor.Subject)
			l.observeFundingTransfer(&event.transfer, &event.actor)
		case fieldTrade:
			l.observeTrade(l.decodeWholeEvent(event).GetTrade())
		case fieldLeg:
			// A transition commits with its batch, whatever time its event states.
			l.observeLeg(&event.leg, l.timeMS)
		case fieldAccount:
			l.compareAccount(&event.account, checkBalances)
			l.observeSettings(&event.account)
			l.noteSuspension(&event.account)
		default:
			l.observeFundingEvent(l.decodeWholeEvent(event))
		}
	}
}

// decodeWholeEvent is for the rare events.
func (l *ledgerAudit) decodeWholeEvent(event *decodedEvent) *pb.LedgerEvent {
	whole := &pb.LedgerEvent{}
	if err := whole.UnmarshalVT(event.encoded); err != nil {
		l.addViolation(checkStream, "an event cannot be decoded: %v", err)
	}
	return whole
}

func (l *ledgerAudit) observeFinalState(status *pb.LedgerStatus, accounts []*pb.Account) {
	l.complete, l.statusCursor = true, status.EventCursor
	l.timeMS = max(l.timeMS, status.TimeMs)
	if status.EventCursor > max(l.cursor, l.skippedCursor) {
		l.addViolation(checkStream, "the stream ended before the ledger's event_cursor=%d", status.EventCursor)
		return
	}
	if status.EventCursor < l.cursor && status.Cursor >= l.cursor {
		l.addViolation(checkStream, "the ledger reports event_cursor=%d, so it has lost later batches",
			status.EventCursor)
	}
	if status.BalanceTotal+status.EscrowTotal != supply {
		l.addViolation(checkFinalState, "balance_total=%d plus escrow_total=%d is not the supply of %d",
			status.BalanceTotal, status.EscrowTotal, supply)
	}
	l.compareFinalAccounts(accounts, status.EventCursor)
	if status.EventCursor == l.cursor && !l.isTruncated() {
		l.compareTotals(status)
	}
}

func (l *ledgerAudit) compareTotals(status *pb.LedgerStatus) {
	var balanceTotal, reservedTotal, lockedLegCount int64
	for _, state := range l.accounts.iterateEntries() {
		balanceTotal += state.balance
		reservedTotal += state.reserved
	}
	for _, open := range l.openLegs.iterateEntries() {
		if open.state == pb.LegState_LEG_STATE_LOCKED {
			lockedLegCount++
		}
	}
	for _, total := range []struct {
		field              string
		reported, expected int64
	}{
		{"balance_total", status.BalanceTotal, balanceTotal},
		{"reserved_total", status.ReservedTotal, reservedTotal},
		{"escrow_total", status.EscrowTotal, l.escrowTotal},
		{"open_obligation_count", int64(status.OpenObligationCount), int64(l.obligations.getCount())},
		{"pending_withdrawal_total", status.PendingWithdrawalTotal, l.funding.sumPendingWithdrawals()},
		{"approval_threshold", status.ApprovalThreshold, l.funding.Threshold},
		{"locked_leg_count", int64(status.LockedLegCount), lockedLegCount},
	} {
		if total.reported != total.expected {
			l.addViolation(checkFinalState, "%s=%d, expected %d", total.field, total.reported, total.expected)
		}
	}
}

func (l *ledgerAudit) finishAudit(end *historyEnd) {
	l.finishOpenLegs()
	if int(l.highestNamedLedger) > end.ledgerCount {
		l.addViolation(checkRing, "a cycle names ledger=%d, outside 1..%d", l.highestNamedLedger, end.ledgerCount)
	}
	if !l.complete {
		if !end.outages.isUnreadable(l.ledger, end.nowMS) {
			l.addViolation(checkStream, "the final state could not be read, and no injected outage explains it")
		}
		return
	}
	l.checkCompletions()
	l.checkMissingTradeLegs()
	l.checkUnconfirmedSwaps(end.outages)
	for _, missing := range l.writes.listUnapplied() {
		l.addViolation(checkAcknowledgedWrite, "the acknowledged %s is not in the history", missing)
	}
	if segment, found := l.history.findDifference(); found {
		l.addViolation(checkReread, "cursors %d..%d differ in the second reading", segment.firstCursor,
			segment.lastCursor)
	}
}
