package ledger

import (
	"math/bits"

	"github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/migration/format1/swap"
)

// maxQueuedLegs bounds one payer's queue (S10). Further legs are refused for contention.
const maxQueuedLegs = 65_536

// waitQueue holds one payer's waiting legs in arrival order. The cash of a
// waiting leg is earmarked: a later leg is granted only from what remains, so
// a stream of small legs cannot starve a large one.
type waitQueue struct {
	// legs may hold legs that are no longer QUEUED, until the next recheck.
	legs       []*leg
	queuedCash cashSum
	// isScheduled is true while the payer is in Ledger.changedQueues.
	isScheduled bool
}

// cashSum is a sum of amounts that can exceed an int64.
type cashSum struct {
	high, low uint64
}

func (s *cashSum) addAmount(amount int64) {
	var carry uint64
	s.low, carry = bits.Add64(s.low, uint64(amount), 0)
	s.high += carry
}

func (s *cashSum) subtractAmount(amount int64) {
	var borrow uint64
	s.low, borrow = bits.Sub64(s.low, uint64(amount), 0)
	s.high -= borrow
}

// getCapped returns the sum, or swap.Supply if that is lower.
func (s *cashSum) getCapped() int64 {
	if s.high > 0 {
		return swap.Supply
	}
	return int64(min(s.low, uint64(swap.Supply)))
}

func (q *waitQueue) isFull() bool {
	return q != nil && len(q.legs) >= maxQueuedLegs
}

func (q *waitQueue) getQueuedCash() int64 {
	if q == nil {
		return 0
	}
	return q.queuedCash.getCapped()
}

func (a *account) enqueueLeg(added *leg) {
	if a.queue == nil {
		a.queue = &waitQueue{}
	}
	a.queue.legs = append(a.queue.legs, added)
	a.queue.queuedCash.addAmount(added.getCash())
}

// scheduleRecheck follows every change of an account or of one of its debts.
func (l *Ledger) scheduleRecheck(target *account) {
	if target.queue != nil && !target.queue.isScheduled {
		target.queue.isScheduled = true
		l.changedQueues = append(l.changedQueues, target)
	}
}

// recheckQueues grants or refuses the waiting legs of each changed account.
// Doing so changes no other account, so one pass is enough.
func (l *Ledger) recheckQueues() {
	for _, payer := range l.changedQueues {
		queue := payer.queue
		var earmarked cashSum
		waiting := queue.legs[:0]
		for _, target := range queue.legs {
			if target.state != stateQueued {
				continue
			}
			switch reason := l.checkLeg(target, earmarked.getCapped()); reason {
			case noRefusal:
				l.grantLeg(target)
			case pb.RefusalReason_REFUSAL_REASON_CONTENTION:
				earmarked.addAmount(target.getCash())
				waiting = append(waiting, target)
			default:
				l.refuseLeg(target, reason)
			}
		}
		clear(queue.legs[len(waiting):])
		queue.legs, queue.isScheduled = waiting, false
		if len(waiting) == 0 {
			payer.queue = nil
		}
	}
	l.changedQueues = l.changedQueues[:0]
}
