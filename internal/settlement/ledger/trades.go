package ledger

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/trades"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The lower-numbered ledger of a trade keeps all of it, so one log orders its posts, cancellations and swaps. A trade is
// no obligation, so no cycle, payment or close can reach either side. See journal/decisions/trades.md.

const (
	// maxOpenTrades bounds a ledger's memory (S10), and maxPostedTrades one participant's share of it.
	maxOpenTrades, maxPostedTrades = 1_000_000, 250_000
	// From machine.VersionTradeShare on, a full table takes spareTradeCount more. A party with 1/spareTradeDivisor of what
	// is left of those gets none, so filling them takes about 100 members.
	spareTradeCount, spareTradeDivisor = 250_000, 10

	// keyTrade, both parties in order, ID: a closed pb.Trade.
	keyTrade = 'T'
	// idTrade is a kind of used ID: a closed trade, with the digest of its terms, its state as the verdict and its
	// settled slices as the detail. Without a verdict it follows a loss: the detail has the slices of completed legs of a lost
	// trade, and the digest the last slice that the other ledger has paid.
	idTrade = 'T'
	// verdictUnposted, shifted by the index of a side, is added to that verdict if the side's payer had not posted the trade.
	verdictUnposted = 1 << 8
	// idRejectedTrade is a kind of used ID: a post with one party's terms, whose verdict is a pb.ErrorCode.
	idRejectedTrade = 'J'
	// idCompletedSlices is a trade and the first slice of a leg that was completed before an earlier one. Detail is its to_slice.
	idCompletedSlices = 'S'
)

func getTradeIDKey(key trades.Key) machine.IDKey {
	return machine.NewIDKey(idTrade, key.LowerParty, key.HigherParty+"\x00"+key.ID)
}

// computeTradeDigest covers what both parties must state.
func computeTradeDigest(trade *pb.Trade) uint64 {
	selectTerms := func(side *pb.TradeSide) *pb.TradeSide {
		return &pb.TradeSide{Payer: side.Payer, Ledger: side.Ledger, Amount: side.Amount}
	}
	return computeCommandDigest(&pb.Trade{
		Id: trade.Id, First: selectTerms(trade.First), Second: selectTerms(trade.Second),
		ValueDate: trade.ValueDate, SliceCount: trade.SliceCount,
	})
}

// applyCashLegCommand executes a post_trade, a cancel_trade, a confirm_trade, a lease_job, a hold_provider or a note_retirement.
func (l *Ledger) applyCashLegCommand(command *pb.LedgerCommand) *pb.LedgerResult {
	hold, confirmation := command.GetHoldProvider(), command.GetConfirmTrade()
	if l.version < machine.VersionCashLegs || hold != nil && l.version < machine.VersionProviderHolds ||
		confirmation != nil && l.version < machine.VersionTradeConfirmations {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "command has no known kind")
	}
	if hold != nil {
		return l.holdProvider(hold)
	}
	if confirmation != nil {
		return l.confirmTrade(confirmation)
	}
	if lease := command.GetLeaseJob(); lease != nil {
		return l.leaseJob(lease)
	}
	if note, isNote := command.Kind.(*pb.LedgerCommand_NoteRetirement); isNote {
		return l.noteRetirement(note.NoteRetirement)
	}
	if rejection := l.checkTradesChangeable(); rejection != nil && (l.version < machine.VersionGuardTable || !l.isApprovalStep(command.Rejection)) {
		return rejection
	}
	if request := command.GetCancelTrade(); request != nil {
		return l.applyOnce(command, func() *pb.LedgerResult { return l.cancelTrade(request) })
	}
	return l.postTrade(command.GetPostTrade(), command.Rejection)
}

// checkTradesChangeable returns a rejection while a lost leg may have settled any trade.
func (l *Ledger) checkTradesChangeable() *pb.LedgerResult {
	return cmp.Or(l.checkCompleted(""), l.checkPaymentsAllowed())
}

// postTrade takes pb.LedgerCommand.rejection, which does not apply to a repetition.
func (l *Ledger) postTrade(request *pb.PostTradeRequest, gatewayRejection *pb.Error) *pb.LedgerResult {
	trade, err := swap.BuildTrade(request)
	if err == nil && trade.First.Ledger != l.config.ID {
		err = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "ledger=%d keeps the trade, not %d", trade.First.Ledger, l.config.ID)
	}
	if err != nil {
		return &pb.LedgerResult{Error: err}
	}
	key, digest := trades.GetKey(trade), computeTradeDigest(trade)
	rejectionKey := machine.NewIDKey(idRejectedTrade, request.Party, fmt.Sprint(digest))
	if record, isRejected := l.history.GetID(rejectionKey); isRejected {
		code := pb.ErrorCode(record.Verdict)
		result := newRejection(code, "trade id=%q was rejected with %s; use a new ID to try again", request.Id, formatCode(code))
		result.Duplicate = true
		return result
	}
	existing := l.cashLegs.trades.FindTrade(key)
	used, _ := l.history.GetID(getTradeIDKey(key))
	if existing == nil && used.Verdict != 0 {
		existing = l.loadClosedTrade(key)
	}
	if existing != nil && computeTradeDigest(existing) != digest {
		return newRejection(pb.ErrorCode_ERROR_CODE_ID_CONFLICT, "trade id=%q was posted with other terms; party=%q would need %s",
			key.ID, request.Party, formatTerms(existing, request.Party))
	}
	switch ownSide, _ := existing.GetSides(request.Party); {
	case ownSide.GetIsPosted():
		return &pb.LedgerResult{Duplicate: true, Trade: existing}
	case used.Verdict == 0:
	case existing == nil && used.Digest != digest:
		return rejectConflict(l.config.ID, request.Party, key.ID)
	case existing == nil && used.Verdict&getUnpostedBit(trade, request.Party) == 0:
		return &pb.LedgerResult{Duplicate: true, Trade: rebuildClosedTrade(trade, used)}
	default:
		if existing != nil && l.version >= machine.VersionTradePosters {
			// The trade may have closed in an earlier version.
			l.storeTradeID(existing)
		}
		return newRejection(pb.ErrorCode_ERROR_CODE_OBLIGATION_CLOSED, "trade id=%q was cancelled before it was matched", key.ID)
	}
	if rejection := l.admitTrade(request, existing != nil, rejectionKey, gatewayRejection); rejection != nil {
		return rejection
	}
	if existing != nil {
		trade = proto.CloneOf(existing)
	} else {
		l.startTrade(trade, used)
	}
	ownSide, _ := trade.GetSides(request.Party)
	ownSide.IsPosted = true
	l.updateTradeAs(request.Party, trade)
	return &pb.LedgerResult{Trade: trade}
}

// formatTerms describes trade as party would post it.
func formatTerms(trade *pb.Trade, party string) string {
	paid, received := trade.GetSides(party)
	return fmt.Sprintf("pay_ledger=%d pay_amount=%d receive_ledger=%d receive_amount=%d value_date=%q slice_count=%d",
		paid.Ledger, paid.Amount, received.Ledger, received.Amount, trade.ValueDate, trade.SliceCount)
}

// admitTrade opens both parties' accounts, or returns a rejection. It stores a final one, so that a delayed duplicate
// cannot post a trade that its client was told had been rejected.
func (l *Ledger) admitTrade(request *pb.PostTradeRequest, isMatch bool, rejectionKey machine.IDKey, gatewayRejection *pb.Error) *pb.LedgerResult {
	rejection := cmp.Or(l.checkNotRetired(), l.checkSecondLedger(max(request.PayLedger, request.ReceiveLedger)))
	switch {
	case gatewayRejection != nil:
		rejection = &pb.LedgerResult{Error: gatewayRejection}
	case !l.hasTradeCapacity(request.Party, isMatch):
		rejection = newRejection(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"ledger=%d keeps at most %d open trades, and %d for one party", l.config.ID, maxOpenTrades, maxPostedTrades)
	case !isMatch:
		rejection = cmp.Or(rejection, l.checkShortage())
	}
	for _, name := range [...]string{request.Party, request.Counterparty} {
		if rejection == nil {
			_, rejection = l.openAccount(name)
		}
	}
	if rejection == nil && l.accounts.GetAccount(l.accounts.FindNumber(request.Party)).IsSuspended() {
		rejection = newRejection(pb.ErrorCode_ERROR_CODE_SUSPENDED, "party=%q is suspended on ledger=%d", request.Party, l.config.ID)
	}
	if rejection != nil && !rejection.Error.Retryable {
		l.history.PutID(rejectionKey, machine.IDRecord{Verdict: uint16(rejection.Error.Code)})
	}
	return rejection
}

// hasTradeCapacity reports whether party may post a trade. isMatch is true if that is open already.
func (l *Ledger) hasTradeCapacity(party string, isMatch bool) bool {
	openCount, _ := l.cashLegs.trades.GetCounts()
	postedCount, hasShares := l.cashLegs.trades.GetPostedCount(party), l.version >= machine.VersionTradeShare
	if openCount < maxOpenTrades && postedCount < maxPostedTrades {
		return true
	}
	return hasShares && (isMatch || openCount >= maxOpenTrades && postedCount*spareTradeDivisor < maxOpenTrades+spareTradeCount-openCount)
}

// startTrade completes a result of swap.BuildTrade. used is empty unless the ledger had lost the trade.
func (l *Ledger) startTrade(trade *pb.Trade, used machine.IDRecord) {
	l.cashLegs.lastTradeSequence++
	trade.Sequence, trade.PostedAtMs = l.cashLegs.lastTradeSequence, l.timeMS
	if valueDate, _ := swap.ParseDate("value_date", trade.ValueDate); valueDate != 0 {
		trade.DueAtMs = l.getDueTimeMS(valueDate)
	}
	if used.Detail != 0 || used.Digest != 0 {
		l.settleSlices(trade, used.Detail)
	}
	holdSlices(trade, uint32(used.Digest))
}

// updateTrade derives the state and the paid amounts of a new or cloned trade, and stores and emits it.
func (l *Ledger) updateTrade(trade *pb.Trade) { l.updateTradeAs(trade.First.Payer, trade) }

// updateTradeAs is updateTrade for a write of party, which the list of operators' actions names first.
func (l *Ledger) updateTradeAs(party string, trade *pb.Trade) {
	setPaidAmounts(trade)
	trade.State = pb.TradeUnmatched
	if trade.First.IsPosted && trade.Second.IsPosted {
		trade.State, trade.MatchedAtMs = pb.TradeMatched, cmp.Or(trade.MatchedAtMs, l.timeMS)
	}
	switch {
	case trade.PendingSliceCount > 0:
	case trade.State == pb.TradeMatched && trade.SettledSliceCount == trade.SliceCount:
		trade.State = pb.TradeSettled
	case trade.IsCancelling():
		trade.State = pb.TradeCancelled
	}
	if key := trades.GetKey(trade); trade.State >= pb.TradeSettled {
		trade.ClosedAtMs = l.timeMS
		l.storeMessage(l.buildKey(keyTrade, key.LowerParty, key.HigherParty, key.ID), trade)
		l.storeTradeID(trade)
	}
	l.cashLegs.trades.StoreTrade(trade)
	own, other := trade.First, trade.Second
	if l.actor.IsOperator() && l.version >= machine.VersionActionDetails {
		own, other = trade.GetSides(party)
	}
	l.emitEvent(l.accounts.FindNumber(own.Payer), l.accounts.FindNumber(other.Payer),
		&pb.LedgerEvent{Kind: &pb.LedgerEvent_Trade{Trade: trade}})
}

// storeTradeID takes a closed trade.
func (l *Ledger) storeTradeID(trade *pb.Trade) {
	used := machine.IDRecord{Digest: computeTradeDigest(trade), Detail: trade.SettledSliceCount, Verdict: uint16(trade.State)}
	for _, side := range [...]*pb.TradeSide{trade.First, trade.Second} {
		if !side.IsPosted && l.version >= machine.VersionTradePosters {
			used.Verdict |= getUnpostedBit(trade, side.Payer)
		}
	}
	l.history.PutID(getTradeIDKey(trades.GetKey(trade)), used)
}

func getUnpostedBit(trade *pb.Trade, party string) uint16 {
	if party == trade.First.Payer {
		return verdictUnposted
	}
	return verdictUnposted << 1
}

func getClosedTradeState(used machine.IDRecord) pb.TradeState {
	return pb.TradeState(used.Verdict % verdictUnposted)
}

func setPaidAmounts(trade *pb.Trade) {
	for _, side := range [...]*pb.TradeSide{trade.First, trade.Second} {
		side.Paid = swap.GetPaidAmount(trade, side, countLeadingSlices(trade))
		for _, later := range trade.LaterSlices {
			side.Paid += swap.GetPaidAmount(trade, side, later.ToSlice) - swap.GetPaidAmount(trade, side, later.FromSlice)
		}
	}
}

// loadClosedTrade returns nil for a trade that is open or unknown, or has expired from history.
func (l *Ledger) loadClosedTrade(key trades.Key) *pb.Trade {
	return loadMessage[pb.Trade](l, l.buildKey(keyTrade, key.LowerParty, key.HigherParty, key.ID))
}

// rebuildClosedTrade gives a result of swap.BuildTrade the final state that its used ID has kept.
func rebuildClosedTrade(trade *pb.Trade, used machine.IDRecord) *pb.Trade {
	trade.State, trade.SettledSliceCount = getClosedTradeState(used), used.Detail
	setPaidAmounts(trade)
	return trade
}

// findRetainedTrade returns nil for a trade that is unknown, or has expired from history.
func (l *Ledger) findRetainedTrade(request *pb.TradeKey) *pb.Trade {
	key := trades.NewKey(request.GetParty(), request.GetCounterparty(), request.GetId())
	if open := l.cashLegs.trades.FindTrade(key); open != nil {
		return open
	}
	return l.loadClosedTrade(key)
}

func (l *Ledger) cancelTrade(request *pb.CancelTradeRequest) *pb.LedgerResult {
	if err := swap.ValidateTradeKey(request.Key); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	party, key := request.Key.Party, trades.NewKey(request.Key.Party, request.Key.Counterparty, request.Key.Id)
	existing := l.cashLegs.trades.FindTrade(key)
	switch ownSide, _ := existing.GetSides(party); {
	case existing == nil:
		if used, _ := l.history.GetID(getTradeIDKey(key)); used.Verdict != 0 {
			return newRejection(pb.ErrorCode_ERROR_CODE_OBLIGATION_CLOSED, "trade id=%q has state=%s", key.ID, getClosedTradeState(used))
		}
		return &pb.LedgerResult{Error: newMissingTradeError(l.config.ID, request.Key)}
	case ownSide.CancelRequested != request.Revoke:
		return &pb.LedgerResult{Trade: existing}
	case existing.IsCancelling():
		return newRejection(pb.ErrorCode_ERROR_CODE_OBLIGATION_CLOSED, "both parties have cancelled trade id=%q", key.ID)
	}
	trade := proto.CloneOf(existing)
	ownSide, _ := trade.GetSides(party)
	ownSide.CancelRequested = !request.Revoke
	l.updateTradeAs(party, trade)
	return &pb.LedgerResult{Trade: trade}
}

func newMissingTradeError(ledger uint32, key *pb.TradeKey) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "ledger=%d keeps no trade with id=%q between %q and %q; "+
		"the lower-numbered ledger of a trade keeps it", ledger, key.Id, key.Party, key.Counterparty)
}
