package coordinator

import (
	"math/bits"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// legSet has bit i set if it contains leg i.
type legSet uint8

func selectLeg(index int) legSet { return 1 << index }

// getFirst returns the lowest leg index of a set that is not empty.
func (s legSet) getFirst() int { return bits.TrailingZeros8(uint8(s)) }

// cycle is what the Driver knows about one record.
type cycle struct {
	record *pb.CycleRecord
	// position is the index in Driver.cycles.
	position int
	// taskCount is the number of tasks, of any attempt, that are queued or unanswered.
	taskCount int
	recheckMS int64
	// refusalMarker is the reason of the markers that ledgers have confirmed, if any.
	refusalMarker pb.RefusalReason
	attemptProgress
}

// attemptProgress is the part of a cycle that starts afresh with each attempt.
type attemptProgress struct {
	legs [swap.MaxHops]legView
	// requested and answered hold, for each kind of task, the legs that it covers.
	requested, answered [taskKindCount]legSet
	proposal            proposal
	// reservationOrder and the deadlines are set on first use.
	reservationOrder                            []int
	lockDeadline, pollDeadline, overdueDeadline deadline
	// awaitedLedgers collects the ledgers that OVERDUE legs name.
	awaitedLedgers []uint32
	// views collects the answers from which an aborted cycle's outcome is derived.
	views map[uint32]swap.LedgerView
}

// legView is the latest known state of a leg.
type legView struct {
	state       pb.LegState
	reason      pb.RefusalReason
	awaitsPayer bool
}

// deadline is a time that is fixed by the first check.
type deadline struct {
	timeMS    int64
	isStarted bool
}

// hasPassed starts a deadline of durationMS if there is none, and reports whether it has passed.
func (d *deadline) hasPassed(nowMS, durationMS int64) bool {
	if !d.isStarted {
		*d = deadline{timeMS: nowMS + durationMS, isStarted: true}
	}
	return nowMS >= d.timeMS
}

func (c *cycle) getHashlock() [swap.SecretSize]byte {
	return [swap.SecretSize]byte(c.record.Terms.Hashlock)
}

func (c *cycle) getLegs() []legView {
	return c.legs[:len(c.record.Legs)]
}

func (c *cycle) getAllLegs() legSet {
	return ^legSet(0) >> (swap.MaxHops - len(c.record.Legs))
}

// selectLegs returns the legs whose state is from first to last, in the order of pb.LegState.
func (c *cycle) selectLegs(first, last pb.LegState) legSet {
	var selected legSet
	for index, leg := range c.getLegs() {
		if first <= leg.state && leg.state <= last {
			selected |= selectLeg(index)
		}
	}
	return selected
}

func (c *cycle) selectLegsAwaitingPayer() legSet {
	var selected legSet
	for index, leg := range c.getLegs() {
		if leg.state == pb.LegReserved && leg.awaitsPayer {
			selected |= selectLeg(index)
		}
	}
	return selected
}

func (c *cycle) selectLegsOnLedger(ledger uint32) legSet {
	var selected legSet
	for index, other := range c.record.Terms.Ledgers {
		if other == ledger {
			selected |= selectLeg(index)
		}
	}
	return selected
}

// observeLeg merges a ledger's report about the current attempt. Reports arrive
// in any order, but a leg's state only ascends, so the highest one is the latest.
func (c *cycle) observeLeg(status *pb.LegStatus) {
	if status == nil || int(status.LegIndex) >= len(c.record.Legs) {
		return
	}
	if leg := &c.legs[status.LegIndex]; leg.state <= pb.LegLocked && leg.state < status.State {
		*leg = legView{state: status.State, reason: status.Reason, awaitsPayer: status.AwaitsPayer}
		c.pollDeadline = deadline{}
	}
	if status.State == pb.LegRefused && status.Reason == swap.ReasonAbandoned {
		c.refusalMarker = swap.ReasonAbandoned
	}
	for _, ledger := range status.AwaitedLedgers {
		if !slices.Contains(c.awaitedLedgers, ledger) {
			c.awaitedLedgers = append(c.awaitedLedgers, ledger)
		}
	}
}

// findBlockingLeg returns the leg that the cycle waits for, or nil.
func (c *cycle) findBlockingLeg() *uint32 {
	candidates := []legSet{
		c.selectLegs(pb.LegQueued, pb.LegQueued),
		c.selectLegsAwaitingPayer(),
		c.requested[taskReserve] &^ c.answered[taskReserve],
		c.requested[taskLock] &^ c.answered[taskLock],
		c.requested[taskReveal] &^ c.answered[taskReveal],
	}
	if c.record.Phase == pb.CyclePhase_CYCLE_PHASE_REVEALED {
		candidates = append(candidates[len(candidates)-1:], c.selectLegs(pb.LegUnknown, pb.LegLocked))
	}
	for _, legs := range candidates {
		if legs != 0 {
			return new(uint32(legs.getFirst()))
		}
	}
	return nil
}
