package ledger

import (
	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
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
	legs       []queuedLeg
	queuedCash money.Total
	// isScheduled is true while the payer is in Ledger.changedQueues.
	isScheduled bool
}

type queuedLeg struct {
	swap     int32
	legIndex uint8
}

// findQueue returns nil unless a leg of payer waits.
func (l *Ledger) findQueue(payer int32) *waitQueue {
	if !l.accounts.GetAccount(payer).HasQueue {
		return nil
	}
	return l.queues[payer]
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

func (l *Ledger) enqueueLeg(state *swaps.Swap, added *swaps.Leg) {
	queue := l.findQueue(added.Payer)
	if queue == nil {
		queue = &waitQueue{}
		l.queues[added.Payer], l.accounts.ModifyAccount(added.Payer).HasQueue = queue, true
	}
	queue.legs = append(queue.legs, queuedLeg{swap: state.Index, legIndex: added.LegIndex})
	queue.queuedCash.Add(added.GetCash(state))
}

func (l *Ledger) getQueuedLeg(queued queuedLeg) (*swaps.Swap, *swaps.Leg) {
	state := l.swaps.ModifySwap(queued.swap)
	return state, l.swaps.FindLeg(state, queued.legIndex)
}

// scheduleRecheck follows every change of an account or of one of its debts.
func (l *Ledger) scheduleRecheck(payer int32) {
	if len(l.queues) == 0 {
		return
	}
	if queue := l.findQueue(payer); queue != nil && !queue.isScheduled {
		queue.isScheduled = true
		l.changedQueues = append(l.changedQueues, payer)
	}
}

// recheckQueues grants or refuses the waiting legs of each changed account.
// Doing so changes no other account, so one pass is enough.
func (l *Ledger) recheckQueues() {
	for _, payer := range l.changedQueues {
		queue := l.queues[payer]
		var earmarked money.Total
		waiting := queue.legs[:0]
		for _, queued := range queue.legs {
			state, target := l.getQueuedLeg(queued)
			if target.GetState() != pb.LegQueued {
				continue
			}
			if l.isBarredFromQueue(state) {
				l.refuseLeg(state, target, l.swaps.GetSubmission(state).Refusal)
				continue
			}
			switch reason := l.checkLeg(state, target, earmarked.GetCapped(swap.Supply)); reason {
			case noRefusal:
				l.grantLeg(state, target)
			case pb.RefusalReason_REFUSAL_REASON_CONTENTION:
				earmarked.Add(target.GetCash(state))
				waiting = append(waiting, queued)
			default:
				l.refuseLeg(state, target, reason)
			}
		}
		queue.legs, queue.isScheduled = waiting, false
		if len(waiting) == 0 {
			delete(l.queues, payer)
			l.accounts.ModifyAccount(payer).HasQueue = false
		}
	}
	l.changedQueues = l.changedQueues[:0]
}
