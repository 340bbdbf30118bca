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

// errLegEnded is the result of a call that was not sent.
var errLegEnded = errors.New("a leg of the cycle has ended while the call was queued")

// callSlots limits an agent's concurrent calls. A ledger takes at most half of the unreserved slots that the others
// leave, and always one. When a responsive ledger lacks slots, each stalled ledger is throttled until its next answer,
// and its calls beyond throttledSlotCount are cancelled and queued again.
//
// A ledger's waiting claims start first, in order. Its locks follow, the newest first: beyond the agent's capacity the
// oldest one is always about to miss lock_timeout, so in their order none would be in time.
type callSlots struct {
	mutex     sync.Mutex
	freeCount int
	byLedger  map[uint32]*ledgerCalls
}

type ledgerCalls struct {
	// running has a *slotRequest for each granted slot, oldest first.
	running list.List
	// waitingClaims and waitingLocks are in the order of their arrival.
	waitingClaims, waitingLocks []*slotRequest
	// unansweredSince is zero if the ledger's last call was answered. The ledger is stalled stallTimeout after it.
	unansweredSince time.Time
	// stallTimeout doubles when a throttle ends, so that a slow ledger's calls are not cancelled repeatedly.
	// An answer within minStallTimeout resets it.
	stallTimeout time.Duration
	isThrottled  bool
}

// legCall is a lock or a claim.
type legCall struct {
	ledger uint32
	isLock bool
	// hasLegEnded reports that the call is no longer needed. It must not use callSlots.
	hasLegEnded func() bool
	// send must be idempotent, because it is repeated if a throttle cancels it.
	send func(context.Context) error
}

type slotRequest struct {
	legCall
	cancelCall context.CancelFunc
	// granted is closed when the call has its slot, and then has grantedAt and element, or when it is dropped.
	granted   chan struct{}
	grantedAt time.Time
	element   *list.Element
}

func newCallSlots() *callSlots {
	return &callSlots{freeCount: maxAgentCalls - reservedSlotCount, byLedger: map[uint32]*ledgerCalls{}}
}

// runCall returns the error of call, errLegEnded, or the error of ctx if that has ended when a slot is free. All
// concurrent calls must share ctx and end with it.
func (s *callSlots) runCall(ctx context.Context, call legCall) error {
	for {
		callCtx, cancelCall := context.WithCancel(ctx)
		request := s.requestSlot(call, cancelCall)
		if <-request.granted; request.element == nil {
			cancelCall()
			return errLegEnded
		}
		err := callCtx.Err()
		if err == nil {
			err = call.send(callCtx)
		}
		isCancelled := err != nil && callCtx.Err() != nil
		cancelCall()
		s.releaseSlot(request, !isCancelled && !GetError(err).GetRetryable())
		if !isCancelled || ctx.Err() != nil {
			return err
		}
	}
}

func (s *callSlots) requestSlot(call legCall, cancelCall context.CancelFunc) *slotRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byLedger[call.ledger] == nil {
		s.byLedger[call.ledger] = &ledgerCalls{stallTimeout: minStallTimeout}
	}
	calls := s.byLedger[call.ledger]
	request := &slotRequest{legCall: call, cancelCall: cancelCall, granted: make(chan struct{})}
	// The oldest locks get no slot for as long as an overload lasts.
	for ; len(calls.waitingLocks) > 0 && calls.waitingLocks[0].hasLegEnded(); calls.waitingLocks = calls.waitingLocks[1:] {
		close(calls.waitingLocks[0].granted)
	}
	if call.isLock {
		calls.waitingLocks = append(calls.waitingLocks, request)
	} else {
		calls.waitingClaims = append(calls.waitingClaims, request)
	}
	now := time.Now()
	s.grantSlots(calls, now)
	s.reclaimSlots(calls, now)
	return request
}

func (s *callSlots) releaseSlot(request *slotRequest, isAnswered bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	calls, now := s.byLedger[request.ledger], time.Now()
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
	for calls.hasWaiters() && calls.running.Len() < max(s.freeCount, 1) {
		if calls.isThrottled && calls.running.Len() >= throttledSlotCount {
			return
		}
		request := calls.takeWaiter()
		if !request.hasLegEnded() {
			if calls.unansweredSince.IsZero() {
				calls.unansweredSince = now
			}
			request.grantedAt, request.element = now, calls.running.PushBack(request)
			s.freeCount--
		}
		close(request.granted)
	}
}

// reclaimSlots throttles the stalled ledgers if requester has waiting calls and is not stalled. It requires s.mutex.
func (s *callSlots) reclaimSlots(requester *ledgerCalls, now time.Time) {
	if !requester.hasWaiters() || requester.isStalled(now) {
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

func (c *ledgerCalls) hasWaiters() bool { return len(c.waitingClaims)+len(c.waitingLocks) > 0 }

// takeWaiter requires hasWaiters.
func (c *ledgerCalls) takeWaiter() (request *slotRequest) {
	if len(c.waitingClaims) > 0 {
		request, c.waitingClaims = c.waitingClaims[0], c.waitingClaims[1:]
		return request
	}
	lastIndex := len(c.waitingLocks) - 1
	request, c.waitingLocks = c.waitingLocks[lastIndex], c.waitingLocks[:lastIndex]
	return request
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
