package driver

import (
	"strings"

	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A ledger that has missed the cancellation of a refused cycle keeps an open leg, which reads as IN_DOUBT without the
// shard and the marked ledgers. So a ledger outside the cycle gets a copy of the marker, which gateways look for.

const (
	// refusalCopyDelayMS is the time after the outcome within which most cancellations are answered.
	refusalCopyDelayMS = 1_000
	// maxRefusalCopiesPerTick keeps the copies from slowing the other ledgers when one fails with many cycles in flight.
	maxRefusalCopiesPerTick = 50
)

// copyRefusal queues one copy for an aborted cycle that has its outcome and an unanswered cancellation.
func (d *Driver) copyRefusal(c *cycle) {
	if c.hasRefusalCopy || c.refusalMarker == reasonNone || c.hasDerivedRefund || c.hasEarlierUse || c.record.IsUnadmitted ||
		!c.copyDeadline.hasPassed(d.nowMS, refusalCopyDelayMS) || d.refusalCopyCount >= maxRefusalCopiesPerTick {
		return
	}
	for offset := range uint64(len(d.configuredLinks)) {
		target := d.configuredLinks[(c.sequence+offset)%uint64(len(d.configuredLinks))]
		if !target.health.isUnavailable && c.record.GetLedgerSet()&wire.NewLedgerSet(target.ledger) == 0 {
			target.refusalCopies = append(target.refusalCopies, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Abandon{Abandon: &pb.AbandonCommand{
				SubmissionId: strings.Clone(c.record.Terms.SubmissionID), Digest: c.digest, Reason: c.refusalMarker,
				FirstTimeoutMs: c.record.Terms.FirstTimeoutMS,
			}}})
			c.hasRefusalCopy = true
			d.refusalCopyCount++
			return
		}
	}
}

// appendRefusalCopyCall appends the call that copyRefusal has queued. Its response is ignored.
func (l *link) appendRefusalCopyCall(calls []*Call) []*Call {
	if len(l.refusalCopies) == 0 {
		return calls
	}
	payload := pb.Encode(&pb.LedgerRequest{Commands: l.refusalCopies})
	l.refusalCopies = nil
	return append(calls, &Call{Ledger: l.ledger, Kind: CallHighPriority, Payload: payload, isFinished: true})
}
