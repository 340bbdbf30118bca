package audit

import pb "github.com/cervane/cervane/proto/cervane/v1"

// A loss can leave a trade half paid, with pending slices and no leg. If that precedes the audited period, only the
// ledger's list of open trades shows it.

// tradeWatch has the trades that have had a leg since WatchTradeLegs, if isActive.
type tradeWatch struct {
	isActive bool
	keys     map[fingerprint]bool
	// reportedKeys has those that have had an event of their own.
	reportedKeys map[fingerprint]bool
}

func (w *tradeWatch) addLeg(leg *pb.Leg) {
	if id := leg.GetPurpose().GetTradeId(); w.isActive && id != "" {
		w.keys[getTradeKey(hashText(leg.Payer), hashText(leg.Payee), id)] = true
	}
}

// WatchTradeLegs precedes the reading of the arguments of ObserveOpenTrades.
func (a *Auditor) WatchTradeLegs(ledger uint32) {
	a.withLedger(ledger, func(l *ledgerAudit) {
		l.tradeWatch = tradeWatch{isActive: true, keys: map[fingerprint]bool{}, reportedKeys: map[fingerprint]bool{}}
	})
}

// ObserveOpenTrades takes the ledger's trades with pending slices, and its open legs as of a later time. It follows the
// ledger's events up to that time, which have each leg that has ended between the two.
func (a *Auditor) ObserveOpenTrades(ledger uint32, pendingTrades []*pb.Trade, openLegs []*pb.OpenLeg) {
	a.withLedger(ledger, func(l *ledgerAudit) {
		for _, open := range openLegs {
			l.tradeWatch.addLeg(open.Leg)
		}
		for _, pending := range pendingTrades {
			key := getTradeKey(hashText(pending.First.GetPayer()), hashText(pending.Second.GetPayer()), pending.Id)
			if needsLeg := pending.UnconfirmedSwap == nil || hasUnclaimedPendingSlices(pending); needsLeg && !l.tradeWatch.keys[key] {
				l.halfPaidTradeCount++
			}
			if !l.tradeWatch.reportedKeys[key] {
				l.noteUnconfirmedSwap(key, pending, l.config.SinceMS)
			}
		}
		l.tradeWatch = tradeWatch{}
	})
}
