package finder

import (
	"fmt"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// explainScanLimit keeps an explanation from delaying planning by more than a few milliseconds.
const explainScanLimit = 1_000_000

// Explain returns the reason why an obligation is still open, or nil if the view holds no such open obligation.
func (f *Finder) Explain(ledgerID uint32, debtor, id string) *pb.ObligationExplanation {
	participant := f.participants.findByName(newKey(debtor))
	if participant == compact.None || ledgerID < 1 || int(ledgerID) > len(f.ledgers) {
		return nil
	}
	index := f.findObligation(graph.Account{Participant: participant, Ledger: getLedger(ledgerID)}, newKey(id))
	if index == compact.None {
		return nil
	}
	obligation := f.debts.obligations.Get(index)
	edge := f.network.GetEdge(obligation.edge)
	result := &pb.ObligationExplanation{Remainder: obligation.getFree(), Creditor: f.participants.names[edge.Creditor]}
	if result.Remainder == 0 {
		result.Cause, result.Message = pb.OpenCause_OPEN_CAUSE_IN_FLIGHT, "Cycles in flight cover the whole unsettled amount."
		return result
	}
	edges := f.network.FindShortestCycle(obligation.edge, f.ledgers[edge.Ledger].sameCurrency)
	result.HopCount = uint32(len(edges))
	switch {
	case len(edges) == 0:
		result.Cause = pb.OpenCause_OPEN_CAUSE_NO_CYCLE
		result.Message = fmt.Sprintf("No chain of %s debts leads from %s back to %s.",
			f.config.Ledgers[edge.Ledger].Currency, result.Creditor, debtor)
	case len(edges) > swap.MaxHops:
		result.Cause = pb.OpenCause_OPEN_CAUSE_TOO_MANY_HOPS
		result.Message = fmt.Sprintf("The shortest cycle has %d hops, and at most %d can be settled.", len(edges), swap.MaxHops)
	default:
		f.explainCycle(result, edges)
	}
	return result
}

// explainCycle describes a fundable cycle through edges[0] if there is one, and otherwise what blocks edges.
func (f *Finder) explainCycle(result *pb.ObligationExplanation, edges []int32) {
	first := f.network.GetEdge(edges[0])
	cycle := f.pool.FindCycles([]graph.Query{{
		Payer: first.GetPayerAccount(), Edge: edges[0], Ledgers: f.getCycleLedgers(first.Ledger),
		MinAmount: 1, ScanLimit: explainScanLimit,
	}})[0].Cycle
	if len(cycle.GetEdges()) == 0 {
		for _, index := range edges {
			cycle.Append(index)
		}
	}
	result.HopCount = uint32(len(cycle.GetEdges()))
	result.Cause = pb.OpenCause_OPEN_CAUSE_SCHEDULED
	result.Message = fmt.Sprintf("A fundable cycle of %d hops exists and waits for the finder.", result.HopCount)
	for hopIndex, index := range cycle.GetEdges() {
		edge := f.network.GetEdge(index)
		result.Cycle = append(result.Cycle, &pb.ExplainedHop{
			Ledger: getLedgerID(edge.Ledger), Payer: f.participants.names[edge.Debtor], Payee: f.participants.names[edge.Creditor],
			Remainder: edge.Capacity, AvailableFunds: min(f.getCashLimits(edge.GetPayerAccount())),
		})
		if result.Cause != pb.OpenCause_OPEN_CAUSE_SCHEDULED {
			continue
		}
		if found := f.findBlocker(edge, f.network.NeedsCash(&cycle, hopIndex)); found != nil {
			result.Cause, result.BlockingParticipant, result.BlockingLedger = found.cause, found.participant, getLedgerID(edge.Ledger)
			result.Message = fmt.Sprintf("A cycle of %d hops exists, but %s.", result.HopCount, found.description)
		}
	}
}

type blocker struct {
	cause       pb.OpenCause
	participant string
	description string
}

// findBlocker returns what keeps edge from being paid now, or nil.
func (f *Finder) findBlocker(edge graph.Edge, needsCash bool) *blocker {
	ledgerID, payer := getLedgerID(edge.Ledger), f.participants.names[edge.Debtor]
	if f.ledgers[edge.Ledger].isPaused {
		return &blocker{pb.OpenCause_OPEN_CAUSE_LEDGER_PAUSED, "", fmt.Sprintf("ledger %d is paused", ledgerID)}
	}
	if !f.usableLedgers.Contains(edge.Ledger) {
		return &blocker{pb.OpenCause_OPEN_CAUSE_LEDGER_UNAVAILABLE, "", fmt.Sprintf("ledger %d is unreachable", ledgerID)}
	}
	for _, participant := range []int32{edge.Debtor, edge.Creditor} {
		if name := f.participants.names[participant]; f.participants.suspended[participant].Contains(edge.Ledger) {
			return &blocker{pb.OpenCause_OPEN_CAUSE_PARTICIPANT_SUSPENDED, name, fmt.Sprintf("%s is suspended on ledger %d", name, ledgerID)}
		}
	}
	if f.network.GetBlocked(edge.Debtor).Contains(edge.Ledger) {
		return &blocker{pb.OpenCause_OPEN_CAUSE_PARTICIPANT_NOT_RESPONDING, payer, payer + " did not lock its leg in time"}
	}
	// The funds that an exposure withholds follow when its cycles end.
	if payer := edge.GetPayerAccount(); !needsCash || f.network.GetCash(payer) > 0 || f.accounts.exposures[payer] > 0 {
		return nil
	}
	switch byFunds, byCap := f.getCashLimits(edge.GetPayerAccount()); {
	case byFunds == 0:
		return &blocker{pb.OpenCause_OPEN_CAUSE_INSUFFICIENT_FUNDS, payer, fmt.Sprintf("%s has no free funds on ledger %d", payer, ledgerID)}
	case byCap < byFunds:
		return &blocker{pb.OpenCause_OPEN_CAUSE_ESCROW_CAP, payer, fmt.Sprintf("%s is at its escrow cap on ledger %d", payer, ledgerID)}
	case f.getAccountRecord(edge.GetPayerAccount()).inFlight > 0:
		return nil
	default:
		return &blocker{pb.OpenCause_OPEN_CAUSE_INSUFFICIENT_FUNDS, payer,
			fmt.Sprintf("the free funds of %s on ledger %d cover less than 1/%d of it", payer, ledgerID, dustRatio)}
	}
}
