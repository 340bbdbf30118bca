package cervanev1

// Short names of the states of a trade.
const (
	TradeUnmatched = TradeState_TRADE_STATE_UNMATCHED
	TradeMatched   = TradeState_TRADE_STATE_MATCHED
	TradeSettled   = TradeState_TRADE_STATE_SETTLED
	TradeCancelled = TradeState_TRADE_STATE_CANCELLED
)

// GetPurpose returns nil unless the leg belongs to a move or a trade.
func (l *Leg) GetPurpose() *LegPurpose {
	if len(l.GetAllocations()) == 0 {
		return nil
	}
	return l.Allocations[0].GetPurpose()
}

// GetSides returns the side that party pays, and the one that it receives.
func (t *Trade) GetSides(party string) (paid, received *TradeSide) {
	if t.GetFirst().GetPayer() == party {
		return t.GetFirst(), t.GetSecond()
	}
	return t.GetSecond(), t.GetFirst()
}

// IsCancelling is true once both parties ask for the cancellation, or either does before the trade is matched.
func (t *Trade) IsCancelling() bool {
	if t.First.IsPosted && t.Second.IsPosted {
		return t.First.CancelRequested && t.Second.CancelRequested
	}
	return t.First.CancelRequested || t.Second.CancelRequested
}
