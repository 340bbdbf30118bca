package ledger

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/settlement/clearing"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// However a granted leg ends, it can leave a debtor with funds and a due debt. So a paying cut-off follows the end of
// every such leg, and new legs wait for it. If a leg outlasts that drain, the ledger settles as before, within the open
// day, until the leg has ended and a gateway requests the cut-off again. See journal/decisions/close-drains-legs.md.
const (
	// initialDrainMS exceeds the default lock_timeout. Each further attempt doubles it, up to maxDrainDoublings times.
	initialDrainMS    = 4000
	maxDrainDoublings = 6
	// awaitedLegScanIntervalMS separates the scans for legs that have outlasted a drain.
	awaitedLegScanIntervalMS = 1000
)

func (l *Ledger) hasGrantedLegs() bool {
	return l.totals.legCounts[pb.LegReserved]+l.totals.legCounts[pb.LegLocked] > 0
}

// checkLegDuringClose returns why a leg that passes every other check cannot be granted now, if it cannot.
func (l *Ledger) checkLegDuringClose(state *swaps.Swap, target *swaps.Leg) pb.RefusalReason {
	for _, day := range l.listUnfencedDays() {
		if debtors := clearing.AccountSet(day.UnpaidDebtors); state.BusinessDate <= day.Date && debtors.HasAccount(target.Payee) {
			return pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED
		}
	}
	// The drain already waits for a swap with a granted leg.
	if days := l.days.GetDays(); len(days) > 0 && days[len(days)-1].Drain.GetCutOff() != nil && !state.HasGrantedLeg() {
		return pb.RefusalReason_REFUSAL_REASON_CONTENTION
	}
	return noRefusal
}

// drainLegs follows a request for cutOff while a leg is granted.
func (l *Ledger) drainLegs(cutOff *pb.LedgerDay) {
	switch drain := l.days.GetLastDay().Drain; {
	case drain.GetAwaitedFirstTimeoutMs() != 0:
	case drain.GetCutOff() == nil:
		l.replaceDay(cutOff.Date).Drain = &pb.LegDrain{
			CutOff: proto.CloneOf(cutOff), AttemptCount: drain.GetAttemptCount() + 1,
			UntilMs: l.timeMS + initialDrainMS<<min(drain.GetAttemptCount(), maxDrainDoublings),
		}
	case l.timeMS >= drain.UntilMs:
		_, latestMS := l.swaps.FindGrantedTimeouts()
		l.endDrain(latestMS)
	}
}

// continueDrain ends a wait that no longer applies, and returns the cut-off of a drain that continues, or nil.
func (l *Ledger) continueDrain(previousTimeMS int64) *pb.LedgerDay {
	drain := l.days.GetLastDay().GetDrain()
	switch {
	case !drain.AwaitsLegs():
		return nil
	case l.paused || l.awaitsCompletion:
		// A closer decides whether the cut-off waits for the resumption.
		l.endDrain(0)
		return nil
	case drain.CutOff == nil && (!l.hasGrantedLegs() || l.timeMS/awaitedLegScanIntervalMS != previousTimeMS/awaitedLegScanIntervalMS):
		if earliestMS, _ := l.swaps.FindGrantedTimeouts(); earliestMS > drain.AwaitedFirstTimeoutMs {
			l.endDrain(0)
		}
	}
	return drain.CutOff
}

// endDrain takes pb.LegDrain.awaited_first_timeout_ms.
func (l *Ledger) endDrain(awaitedFirstTimeoutMS int64) {
	day := l.replaceDay(l.days.GetLastDay().Date)
	day.Drain = &pb.LegDrain{AttemptCount: day.Drain.AttemptCount, AwaitedFirstTimeoutMs: awaitedFirstTimeoutMS}
	l.recheckAllQueues()
}

// recheckAllQueues runs at the end of an entry, without workers.
func (l *Ledger) recheckAllQueues() {
	for _, payer := range slices.Sorted(maps.Keys(l.queues)) {
		l.scheduleRecheck(payer)
	}
	l.finishStep()
	l.removeClosedObligations()
}

// listUnpaidDebtors follows a round that has left nothing to pay in the close of date.
func (l *Ledger) listUnpaidDebtors(date uint32) (debtors clearing.AccountSet) {
	book := newCloseBook(l, date)
	for number := range int32(l.accounts.GetCount()) {
		if _, isFound := book.FindNextDebt(number, 0); isFound {
			debtors.AddAccount(number)
		}
	}
	return debtors
}
