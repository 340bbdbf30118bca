package audit

import pb "github.com/cervane/cervane/proto/cervane/v1"

// After the claim on the ledger that keeps a trade, an event must report those slices as settled. Without it, either the
// second ledger has not paid, or the trade stays open although both have.

// maxConfirmationDelayMS follows the later of a swap's claim and its first timeout.
const maxConfirmationDelayMS = 2 * recoveryMS

// unconfirmedSwap is a claim that no event of its trade has reported as settled.
type unconfirmedSwap struct {
	toSlice, secondLedger uint32
	// sinceMS starts maxConfirmationDelayMS.
	sinceMS int64
}

// noteUnconfirmedSwap takes a trade's state, whose claim is at sinceMS at the latest and may precede the audited period.
func (l *ledgerAudit) noteUnconfirmedSwap(key fingerprint, state *pb.Trade, sinceMS int64) {
	if _, isKnown := l.unconfirmedSwaps[key]; !isKnown && state.UnconfirmedSwap != nil {
		l.unconfirmedSwaps[key] = unconfirmedSwap{toSlice: state.UnconfirmedSwap.ToSlice, secondLedger: state.Second.GetLedger(), sinceMS: sinceMS}
	}
}

// observeConfirmation takes each event of the trade with key.
func (l *ledgerAudit) observeConfirmation(key fingerprint, event *pb.Trade) {
	if countLeadingSlices(event) >= l.unconfirmedSwaps[key].toSlice {
		delete(l.unconfirmedSwaps, key)
	}
	l.noteUnconfirmedSwap(key, event, l.timeMS)
	if l.tradeWatch.isActive {
		l.tradeWatch.reportedKeys[key] = true
	}
}

// checkUnconfirmedSwaps follows the last event.
func (l *ledgerAudit) checkUnconfirmedSwaps(outages outageSchedule) {
	overdueCount := 0
	for _, claim := range l.unconfirmedSwaps {
		missed := MissedBound{
			CycleLedgers: []uint32{l.ledger, claim.secondLedger}, FirstTimeoutMS: claim.sinceMS,
			BoundMS: claim.sinceMS + maxConfirmationDelayMS, ObservedAtMS: l.timeMS,
		}
		if missed.ObservedAtMS > missed.BoundMS && outages.explainDelay(missed, true) == "" {
			overdueCount++
		}
	}
	if overdueCount > 0 {
		l.addViolation(checkDebt, `trade_count=%d have had an unconfirmed_swap for over %d ms; see "cervane trade list", `+
			`and after an accepted loss of their second ledger run "cervane cluster complete-legs"`, overdueCount, maxConfirmationDelayMS)
	}
}
