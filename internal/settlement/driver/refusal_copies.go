package driver

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A ledger outside a refused cycle gets a copy of its marker in two cases. A ledger that has missed the cancellation
// keeps an open leg, which reads as IN_DOUBT without the shard and the marked ledgers. And a refusal that none of the
// cycle's ledgers has marked would be lost with the shard's data, so that its repetition could settle.

const (
	// refusalCopyDelayMS is the time within which most cancellations and copies are answered.
	refusalCopyDelayMS = 1_000
	// maxRefusalCopiesPerTick keeps the copies from slowing the other ledgers when one fails with many cycles in flight.
	maxRefusalCopiesPerTick = 50
	// maxRefusalCopiesPerCall bounds the history reads of one call.
	maxRefusalCopiesPerCall = 256
)

// refusalCopy is a marker for the cycle of its task.
type refusalCopy struct {
	task
	command *pb.AbandonCommand
}

// copyRefusal queues one copy for an aborted cycle that has its outcome and an unanswered cancellation.
func (d *Driver) copyRefusal(c *cycle) {
	if c.hasRefusalCopy || c.refusalMarker == reasonNone || c.hasDerivedRefund || c.hasEarlierUse || c.record.IsUnadmitted ||
		!c.copyDeadline.hasPassed(d.nowMS, refusalCopyDelayMS) || d.refusalCopyCount >= maxRefusalCopiesPerTick {
		return
	}
	if d.queueRefusalCopy(c, &pb.AbandonCommand{Reason: c.refusalMarker, FirstTimeoutMs: c.record.Terms.FirstTimeoutMS}) {
		c.hasRefusalCopy = true
		d.refusalCopyCount++
	}
}

// storeUnmarkedRefusal sends a copy for a client's cycle without any marker, until a ledger has stored it. It reports
// whether the outcome may be logged, which it also may without an available ledger, and after CallTimeoutMS.
func (d *Driver) storeUnmarkedRefusal(c *cycle) (isComplete bool) {
	if c.digest == 0 || c.hasRefusalCopy || c.copyDeadline.hasPassed(d.nowMS, CallTimeoutMS) {
		return true
	}
	if !c.pollDeadline.hasPassed(d.nowMS, 0) {
		return false
	}
	c.pollDeadline = newDeadline(d.nowMS + refusalCopyDelayMS)
	// With distant clocks, a first timeout would make the ledger retain its history for longer.
	return !d.queueRefusalCopy(c, &pb.AbandonCommand{Reason: c.record.Reason})
}

// queueRefusalCopy adds the ID and the digest of c to command, and reports whether a ledger outside c is available.
// A repetition after refusalCopyDelayMS prefers the next ledger.
func (d *Driver) queueRefusalCopy(c *cycle, command *pb.AbandonCommand) (isQueued bool) {
	firstIndex, linkCount := c.sequence+uint64(d.nowMS/refusalCopyDelayMS), uint64(len(d.configuredLinks))
	for offset := range linkCount {
		target := d.configuredLinks[(firstIndex+offset)%linkCount]
		if !target.health.isUnavailable && c.record.GetLedgerSet()&wire.NewLedgerSet(target.ledger) == 0 {
			command.SubmissionId, command.Digest = strings.Clone(c.record.Terms.SubmissionID), c.digest
			target.refusalCopies = append(target.refusalCopies, refusalCopy{task{cycle: c, sequence: c.sequence}, command})
			return true
		}
	}
	return false
}

// appendRefusalCopyCalls appends the calls that queueRefusalCopy has queued.
func (l *link) appendRefusalCopyCalls(calls []*Call) []*Call {
	for copies := range slices.Chunk(l.refusalCopies, maxRefusalCopiesPerCall) {
		request := &pb.LedgerRequest{}
		for _, queued := range copies {
			request.Commands = append(request.Commands, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Abandon{Abandon: queued.command}})
		}
		calls = append(calls, &Call{Ledger: l.ledger, Kind: CallHighPriority, Payload: pb.Encode(request), refusalCopies: copies})
	}
	l.refusalCopies = nil
	return calls
}

// handleRefusalCopies takes the response to call, which has no results if the call has failed.
func (d *Driver) handleRefusalCopies(call *Call, response []byte) error {
	var decoded pb.LedgerResponse
	if err := decoded.UnmarshalVT(response); err != nil {
		return fmt.Errorf("refusal copies on ledger=%d: %w", call.Ledger, err)
	}
	for index, sent := range call.refusalCopies[:min(len(call.refusalCopies), len(decoded.Results))] {
		if c := sent.cycle; c.sequence == sent.sequence && !c.hasRefusalCopy && decoded.Results[index].GetError() == nil {
			c.hasRefusalCopy = true
			d.advanceCycle(c)
		}
	}
	return nil
}
