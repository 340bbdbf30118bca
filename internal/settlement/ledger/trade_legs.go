package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/ledger/trades"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// keepsTrade reports whether this ledger keeps the trade of a swap. The other ledger checks only its payer's funds, which
// suffices because neither leg is claimed unless both are granted.
func (l *Ledger) keepsTrade(state *swaps.Swap) bool {
	return uint32(slices.Min(state.GetLedgers())) == l.config.ID
}

func (l *Ledger) getLegTradeKey(source *swaps.Leg, purpose *pb.LegPurpose) trades.Key {
	return trades.NewKey(l.accounts.GetName(source.Payer), l.accounts.GetName(source.Payee), purpose.TradeId)
}

// isTradeReady reports whether a swap may settle further slices of trade, which may be nil, once none is in flight.
func isTradeReady(trade *pb.Trade, timeMS int64) bool {
	return trade.GetState() == pb.TradeMatched && !trade.IsCancelling() && trade.DueAtMs <= timeMS
}

// checkTradeLeg compares both amounts and both ledgers of the swap with the trade's next slices.
func (l *Ledger) checkTradeLeg(state *swaps.Swap, target *swaps.Leg, purpose *pb.LegPurpose) pb.RefusalReason {
	if state.HopCount != 2 || state.Ledgers[0] == state.Ledgers[1] {
		return pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION
	}
	if !l.keepsTrade(state) {
		return noRefusal
	}
	switch trade := l.cashLegs.trades.FindTrade(l.getLegTradeKey(target, purpose)); {
	case !isTradeReady(trade, l.getReleaseTimeMS()),
		trade.First.Payer != l.accounts.GetName(target.Payer),
		trade.Second.Ledger != uint32(slices.Max(state.GetLedgers())),
		purpose.FromSlice != trade.SettledSliceCount || purpose.ToSlice > trade.SliceCount,
		state.Amount != swap.GetSliceAmount(trade, trade.First, purpose.ToSlice),
		purpose.CounterAmount != swap.GetSliceAmount(trade, trade.Second, purpose.ToSlice):
		return pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION
	case trade.PendingSliceCount > 0:
		return pb.RefusalReason_REFUSAL_REASON_CONTENTION
	}
	return noRefusal
}

// applyTradeLeg follows the grant and the end of a leg. The trade is open and matched, unless the ledger has lost a post
// and completes the leg.
func (l *Ledger) applyTradeLeg(state *swaps.Swap, source *swaps.Leg, purpose *pb.LegPurpose, cause pb.ReleaseCause) {
	key, isClaimed := l.getLegTradeKey(source, purpose), source.GetState() == pb.LegClaimed
	existing := l.cashLegs.trades.FindTrade(key)
	if existing == nil {
		// A repeated post then starts after these slices.
		if used, _ := l.history.GetID(getTradeIDKey(key)); isClaimed && used.Verdict == 0 {
			if l.recordCompletedSlices(key, purpose, used.Detail) {
				used.Detail = max(used.Detail, l.extendPaidSlices(key, purpose.ToSlice))
				l.history.PutID(getTradeIDKey(key), used)
			}
		}
		return
	}
	trade := proto.CloneOf(existing)
	trade.First.IsPosted, trade.Second.IsPosted = true, true
	// Only a completion proves that the other ledger has paid.
	isSettled := isClaimed && (cause == causeCompletion || l.version < machine.VersionTradeConfirmations)
	if isSettled {
		if l.recordCompletedSlices(key, purpose, max(countLeadingSlices(trade), trade.UnconfirmedSwap.GetToSlice())) {
			l.settleSlices(trade, l.extendPaidSlices(key, purpose.ToSlice))
		} else {
			l.settleSlices(trade, 0)
		}
	} else if isClaimed {
		trade.UnconfirmedSwap = &pb.UnconfirmedSwap{SubmissionId: strings.Clone(l.swaps.GetSubmissionID(state)), ToSlice: purpose.ToSlice}
	}
	l.resetPendingSlices(trade)
	if source.IsGranted() {
		holdSlices(trade, purpose.ToSlice)
	}
	if isSettled || trade.IsCancelling() && !source.IsGranted() && !isClaimed {
		l.updateTrade(trade)
	} else {
		l.cashLegs.trades.StoreTrade(trade)
	}
}

// confirmTrade is idempotent. It moves no funds, so it also applies while payments are suspended.
func (l *Ledger) confirmTrade(command *pb.ConfirmTradeCommand) *pb.LedgerResult {
	key := command.GetKey()
	existing := l.cashLegs.trades.FindTrade(trades.NewKey(key.GetParty(), key.GetCounterparty(), key.GetId()))
	if unconfirmed := existing.GetUnconfirmedSwap(); unconfirmed == nil || unconfirmed.SubmissionId != command.SubmissionId {
		return &pb.LedgerResult{Duplicate: true}
	}
	trade := proto.CloneOf(existing)
	l.settleSlices(trade, l.extendPaidSlices(trades.GetKey(trade), trade.UnconfirmedSwap.ToSlice))
	l.resetPendingSlices(trade)
	l.updateTrade(trade)
	return accepted
}

// getCompletedSlicesKey is that of an element in a trade's linked list of completed slices. Its detail is their end, and its
// digest the fromSlice of the next element. fromSlice=0 is the list's head, and has no slices.
func getCompletedSlicesKey(key trades.Key, fromSlice uint32) machine.IDKey {
	return machine.NewIDKey(idCompletedSlices, key.LowerParty, fmt.Sprint(key.HigherParty, "\x00", key.ID, "\x00", fromSlice))
}

// recordCompletedSlices reports whether the slices of purpose adjoin the paid ones. Lost legs are completed in the order
// of their funds, so otherwise it stores them for listCompletedSlices.
func (l *Ledger) recordCompletedSlices(key trades.Key, purpose *pb.LegPurpose, paidSliceCount uint32) (isAdjoining bool) {
	if purpose.FromSlice <= paidSliceCount || l.version < machine.VersionTradeConfirmations {
		return true
	}
	if _, isListed := l.history.GetID(getCompletedSlicesKey(key, purpose.FromSlice)); !isListed {
		head, _ := l.history.GetID(getCompletedSlicesKey(key, 0))
		l.history.PutID(getCompletedSlicesKey(key, purpose.FromSlice), machine.IDRecord{Detail: purpose.ToSlice, Digest: head.Digest})
		l.history.PutID(getCompletedSlicesKey(key, 0), machine.IDRecord{Digest: uint64(purpose.FromSlice)})
	}
	return false
}

// listCompletedSlices returns the stored slices of trade that follow a gap after the first leadingCount, in ascending order.
func (l *Ledger) listCompletedSlices(trade *pb.Trade, leadingCount uint32) (ranges []*pb.SliceRange) {
	if !l.hasAcceptedLoss() {
		return nil
	}
	key, isVisited := trades.GetKey(trade), map[uint32]bool{}
	for fromSlice := uint32(0); !isVisited[fromSlice]; {
		element, _ := l.history.GetID(getCompletedSlicesKey(key, fromSlice))
		if leadingCount < fromSlice && fromSlice < element.Detail && element.Detail <= trade.SliceCount {
			ranges = append(ranges, &pb.SliceRange{FromSlice: fromSlice, ToSlice: element.Detail})
		}
		isVisited[fromSlice], fromSlice = true, uint32(element.Digest)
	}
	slices.SortFunc(ranges, func(left, right *pb.SliceRange) int { return cmp.Compare(left.FromSlice, right.FromSlice) })
	return ranges
}

// countLeadingSlices returns the number of slices before the first unsettled one.
func countLeadingSlices(trade *pb.Trade) uint32 {
	count := trade.SettledSliceCount
	for _, later := range trade.LaterSlices {
		count -= later.ToSlice - later.FromSlice
	}
	return count
}

// extendPaidSlices returns the end of the completed slices that follow toSlice without a gap.
func (l *Ledger) extendPaidSlices(key trades.Key, toSlice uint32) uint32 {
	for l.version >= machine.VersionTradeConfirmations {
		completed, _ := l.history.GetID(getCompletedSlicesKey(key, toSlice))
		if completed.Detail <= toSlice {
			break
		}
		toSlice = completed.Detail
	}
	return toSlice
}

// settleSlices records that both ledgers have paid the slices up to toSlice, and the completed ones that follow a gap.
func (l *Ledger) settleSlices(trade *pb.Trade, toSlice uint32) {
	trade.SettledSliceCount = min(max(countLeadingSlices(trade), toSlice), trade.SliceCount)
	trade.LaterSlices = l.listCompletedSlices(trade, trade.SettledSliceCount)
	for _, later := range trade.LaterSlices {
		trade.SettledSliceCount += later.ToSlice - later.FromSlice
	}
	if trade.UnconfirmedSwap.GetToSlice() <= toSlice {
		trade.UnconfirmedSwap = nil
	}
}

// resetPendingSlices leaves only those slices pending that one of the two ledgers is known to have paid.
func (l *Ledger) resetPendingSlices(trade *pb.Trade) {
	used, _ := l.history.GetID(getTradeIDKey(trades.GetKey(trade)))
	trade.PendingSliceCount = 0
	holdSlices(trade, max(uint32(used.Digest), trade.UnconfirmedSwap.GetToSlice()))
	for _, later := range trade.LaterSlices {
		holdSlices(trade, later.ToSlice)
	}
}

// holdSlices makes the unsettled slices up to toSlice pending, so that no new swap pays them.
func holdSlices(trade *pb.Trade, toSlice uint32) {
	if toSlice = min(toSlice, trade.SliceCount); toSlice > trade.SettledSliceCount {
		trade.PendingSliceCount = max(trade.PendingSliceCount, toSlice-trade.SettledSliceCount)
	}
}

// holdLostSlices takes valid legs, which the other ledger has paid. If they are a trade's, their slices stay pending until
// the leg on this ledger is completed, also if that fails now or the trade must first be posted again.
func (l *Ledger) holdLostSlices(lost *pb.LostLegs) {
	leg := lost.Legs[slices.Index(lost.Terms.Ledgers, l.config.ID)]
	purpose := leg.GetPurpose()
	if purpose.GetTradeId() == "" || slices.Min(lost.Terms.Ledgers) != l.config.ID {
		return
	}
	key := trades.NewKey(leg.Payer, leg.Payee, purpose.TradeId)
	if used, _ := l.history.GetID(getTradeIDKey(key)); used.Verdict == 0 {
		used.Digest = max(used.Digest, uint64(purpose.ToSlice))
		l.history.PutID(getTradeIDKey(key), used)
	}
	if existing := l.cashLegs.trades.FindTrade(key); existing != nil {
		trade := proto.CloneOf(existing)
		holdSlices(trade, purpose.ToSlice)
		l.cashLegs.trades.StoreTrade(trade)
	}
}

// readTrades answers a pb.TradesQuery. The page token is the next sequence.
func (l *Ledger) readTrades(query *pb.TradesQuery, result *pb.LedgerQueryResult) (historyStep, *pb.Error) {
	if query.Key != nil {
		return l.readTrade(query.Key, result), nil
	}
	var firstSequence uint64
	if _, err := decodePageToken(query.PageToken, &firstSequence); err != nil {
		return nil, err
	}
	view, timeMS := l.cashLegs.trades.CaptureView(), l.getReleaseTimeMS()
	isMatch := func(trade *pb.Trade) bool {
		needsGateway := trade.UnconfirmedSwap != nil || isTradeReady(trade, timeMS) && trade.PendingSliceCount == 0
		return (query.Participant == "" || query.Participant == trade.First.Payer || query.Participant == trade.Second.Payer) &&
			trade.State == cmp.Or(query.State, trade.State) && trade.Second.Ledger == cmp.Or(query.SecondLedger, trade.Second.Ledger) &&
			(query.ReadyBeforeMs == 0 || needsGateway && trade.MatchedAtMs < query.ReadyBeforeMs)
	}
	return func(history machine.HistoryReader) error {
		budget, pacer := pb.NewPageBudget(query.Limit), scanPacer{history: history}
		for trade := range view.ListTrades(firstSequence) {
			if err := pacer.admitStep(); err != nil {
				return err
			}
			if !isMatch(trade) {
				continue
			}
			if budget.IsSpent() {
				result.NextPageToken = encodePageToken(new(trade.Sequence))
				break
			}
			result.Trades = append(result.Trades, trade)
			budget.ChargeItem(trade)
		}
		return nil
	}, nil
}

func (l *Ledger) readTrade(request *pb.TradeKey, result *pb.LedgerQueryResult) historyStep {
	key, ledger := trades.NewKey(request.Party, request.Counterparty, request.Id), l.config.ID
	if open := l.cashLegs.trades.FindTrade(key); open != nil {
		result.Trades = []*pb.Trade{open}
		return nil
	}
	return func(history machine.HistoryReader) error {
		encoded, err := history.Get(appendKey(nil, keyTrade, key.LowerParty, key.HigherParty, key.ID))
		if err != nil || encoded == nil {
			result.Error = newMissingTradeError(ledger, request)
			return err
		}
		result.Trades = []*pb.Trade{{}}
		return result.Trades[0].UnmarshalVT(encoded)
	}
}
