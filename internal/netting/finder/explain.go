package finder

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// explainScanLimit keeps an explanation from delaying planning by more than a few milliseconds.
const explainScanLimit = 1_000_000

// Explain returns the reason why an open obligation is not settled, or nil if the view does not hold it yet.
// The result is provisional while lookup has a query: add the answers, and call Explain again.
func (f *Finder) Explain(request *pb.FinderExplainRequest, lookup *NotDueLookup) *pb.ObligationExplanation {
	pair := pairgraph.Pair{Debtor: f.findParticipant(request.Debtor), Creditor: f.findParticipant(request.Creditor)}
	if min(pair.Debtor, pair.Creditor) == compact.None || request.Ledger < 1 || int(request.Ledger) > len(f.ledgers) {
		return nil
	}
	owed := debt{pair, getLedger(request.Ledger)}
	result := &pb.ObligationExplanation{Remainder: request.Remainder, Creditor: request.Creditor}
	if result.Remainder == 0 {
		result.Cause = pb.OpenCause_OPEN_CAUSE_IN_FLIGHT
		result.Message = "Cycles in flight cover the whole unsettled amount."
		return result
	}
	defer f.showWithheldDebts()()
	if f.getDebtAmount(owed) == 0 {
		if !f.isInFlight(owed) {
			return nil
		}
		explainPlanned(result)
		return result
	}
	defer f.ignoreLockWindows()()
	view := f.loadFullView(f.ledgers[owed.ledger].sameCurrency)
	payers := view.findShortestCycle(pair)
	result.HopCount = uint32(len(payers))
	switch unheardLedgers := f.getUnheardLedgers() & view.ledgers; {
	case len(payers) > 0 && len(payers) <= swap.MaxHops:
		route := f.chooseExplainedRoute(view, owed, payers)
		f.explainRoute(result, &route)
	case unheardLedgers != 0:
		// Each cause below denies a chain, which may lead through debts that the view lacks.
		result.Cause, result.HopCount = pb.OpenCause_OPEN_CAUSE_LEDGER_UNAVAILABLE, 0
		result.BlockingLedger = getLedgerID(unheardLedgers.GetFirst())
		result.Message = fmt.Sprintf("Ledger %d is unreachable, so it is unknown whether a cycle leads through it.",
			result.BlockingLedger)
	case f.explainIneligible(result, view, owed, lookup):
	case result.HopCount == 0:
		result.Cause = pb.OpenCause_OPEN_CAUSE_NO_CYCLE
		result.Message = fmt.Sprintf("No chain of due %s debts leads from %s back to %s.",
			f.config.Ledgers[owed.ledger].Currency, request.Creditor, request.Debtor)
	default:
		result.Cause = pb.OpenCause_OPEN_CAUSE_TOO_MANY_HOPS
		result.Message = fmt.Sprintf("The shortest cycle has %d hops, and at most %d can be settled.", result.HopCount,
			swap.MaxHops)
	}
	return result
}

// getUnheardLedgers returns the ledgers that are not loaded, or whose event stream is silent.
func (f *Finder) getUnheardLedgers() (ledgers graph.LedgerSet) {
	for index := range f.ledgers {
		if state := &f.ledgers[index]; !state.isLoaded || state.isUnreachable {
			ledgers |= graph.Ledger(index).AsSet()
		}
	}
	return ledgers
}

// explainPlanned claims no amount, because only the ledger knows which obligations of a pair a leg will pay.
func explainPlanned(result *pb.ObligationExplanation) {
	result.Cause = pb.OpenCause_OPEN_CAUSE_SCHEDULED
	result.Message = "A cycle is under way. It pays the debtor's oldest debts to this creditor first."
}

func (f *Finder) isInFlight(owed debt) bool {
	for position := range f.cycles.records.GetLength() {
		record := f.cycles.records.Get(position)
		for hopIndex := range int(record.HopCount) {
			if record.openHops&getHop(hopIndex) != 0 && record.getDebt(hopIndex) == owed {
				return true
			}
		}
	}
	return false
}

// chooseExplainedRoute returns a fundable cycle through owed if there is one, and otherwise one through payers.
func (f *Finder) chooseExplainedRoute(view *fullView, owed debt, payers []int32) Route {
	var path pairgraph.Path
	searcher := f.workers[0].searcher
	query := pairgraph.Query{First: owed.Pair, FirstLedgers: owed.ledger.AsSet(), Ledgers: f.getCycleLedgers(owed.ledger),
		ScanLimit: explainScanLimit}
	if searcher.FindCycle(query) == graph.OutcomeFound {
		path = searcher.Path
	} else {
		path.HopCount = uint8(copy(path.Payers[:], payers))
	}
	choices := f.listLedgerChoices(view, owed, &path)
	route := f.chooseWidestLedgers(&path, &choices)
	if min(f.getRouteLimits(&route)) == 0 {
		return f.chooseFundedLedgers(&path, &choices)
	}
	return route
}

// listLedgerChoices returns the ledgers with a debt for each hop of path, and only the usable ones if it has any.
func (f *Finder) listLedgerChoices(view *fullView, owed debt, path *pairgraph.Path) ledgerChoices {
	choices, ledgers := ledgerChoices{owed.ledger.AsSet()}, f.getCycleLedgers(owed.ledger)
	for hopIndex := 1; hopIndex < int(path.HopCount); hopIndex++ {
		pair := path.GetPair(hopIndex)
		all := view.getLedgers(pair)
		choices[hopIndex] = cmp.Or(all&ledgers&^f.getBlocked(pair.Debtor)&^f.getBlocked(pair.Creditor), all)
	}
	return choices
}

// explainRoute describes route, and what blocks it.
func (f *Finder) explainRoute(result *pb.ObligationExplanation, route *Route) {
	result.HopCount = uint32(route.HopCount)
	result.Cause = pb.OpenCause_OPEN_CAUSE_SCHEDULED
	result.Message = fmt.Sprintf("A fundable cycle of %d hops exists and waits for the finder.", result.HopCount)
	for hopIndex := range int(route.HopCount) {
		hop := route.getDebt(hopIndex)
		result.Cycle = append(result.Cycle, &pb.ExplainedHop{
			Ledger: getLedgerID(hop.ledger), Payer: f.getName(hop.Debtor), Payee: f.getName(hop.Creditor),
			Remainder:      f.getDebtAmount(hop),
			AvailableFunds: f.getAccount(hop.getPayer()).getFunds(f.getLimits(hop.getPayer()).escrowCap),
		})
	}
	// A planned cycle has taken the whole debt of such a hop, and perhaps the funds that seem to be missing.
	if slices.ContainsFunc(result.Cycle, func(hop *pb.ExplainedHop) bool { return hop.Remainder == 0 }) {
		explainPlanned(result)
		return
	}
	setBlockers(result, append(f.listStateBlockers(route), f.listCashBlockers(route)...))
	// While anything else blocks the cycle, a deposit settles nothing.
	if result.Cause == pb.OpenCause_OPEN_CAUSE_INSUFFICIENT_FUNDS {
		f.addShortfalls(result, route)
	}
}
