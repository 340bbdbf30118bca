package swap

import (
	"maps"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// ReasonAbandoned is the reason of every refusal that no shard has decided.
	ReasonAbandoned = pb.RefusalReason_REFUSAL_REASON_COORDINATOR_UNAVAILABLE
	// RefundWaitMS is the time after the final timeout for which a proven REFUNDED
	// waits for the remaining refunds. It covers clock skew and a relay.
	RefundWaitMS int64 = 10_000

	noRefusal = pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED
)

// LedgerView is one ledger's answer to a SubmissionsQuery.
type LedgerView struct {
	TimeMS int64
	// Record is nil or empty if the ledger has not seen the submission, or no longer has it.
	Record *pb.SubmissionRecord
	// CompleteFromMS is the earliest first timeout of a cycle of which nothing has expired.
	CompleteFromMS int64
	// LossAcceptedBeforeMS is that of pb.LedgerQueryResult.
	LossAcceptedBeforeMS int64
}

// attempt joins the ledgers' records of one swap.
type attempt struct {
	terms *pb.SwapTerms
	// legs holds nil for a leg that no view contains.
	legs []*pb.LegRecord
	// lockedLegs and hasAllLockReports combine the fields of each pb.SwapRecord.
	lockedLegs        uint32
	hasAllLockReports bool
}

// DeriveCycle computes the state of a submission from the ledgers alone (S6).
// views has an entry for each ledger that answered; the answers may be from
// different moments. The result is nil if no view has a trace of the
// submission, and has no status if a fact that it needs may have expired.
// A leg that no view contains is empty except for its ledger. A refusal's reason
// and cycle IDs depend on the views, so they must not be published.
//
// Each final status rests on facts that no later command changes:
//
//	SETTLED   every leg of an attempt is claimed
//	PARTIAL   one leg is claimed and another is refunded
//	REFUSED   a ledger of the cycle holds a refusal marker, or no attempt had every leg locked at the first timeout
//	REFUNDED  an attempt had, with no marker, and none of its legs can be claimed any more
func DeriveCycle(submissionID string, views map[uint32]LedgerView) *pb.Cycle {
	ledgers := slices.Sorted(maps.Keys(views))
	attempts := joinAttempts(ledgers, views)
	cycle := &pb.Cycle{SubmissionId: submissionID}
	if len(attempts) == 0 {
		cycle.Reason = findRefusal(ledgers, views)
		if cycle.Reason == noRefusal {
			return nil
		}
		cycle.Status = pb.CycleStatus_CYCLE_STATUS_REFUSED
		return cycle
	}
	facts := summarizeViews(attempts, views)
	cycle.Status, cycle.Reason = facts.deriveStatus()
	if cycle.Status == pb.CycleStatus_CYCLE_STATUS_REFUNDED {
		// A returning shard's cancellations can add a later attempt, which must not change the cycle's ID.
		refunded := facts.findLastCandidate()
		attempts = append(slices.DeleteFunc(slices.Clone(attempts), func(other *attempt) bool { return other == refunded }), refunded)
	}
	describeAttempts(cycle, attempts)
	if cycle.Status == pb.CycleStatus_CYCLE_STATUS_IN_DOUBT {
		cycle.AwaitedLedgers = facts.awaitedLedgers
	} else if cycle.Status.IsFinal() {
		cycle.FinishedAtMs = facts.lastReleaseMS
	}
	return cycle
}

// MergeRefusals returns the reason of a cycle that has both markers. That of a gateway's marker prevails.
func MergeRefusals(first, second pb.RefusalReason) pb.RefusalReason {
	if first == noRefusal || second == ReasonAbandoned {
		return second
	}
	return first
}

// joinAttempts returns the attempts in views, in ascending order.
func joinAttempts(ledgers []uint32, views map[uint32]LedgerView) []*attempt {
	byNumber := map[uint32]*attempt{}
	for _, ledger := range ledgers {
		for _, record := range views[ledger].Record.GetSwaps() {
			joined := byNumber[record.Terms.Attempt]
			if joined == nil {
				joined = &attempt{terms: record.Terms, legs: make([]*pb.LegRecord, len(record.Terms.Ledgers))}
				byNumber[record.Terms.Attempt] = joined
			}
			joined.lockedLegs |= record.LockedLegs
			joined.hasAllLockReports = joined.hasAllLockReports || record.HasAllLockReports
			for _, leg := range record.Legs {
				if index := int(leg.Status.LegIndex); index < len(joined.legs) {
					joined.legs[index] = leg
				}
			}
		}
	}
	var attempts []*attempt
	for _, number := range slices.Sorted(maps.Keys(byNumber)) {
		attempts = append(attempts, byNumber[number])
	}
	return attempts
}

// describeAttempts copies the terms and the legs of the last of attempts to cycle.
func describeAttempts(cycle *pb.Cycle, attempts []*attempt) {
	reported := attempts[len(attempts)-1]
	cycle.CycleId = FormatCycleID(reported.terms.Hashlock)
	cycle.Amount = reported.terms.Amount
	cycle.FirstTimeoutMs = reported.terms.FirstTimeoutMs
	cycle.StaggerMs = reported.terms.StaggerMs
	cycle.HopCount = uint32(len(reported.legs))
	for _, other := range attempts[:len(attempts)-1] {
		cycle.SupersededCycleIds = append(cycle.SupersededCycleIds, FormatCycleID(other.terms.Hashlock))
	}
	for index, record := range reported.legs {
		if record == nil {
			record = &pb.LegRecord{
				Leg:    &pb.Leg{Ledger: reported.terms.Ledgers[index]},
				Status: &pb.LegStatus{LegIndex: uint32(index)},
			}
		} else {
			cycle.Amount = GetCycleAmount(reported.terms, record.Leg)
		}
		cycle.Legs = append(cycle.Legs, record.Leg)
		cycle.LegStatuses = append(cycle.LegStatuses, record.Status)
	}
}

func findRefusal(ledgers []uint32, views map[uint32]LedgerView) (reason pb.RefusalReason) {
	for _, ledger := range ledgers {
		reason = MergeRefusals(reason, views[ledger].Record.GetRefusal())
	}
	return reason
}
