package client

import (
	"context"
	"sync"
)

const (
	// maxAgentCalls bounds an agent's concurrent locks and claims, as a gateway does.
	maxAgentCalls = 4096
	// reservedSlotCount is one slot for each ledger of the largest cluster.
	reservedSlotCount = 64
)

// callSlots limits an agent's concurrent calls. A ledger takes at most half of the unreserved slots that the others
// leave, and always one, so that calls to dead ledgers never block another. A ledger's waiting calls start in order.
type callSlots struct {
	mutex     sync.Mutex
	freeCount int
	byLedger  map[uint32]*ledgerCalls
}

type ledgerCalls struct {
	runningCount int
	// waiters has a channel for each waiting call, which is closed when the call has its slot.
	waiters []chan struct{}
}

func newCallSlots() *callSlots {
	return &callSlots{freeCount: maxAgentCalls - reservedSlotCount, byLedger: map[uint32]*ledgerCalls{}}
}

// runCall returns the error of call, or that of ctx if it has ended when a slot is free.
// All concurrent calls must share ctx and end with it.
func (s *callSlots) runCall(ctx context.Context, ledger uint32, call func() error) error {
	<-s.requestSlot(ledger)
	defer s.releaseSlot(ledger)
	if err := ctx.Err(); err != nil {
		return err
	}
	return call()
}

// requestSlot returns a channel that is closed when the caller has a slot.
func (s *callSlots) requestSlot(ledger uint32) <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byLedger[ledger] == nil {
		s.byLedger[ledger] = &ledgerCalls{}
	}
	calls, granted := s.byLedger[ledger], make(chan struct{})
	calls.waiters = append(calls.waiters, granted)
	s.grantSlots(calls)
	return granted
}

func (s *callSlots) releaseSlot(ledger uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.byLedger[ledger].runningCount--
	s.freeCount++
	for _, calls := range s.byLedger {
		s.grantSlots(calls)
	}
}

// grantSlots requires s.mutex.
func (s *callSlots) grantSlots(calls *ledgerCalls) {
	for ; len(calls.waiters) > 0 && calls.runningCount < max(s.freeCount, 1); calls.waiters = calls.waiters[1:] {
		calls.runningCount++
		s.freeCount--
		close(calls.waiters[0])
	}
}
