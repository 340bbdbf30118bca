package outcome

import (
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// getNextTracker returns the tracker of the shard that follows this one for submissionID, or nil if the gateway started
// before that shard was added.
func (t *Tracker) getNextTracker(submissionID string) *Tracker {
	if next := t.layout.GetNext(submissionID, t.config.Shard); next != 0 {
		return t.config.GetTracker(next)
	}
	return nil
}

// forwarding holds the waiters that a shard has passed on to later ones, by shard - 1.
type forwarding [][]*waiter

// forwardWaiterLocked replaces a waiter by one for the next shard, because a running CheckWaiters may still use it.
func (t *Tracker) forwardWaiterLocked(pending *waiter, forwarded *forwarding, now time.Time) {
	id := pending.id
	next := t.getNextTracker(id)
	if next == nil {
		t.answerLocked(pending, nil, pb.NewError(codeUnavailable,
			"submission_id=%q belongs to a shard that was added after this gateway started", id), now)
		return
	}
	if !t.removeWaiterLocked(pending) {
		return
	}
	t.config.OnRegistered(-1)
	t.forwardRefusalLocked(id)
	if *forwarded == nil {
		*forwarded = make(forwarding, t.layout.Count)
	}
	waiters := &(*forwarded)[next.config.Shard-1]
	*waiters = append(*waiters, &waiter{
		submission: pending.submission, id: id, idHash: pending.idHash, index: pending.index,
		receiver: pending.receiver, actor: pending.actor, resources: pending.resources, isChecked: pending.isChecked,
	})
}

// submitForwarded runs without the mutex.
func (t *Tracker) submitForwarded(forwarded forwarding) {
	for index, waiters := range forwarded {
		if len(waiters) > 0 {
			t.config.GetTracker(index + 1).trackWaiters(waiters)
		}
	}
}

// forwardRefusalLocked hands an unlogged refusal to the next shard. Trackers are locked in the order of their shards.
func (t *Tracker) forwardRefusalLocked(submissionID string) {
	refusal := t.unloggedRefusals[submissionID]
	if refusal == nil {
		return
	}
	if next := t.getNextTracker(submissionID); next != nil {
		next.addRefusal(refusal)
	}
	t.removeRefusalLocked(submissionID)
}
