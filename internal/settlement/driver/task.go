package driver

import (
	"bytes"
	"cmp"

	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

type taskKind uint8

const (
	// taskReserve and taskLock cover one leg. The others cover a ledger's legs.
	taskReserve taskKind = iota
	taskLock
	// taskReveal is a claim that is valid only before the first timeout.
	taskReveal
	// taskClaim follows a committed claim on another ledger.
	taskClaim
	taskCancel
	// taskCancelSuperseded cancels the attempt before the current one.
	taskCancelSuperseded
	taskQuery
	taskKindCount
)

// task is one command or query for one ledger. It is sent again until it is
// answered or no longer needed; each is idempotent (S7).
type task struct {
	cycle *cycle
	// sequence tells the cycle from a later one in the same slot.
	sequence uint64
	attempt  uint8
	kind     taskKind
	legs     wire.LegSet
}

func (k taskKind) getCallKind() CallKind {
	switch k {
	case taskReserve:
		return CallNewWork
	case taskQuery:
		return CallQuery
	}
	return CallHighPriority
}

// requestOnLegs queues a task for each of legs that has had none of this kind.
func (d *Driver) requestOnLegs(c *cycle, kind taskKind, legs wire.LegSet) {
	for remaining := legs &^ c.requested[kind]; remaining != 0; remaining &^= c.requested[kind] {
		d.queueTask(c, kind, wire.SelectLeg(remaining.GetFirst()))
	}
}

// requestOnLedgers queues a task for each ledger of legs that has had none of this kind.
func (d *Driver) requestOnLedgers(c *cycle, kind taskKind, legs wire.LegSet) {
	for remaining := legs &^ c.requested[kind]; remaining != 0; remaining &^= c.requested[kind] {
		d.queueTask(c, kind, c.selectLegsOnLedgers(wire.NewLedgerSet(c.record.Terms.Ledgers[remaining.GetFirst()])))
	}
}

func (d *Driver) queueTask(c *cycle, kind taskKind, legs wire.LegSet) {
	c.requested[kind] |= legs
	c.taskCount++
	d.addTask(&d.links[c.record.Terms.Ledgers[legs.GetFirst()]],
		task{cycle: c, sequence: c.sequence, attempt: c.attempt, kind: kind, legs: legs})
}

// isCurrent is false once the task's attempt is superseded or its cycle is retired.
func (t task) isCurrent() bool {
	return t.cycle.sequence == t.sequence && t.cycle.attempt == t.attempt
}

// finish follows the answer to the task, or the decision to drop it.
func (t task) finish() {
	if t.cycle.sequence == t.sequence {
		t.cycle.taskCount--
	}
}

func (t task) isNeeded() bool {
	if t.kind == taskReserve || t.kind == taskLock {
		return t.isCurrent() && t.cycle.record.Phase == coordinator.PhaseUndecided && t.cycle.proposal.kind == proposalNone
	}
	if t.kind == taskReveal || t.kind == taskClaim {
		return t.isCurrent() && !t.cycle.record.HasOutcome()
	}
	return t.isCurrent()
}

// appendCommand adds the command of t to batch.
func (d *Driver) appendCommand(batch []byte, t task) []byte {
	record, legIndex := &t.cycle.record, t.legs.GetFirst()
	command := &d.command
	*command = wire.Command{}
	command.Terms = record.Terms
	command.LegIndex = uint8(legIndex)
	switch t.kind {
	case taskReserve:
		submission := d.getSubmission(record)
		command.Kind, command.Allocations = wire.CommandReserve, submission.Legs[legIndex].Allocations
		command.Payer, command.Payee = submission.Legs[legIndex].Payer, submission.GetPayee(legIndex)
		command.SetOff, command.Lock = record.SetOffLegs&t.legs != 0, t.cycle.isOptimistic()
		command.WaitUntilMS = d.getWaitDeadlineMS(t.cycle, legIndex)
	case taskReveal:
		command.Kind, command.Secret, command.NotAfterMS = wire.CommandClaim, record.Secret, record.Terms.FirstTimeoutMS
	case taskClaim:
		command.Kind, command.Secret, command.FollowUp = wire.CommandClaim, record.Secret, true
	case taskLock:
		command.Kind = wire.CommandLock
	case taskCancel:
		command.Kind, command.Reason, command.HasAllLocks = wire.CommandCancel, record.Reason, t.cycle.hasDerivedRefund
		if record.Reason == reasonNone {
			// The cycle was revealed too late.
			command.Reason, command.HasAllLocks = pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED, true
		}
	default:
		command.Kind, command.Reason, command.Superseded = wire.CommandCancel, reasonContention, true
		command.Terms.Attempt--
		command.Terms.Hashlock = wire.Hash(record.SupersededHashlocks[len(record.SupersededHashlocks)-swap.SecretSize:])
	}
	if record.IsTrade {
		_, command.Terms.Amount = d.getSubmission(record).Legs[legIndex].Allocations.GetFirst()
	}
	if t.cycle.digest != 0 && (command.Kind == wire.CommandReserve || command.Kind == wire.CommandCancel) {
		command.Digest = d.links[record.Terms.Ledgers[legIndex]].attachDigest(t.cycle)
	}
	return wire.AppendCommand(batch, command)
}

// getSubmission returns the submission of an undecided record, which is valid until the next call.
// The legs of a cycle are mostly requested together, and then share one decoding.
func (d *Driver) getSubmission(record *coordinator.Record) *wire.Submission {
	if d.submissionSequence != record.Sequence {
		record.DecodeSubmission(&d.submission)
		d.submissionSequence = record.Sequence
	}
	return &d.submission
}

// applyResult records the result of a command. Leg states, not error codes,
// carry the facts (S6): a rejected command reports them too.
func (t task) applyResult(result wire.Result, legs []wire.LegStatus) {
	c := t.cycle
	c.refusalMarker = swap.MergeRefusals(c.refusalMarker, result.Refusal)
	if result.ErrorCode == pb.ErrorCode_ERROR_CODE_ID_CONFLICT && c.digest != 0 {
		c.hasEarlierUse = true
	}
	if t.kind == taskCancelSuperseded {
		return
	}
	for index := range legs {
		c.observeLeg(&legs[index])
		if t.kind == taskReveal && result.ErrorCode == pb.ErrorCode_ERROR_CODE_EXPIRED {
			c.observeExpiry(&legs[index], result.MayHaveLostClaim)
		}
	}
	if (t.kind == taskReveal || t.kind == taskClaim) && result.ErrorCode == pb.ErrorCode_ERROR_CODE_NOT_FOUND {
		// The swap has ended, and only a query reports its legs.
		c.pollDeadline = passedDeadline
	}
	// The ledger found the command itself invalid, so it cannot serve this cycle.
	if (t.kind == taskReserve || t.kind == taskLock) && len(legs) == 0 {
		c.observeLeg(&wire.LegStatus{
			LegIndex: uint8(t.legs.GetFirst()),
			State:    pb.LegRefused,
			Reason:   cmp.Or(result.Refusal, pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE),
		})
	}
}

// advanceAfterAnswer skips advanceCycle for a lock or a claim that succeeded while another
// is unanswered and none is left to request, which leaves nothing to do. That covers most answers.
func (d *Driver) advanceAfterAnswer(t task) {
	c := t.cycle
	c.answered[t.kind] |= t.legs
	awaited := c.requested[t.kind] &^ c.answered[t.kind]
	awaitedClaims := c.requested[taskReveal]&^c.answered[taskReveal] | c.requested[taskClaim]&^c.answered[taskClaim]
	switch {
	case t.kind == taskReserve && t.legs&^c.observed[pb.LegLocked] == 0 && awaited&c.observed[pb.LegUnknown] != 0:
	case (t.kind == taskReveal || t.kind == taskClaim) && t.legs&^c.observed[pb.LegClaimed] == 0 &&
		awaitedClaims&c.observed[pb.LegLocked] != 0 && c.allLegs&^c.observed[pb.LegClaimed]&^awaitedClaims == 0:
	default:
		d.advanceCycle(c)
	}
}

// applyView records the answer of ledger to a query.
func (t task) applyView(ledger uint32, view swap.LedgerView) {
	c := t.cycle
	if c.views != nil {
		c.views[ledger], c.hasNewView = view, true
	}
	c.observeAttempts(view.Record)
	for _, record := range view.Record.GetSwaps() {
		if bytes.Equal(record.Terms.GetHashlock(), c.record.Terms.Hashlock[:]) {
			for _, leg := range record.Legs {
				status := wire.ConvertLegStatus(leg.Status)
				status.Allocations = wire.AppendAllocationMessages(nil, leg.Leg.GetAllocations())
				c.observeLeg(&status)
			}
		}
	}
}
