package coordinator

import (
	"bytes"

	"github.com/cervane/cervane/internal/settlement/swap"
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
	cycle   *cycle
	attempt uint32
	kind    taskKind
	legs    legSet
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
func (d *Driver) requestOnLegs(c *cycle, kind taskKind, legs legSet) {
	for remaining := legs &^ c.requested[kind]; remaining != 0; remaining &^= c.requested[kind] {
		d.queueTask(c, kind, selectLeg(remaining.getFirst()))
	}
}

// requestOnLedgers queues a task for each ledger of legs that has had none of this kind.
func (d *Driver) requestOnLedgers(c *cycle, kind taskKind, legs legSet) {
	for remaining := legs &^ c.requested[kind]; remaining != 0; remaining &^= c.requested[kind] {
		d.queueTask(c, kind, c.selectLegsOnLedger(c.record.Terms.Ledgers[remaining.getFirst()]))
	}
}

func (d *Driver) queueTask(c *cycle, kind taskKind, legs legSet) {
	c.requested[kind] |= legs
	c.taskCount++
	terms := c.record.Terms
	queue := &d.links[terms.Ledgers[legs.getFirst()]-1].queues[kind.getCallKind()]
	queue.tasks = append(queue.tasks, task{cycle: c, attempt: terms.Attempt, kind: kind, legs: legs})
}

// isCurrent is false once the task's attempt is superseded or its cycle is retired.
func (t task) isCurrent() bool {
	record := t.cycle.record
	return record.Terms.Attempt == t.attempt && record.Phase != pb.CyclePhase_CYCLE_PHASE_RETIRED
}

func (t task) isNeeded() bool {
	if t.kind == taskReserve || t.kind == taskLock {
		return t.isCurrent() && t.cycle.record.Phase == pb.CyclePhase_CYCLE_PHASE_UNDECIDED
	}
	return t.isCurrent()
}

// commandScratch holds the messages of one command while it is encoded.
type commandScratch struct {
	command     pb.LedgerCommand
	reserveKind pb.LedgerCommand_Reserve
	reserve     pb.ReserveCommand
	claimKind   pb.LedgerCommand_Claim
	claim       pb.ClaimCommand
}

// buildCommand returns a message that is valid until the next call. The two
// kinds of command that every cycle sends need no allocation.
func (d *Driver) buildCommand(t task) *pb.LedgerCommand {
	record, scratch := t.cycle.record, &d.scratch
	terms, legIndex := record.Terms, t.legs.getFirst()
	switch t.kind {
	case taskReserve:
		scratch.reserve = pb.ReserveCommand{
			Terms: terms, LegIndex: uint32(legIndex), Leg: record.Legs[legIndex],
			Lock: t.cycle.isOptimistic(), WaitUntilMs: d.getWaitDeadlineMS(t.cycle, legIndex),
		}
		scratch.reserveKind.Reserve, scratch.command.Kind = &scratch.reserve, &scratch.reserveKind
	case taskReveal, taskClaim:
		scratch.claim = pb.ClaimCommand{Secret: record.Secret, SubmissionId: terms.SubmissionId, FollowUp: t.kind == taskClaim}
		if t.kind == taskReveal {
			scratch.claim.NotAfterMs = terms.FirstTimeoutMs
		}
		scratch.claimKind.Claim, scratch.command.Kind = &scratch.claim, &scratch.claimKind
	case taskLock:
		lock := &pb.LockCommand{Hashlock: terms.Hashlock, LegIndex: uint32(legIndex), SubmissionId: terms.SubmissionId}
		scratch.command.Kind = &pb.LedgerCommand_Lock{Lock: lock}
	case taskCancel:
		scratch.command.Kind = &pb.LedgerCommand_CancelSwap{CancelSwap: &pb.CancelSwapCommand{Terms: terms, Reason: record.Reason}}
	default:
		previous := copyTerms(terms, terms.Attempt-1, record.SupersededHashlocks[terms.Attempt-1])
		cancel := &pb.CancelSwapCommand{Terms: previous, Reason: reasonContention, Superseded: true}
		scratch.command.Kind = &pb.LedgerCommand_CancelSwap{CancelSwap: cancel}
	}
	return &scratch.command
}

// applyResult records the result of a command. Leg states, not error codes,
// carry the facts (S6): a rejected command reports them too.
func (t task) applyResult(result *pb.LedgerResult) {
	c := t.cycle
	c.refusalMarker = swap.MergeRefusals(c.refusalMarker, result.Refusal)
	if t.kind == taskCancelSuperseded {
		return
	}
	for _, status := range result.Legs {
		c.observeLeg(status)
	}
	// The ledger found the command itself invalid, so it cannot serve this cycle.
	if (t.kind == taskReserve || t.kind == taskLock) && len(result.Legs) == 0 {
		c.observeLeg(&pb.LegStatus{
			LegIndex: uint32(t.legs.getFirst()),
			State:    pb.LegRefused,
			Reason:   pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE,
		})
	}
}

// applyView records the answer of ledger to a query.
func (t task) applyView(ledger uint32, view swap.LedgerView) {
	c := t.cycle
	if c.views != nil {
		c.views[ledger] = view
	}
	for _, record := range view.Record.GetSwaps() {
		if bytes.Equal(record.Terms.GetHashlock(), c.record.Terms.Hashlock) {
			for _, leg := range record.Legs {
				c.observeLeg(leg.Status)
			}
		}
	}
}
