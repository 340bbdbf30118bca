package ledger

import (
	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxQueuedLegs bounds one payer's queue (S10). Further legs are refused for contention.
const maxQueuedLegs = 65_536

// waitQueue holds one payer's waiting legs in arrival order. The cash of a
// waiting leg is earmarked: a later leg is granted only from what remains, so
// a stream of small legs cannot starve a large one.
type waitQueue struct {
	// legs may hold legs that are no longer QUEUED, until the next recheck.
	legs       []*leg
	queuedCash money.Total
	// isScheduled is true while the payer is in Ledger.changedQueues.
	isScheduled bool
}

func (q *waitQueue) isFull() bool {
	return q != nil && len(q.legs) >= maxQueuedLegs
}

func (q *waitQueue) getQueuedCash() int64 {
	if q == nil {
		return 0
	}
	return q.queuedCash.GetCapped(swap.Supply)
}

func (a *account) enqueueLeg(added *leg) {
	if a.queue == nil {
		a.queue = &waitQueue{}
	}
	a.queue.legs = append(a.queue.legs, added)
	a.queue.queuedCash.Add(added.getCash())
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
		var earmarked money.Total
		waiting := queue.legs[:0]
		for _, target := range queue.legs {
			if target.state != stateQueued {
				continue
			}
			switch reason := l.checkLeg(target, earmarked.GetCapped(swap.Supply)); reason {
			case noRefusal:
				l.grantLeg(target)
			case pb.RefusalReason_REFUSAL_REASON_CONTENTION:
				earmarked.Add(target.getCash())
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
