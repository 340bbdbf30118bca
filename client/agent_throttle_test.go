package client

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func newLock(ledger uint32, send func(context.Context) error) legCall {
	return legCall{ledger: ledger, isLock: true, hasLegEnded: func() bool { return false }, send: send}
}

// runCalls runs callCount concurrent calls to ledger, and repeats each after an error, as an agent does.
func runCalls(ctx context.Context, slots *callSlots, ledger uint32, callCount int, call func(context.Context) error) {
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() {
			for slots.runCall(ctx, newLock(ledger, call)) != nil && ctx.Err() == nil {
				_ = newDelayedCall(maxRetryDelay, nil)(ctx)
			}
		})
	}
	calls.Wait()
}

func newDelayedCall(latency time.Duration, result error) func(context.Context) error {
	return func(ctx context.Context) error {
		select {
		case <-time.After(latency):
			return result
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func TestDeadLedgersReleaseSlotsToAHealthyLedger(t *testing.T) {
	const latency = 100 * time.Millisecond
	unavailable := pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the ledger has no leader")
	for _, testCase := range []struct {
		deadCount uint32
		outageAge time.Duration
	}{{8, 0}, {8, DefaultRetryTimeout + maxRetryDelay}, {63, 0}, {63, minStallTimeout}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				slots, recoveryTime := newCallSlots(), time.Now().Add(20*time.Second)
				callDeadLedger := func(ctx context.Context) error {
					if remaining := time.Until(recoveryTime); remaining < DefaultRetryTimeout {
						return newDelayedCall(max(remaining, 0)+latency, nil)(ctx)
					}
					return newDelayedCall(DefaultRetryTimeout, unavailable)(ctx)
				}
				var deadLedgers sync.WaitGroup
				for ledger := range testCase.deadCount {
					deadLedgers.Go(func() { runCalls(t.Context(), slots, ledger, max(2048>>ledger, 16), callDeadLedger) })
					synctest.Wait()
				}
				time.Sleep(testCase.outageAge)
				synctest.Wait()
				start := time.Now()
				runCalls(t.Context(), slots, testCase.deadCount, 1500, newDelayedCall(latency, nil))
				expected := max(minStallTimeout-testCase.outageAge, 0) + latency
				if elapsed := time.Since(start); elapsed > expected {
					t.Fatalf("the calls to the healthy ledger took %s, expected at most %s", elapsed, expected)
				}
				deadLedgers.Wait()
				if elapsed := time.Since(recoveryTime); elapsed > 5*latency {
					t.Errorf("the other calls ended %s after the recovery, expected at most %s", elapsed, 5*latency)
				}
			})
		})
	}
}

func TestSlowLedgerIsNotThrottledWhileSlotsAreFree(t *testing.T) {
	const latency = 3 * minStallTimeout
	if elapsed := measureSlowLedger(t, latency, 100); elapsed != latency {
		t.Errorf("the calls to the slow ledger took %s, expected %s", elapsed, latency)
	}
}

func TestSlowLedgerIsNotThrottledRepeatedly(t *testing.T) {
	const latency = 3 * minStallTimeout
	if elapsed := measureSlowLedger(t, latency, maxAgentCalls/2); elapsed > 3*latency {
		t.Errorf("the calls to the slow ledger took %s, expected at most %s", elapsed, 3*latency)
	}
}

// measureSlowLedger returns the duration of 100 calls to ledger 1, while ledger 2 has bursts of burstSize calls.
func measureSlowLedger(t *testing.T, latency time.Duration, burstSize int) (elapsed time.Duration) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		slots, start := newCallSlots(), time.Now()
		go func() {
			for t.Context().Err() == nil {
				runCalls(t.Context(), slots, 2, burstSize, newDelayedCall(400*time.Millisecond, nil))
			}
		}()
		runCalls(t.Context(), slots, 1, 100, newDelayedCall(latency, nil))
		elapsed = time.Since(start)
	})
	return elapsed
}

func TestEveryLedgerGetsASlotWhileAllOthersAreDead(t *testing.T) {
	slots, totalCount := newCallSlots(), 0
	for ledger := range uint32(reservedSlotCount) {
		for range maxAgentCalls {
			slots.requestSlot(newLock(ledger, nil), func() {})
		}
		runningCount := slots.byLedger[ledger].running.Len()
		if expected := max((maxAgentCalls-reservedSlotCount)>>(ledger+1), 1); runningCount < expected {
			t.Errorf("ledger=%d has %d slots, expected at least %d", ledger, runningCount, expected)
		}
		totalCount += runningCount
	}
	if totalCount > maxAgentCalls {
		t.Errorf("the agent has %d concurrent calls, expected at most %d", totalCount, maxAgentCalls)
	}
}

func TestWaitingClaimsPrecedeLocks(t *testing.T) {
	t.Parallel()
	slots, claim := newCallSlots(), newLock(1, nil)
	slots.freeCount, claim.isLock = 0, false
	running := slots.requestSlot(claim, func() {})
	oldLock, firstClaim := slots.requestSlot(newLock(1, nil), func() {}), slots.requestSlot(claim, func() {})
	secondClaim, newestLock := slots.requestSlot(claim, func() {}), slots.requestSlot(newLock(1, nil), func() {})
	for index, expected := range []*slotRequest{firstClaim, secondClaim, newestLock, oldLock} {
		if slots.releaseSlot(running, true); expected.element == nil {
			t.Fatalf("the call with index=%d has no slot", index)
		}
		running = expected
	}
}
