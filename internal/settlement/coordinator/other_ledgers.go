package coordinator

import (
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A refusal that reaches none of its cycle's ledgers would be lost with the shard's data. So the shard first writes its
// marker to the other ledgers. After a loss, it reads each client's submission ID on every available ledger.

const (
	// broadcastTimeoutMS bounds the wait for a ledger that is available but does not answer. It covers one lost call.
	broadcastTimeoutMS = 2 * CallTimeoutMS
	// maxBroadcastTasks bounds the history reads of one call.
	maxBroadcastTasks = 256
)

// broadcast is the progress of one marker or query of a cycle that goes to every available ledger.
type broadcast struct {
	// sent gets no other call before retryMS.
	sent, answered wire.LedgerSet
	retryMS        int64
	timeout        deadline
	isComplete     bool
}

// earlierUse is what the ledgers have of a cycle's submission ID, apart from that cycle.
type earlierUse struct {
	query broadcast
	// refusal is the reason of the markers with the cycle's digest.
	refusal pb.RefusalReason
	// isUsed is true if a ledger has another cycle with the ID, or a marker with a digest.
	isUsed bool
	// isOnOwnLedger is true if one of the cycle's ledgers has such a cycle, or a gateway's marker.
	isOnOwnLedger bool
	// isClaimedOnOtherLedger is true if a ledger outside the cycle has a claimed leg, which proves other content.
	isClaimedOnOtherLedger bool
}

// advanceBroadcast queues a call of kind for each available ledger that has not answered, and reports whether none is awaited.
func (d *Driver) advanceBroadcast(c *cycle, progress *broadcast, kind CallKind) (isComplete bool) {
	if progress.isComplete = progress.isComplete || progress.timeout.hasPassed(d.nowMS, broadcastTimeoutMS); progress.isComplete {
		return true
	}
	if d.nowMS >= progress.retryMS {
		progress.sent, progress.retryMS = 0, d.nowMS+CallTimeoutMS
	}
	progress.isComplete = true
	for _, target := range d.configuredLinks {
		ledger := wire.NewLedgerSet(target.ledger)
		if target.health.isUnavailable || progress.answered&ledger != 0 {
			continue
		}
		if progress.sent&ledger == 0 {
			target.broadcasts[kind] = append(target.broadcasts[kind], task{cycle: c, sequence: c.sequence})
		}
		progress.sent, progress.isComplete = progress.sent|ledger, false
	}
	return progress.isComplete
}

// markOtherLedgers reports whether each available ledger has the marker of c, whose own ledgers are all unavailable.
func (d *Driver) markOtherLedgers(c *cycle) (isComplete bool) {
	if c.otherMarkers == nil {
		c.otherMarkers = &broadcast{}
	}
	return d.advanceBroadcast(c, c.otherMarkers, CallHighPriority)
}

// readEarlierUse reports whether c.earlierUse is complete or is not needed.
func (d *Driver) readEarlierUse(c *cycle) (isComplete bool) {
	if !d.mayHaveLostUsedIDs() || isFinderID(c.record.terms.SubmissionID) {
		c.earlierUse = nil
		return true
	}
	if c.earlierUse == nil {
		c.earlierUse = &earlierUse{}
	}
	return d.advanceBroadcast(c, &c.earlierUse.query, CallQuery)
}

// getEarlierRefusal returns the reason with which the submission of c was refused before, or reasonNone.
func (c *cycle) getEarlierRefusal() pb.RefusalReason {
	if c.earlierUse == nil || !c.earlierUse.query.isComplete {
		return reasonNone
	}
	return c.earlierUse.refusal
}

// isReuseOnOtherLedgers reports whether the ID was used with other content. With isOnOwnLedger, that is left to
// withdrawReuse and endAbandonedCycle, because c may repeat the first use. So it is without the answer of a ledger of c,
// unless isClaimedOnOtherLedger: any other record may be that of a withdrawn reuse.
func (c *cycle) isReuseOnOtherLedgers() bool {
	use := c.earlierUse
	return use != nil && use.isUsed && !use.isOnOwnLedger && use.refusal == reasonNone &&
		(use.isClaimedOnOtherLedger || c.record.getLedgerSet()&^use.query.answered == 0)
}

func (c *cycle) observeEarlierUse(ledger wire.LedgerSet, record *pb.SubmissionRecord) {
	use := c.earlierUse
	if record.RefusalDigest != 0 && record.RefusalDigest == c.record.computeMarkerDigest() {
		use.refusal = swap.MergeRefusals(use.refusal, record.Refusal)
	}
	hasCycle := record.Expired || slices.ContainsFunc(record.Swaps,
		func(attempt *pb.SwapRecord) bool {
			return attempt.Terms.GetFirstTimeoutMs() != c.record.terms.FirstTimeoutMS
		})
	if c.record.getLedgerSet()&ledger != 0 && (hasCycle || record.Refusal == swap.ReasonAbandoned) {
		use.isOnOwnLedger = true
	}
	if c.record.getLedgerSet()&ledger == 0 && (record.HasExpiredClaim || swap.HasLegInState(record, pb.LegClaimed)) {
		use.isClaimedOnOtherLedger = true
	}
	use.isUsed = use.isUsed || hasCycle || record.RefusalDigest != 0
}

// findBroadcast returns the incomplete broadcast for which t was queued in a call of kind, or nil.
func (t task) findBroadcast(kind CallKind) *broadcast {
	c := t.cycle
	switch {
	case c.sequence != t.sequence:
	case kind == CallQuery && c.earlierUse != nil && !c.earlierUse.query.isComplete:
		return &c.earlierUse.query
	case kind != CallQuery && c.otherMarkers != nil && !c.otherMarkers.isComplete:
		return c.otherMarkers
	}
	return nil
}

// appendBroadcastCalls appends the calls of kind that advanceBroadcast has queued.
func (l *link) appendBroadcastCalls(calls []*Call, kind CallKind) []*Call {
	needed := slices.DeleteFunc(l.broadcasts[kind], func(queued task) bool { return queued.findBroadcast(kind) == nil })
	for tasks := range slices.Chunk(needed, maxBroadcastTasks) {
		calls = append(calls, &Call{Ledger: l.ledger, Kind: kind, Payload: encodeBroadcast(tasks, kind), broadcasts: tasks})
	}
	l.broadcasts[kind] = nil
	return calls
}

func encodeBroadcast(tasks []task, kind CallKind) []byte {
	if kind == CallQuery {
		query := &pb.SubmissionsQuery{}
		for _, queued := range tasks {
			query.SubmissionIds = append(query.SubmissionIds, queued.cycle.record.terms.SubmissionID)
		}
		return pb.Encode(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: query}})
	}
	request := &pb.LedgerRequest{}
	for _, queued := range tasks {
		command := queued.cycle.buildRefusalCopy()
		// The ledger has no attempt to match, and would keep a tombstone until that time on another ledger's clock.
		command.GetAbandon().FirstTimeoutMs = 0
		request.Commands = append(request.Commands, command)
	}
	return pb.Encode(request)
}

// confirmBroadcasts takes the response to call. After a failed call, each cycle's next check queues its task again.
func (d *Driver) confirmBroadcasts(call *Call, encoded []byte) (err error) {
	var response pb.LedgerResponse
	var result pb.LedgerQueryResult
	if call.Kind == CallQuery {
		err = result.UnmarshalVT(encoded)
	} else {
		err = response.UnmarshalVT(encoded)
	}
	if err != nil {
		return fmt.Errorf("response of ledger=%d to a broadcast: %w", call.Ledger, err)
	}
	ledger := wire.NewLedgerSet(call.Ledger)
	for index, sent := range call.broadcasts {
		switch progress := sent.findBroadcast(call.Kind); {
		case progress == nil:
		case len(response.Results)+len(result.Submissions) != len(call.broadcasts):
			progress.sent &^= ledger
		default:
			progress.answered |= ledger
			if call.Kind == CallQuery {
				sent.cycle.observeEarlierUse(ledger, result.Submissions[index])
			}
			d.advanceCycle(sent.cycle)
		}
	}
	return nil
}
