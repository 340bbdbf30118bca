package client

import (
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// A pause follows a refusal, and doubles until an item is accepted. A ledger refuses
	// with at least 250 ms of work queued, so it is not idle during the longest one.
	minOverloadPause, maxOverloadPause = 50 * time.Millisecond, 200 * time.Millisecond
	// initialWindow carries 80,000 items/s at a round trip of 100 ms.
	initialWindow = 8192
	// minWindow is about 10 ms of a ledger's work. A smaller window takes seconds to grow back.
	minWindow = 2048
)

// overloadQueue holds the items of one ledger from a refusal with OVERLOADED until it is
// empty. It releases the oldest first, within a window that halves on a refusal and grows with each other
// result. A backoff for each item would let new items take the capacity; see journal/measurements/stream-scaling.md.
type overloadQueue[Result any] struct {
	// refused entries have been sent before. held ones have not, and their deadlines ascend.
	refused, held []*pipelineEntry[Result]
	// inFlightCount is the number of released entries without a result.
	window, inFlightCount int
	pause                 time.Duration
	resumeAt              time.Time
}

// countResult takes the result of an entry that the queue has released.
func (q *overloadQueue[Result]) countResult(err *pb.Error) {
	q.inFlightCount--
	if !err.GetRetryable() {
		q.window, q.pause = q.window+1, 0
	}
}

// releaseEntries moves up to limit entries to the end of released.
func (q *overloadQueue[Result]) releaseEntries(
	released []*pipelineEntry[Result], limit int,
) []*pipelineEntry[Result] {
	for _, list := range [...]*[]*pipelineEntry[Result]{&q.refused, &q.held} {
		count := min(max(limit, 0), len(*list))
		for _, entry := range (*list)[:count] {
			entry.retry.releasedBy = q
		}
		released, *list = append(released, (*list)[:count]...), (*list)[count:]
		q.inFlightCount, limit = q.inFlightCount+count, limit-count
	}
	return released
}

// takeExpired removes the held entries whose retry deadline has passed.
func (q *overloadQueue[Result]) takeExpired(now time.Time) (expired []*pipelineEntry[Result]) {
	count := 0
	for count < len(q.held) && !now.Before(q.held[count].retry.deadline) {
		count++
	}
	expired, q.held = q.held[:count:count], q.held[count:]
	return expired
}

// handleRefusalLocked pauses the ledger of entry, and returns the held entries that have expired.
func (p *Pipeline[Item, Result]) handleRefusalLocked(
	entry *pipelineEntry[Result], isRetried bool, now time.Time,
) []*pipelineEntry[Result] {
	queue := p.overloadQueues[entry.ledger]
	if queue == nil {
		queue = &overloadQueue[Result]{window: 2 * initialWindow}
		p.overloadQueues[entry.ledger] = queue
	}
	if isRetried {
		queue.refused = append(queue.refused, entry)
	}
	if !now.Before(queue.resumeAt) {
		queue.pause = min(max(2*queue.pause, minOverloadPause), maxOverloadPause)
		queue.window, queue.resumeAt = max(queue.window/2, minWindow), now.Add(queue.pause)
		time.AfterFunc(queue.pause, p.wakeSender)
	}
	return queue.takeExpired(now)
}

// limitEntriesLocked returns the entries to send now: what the overload queues
// release, and those of newEntries that need not wait in one.
func (p *Pipeline[Item, Result]) limitEntriesLocked(
	newEntries []*pipelineEntry[Result],
) (entries []*pipelineEntry[Result]) {
	now := time.Now()
	for _, entry := range newEntries {
		if queue := p.overloadQueues[entry.ledger]; queue == nil || p.reportOverload {
			entries = append(entries, entry)
		} else {
			entry.retry = &retryState[Result]{deadline: now.Add(p.retryTimeout)}
			queue.held = append(queue.held, entry)
		}
	}
	for ledger, queue := range p.overloadQueues {
		if !now.Before(queue.resumeAt) {
			entries = queue.releaseEntries(entries, queue.window-queue.inFlightCount)
		}
		if len(queue.refused)+len(queue.held) == 0 {
			delete(p.overloadQueues, ledger)
		}
	}
	return entries
}

// isApplied reports whether a ledger has judged the item. OVERLOADED then names a
// limit on its state, such as one debtor's open obligations, which other items may pass.
func isApplied(result pipelineResult) bool {
	written, _ := result.(*pb.WriteResult)
	return written.GetCursor() != 0
}

// getWriteLedger returns 0 for a write without a kind.
func getWriteLedger(write *pb.Write) uint32 {
	if post := write.GetPost(); post != nil {
		return post.Ledger
	}
	return max(write.GetAmend().GetLedger(), write.GetCancel().GetLedger(), write.GetPay().GetLedger(),
		write.GetHold().GetLedger(), write.GetTransfer().GetLedger(), write.GetDeposit().GetLedger(),
		write.GetWithdraw().GetLedger(), write.GetConfirm().GetLedger(), write.GetSettings().GetLedger(),
		write.GetRequestWithdrawal().GetLedger(), write.GetDecideWithdrawal().GetLedger(), write.GetDecideApproval().GetLedger(),
		write.GetSetApprovalThreshold().GetLedger(), getTradeKey(write).GetLedger())
}
