package finders

import (
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/server/access"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// openCauseMessages state each cause without a name.
var openCauseMessages = map[pb.OpenCause]string{
	pb.OpenCause_OPEN_CAUSE_IN_FLIGHT:          "Cycles in flight cover the unsettled amount.",
	pb.OpenCause_OPEN_CAUSE_SCHEDULED:          "A cycle is under way. It pays the oldest debts of a pair first.",
	pb.OpenCause_OPEN_CAUSE_NO_CYCLE:           "No chain of due debts in its currency leads back to the debtor.",
	pb.OpenCause_OPEN_CAUSE_TOO_MANY_HOPS:      "The shortest cycle has too many hops.",
	pb.OpenCause_OPEN_CAUSE_LEDGER_PAUSED:      "A ledger of its cycle is paused.",
	pb.OpenCause_OPEN_CAUSE_LEDGER_UNAVAILABLE: "A ledger of its cycle is unreachable.",
}

// blockerPredicates complete a sentence whose subject is the blocking participant.
var blockerPredicates = map[pb.OpenCause]string{
	pb.OpenCause_OPEN_CAUSE_INSUFFICIENT_FUNDS: "lacks funds",
	pb.OpenCause_OPEN_CAUSE_PARTICIPANT_NOT_RESPONDING: "is left out for not locking, " +
		"or for retracting, earlier cycles",
	pb.OpenCause_OPEN_CAUSE_CHAIN_ON_HOLD:         "has put another debt of its cycle on hold",
	pb.OpenCause_OPEN_CAUSE_CHAIN_NOT_DUE:         "owes another debt of its cycle that is not yet due",
	pb.OpenCause_OPEN_CAUSE_PARTICIPANT_SUSPENDED: "is suspended",
	pb.OpenCause_OPEN_CAUSE_ESCROW_CAP:            "is limited by its escrow cap",
}

// redactBlockers keeps the caller's own account and debts, and the states of ledgers.
func redactBlockers(subject string, blockers []*pb.CycleBlocker) (redacted []*pb.CycleBlocker) {
	for _, blocker := range blockers {
		if blocker.Participant == "" || blocker.Debtor == subject || blocker.Creditor == subject {
			redacted = append(redacted, blocker)
			continue
		}
		visible, party := &pb.CycleBlocker{Cause: blocker.Cause, Ledger: blocker.Ledger}, "Another party"
		if blocker.Participant == subject {
			visible.Participant, visible.EscrowCap, party = subject, blocker.EscrowCap, "Your account"
		}
		visible.Message = fmt.Sprintf("%s %s on ledger %d.", party, blockerPredicates[blocker.Cause], blocker.Ledger)
		if !slices.ContainsFunc(redacted, func(other *pb.CycleBlocker) bool { return other.Message == visible.Message }) {
			redacted = append(redacted, visible)
		}
	}
	return redacted
}

// redactExplanation keeps what names no third party.
func redactExplanation(c *access.Caller, explanation *pb.ObligationExplanation) *pb.ObligationExplanation {
	if c.SeesEverything() {
		return explanation
	}
	redacted := &pb.ObligationExplanation{
		Cause:          explanation.Cause,
		Message:        openCauseMessages[explanation.Cause],
		BlockingLedger: explanation.BlockingLedger,
		HopCount:       explanation.HopCount,
		Remainder:      explanation.Remainder,
		Creditor:       explanation.Creditor,
		Blockers:       redactBlockers(c.Claims.Subject, explanation.Blockers),
	}
	if explanation.Cause == pb.OpenCause_OPEN_CAUSE_LEDGER_UNAVAILABLE && explanation.HopCount == 0 {
		// The finder knows no cycle, so its message names only the ledger.
		redacted.Message = explanation.Message
	}
	blocker := "Another party"
	if explanation.BlockingParticipant == c.Claims.Subject {
		redacted.BlockingParticipant, blocker = c.Claims.Subject, "Your account"
	}
	if predicate, found := blockerPredicates[explanation.Cause]; found {
		redacted.Message = blocker + " " + predicate + "."
	}
	isOwnShortfall := func(hop *pb.ExplainedHop) bool { return hop.Payer == c.Claims.Subject && hop.Shortfall > 0 }
	index := slices.IndexFunc(explanation.Cycle, isOwnShortfall)
	if index >= 0 && explanation.Cause == pb.OpenCause_OPEN_CAUSE_INSUFFICIENT_FUNDS {
		// The caller can act only on its own shortfall, so that precedes one at an earlier hop.
		own := explanation.Cycle[index]
		redacted.BlockingParticipant, redacted.BlockingLedger, redacted.Shortfall = own.Payer, own.Ledger, own.Shortfall
		redacted.Message = describeOwnShortfall(explanation, own)
	}
	return redacted
}

// describeOwnShortfall also tells whether another payer lacks funds. The shortfall of one that has some funds is
// no criterion, because the caller could find that balance by amending its own debt.
func describeOwnShortfall(explanation *pb.ObligationExplanation, own *pb.ExplainedHop) string {
	message := "Your account lacks funds."
	for _, hop := range explanation.Cycle {
		switch {
		case hop == own:
		case hop.Payer == explanation.BlockingParticipant || hop.Shortfall > 0 && hop.AvailableFunds == 0:
			return "Another party lacks funds, and so does your account."
		case hop.MayLackFunds:
			message = "Your account lacks funds, and another party's funds may cover only a part of the cycle."
		}
	}
	return message
}
