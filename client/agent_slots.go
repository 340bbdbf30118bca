package client

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// maxAgentCalls bounds an agent's concurrent locks and claims, as a gateway does.
	maxAgentCalls = 4096
	// reservedSlotCount is one slot for each ledger of the largest cluster.
	reservedSlotCount = 64
	// throttledSlotCount bounds the calls to a throttled ledger, which detect its recovery.
	throttledSlotCount = 8
	// minStallTimeout exceeds the default commit delays, and is a third of the default lock_timeout.
	minStallTimeout = time.Second
)

// errLegEnded is the result of a call that was not sent. It is no answer from the ledger.
var errLegEnded = errors.New("a leg of the cycle has ended while the call was queued")

// callSlots limits an agent's concurrent calls. A ledger takes at most half of the unreserved slots that the others
// leave, and always one. When a responsive ledger lacks slots, each stalled ledger is throttled until its next answer,
// and its calls beyond throttledSlotCount are cancelled and queued again. A ledger's waiting calls start in order.
type callSlots struct {
	mutex     sync.Mutex
	freeCount int
	byLedger  map[uint32]*ledgerCalls
}

type ledgerCalls struct {
	// running has a *slotRequest for each granted slot, oldest first.
	running list.List
	waiters []*slotRequest
	// unansweredSince is zero if the ledger's last call was answered. The ledger is stalled stallTimeout after it.
	unansweredSince time.Time
	// stallTimeout doubles when a throttle ends, so that a slow ledger's calls are not cancelled repeatedly.
	// An answer within minStallTimeout resets it.
	stallTimeout time.Duration
	isThrottled  bool
}

type slotRequest struct {
	cancelCall context.CancelFunc
	// granted is closed when the call has its slot. grantedAt and element are then set.
	granted   chan struct{}
	grantedAt time.Time
	element   *list.Element
}

func newCallSlots() *callSlots {
	return &callSlots{freeCount: maxAgentCalls - reservedSlotCount, byLedger: map[uint32]*ledgerCalls{}}
}

// runCall returns the error of call, or that of ctx if it has ended when a slot is free. call must be idempotent,
// because it is repeated if a throttle cancels it. All concurrent calls must share ctx and end with it.
func (s *callSlots) runCall(ctx context.Context, ledger uint32, call func(context.Context) error) error {
	for {
		callCtx, cancelCall := context.WithCancel(ctx)
		request := s.requestSlot(ledger, cancelCall)
		<-request.granted
		err := callCtx.Err()
		if err == nil {
			err = call(callCtx)
		}
		isCancelled := err != nil && callCtx.Err() != nil
		cancelCall()
		s.releaseSlot(ledger, request, !isCancelled && !errors.Is(err, errLegEnded) && !GetError(err).GetRetryable())
		if !isCancelled || ctx.Err() != nil {
			return err
		}
	}
}

func (s *callSlots) requestSlot(ledger uint32, cancelCall context.CancelFunc) *slotRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byLedger[ledger] == nil {
		s.byLedger[ledger] = &ledgerCalls{stallTimeout: minStallTimeout}
	}
	calls, request := s.byLedger[ledger], &slotRequest{cancelCall: cancelCall, granted: make(chan struct{})}
	calls.waiters = append(calls.waiters, request)
	now := time.Now()
	s.grantSlots(calls, now)
	s.reclaimSlots(calls, now)
	return request
}

func (s *callSlots) releaseSlot(ledger uint32, request *slotRequest, isAnswered bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	calls, now := s.byLedger[ledger], time.Now()
	calls.running.Remove(request.element)
	s.freeCount++
	if isAnswered {
		calls.recordAnswer(request, now)
	}
	for _, other := range s.byLedger {
		s.grantSlots(other, now)
	}
	s.reclaimSlots(calls, now)
}

// grantSlots requires s.mutex.
func (s *callSlots) grantSlots(calls *ledgerCalls, now time.Time) {
	for ; len(calls.waiters) > 0 && calls.running.Len() < max(s.freeCount, 1); calls.waiters = calls.waiters[1:] {
		if calls.isThrottled && calls.running.Len() >= throttledSlotCount {
			return
		}
		if calls.unansweredSince.IsZero() {
			calls.unansweredSince = now
		}
		request := calls.waiters[0]
		request.grantedAt, request.element = now, calls.running.PushBack(request)
		s.freeCount--
		close(request.granted)
	}
}

// reclaimSlots throttles the stalled ledgers if requester has waiting calls and is not stalled. It requires s.mutex.
func (s *callSlots) reclaimSlots(requester *ledgerCalls, now time.Time) {
	if len(requester.waiters) == 0 || requester.isStalled(now) {
		return
	}
	for _, calls := range s.byLedger {
		if calls.isThrottled || !calls.isStalled(now) {
			continue
		}
		calls.isThrottled = true
		element := calls.running.Back()
		for range calls.running.Len() - throttledSlotCount {
			element.Value.(*slotRequest).cancelCall()
			element = element.Prev()
		}
	}
}

func (c *ledgerCalls) isStalled(now time.Time) bool {
	return !c.unansweredSince.IsZero() && now.Sub(c.unansweredSince) >= c.stallTimeout
}

// recordAnswer requires that request has been removed from c.running.
func (c *ledgerCalls) recordAnswer(request *slotRequest, now time.Time) {
	if now.Sub(request.grantedAt) < minStallTimeout {
		c.stallTimeout = minStallTimeout
	} else if c.isThrottled {
		c.stallTimeout *= 2
	}
	c.isThrottled, c.unansweredSince = false, time.Time{}
	if c.running.Len() > 0 {
		c.unansweredSince = now
	}
}
