package driver

import (
	"unsafe"

	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// cycle is what the Driver knows about one record. Most answers of a ledger need only its first 64 bytes, which are one
// cache line as long as its size is a multiple of that.
type cycle struct {
	// sequence, attempt, allLegs and pairLegs repeat parts of record.
	sequence  uint64
	recheckMS int64
	// taskCount is the number of tasks, of any attempt, that are queued or unanswered.
	taskCount int32
	// refusalMarker is the reason of the markers that ledgers have confirmed, if any.
	refusalMarker     pb.RefusalReason
	attempt           uint8
	allLegs, pairLegs wire.LegSet
	// selfLockingLegs holds the legs that have awaited their payers in any attempt.
	selfLockingLegs wire.LegSet
	// lockWindowLegs count toward the windows of lockWindowEntries.
	lockWindowLegs wire.LegSet
	// hasEarlierUse is true if a ledger knows the ID from a submission that the shard has lost.
	hasEarlierUse bool
	attemptProgress
	// digest is the wire.Submission.ComputeMarkerDigest of a client's cycle, and 0 for a found one.
	digest uint64
	// earlierUse is nil unless readEarlierUse needs it.
	earlierUse *earlierUseQuery
	// lockWindowEntries is indexed by leg, and is nil until the attempt has entered the windows.
	lockWindowEntries *[swap.MaxHops]lockWindowEntry
	record            coordinator.Record
	// allocations has the wire.Allocations that the ledgers chose for the pair legs. They alias the ledgers' answers.
	allocations [swap.MaxHops]string
	_           [8]byte
}

// attemptProgress is the part of a cycle that starts afresh with each attempt.
type attemptProgress struct {
	// observed holds the legs by their latest known pb.LegState.
	observed [pb.LegRefused + 1]wire.LegSet
	// awaitsPayer holds the RESERVED legs that only their payers can lock.
	awaitsPayer wire.LegSet
	// requested and answered hold, for each kind of task, the legs that it covers.
	requested, answered [taskKindCount]wire.LegSet
	// expiredLegs holds the legs of each ledger that has passed the first timeout with none of them claimed.
	expiredLegs wire.LegSet
	// The deadlines are set on first use. copyDeadline and hasRefusalCopy are those of refusal_copies.go.
	pollDeadline, lockDeadline, overdueDeadline, copyDeadline deadline
	reasons                                                   [swap.MaxHops]uint8
	proposal                                                  proposal
	// awaitedLedgers collects the ledgers that OVERDUE legs name.
	awaitedLedgers wire.LedgerSet
	// views collects the answers from which an aborted cycle's outcome is derived.
	views                   map[uint32]swap.LedgerView
	hasNewView              bool
	unavailableAtDerivation wire.LegSet
	// hasDerivedRefund is true once the ledgers have proven that an aborted cycle is REFUNDED.
	hasDerivedRefund bool
	hasRefusalCopy   bool
	losses           lossEvidence
}

// deadline is a time that is fixed by the first check. The zero value has not started.
type deadline struct {
	// offsetMS counts from math.MinInt64.
	offsetMS uint64
}

// passedDeadline has started, and precedes every time.
var passedDeadline = deadline{offsetMS: 1}

func newDeadline(timeMS int64) deadline { return deadline{offsetMS: uint64(timeMS) + 1<<63} }

func (d deadline) isStarted() bool { return d.offsetMS != 0 }

// hasPassed starts a deadline of durationMS if there is none, and reports whether it has passed.
func (d *deadline) hasPassed(nowMS, durationMS int64) bool {
	if !d.isStarted() {
		*d = newDeadline(nowMS + durationMS)
	}
	return newDeadline(nowMS).offsetMS >= d.offsetMS
}

// selectLegs returns the legs whose state is from first to last, in the order of pb.LegState.
func (c *cycle) selectLegs(first, last pb.LegState) (selected wire.LegSet) {
	for _, legs := range c.observed[first : last+1] {
		selected |= legs
	}
	return selected
}

func (c *cycle) getLegState(index int) pb.LegState {
	for state, legs := range c.observed {
		if legs&wire.SelectLeg(index) != 0 {
			return pb.LegState(state)
		}
	}
	return pb.LegUnknown
}

func (c *cycle) selectLegsOnLedgers(ledgers wire.LedgerSet) (selected wire.LegSet) {
	for index, ledger := range c.record.Terms.GetLedgers() {
		selected |= wire.LegSet(ledgers>>(ledger-1)&1) << index
	}
	return selected
}

// observeLeg merges a ledger's report about the current attempt. Reports arrive
// in any order, but a leg's state only ascends, so the highest one is the latest. Only a completion claims a released leg.
func (c *cycle) observeLeg(status *wire.LegStatus) {
	leg := wire.SelectLeg(int(status.LegIndex))
	if leg&c.allLegs == 0 || status.State > pb.LegRefused {
		return
	}
	state := c.getLegState(int(status.LegIndex))
	if state <= pb.LegLocked && state < status.State || state > pb.LegClaimed && status.State == pb.LegClaimed {
		c.observed[state] &^= leg
		c.observed[status.State] |= leg
		c.awaitsPayer &^= leg
		if status.AwaitsPayer && status.State == pb.LegReserved {
			c.awaitsPayer |= leg
			c.selfLockingLegs |= leg
		}
		// Only a leg that has ended has a reason.
		c.pollDeadline = (deadline{})
		if status.Reason != reasonNone {
			c.reasons[status.LegIndex] = uint8(status.Reason)
		}
	}
	if len(status.Allocations) > 0 && c.pairLegs&leg != 0 {
		c.allocations[status.LegIndex] = unsafe.String(&status.Allocations[0], len(status.Allocations))
	}
	if status.State == pb.LegRefused && status.Reason == swap.ReasonAbandoned {
		c.refusalMarker = swap.ReasonAbandoned
	}
	if status.AwaitedLedgers != 0 {
		c.awaitedLedgers |= status.AwaitedLedgers
	}
}

// selectBlockingLegs returns the legs that the cycle waits for.
func (c *cycle) selectBlockingLegs() wire.LegSet {
	candidates := []wire.LegSet{
		c.selectLegs(pb.LegQueued, pb.LegQueued),
		c.awaitsPayer,
		c.requested[taskReserve] &^ c.answered[taskReserve],
		c.requested[taskLock] &^ c.answered[taskLock],
		c.requested[taskReveal] &^ c.answered[taskReveal],
	}
	if c.record.Phase == coordinator.PhaseRevealed {
		candidates = append(candidates[len(candidates)-1:], c.selectLegs(pb.LegUnknown, pb.LegLocked))
	}
	for _, legs := range candidates {
		if legs != 0 {
			return legs
		}
	}
	return 0
}
