package swap

import (
	"maps"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// LedgerView is one ledger's answer to a SubmissionsQuery.
type LedgerView struct {
	TimeMS int64
	// Record is nil or empty if the ledger has not seen the submission.
	Record *pb.SubmissionRecord
}

// attempt joins the ledgers' records of one swap.
type attempt struct {
	terms *pb.SwapTerms
	// legs holds nil for a leg that no view contains.
	legs []*pb.LegRecord
}

// DeriveCycle computes the state of a submission from the ledgers alone (S6).
// views has an entry for each ledger that answered; the answers may be from
// different moments. The result is nil if no view has a trace of the
// submission. A leg that no view contains is empty except for its ledger.
//
// Each final status rests on facts that no later command changes:
//
//	SETTLED   every leg of an attempt is claimed
//	REFUSED   a ledger of the cycle holds the refusal marker
//
// and, once every ledger of the cycle is past the first timeout with no leg open:
//
//	PARTIAL   some leg is claimed
//	REFUNDED  every leg of an attempt was locked
//	REFUSED   otherwise
func DeriveCycle(submissionID string, views map[uint32]LedgerView) *pb.Cycle {
	ledgers := slices.Sorted(maps.Keys(views))
	attempts := joinAttempts(ledgers, views)
	cycle := &pb.Cycle{SubmissionId: submissionID}
	if len(attempts) > 0 {
		ledgers = slices.Compact(slices.Sorted(slices.Values(attempts[0].terms.Ledgers)))
		describeAttempts(cycle, attempts)
	}
	cycle.Reason = findRefusal(ledgers, views)
	switch {
	case cycle.Reason != pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED:
		cycle.Status = pb.CycleStatus_CYCLE_STATUS_REFUSED
	case len(attempts) == 0:
		return nil
	default:
		deriveStatus(cycle, attempts, ledgers, views)
	}
	return cycle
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

// describeAttempts copies the terms and the legs of the last attempt to cycle.
func describeAttempts(cycle *pb.Cycle, attempts []*attempt) {
	last := attempts[len(attempts)-1]
	cycle.CycleId = FormatCycleID(last.terms.Hashlock)
	cycle.Amount = last.terms.Amount
	cycle.FirstTimeoutMs = last.terms.FirstTimeoutMs
	cycle.StaggerMs = last.terms.StaggerMs
	cycle.HopCount = uint32(len(last.legs))
	for _, earlier := range attempts[:len(attempts)-1] {
		cycle.SupersededCycleIds = append(cycle.SupersededCycleIds, FormatCycleID(earlier.terms.Hashlock))
	}
	for index, record := range last.legs {
		if record == nil {
			record = &pb.LegRecord{
				Leg:    &pb.Leg{Ledger: last.terms.Ledgers[index]},
				Status: &pb.LegStatus{LegIndex: uint32(index)},
			}
		}
		cycle.Legs = append(cycle.Legs, record.Leg)
		cycle.LegStatuses = append(cycle.LegStatuses, record.Status)
	}
}

// findRefusal returns the reason of a refusal marker on ledgers. It prefers a
// coordinator's reason to that of an Abandon command.
func findRefusal(ledgers []uint32, views map[uint32]LedgerView) pb.RefusalReason {
	reason := pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED
	for _, ledger := range ledgers {
		switch marker := views[ledger].Record.GetRefusal(); marker {
		case pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED:
		case pb.RefusalReason_REFUSAL_REASON_COORDINATOR_UNAVAILABLE:
			reason = marker
		default:
			return marker
		}
	}
	return reason
}

func deriveStatus(cycle *pb.Cycle, attempts []*attempt, ledgers []uint32, views map[uint32]LedgerView) {
	last := attempts[len(attempts)-1]
	claimedCount := last.countLegs(pb.LegState_LEG_STATE_CLAIMED)
	if claimedCount == len(last.legs) {
		cycle.Status = pb.CycleStatus_CYCLE_STATUS_SETTLED
		cycle.FinishedAtMs = last.getLastReleaseMS()
		return
	}
	mayChange, wasFullyLocked := false, false
	for _, ledger := range ledgers {
		if view, answered := views[ledger]; !answered {
			cycle.AwaitedLedgers = append(cycle.AwaitedLedgers, ledger)
		} else if view.TimeMS < last.terms.FirstTimeoutMs {
			mayChange = true
		}
	}
	for _, joined := range attempts {
		wasFullyLocked = wasFullyLocked || joined.countLegs(pb.LegState_LEG_STATE_REFUNDED) == len(joined.legs)
		for _, leg := range joined.legs {
			mayChange = mayChange || IsOpen(leg.GetStatus().GetState())
			cycle.AwaitedLedgers = append(cycle.AwaitedLedgers, leg.GetStatus().GetAwaitedLedgers()...)
		}
	}
	slices.Sort(cycle.AwaitedLedgers)
	cycle.AwaitedLedgers = slices.Compact(cycle.AwaitedLedgers)
	switch {
	case len(cycle.AwaitedLedgers) > 0:
		cycle.Status = pb.CycleStatus_CYCLE_STATUS_IN_DOUBT
		return
	case mayChange:
		cycle.Status = pb.CycleStatus_CYCLE_STATUS_PENDING
		return
	case claimedCount > 0:
		cycle.Status = pb.CycleStatus_CYCLE_STATUS_PARTIAL
	case wasFullyLocked:
		cycle.Status = pb.CycleStatus_CYCLE_STATUS_REFUNDED
	default:
		cycle.Status = pb.CycleStatus_CYCLE_STATUS_REFUSED
		cycle.Reason = pb.RefusalReason_REFUSAL_REASON_COORDINATOR_UNAVAILABLE
	}
	cycle.FinishedAtMs = last.getLastReleaseMS()
}

func (a *attempt) countLegs(state pb.LegState) int {
	count := 0
	for _, leg := range a.legs {
		if leg.GetStatus().GetState() == state {
			count++
		}
	}
	return count
}

func (a *attempt) getLastReleaseMS() int64 {
	var lastMS int64
	for _, leg := range a.legs {
		lastMS = max(lastMS, leg.GetStatus().GetReleasedAtMs())
	}
	return lastMS
}
