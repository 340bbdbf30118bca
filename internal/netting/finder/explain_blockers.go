package finder

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/netting/graph"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// blocker is one thing that stops or slows a cycle.
type blocker struct {
	cause       pb.OpenCause
	participant string
	ledgerID    uint32
	// clause describes it, and completes "A cycle exists, but".
	clause    string
	escrowCap int64
	// debtor and creditor are set for a debt that is held or not yet due.
	debtor, creditor string
}

// formatSentence returns the clause as a sentence. A name at its start keeps its letter case.
func (b blocker) formatSentence() string {
	if strings.HasPrefix(b.clause, b.participant+" ") {
		return b.clause + "."
	}
	return strings.ToUpper(b.clause[:1]) + b.clause[1:] + "."
}

// setBlockers lists each of blockers once, and takes the cause of result from the first.
func setBlockers(result *pb.ObligationExplanation, blockers []blocker) {
	for index, found := range blockers {
		if slices.Contains(blockers[:index], found) {
			continue
		}
		if index == 0 {
			result.Cause, result.BlockingParticipant, result.BlockingLedger = found.cause, found.participant, found.ledgerID
			result.Message = fmt.Sprintf("A cycle of %d hops exists, but %s.", result.HopCount, found.clause)
		}
		result.Blockers = append(result.Blockers, &pb.CycleBlocker{
			Cause: found.cause, Participant: found.participant, Ledger: found.ledgerID, Message: found.formatSentence(),
			EscrowCap: found.escrowCap, Debtor: found.debtor, Creditor: found.creditor,
		})
	}
}

// newAccountBlocker formats the name and the ledger of account into its clause.
func (f *Finder) newAccountBlocker(cause pb.OpenCause, account graph.Account, format string) blocker {
	found := blocker{cause: cause, participant: f.getName(account.Participant), ledgerID: getLedgerID(account.Ledger)}
	found.clause = fmt.Sprintf(format, found.participant, found.ledgerID)
	if cause == pb.OpenCause_OPEN_CAUSE_ESCROW_CAP {
		found.escrowCap = f.getLimits(account).escrowCap
	}
	return found
}

// describeIneligible takes a debt that has holds, or else is not due.
func (f *Finder) describeIneligible(owed debt, holds obligationHolds) blocker {
	found := blocker{
		cause: pb.OpenCause_OPEN_CAUSE_CHAIN_NOT_DUE, ledgerID: getLedgerID(owed.ledger),
		debtor: f.getName(owed.Debtor), creditor: f.getName(owed.Creditor),
	}
	state := "is not yet due"
	found.participant = found.debtor
	if holds.isHeld() {
		if !holds.isHeldByDebtor {
			found.participant = found.creditor
		}
		found.cause, state = pb.OpenCause_OPEN_CAUSE_CHAIN_ON_HOLD, "is held by "+found.participant
		if holds.isHeldByDebtor && holds.isHeldByCreditor {
			state += " and " + found.creditor
		}
	}
	found.clause = fmt.Sprintf("the debt of %s to %s on ledger %d %s", found.debtor, found.creditor, found.ledgerID, state)
	return found
}

// listStateBlockers returns what keeps the hops of route from being paid now, apart from cash.
func (f *Finder) listStateBlockers(route *Route) (blockers []blocker) {
	for hopIndex := range int(route.HopCount) {
		hop := route.getDebt(hopIndex)
		blockers = f.appendBackOff(append(blockers, f.listHopBlockers(hop)...), hop.getPayer())
	}
	for hopIndex := range int(route.HopCount) {
		blockers = f.appendBackOff(blockers, route.getDebt(hopIndex).getPayee())
	}
	return blockers
}

func (f *Finder) listHopBlockers(hop debt) (blockers []blocker) {
	ledgerID := getLedgerID(hop.ledger)
	addLedgerBlocker := func(cause pb.OpenCause, state string) {
		clause := fmt.Sprintf("ledger %d is %s", ledgerID, state)
		blockers = append(blockers, blocker{cause: cause, ledgerID: ledgerID, clause: clause})
	}
	if f.ledgers[hop.ledger].isPaused {
		addLedgerBlocker(pb.OpenCause_OPEN_CAUSE_LEDGER_PAUSED, "paused")
	} else if !f.usableLedgers.Contains(hop.ledger) {
		addLedgerBlocker(pb.OpenCause_OPEN_CAUSE_LEDGER_UNAVAILABLE, "unreachable")
	}
	for _, account := range []graph.Account{hop.getPayer(), hop.getPayee()} {
		if f.isSuspended(account) {
			blockers = append(blockers,
				f.newAccountBlocker(pb.OpenCause_OPEN_CAUSE_PARTICIPANT_SUSPENDED, account, "%s is suspended on ledger %d"))
		}
	}
	if name := f.getName(hop.Debtor); f.rejections.isWithheld(hop) {
		blockers = append(blockers, blocker{
			cause: pb.OpenCause_OPEN_CAUSE_PARTICIPANT_NOT_RESPONDING, participant: name, ledgerID: ledgerID,
			clause: fmt.Sprintf("%s did not lock the earlier cycles that paid its debt to %s on ledger %d",
				name, f.getName(hop.Creditor), ledgerID),
		})
	}
	return blockers
}

func (f *Finder) isSuspended(account graph.Account) bool {
	return f.participants.suspended[account.Participant].Contains(account.Ledger)
}

// appendBackOff appends the back-off that leaves account out of cycles, if it has one.
func (f *Finder) appendBackOff(blockers []blocker, account graph.Account) []blocker {
	if !f.getBlocked(account.Participant).Contains(account.Ledger) || f.isSuspended(account) {
		return blockers
	}
	return append(blockers, f.newAccountBlocker(pb.OpenCause_OPEN_CAUSE_PARTICIPANT_NOT_RESPONDING, account,
		"%s is left out on ledger %d because it did not lock, or retracted, its part of earlier cycles"))
}
