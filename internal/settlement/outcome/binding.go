package outcome

import (
	"cmp"

	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Only the shard binds a submission ID to a content, and it never starts a content for which it has reported a conflict.
// That content may still have an outcome on its ledgers: a gateway's refusal, or a cycle that the shard has lost. An
// outcome never changes (S6), so a gateway reads those ledgers before it answers ID_CONFLICT. It also records the conflict
// there. A gateway that later has to refuse that content without the shard then reports the refusal as ID_CONFLICT.

// binding is what a shard has said about the ID of a waiter.
type binding uint8

const (
	bindingUnknown binding = iota
	// bindingAccepted: the ID stands for the waiter's content.
	bindingAccepted
	// bindingOtherInFlight: the shard has other content in flight, and may yet find that it has lost the ID's first use.
	bindingOtherInFlight
	// bindingOther: the ID stands for other content.
	bindingOther
	// bindingLost: the shard has lost the ID's first use, whose content only the ledgers know.
	bindingLost
)

func (b binding) isConflict() bool { return b >= bindingOtherInFlight }

// classifyConflict takes the digest that a shard has stored for a waiter's ID, and that differs from the waiter's.
func classifyConflict(shardDigest uint64) binding {
	if wire.IsLostCycleDigest(shardDigest) {
		return bindingLost
	}
	return bindingOther
}

// isRivalOnShard takes the digest and the cycle that a shard has for the waiter's ID. The digest of a requested move
// includes its provider. Once that move has expired, only the shard's answer to a submission compares the requests.
func (w *waiter) isRivalOnShard(digest uint64, cycle *pb.Cycle) bool {
	if digest == 0 || digest == w.computeDigest() {
		return false
	}
	submission := w.buildSubmission()
	return !swap.IsRequestedMove(submission) || wire.IsLostCycleDigest(digest) || !swap.MatchesSubmission(cycle, submission)
}

// recordConflictLocked has the next check read the waiter's ledgers. err is the shard's own error, or nil.
func (t *Tracker) recordConflictLocked(pending *waiter, conflict binding, err *pb.Error) {
	// Replies and queries arrive in any order.
	pending.binding, pending.conflict = max(pending.binding, conflict), cmp.Or(pending.conflict, err)
	t.requestCheckLocked(pending)
}

func (t *Tracker) recordConflict(pending *waiter, conflict binding) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recordConflictLocked(pending, conflict, nil)
}

func (t *Tracker) getBinding(pending *waiter) binding {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return pending.binding
}

// isConflict reports whether a waiter's submission is answered with ID_CONFLICT, once isConflictFinal is true.
func (d *derivation) isConflict() bool {
	switch {
	case d.isUsed:
		return false
	case d.cycle.GetStatus().IsFinal():
		// The record alone does not keep a shard that has lost or expired the ID from starting this content. A marker does.
		return d.hasConflictRecord
	}
	// Only its own ledgers can exclude that the submission has had every leg locked, or a gateway's refusal.
	return (d.hasRival || d.binding.isConflict()) && len(selectViews(d.views, d.ledgers)) > 0
}

// isConflictFinal reports whether a repetition of a conflict gets ID_CONFLICT too, also without the shard.
func (d *derivation) isConflictFinal() bool { return d.hasConflictRecord || d.lacksConflictRecords }

func (t *Tracker) answerConflict(pending *waiter) {
	now := t.environment.GetTime()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	err := pb.NewError(pb.ErrorCode_ERROR_CODE_ID_CONFLICT, "submission_id=%q was used with other fields", pending.id)
	// No error is a duplicate.
	pending.isDuplicate, pending.isResent = false, false
	t.answerLocked(pending, nil, cmp.Or(pending.conflict, err), now)
}
