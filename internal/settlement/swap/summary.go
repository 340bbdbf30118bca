package swap

import (
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// SummarizeLegs returns the status that a cycle has if every ledger treats its legs as ledger has treated those of
// record. The result is UNSPECIFIED while a leg is open, and can change until the first timeout.
func SummarizeLegs(record *pb.SubmissionRecord, ledger uint32) pb.CycleStatus {
	status := pb.CycleStatus_CYCLE_STATUS_REFUSED
	for _, attempt := range record.GetSwaps() {
		var legCount, claimedCount, timedOutCount int
		for _, legLedger := range attempt.Terms.Ledgers {
			if legLedger == ledger {
				legCount++
			}
		}
		for _, leg := range attempt.Legs {
			switch state := leg.Status.GetState(); {
			case IsOpen(state):
				return pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED
			case state == pb.LegClaimed:
				claimedCount++
			case state == pb.LegRefunded && leg.Status.ReleasedAtMs >= attempt.Terms.FirstTimeoutMs:
				timedOutCount++
			}
		}
		switch {
		case claimedCount == legCount:
			return pb.CycleStatus_CYCLE_STATUS_SETTLED
		case claimedCount > 0:
			return pb.CycleStatus_CYCLE_STATUS_PARTIAL
		case timedOutCount == legCount && record.Refusal == noRefusal:
			status = pb.CycleStatus_CYCLE_STATUS_REFUNDED
		}
	}
	return status
}
