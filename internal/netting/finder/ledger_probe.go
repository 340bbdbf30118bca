package finder

import (
	"slices"

	"github.com/cervane/cervane/internal/netting/graph"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ledgerRetryMS is how long a ledger is avoided after a coordinator reports it unavailable, and after each probe.
const ledgerRetryMS = 1_000

// ledgerProbes is a circuit breaker for each ledger that a coordinator has reported unavailable. Such a ledger gets one
// cycle, the probe, in each ledgerRetryMS, until a probe shows that the coordinator reaches it.
type ledgerProbes struct {
	// refusedLedgers holds those ledgers, and probedLedgers the ones of them that have had a probe since their refusal.
	refusedLedgers, probedLedgers graph.LedgerSet
	// withheldCount counts the cycles that were planned beside a probe, and not submitted.
	withheldCount uint64
}

func (r *Route) getLedgerSet() (ledgers graph.LedgerSet) {
	for _, ledger := range r.Ledgers[:r.HopCount] {
		ledgers |= ledger.AsSet()
	}
	return ledgers
}

// avoidLedger keeps new cycles from ledger until untilMS. With 0, it ends that time.
func (f *Finder) avoidLedger(ledger graph.Ledger, untilMS int64) {
	f.ledgers[ledger].refusedUntilMS = untilMS
	f.updateUsable(ledger)
}

// expireAvoidedLedgers makes the ledgers usable that are due for a probe.
func (f *Finder) expireAvoidedLedgers() {
	for ledger := range f.probes.refusedLedgers.ListLedgers() {
		if untilMS := f.ledgers[ledger].refusedUntilMS; untilMS != 0 && untilMS <= f.nowMS {
			f.avoidLedger(ledger, 0)
		}
	}
}

// selectLedgerProbes keeps the first started cycle through each refused ledger as its probe, and takes back the others.
// Searches run in parallel on a fixed set of ledgers, so they cannot stop at the first cycle themselves.
func (f *Finder) selectLedgerProbes() {
	if f.probes.refusedLedgers == 0 {
		return
	}
	f.cycles.started = slices.DeleteFunc(f.cycles.started, func(cycle Cycle) bool {
		refused := cycle.getLedgerSet() & f.probes.refusedLedgers
		if refused&^f.usableLedgers != 0 {
			f.probes.withheldCount++
			f.dustPass.forgetRoute(&cycle.Route)
			f.finishCycle(cycle.Number)
			return true
		}
		f.probes.probedLedgers |= refused
		for ledger := range refused.ListLedgers() {
			f.ledgers[ledger].probeNumber = cycle.Number
			f.avoidLedger(ledger, f.nowMS+ledgerRetryMS)
		}
		return false
	})
}

func (f *Finder) isLedgerProbe(ledger graph.Ledger, number uint64) bool {
	return f.probes.probedLedgers.Contains(ledger) && f.ledgers[ledger].probeNumber == number
}

// passLedgerProbe gives ledger every cycle again, if the cycle with number is its probe.
func (f *Finder) passLedgerProbe(ledger graph.Ledger, number uint64) {
	if f.isLedgerProbe(ledger, number) {
		f.probes.refusedLedgers &^= ledger.AsSet()
		f.probes.probedLedgers &^= ledger.AsSet()
		f.avoidLedger(ledger, 0)
	}
}

// observeProbeRefusal updates the ledgers for which the refused cycle is the probe.
func (f *Finder) observeProbeRefusal(refusal Refusal) {
	for ledger := range f.probes.probedLedgers.ListLedgers() {
		switch refusal.Reason {
		case pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED, pb.RefusalReason_REFUSAL_REASON_COORDINATOR_UNAVAILABLE:
		case pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE, pb.RefusalReason_REFUSAL_REASON_LEDGER_PAUSED:
			// The next probe precedes that of the blocking ledger, and so does not fail on that ledger again.
			if f.isLedgerProbe(ledger, refusal.Number) && refusal.BlockingPayer != "" {
				f.avoidLedger(ledger, 0)
			}
		default:
			f.passLedgerProbe(ledger, refusal.Number)
		}
	}
}

// refuseLedger starts or continues the probes of a ledger that a coordinator has reported unavailable.
func (f *Finder) refuseLedger(ledger graph.Ledger) {
	f.probes.refusedLedgers |= ledger.AsSet()
	f.avoidLedger(ledger, f.nowMS+ledgerRetryMS)
}
