package driver

import (
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A shard that has lost its data admits a used submission ID again. So it first reads each client's ID on every
// available ledger, and withdraws the cycle if one has an earlier use. Gateways then answer that ID from the ledgers.

const (
	// earlierUseTimeoutMS bounds the wait for a ledger that is available but does not answer. It covers one lost call.
	earlierUseTimeoutMS = 2 * CallTimeoutMS
	// maxEarlierUseTasks bounds the history reads of one call.
	maxEarlierUseTasks = 256
)

// earlierUseQuery is the progress of the read of one cycle's submission ID.
type earlierUseQuery struct {
	// sent gets no other call before retryMS.
	sent, answered wire.LedgerSet
	retryMS        int64
	timeout        deadline
	isComplete     bool
	// hasOwnAttempt is true if a ledger has an attempt of the cycle itself.
	hasOwnAttempt bool
	// copiedRefusal is the reason of a marker of the cycle's own content on a ledger outside it, if there is one.
	copiedRefusal pb.RefusalReason
}

// mayHaveLostUsedIDs reports whether the shard has an accepted loss of data within IDRetention.
// Without any, the loss time is close to 0, which a retention of decades must not reach.
func (d *Driver) mayHaveLostUsedIDs() bool {
	retentionMS := min(d.config.IDRetention.Milliseconds(), d.committed.TimeMS/2)
	return d.committed.LossAcceptedBeforeMS > d.committed.TimeMS-retentionMS
}

// readEarlierUse queues a query for each available ledger that has not answered, if c needs them.
// It reports whether none is awaited.
func (d *Driver) readEarlierUse(c *cycle) (isComplete bool) {
	if c.earlierUse == nil {
		if c.digest == 0 || !d.mayHaveLostUsedIDs() {
			return true
		}
		c.earlierUse = &earlierUseQuery{}
	}
	query := c.earlierUse
	if query.isComplete = query.isComplete || query.timeout.hasPassed(d.nowMS, earlierUseTimeoutMS); query.isComplete {
		return true
	}
	if d.nowMS >= query.retryMS {
		query.sent, query.retryMS = 0, d.nowMS+CallTimeoutMS
	}
	query.isComplete = true
	for _, target := range d.configuredLinks {
		ledger := wire.NewLedgerSet(target.ledger)
		if target.health.isUnavailable || query.answered&ledger != 0 {
			continue
		}
		if query.sent&ledger == 0 {
			target.earlierUseTasks = append(target.earlierUseTasks, task{cycle: c, sequence: c.sequence})
		}
		query.sent, query.isComplete = query.sent|ledger, false
	}
	return query.isComplete
}

// observeAttempts takes a ledger's record of the submission ID of c. It reports whether that has an attempt of c.
func (c *cycle) observeAttempts(record *pb.SubmissionRecord) (hasOwnAttempt bool) {
	// A ledger has the attempts of only one cycle with an ID, and they share their first timeout.
	attempts := record.GetSwaps()
	hasOwnAttempt = len(attempts) > 0 && attempts[0].Terms.GetFirstTimeoutMs() == c.record.Terms.FirstTimeoutMS
	if c.digest != 0 && !hasOwnAttempt && (len(attempts) > 0 || record.GetExpired()) {
		c.hasEarlierUse = true
	}
	return hasOwnAttempt
}

// isUnreservedReuse reports whether c has an earlier use, and is not known to have sent a command to any ledger.
// A cancellation would leave a record that gateways could take for that earlier use.
func (c *cycle) isUnreservedReuse() bool {
	return c.hasEarlierUse && c.earlierUse != nil && !c.earlierUse.hasOwnAttempt && c.attempt == 0 &&
		c.requested[taskReserve]|c.requested[taskCancel] == 0
}

// proposeWithdrawal ends c without an outcome, because its ID is that of a submission that the shard has lost.
func (d *Driver) proposeWithdrawal(c *cycle) {
	d.proposeDecision(c, proposal{
		kind: proposalOutcome, status: pb.CycleStatus_CYCLE_STATUS_REFUSED, reason: c.record.Reason, isWithdrawal: true,
	})
}

// findEarlierUseQuery returns the incomplete query for which t was queued, or nil.
func (t task) findEarlierUseQuery() *earlierUseQuery {
	if query := t.cycle.earlierUse; t.cycle.sequence == t.sequence && query != nil && !query.isComplete {
		return query
	}
	return nil
}

// appendEarlierUseCalls appends the calls that readEarlierUse has queued.
func (l *link) appendEarlierUseCalls(calls []*Call) []*Call {
	needed := slices.DeleteFunc(l.earlierUseTasks, func(queued task) bool { return queued.findEarlierUseQuery() == nil })
	for tasks := range slices.Chunk(needed, maxEarlierUseTasks) {
		submissionIDs := make([]string, len(tasks))
		for index, queued := range tasks {
			submissionIDs[index] = queued.cycle.record.Terms.SubmissionID
		}
		calls = append(calls,
			&Call{Ledger: l.ledger, Kind: CallQuery, Payload: encodeSubmissionsQuery(submissionIDs), earlierUseTasks: tasks})
	}
	l.earlierUseTasks = nil
	return calls
}

// handleEarlierUses takes the response to call. After a failed call, each cycle's next check queues its task again.
func (d *Driver) handleEarlierUses(call *Call, response []byte) error {
	var result pb.LedgerQueryResult
	if err := result.UnmarshalVT(response); err != nil {
		return fmt.Errorf("earlier uses on ledger=%d: %w", call.Ledger, err)
	}
	ledger := wire.NewLedgerSet(call.Ledger)
	for index, sent := range call.earlierUseTasks {
		switch c, query := sent.cycle, sent.findEarlierUseQuery(); {
		case query == nil:
		case len(result.Submissions) != len(call.earlierUseTasks):
			query.sent &^= ledger
		default:
			record := result.Submissions[index]
			query.answered |= ledger
			query.hasOwnAttempt = c.observeAttempts(record) || query.hasOwnAttempt
			// The shard may have logged the refusal of that marker's content. A marker of c itself just refuses c again.
			c.hasEarlierUse = c.hasEarlierUse || record.RefusalDigest != 0 && record.RefusalDigest != c.digest
			if record.RefusalDigest == c.digest && c.record.GetLedgerSet()&ledger == 0 {
				query.copiedRefusal = record.Refusal
			}
			d.advanceCycle(c)
		}
	}
	return nil
}
