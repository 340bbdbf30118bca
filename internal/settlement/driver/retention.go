package driver

import (
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// retainIntervalMS is the period of RetainCommand. A lost one only delays expiry.
const retainIntervalMS = 2_000

// appendRetainCalls periodically tells each ledger which history the unfinished
// cycles need. A ledger that hears nothing expires nothing newer, so the facts of
// a cycle outlive any outage of its shard or of its other ledgers.
//
// The bound follows from committed state alone, so that of a deposed leader is valid too.
func (d *Driver) appendRetainCalls(calls []*Call) []*Call {
	committed := &d.committed
	if committed.Policy == nil || d.nowMS < d.nextRetainMS {
		return calls
	}
	d.nextRetainMS = d.nowMS + retainIntervalMS
	var firstTimeoutsMS wire.ByLedger[int64]
	for _, target := range d.configuredLinks {
		// Half of the first timeout is a margin for changes of the offset and of the policy.
		offsetMS := coordinator.GetCondition(committed.Admission, target.ledger).GetClockOffsetMs()
		firstTimeoutsMS[target.ledger] = committed.TimeMS + offsetMS + committed.Policy.FirstTimeoutMs/2
	}
	for tracked := range d.iterateCycles {
		if terms := &tracked.record.Terms; !tracked.record.HasOutcome() {
			for _, ledger := range terms.GetLedgers() {
				firstTimeoutsMS[ledger] = min(firstTimeoutsMS[ledger], terms.FirstTimeoutMS)
			}
		}
	}
	for _, target := range d.configuredLinks {
		if target.health.isUnavailable || !target.health.clock.isMeasured {
			continue
		}
		retain := &pb.LedgerCommand_Retain{Retain: &pb.RetainCommand{
			Shard: uint32(committed.Shard), ShardCount: max(committed.Policy.ShardCount, 1),
			FirstTimeoutMs: firstTimeoutsMS[target.ledger],
			LeadMs:         committed.Policy.FirstTimeoutMs + 2*committed.Policy.MaxClockSkewMs,
		}}
		payload := pb.Encode(&pb.LedgerRequest{Commands: []*pb.LedgerCommand{{Kind: retain}}})
		calls = append(calls, &Call{Ledger: target.ledger, Kind: CallHighPriority, Payload: payload, isFinished: true})
	}
	return calls
}
