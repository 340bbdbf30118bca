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
func (f *Finder) Explain(request *pb.FinderExplainRequest) *pb.ObligationExplanation {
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
	case f.explainIneligible(result, view, pair):
	case result.HopCount == 0:
		result.Cause = pb.OpenCause_OPEN_CAUSE_NO_CYCLE
		result.Message = fmt.Sprintf("No chain of %s debts leads from %s back to %s.",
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

// explainIneligible looks for a cycle through debts that are held or not yet due, and reports whether it has
// described one. The view has no cycle of at most swap.MaxHops hops without them.
func (f *Finder) explainIneligible(result *pb.ObligationExplanation, view *fullView, first pairgraph.Pair) bool {
	if f.ineligible.records.GetCount() == 0 {
		return false
	}
	view.includesIneligible = true
	payers := view.findShortestCycle(first)
	view.includesIneligible = false
	if len(payers) == 0 || len(payers) > swap.MaxHops {
		result.HopCount = cmp.Or(result.HopCount, uint32(len(payers)))
		return false
	}
	for index, debtor := range payers[1:] {
		hop := pairgraph.Pair{Debtor: debtor, Creditor: payers[(index+2)%len(payers)]}
		if view.getLedgers(hop) != 0 {
			continue
		}
		for record := range f.listIneligible(debtor, pairgraph.Forward) {
			if record.Pair == hop && view.ledgers.Contains(record.ledger) {
				f.describeIneligible(result, record, len(payers))
				return true
			}
		}
	}
	return false
}

func (f *Finder) describeIneligible(result *pb.ObligationExplanation, record *ineligibleRecord, hopCount int) {
	debtor, creditor := f.getName(record.Debtor), f.getName(record.Creditor)
	result.HopCount, result.BlockingLedger = uint32(hopCount), getLedgerID(record.ledger)
	result.Cause, result.BlockingParticipant = pb.OpenCause_OPEN_CAUSE_CHAIN_NOT_DUE, debtor
	obstacle := "is not yet due"
	if record.isHeld() {
		if !record.isHeldByDebtor {
			result.BlockingParticipant = creditor
		}
		result.Cause, obstacle = pb.OpenCause_OPEN_CAUSE_CHAIN_ON_HOLD, "is held by "+result.BlockingParticipant
		if record.isHeldByDebtor && record.isHeldByCreditor {
			obstacle += " and " + creditor
		}
	}
	result.Message = fmt.Sprintf("A cycle of %d hops exists, but the debt of %s to %s on ledger %d %s.",
		hopCount, debtor, creditor, result.BlockingLedger, obstacle)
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
	searcher, ledgers := f.workers[0].searcher, f.getCycleLedgers(owed.ledger)
	query := pairgraph.Query{First: owed.Pair, FirstLedgers: owed.ledger.AsSet(), Ledgers: ledgers,
		ScanLimit: explainScanLimit}
	if searcher.FindCycle(query) == graph.OutcomeFound {
		path = searcher.Path
	} else {
		path.HopCount = uint8(copy(path.Payers[:], payers))
	}
	choices := ledgerChoices{owed.ledger.AsSet()}
	for hopIndex := 1; hopIndex < int(path.HopCount); hopIndex++ {
		pair := path.GetPair(hopIndex)
		choices[hopIndex] = view.getLedgers(pair)
		usable := choices[hopIndex] & ledgers &^ f.getBlocked(pair.Debtor) &^ f.getBlocked(pair.Creditor)
		if usable != 0 {
			choices[hopIndex] = usable
		}
	}
	route := f.chooseWidestLedgers(&path, &choices)
	if min(f.getRouteLimits(&route)) == 0 {
		return f.chooseFundedLedgers(&path, &choices)
	}
	return route
}

// explainRoute describes route, and what blocks it.
func (f *Finder) explainRoute(result *pb.ObligationExplanation, route *Route) {
	result.HopCount = uint32(route.HopCount)
	result.Cause = pb.OpenCause_OPEN_CAUSE_SCHEDULED
	result.Message = fmt.Sprintf("A fundable cycle of %d hops exists and waits for the finder.", result.HopCount)
	var found *blocker
	var blockedHop *pb.ExplainedHop
	for hopIndex := range int(route.HopCount) {
		hop := route.getDebt(hopIndex)
		explained := &pb.ExplainedHop{
			Ledger: getLedgerID(hop.ledger), Payer: f.getName(hop.Debtor), Payee: f.getName(hop.Creditor),
			Remainder:      f.getDebtAmount(hop),
			AvailableFunds: f.getAccount(hop.getPayer()).getFunds(f.getLimits(hop.getPayer()).escrowCap),
		}
		result.Cycle = append(result.Cycle, explained)
		if found == nil {
			found, blockedHop = f.findBlocker(hop), explained
		}
	}
	for hopIndex := 0; found == nil && hopIndex < int(route.HopCount); hopIndex++ {
		found, blockedHop = f.findBackOff(route.getDebt(hopIndex).getPayee()), result.Cycle[hopIndex]
	}
	// While anything else blocks the cycle, a deposit settles nothing.
	if found == nil {
		found, blockedHop = f.explainFunds(route, result.Cycle)
	}
	if found != nil {
		result.Cause, result.BlockingParticipant = found.cause, found.participant
		result.BlockingLedger, result.Shortfall = blockedHop.Ledger, blockedHop.Shortfall
		result.Message = fmt.Sprintf("A cycle of %d hops exists, but %s.", result.HopCount, found.description)
	}
	// A planned cycle has taken the whole debt of such a hop, and perhaps the funds that seem to be missing.
	if slices.ContainsFunc(result.Cycle, func(hop *pb.ExplainedHop) bool { return hop.Remainder == 0 }) {
		result.BlockingParticipant, result.BlockingLedger, result.Shortfall = "", 0, 0
		explainPlanned(result)
	}
}

type blocker struct {
	cause       pb.OpenCause
	participant string
	description string
}

// findBlocker returns what keeps hop from being paid now, apart from cash, or nil.
func (f *Finder) findBlocker(hop debt) *blocker {
	ledgerID := getLedgerID(hop.ledger)
	if f.ledgers[hop.ledger].isPaused {
		return &blocker{pb.OpenCause_OPEN_CAUSE_LEDGER_PAUSED, "", fmt.Sprintf("ledger %d is paused", ledgerID)}
	}
	if !f.usableLedgers.Contains(hop.ledger) {
		return &blocker{
			pb.OpenCause_OPEN_CAUSE_LEDGER_UNAVAILABLE, "", fmt.Sprintf("ledger %d is unreachable", ledgerID),
		}
	}
	for _, participant := range []int32{hop.Debtor, hop.Creditor} {
		if name := f.getName(participant); f.participants.suspended[participant].Contains(hop.ledger) {
			description := fmt.Sprintf("%s is suspended on ledger %d", name, ledgerID)
			return &blocker{pb.OpenCause_OPEN_CAUSE_PARTICIPANT_SUSPENDED, name, description}
		}
	}
	if name := f.getName(hop.Debtor); f.rejections.isWithheld(hop) {
		description := fmt.Sprintf("%s did not lock the earlier cycles that paid its debt to %s on ledger %d",
			name, f.getName(hop.Creditor), ledgerID)
		return &blocker{pb.OpenCause_OPEN_CAUSE_PARTICIPANT_NOT_RESPONDING, name, description}
	}
	return f.findBackOff(hop.getPayer())
}

// findBackOff returns the back-off that leaves account out of cycles, or nil.
func (f *Finder) findBackOff(account graph.Account) *blocker {
	if !f.getBlocked(account.Participant).Contains(account.Ledger) {
		return nil
	}
	name := f.getName(account.Participant)
	description := name + " is left out because it did not lock, or retracted, its part of earlier cycles"
	return &blocker{pb.OpenCause_OPEN_CAUSE_PARTICIPANT_NOT_RESPONDING, name, description}
}
