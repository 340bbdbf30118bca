package client

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	// maxAgentCalls bounds an agent's concurrent locks and claims, as a gateway does.
	maxAgentCalls = 4096
	// maxLedgerCalls leaves slots for the other ledgers while the calls to a dead one wait.
	maxLedgerCalls = maxAgentCalls / 2
)

// callSlots limits an agent's concurrent calls. Waiting calls start in order.
type callSlots struct {
	total *semaphore.Weighted
	// byLedger maps a ledger's number to its *semaphore.Weighted.
	byLedger sync.Map
}

// runCall returns the error of call, or that of ctx if it ends before a slot is free.
func (s *callSlots) runCall(ctx context.Context, ledger uint32, call func() error) error {
	ledgerSlots, _ := s.byLedger.LoadOrStore(ledger, semaphore.NewWeighted(maxLedgerCalls))
	for _, slots := range []*semaphore.Weighted{ledgerSlots.(*semaphore.Weighted), s.total} {
		if err := slots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer slots.Release(1)
	}
	return call()
}
