package finder

import (
	"fmt"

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
	if amount := f.getDebtAmount(owed); amount == 0 || result.Remainder == 0 {
		if result.Remainder > 0 && !f.isInFlight(owed) {
			return nil
		}
		result.Remainder = 0
		result.Cause, result.Message = pb.OpenCause_OPEN_CAUSE_IN_FLIGHT, "Cycles in flight cover the whole unsettled amount."
		return result
	} else if amount < result.Remainder && f.isInFlight(owed) {
		result.Remainder = amount
	}
	view := f.newFullView(f.ledgers[owed.ledger].sameCurrency)
	payers := view.findShortestCycle(pair)
	result.HopCount = uint32(len(payers))
	switch {
	case len(payers) == 0:
		result.Cause = pb.OpenCause_OPEN_CAUSE_NO_CYCLE
		result.Message = fmt.Sprintf("No chain of %s debts leads from %s back to %s.",
			f.config.Ledgers[owed.ledger].Currency, request.Creditor, request.Debtor)
	case len(payers) > swap.MaxHops:
		result.Cause = pb.OpenCause_OPEN_CAUSE_TOO_MANY_HOPS
		result.Message = fmt.Sprintf("The shortest cycle has %d hops, and at most %d can be settled.", len(payers),
			swap.MaxHops)
	default:
		route := f.chooseExplainedRoute(view, owed, payers)
		f.explainRoute(result, &route)
	}
	return result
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
		for creditor, pairLedgers := range view.listArcs(pair.Debtor, pairgraph.Forward) {
			if creditor == pair.Creditor {
				choices[hopIndex] |= pairLedgers
			}
		}
		if usable := choices[hopIndex] & ledgers &^ f.getBlocked(pair.Debtor) &^ f.getBlocked(pair.Creditor); usable != 0 {
			choices[hopIndex] = usable
		}
	}
	return f.chooseWidestLedgers(&path, &choices)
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
		if result.Cause != pb.OpenCause_OPEN_CAUSE_SCHEDULED {
			continue
		}
		found := f.findBlocker(hop)
		if found == nil && f.getCashHops(route)&getHop(hopIndex) != 0 {
			found = f.findCashBlocker(hop.getPayer())
		}
		if found != nil {
			result.Cause, result.BlockingParticipant, result.BlockingLedger =
				found.cause, found.participant, getLedgerID(hop.ledger)
			result.Message = fmt.Sprintf("A cycle of %d hops exists, but %s.", result.HopCount, found.description)
		}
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
		return &blocker{pb.OpenCause_OPEN_CAUSE_LEDGER_UNAVAILABLE, "", fmt.Sprintf("ledger %d is unreachable", ledgerID)}
	}
	for _, participant := range []int32{hop.Debtor, hop.Creditor} {
		if name := f.getName(participant); f.participants.suspended[participant].Contains(hop.ledger) {
			description := fmt.Sprintf("%s is suspended on ledger %d", name, ledgerID)
			return &blocker{pb.OpenCause_OPEN_CAUSE_PARTICIPANT_SUSPENDED, name, description}
		}
	}
	if payer := f.getName(hop.Debtor); f.getBlocked(hop.Debtor).Contains(hop.ledger) {
		return &blocker{pb.OpenCause_OPEN_CAUSE_PARTICIPANT_NOT_RESPONDING, payer, payer + " did not lock its leg in time"}
	}
	return nil
}

// findCashBlocker returns what keeps account from paying cash now, or nil.
func (f *Finder) findCashBlocker(account graph.Account) *blocker {
	record, limits := f.getAccount(account), f.getLimits(account)
	payer, ledgerID := f.getName(account.Participant), getLedgerID(account.Ledger)
	found := &blocker{cause: pb.OpenCause_OPEN_CAUSE_INSUFFICIENT_FUNDS, participant: payer}
	switch funds := record.getFunds(limits.escrowCap); {
	case f.getCash(account) > 0:
		return nil
	case record.free <= 0:
		found.description = fmt.Sprintf("%s has no free funds on ledger %d", payer, ledgerID)
	case funds == 0:
		found.cause = pb.OpenCause_OPEN_CAUSE_ESCROW_CAP
		found.description = fmt.Sprintf("%s is at its escrow cap on ledger %d", payer, ledgerID)
	case limits.dust.LimitCash(funds) > 0 && record.committed > 0:
		// The funds that rounding withholds follow when the account's cycles end.
		return nil
	default:
		found.description = fmt.Sprintf("the free funds of %s on ledger %d cover less than 1/%d of it",
			payer, ledgerID, graph.DustRatio)
	}
	return found
}
