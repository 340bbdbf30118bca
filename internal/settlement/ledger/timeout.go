package ledger

import (
	"container/heap"
	"math"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const noDeadline = math.MaxInt64

// advanceTime moves the clock to timeMS and fires the deadlines up to it, in their
// order and before any command of the entry. Their effects carry timeMS, the time
// at which they commit, which after an outage is later than the deadline.
func (l *Ledger) advanceTime(timeMS int64) {
	l.notify, l.timeMS = true, max(l.timeMS, timeMS)
	for len(l.timers) > 0 && l.timers[0].deadlineMS <= l.timeMS {
		state := l.timers[0]
		if state.deadlineMS == state.terms.FirstTimeoutMs {
			l.reportLocks(state)
		}
		l.expireLegs(state)
	}
}

// expireLegs ends each leg of state that is past its deadline. Deadlines are
// strict: a leg is valid only while the ledger time is below them.
func (l *Ledger) expireLegs(state *swapState) {
	const cause = pb.ReleaseCause_RELEASE_CAUSE_TIMEOUT
	for _, target := range state.legs {
		switch {
		case target.state == stateQueued && l.timeMS >= target.waitUntilMS:
			l.refuseLeg(target, pb.RefusalReason_REFUSAL_REASON_CONTENTION)
		case target.state == stateReserved && l.timeMS >= state.terms.LeaseUntilMs:
			l.releaseLeg(target, pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED, cause)
			l.indexHashlock(state)
		case target.state == stateLocked && l.timeMS >= target.getTimeoutMS():
			if l.flagIfOverdue(target); l.isAwaitingLedger(state.terms) {
				continue
			}
			state.hasAllLockReports = state.lockedLegs&(1<<target.index) != 0
			l.releaseLeg(target, noRefusal, cause)
			l.indexHashlock(state)
		}
	}
	l.updateTimer(state)
}

// isAwaited is the refund guard. The first claim of a cycle commits before its
// first timeout (S3), so once a ledger's watermark has reached that time, a
// secret revealed there has been relayed here.
func (l *Ledger) isAwaited(terms *pb.SwapTerms, ledger uint32) bool {
	return terms.RefundGuard && ledger != l.config.ID && l.peers[ledger].watermarkMS < terms.FirstTimeoutMs
}

func (l *Ledger) isAwaitingLedger(terms *pb.SwapTerms) bool {
	return slices.ContainsFunc(terms.Ledgers, func(ledger uint32) bool { return l.isAwaited(terms, ledger) })
}

func (l *Ledger) getAwaitedLedgers(terms *pb.SwapTerms) []uint32 {
	awaited := slices.DeleteFunc(slices.Clone(terms.Ledgers), func(ledger uint32) bool { return !l.isAwaited(terms, ledger) })
	slices.Sort(awaited)
	return slices.Compact(awaited)
}

func getReleaseBoundMS(terms *pb.SwapTerms) int64 {
	return swap.GetFinalTimeoutMS(terms) + swap.ReleaseBoundMS
}

// flagIfOverdue publishes a held escrow that has reached its release bound. If it awaits
// no other ledger, this one has been down, and the flag precedes the late refund.
func (l *Ledger) flagIfOverdue(target *leg) {
	terms := target.swap.terms
	if len(target.awaitedLedgers) > 0 || l.timeMS < getReleaseBoundMS(terms) {
		return
	}
	awaited := l.getAwaitedLedgers(terms)
	if len(awaited) == 0 {
		awaited = []uint32{l.config.ID}
	}
	l.setAwaitedLedgers(target, awaited)
	l.emitNotice(target)
	l.emitLeg(target, legTransition{previousState: stateLocked})
}

// refundHeldSwaps refunds the timed-out escrows that the guard no longer holds.
func (l *Ledger) refundHeldSwaps() {
	var releasable []*swapState
	for state := range l.heldSwaps {
		if !l.isAwaitingLedger(state.terms) {
			releasable = append(releasable, state)
		}
	}
	slices.SortFunc(releasable, compareSwaps)
	for _, state := range releasable {
		l.expireLegs(state)
	}
}

// updateTimer schedules the next deadline of state, and tracks whether the guard holds it.
func (l *Ledger) updateTimer(state *swapState) {
	deadlineMS, isHeld := int64(noDeadline), false
	for _, target := range state.legs {
		switch {
		case target.state == stateQueued:
			deadlineMS = min(deadlineMS, target.waitUntilMS)
		case target.state == stateReserved:
			deadlineMS = min(deadlineMS, state.terms.LeaseUntilMs)
		case target.state != stateLocked:
		case l.timeMS < state.terms.FirstTimeoutMs:
			deadlineMS = min(deadlineMS, state.terms.FirstTimeoutMs)
		case l.timeMS < target.getTimeoutMS():
			deadlineMS = min(deadlineMS, target.getTimeoutMS())
		default:
			isHeld = true
			if len(target.awaitedLedgers) == 0 {
				deadlineMS = min(deadlineMS, getReleaseBoundMS(state.terms))
			}
		}
	}
	if isHeld {
		l.heldSwaps[state] = struct{}{}
	} else {
		delete(l.heldSwaps, state)
	}
	state.deadlineMS = deadlineMS
	switch isScheduled := state.timerIndex >= 0; {
	case isScheduled && deadlineMS == noDeadline:
		heap.Remove(&l.timers, state.timerIndex)
	case isScheduled:
		heap.Fix(&l.timers, state.timerIndex)
	case deadlineMS != noDeadline:
		heap.Push(&l.timers, state)
	}
}

// timerHeap implements heap.Interface, ordering swaps by their next deadline.
type timerHeap []*swapState

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(left, right int) bool {
	if h[left].deadlineMS != h[right].deadlineMS {
		return h[left].deadlineMS < h[right].deadlineMS
	}
	return compareSwaps(h[left], h[right]) < 0
}

func (h timerHeap) Swap(left, right int) {
	h[left], h[right] = h[right], h[left]
	h[left].timerIndex, h[right].timerIndex = left, right
}

func (h *timerHeap) Push(value any) {
	state := value.(*swapState)
	state.timerIndex = len(*h)
	*h = append(*h, state)
}

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	state := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	state.timerIndex = -1
	return state
}
