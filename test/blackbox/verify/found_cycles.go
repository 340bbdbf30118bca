package verify

import (
	"slices"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

// shardProgress is the position in one shard's stream, with its silences.
type shardProgress struct {
	// outages has the silences that reached the release bound, and silences all from minSilenceMS on.
	outages, silences outageDetector
	// clockOffsetMS is the greatest observed lead of the shard's clock over the client's.
	clockOffsetMS int64
	cursor        uint64
}

func (s *shardProgress) addMessage(receipt time.Duration, groupMS int64) {
	s.outages.addMessage(receipt, groupMS, releaseBoundMS)
	s.silences.addMessage(receipt, groupMS, minSilenceMS)
	s.clockOffsetMS = max(s.clockOffsetMS, groupMS-receipt.Milliseconds())
}

func (v *verifier) checkFinderCycle(shard *shardProgress, cycle *pb.Cycle) {
	isChain, payers := len(cycle.Legs) >= 2 && len(cycle.Legs) <= 8, map[string]bool{}
	for index, leg := range cycle.Legs {
		isChain = isChain && !payers[leg.Payer] && leg.Payee == cycle.Legs[(index+1)%len(cycle.Legs)].Payer
		payers[leg.Payer] = true
	}
	v.expectCondition(FinderCycles, isChain, "cycle {%v} is not a closed chain of 2 to 8 distinct payers", cycle)

	deadlineMS := cycle.SubmittedAtMs + v.getOutcomeBoundMS(len(cycle.Legs), cycle.StaggerMs) - gatewayAllowanceMS
	submission := v.getSubmission(cycle.SubmissionId)
	delayMS, polledAt := cycle.FinishedAtMs-deadlineMS, submission.polledAt
	ledgerDeadlineMS := cycle.FirstTimeoutMs + int64(len(cycle.Legs)-1)*cycle.StaggerMs + releaseBoundMS
	// A shard that is down logs the outcome when it returns. It must have been silent for as long as it is late,
	// and until shortly before the outcome: an earlier silence does not explain why a healthy shard waited.
	wasSilent := isExplainedByOutage(shard.silences.groupOutages, deadlineMS, cycle.FinishedAtMs) &&
		delayMS <= sumOverlapsMS(shard.silences.groupOutages, interval{cycle.SubmittedAtMs, cycle.FinishedAtMs})
	isInTime := true
	switch {
	case delayMS <= 0:
	case wasSilent && polledAt != 0 && polledAt.Milliseconds()+shard.clockOffsetMS <= deadlineMS:
		v.Coverage["cycles: finder outcome streamed late, but given by GetCycle in time"]++
	case wasSilent && submission.answeredAtMS != 0 && submission.answeredAtMS <= ledgerDeadlineMS:
		v.Coverage["cycles: finder outcome streamed late, but recorded on a ledger in time"]++
	case isExplainedByOutage(shard.outages.groupOutages, deadlineMS, cycle.FinishedAtMs) &&
		len(submission.attempts) == 0 &&
		v.mayHaveLostFinder(interval{cycle.SubmittedAtMs - shard.clockOffsetMS, deadlineMS - shard.clockOffsetMS}):
		v.Coverage["exception: found cycles without a leg, whose shard and finder failed"]++
	default:
		isInTime = slices.ContainsFunc(cycle.Legs, func(leg *pb.Leg) bool {
			return isExplainedByOutage(v.getLedger(leg.Ledger).groupOutages, deadlineMS, cycle.FinishedAtMs)
		})
	}
	v.expectCondition(OutcomeBound, isInTime,
		"submission=%s finished %d ms after the bound, which is %s into the run; GetCycle gave it at %s (0s is never)",
		cycle.SubmissionId, delayMS, time.Duration(deadlineMS-shard.clockOffsetMS)*time.Millisecond, polledAt)
}

// mayHaveLostFinder reports whether a fault has hit the finders during period, on the client's clock.
// Faults that the run has not injected itself are unknown.
func (v *verifier) mayHaveLostFinder(period interval) bool {
	return len(v.faults) == 0 || slices.ContainsFunc(v.faults, func(entry *record.Entry) bool {
		fault := entry.Request.(*pb.InjectFaultRequest)
		return (fault.Target == "finder" || fault.Target == "all" && fault.Action == record.RestartAction) &&
			entry.Start.Milliseconds() <= period.endMS && entry.End.Milliseconds() >= period.startMS
	})
}
