package coordinator

import (
	"maps"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A cancellation after the first timeout writes no marker, and the ledgers alone then give COORDINATOR_UNAVAILABLE. If
// a ledger's outage has delayed it, the shard does what a gateway does with a derived refusal: it copies its own
// reason to every reachable ledger, reads them again, and reports what they hold. A cycle with distant
// clocks gets its markers in the same way.

const (
	// maxRefusalCopies bounds the rounds, of pollIntervalMS each. A ledger before version 5 rejects every copy.
	maxRefusalCopies = 5
	// maxCopiesPerCall keeps a request far below the replica's payload limit.
	maxCopiesPerCall = 5_000
)

// copyLateRefusal reports whether the outcome that is derived from c.views must wait for markers.
func (d *Driver) copyLateRefusal(c *cycle, derived *pb.Cycle) (isWaiting bool) {
	if derived.Status != pb.CycleStatus_CYCLE_STATUS_REFUSED || c.refusalCopyCount == maxRefusalCopies ||
		c.record.reason != pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE || c.markers.getRivalDigest() != 0 {
		return false
	}
	command := c.buildRefusalCopy()
	for _, ledger := range slices.Sorted(maps.Keys(c.views)) {
		if c.views[ledger].Record.GetRefusal() == reasonNone {
			target := &d.links[ledger]
			target.refusalCopies = append(target.refusalCopies, command)
			isWaiting = true
		}
	}
	c.refusalCopyCount++
	return isWaiting
}

func (c *cycle) buildRefusalCopy() *pb.LedgerCommand {
	abandon := &pb.AbandonCommand{
		SubmissionId: c.record.terms.SubmissionID, Reason: c.record.reason, FirstTimeoutMs: c.record.terms.FirstTimeoutMS,
		Digest: c.record.computeMarkerDigest(),
	}
	return &pb.LedgerCommand{Kind: &pb.LedgerCommand_Abandon{Abandon: abandon}}
}

// appendRefusalCopies sends the link's copies once, when its ledger is available. Their responses are ignored.
func (l *link) appendRefusalCopies(calls []*Call) []*Call {
	if l.health.isUnavailable {
		return calls
	}
	for commands := range slices.Chunk(l.refusalCopies, maxCopiesPerCall) {
		payload := pb.Encode(&pb.LedgerRequest{Commands: commands})
		calls = append(calls, &Call{Ledger: l.ledger, Kind: CallHighPriority, Payload: payload, isFinished: true})
	}
	l.refusalCopies = nil
	return calls
}
