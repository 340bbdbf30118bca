package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// legCallCounter accepts and counts locks and claims.
type legCallCounter struct {
	cervanev1connect.ClearingServiceClient
	callCount atomic.Int64
}

func (c *legCallCounter) LockLeg(context.Context, *pb.LockLegRequest) (*pb.LegResponse, error) {
	c.callCount.Add(1)
	return &pb.LegResponse{}, nil
}

func (c *legCallCounter) ClaimLeg(ctx context.Context, _ *pb.ClaimLegRequest) (*pb.LegResponse, error) {
	return c.LockLeg(ctx, nil)
}

func TestAgentDropsQueuedCallsForEndedLegs(t *testing.T) {
	const reserved, released = pb.LegState_LEG_STATE_RESERVED, pb.LegState_LEG_STATE_RELEASED
	for _, testCase := range []struct {
		// These are the states of the incoming and the outgoing leg when the call is queued, and when it has a slot.
		queuedStates, grantedStates [2]pb.LegState
		expectedCallCount           int64
	}{
		{[2]pb.LegState{reserved, reserved}, [2]pb.LegState{pb.LegLocked, reserved}, 1},
		{[2]pb.LegState{reserved, reserved}, [2]pb.LegState{released, reserved}, 0},
		{[2]pb.LegState{reserved, reserved}, [2]pb.LegState{reserved, released}, 0},
		{[2]pb.LegState{pb.LegLocked, pb.LegClaimed}, [2]pb.LegState{pb.LegLocked, pb.LegClaimed}, 1},
		{[2]pb.LegState{pb.LegLocked, pb.LegClaimed}, [2]pb.LegState{pb.LegClaimed, pb.LegClaimed}, 0},
	} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				counter := &legCallCounter{}
				agent := NewAgent(&Client{ClearingServiceClient: counter}, AgentConfig{Participant: "hub"})
				recordStates := func(states [2]pb.LegState) {
					for index, parties := range [][2]string{{"bob", "hub"}, {"hub", "bob"}} {
						agent.recordLeg(&pb.OpenLeg{
							CycleId: "cycle", Terms: &pb.SwapTerms{Ledgers: []uint32{1, 1}},
							Leg:    &pb.Leg{Ledger: 1, Payer: parties[0], Payee: parties[1]},
							Status: &pb.LegStatus{LegIndex: uint32(index), State: states[index], AwaitsPayer: true},
						}, []byte("secret"))
					}
				}
				// Ledger 1 has only its reserved slot, which earlierCall occupies.
				agent.slots.freeCount = 0
				earlierCall := agent.slots.requestSlot(newLock(1, nil), func() {})
				recordStates(testCase.queuedStates)
				action := agent.startAction("cycle")
				var calls sync.WaitGroup
				calls.Go(func() { action(t.Context()) })
				synctest.Wait()
				agent.mutex.Lock()
				recordStates(testCase.grantedStates)
				agent.mutex.Unlock()
				agent.slots.releaseSlot(earlierCall, true)
				calls.Wait()
				if callCount := counter.callCount.Load(); callCount != testCase.expectedCallCount {
					t.Errorf("callCount=%d, expected %d", callCount, testCase.expectedCallCount)
				}
			})
		})
	}
}

// slowLocker answers each lock after a second, and counts by ledger those that precede their cycle's deadline.
type slowLocker struct {
	cervanev1connect.ClearingServiceClient
	deadlines    sync.Map
	timelyCounts [2]atomic.Int64
}

func (l *slowLocker) LockLeg(_ context.Context, request *pb.LockLegRequest) (*pb.LegResponse, error) {
	time.Sleep(time.Second)
	if deadline, _ := l.deadlines.Load(request.CycleId); time.Now().Before(deadline.(time.Time)) {
		l.timelyCounts[request.Ledger-1].Add(1)
	}
	return &pb.LegResponse{}, nil
}

func TestOverloadedAgentKeepsLockingOnEveryLedger(t *testing.T) {
	t.Parallel()
	// Each of two ledgers has a third of the slots, and so a capacity of 100 locks each second.
	const slotCount, cyclesPerSecond, lockTimeout = 300, 400, 3 * time.Second
	const warmUpSeconds, measuredSeconds = 10, 10
	synctest.Test(t, func(t *testing.T) {
		locker := &slowLocker{}
		agent := NewAgent(&Client{ClearingServiceClient: locker}, AgentConfig{Participant: "hub"})
		agent.slots.freeCount = slotCount
		recordLegs := func(cycleID string, ledger uint32, state pb.LegState) {
			agent.mutex.Lock()
			defer agent.mutex.Unlock()
			for index, parties := range [][2]string{{"bob", "hub"}, {"hub", "bob"}} {
				agent.recordLeg(&pb.OpenLeg{
					CycleId: cycleID, Terms: &pb.SwapTerms{Ledgers: []uint32{ledger, ledger}},
					Leg:    &pb.Leg{Ledger: ledger, Payer: parties[0], Payee: parties[1]},
					Status: &pb.LegStatus{LegIndex: uint32(index), State: state, AwaitsPayer: true},
				}, nil)
			}
		}
		var tasks sync.WaitGroup
		var openCallCount atomic.Int64
		for number := range (warmUpSeconds + measuredSeconds) * cyclesPerSecond * 2 {
			if number == warmUpSeconds*cyclesPerSecond*2 {
				locker.timelyCounts[0].Store(0)
				locker.timelyCounts[1].Store(0)
			}
			cycleID, ledger := fmt.Sprint(number), uint32(number%2+1)
			locker.deadlines.Store(cycleID, time.Now().Add(lockTimeout))
			recordLegs(cycleID, ledger, pb.LegState_LEG_STATE_RESERVED)
			action := agent.startAction(cycleID)
			openCallCount.Add(1)
			tasks.Go(func() { action(t.Context()); openCallCount.Add(-1) })
			tasks.Go(func() { time.Sleep(lockTimeout); recordLegs(cycleID, ledger, pb.LegState_LEG_STATE_RELEASED) })
			time.Sleep(time.Second / (2 * cyclesPerSecond))
		}
		for index := range locker.timelyCounts {
			if actual, expected := locker.timelyCounts[index].Load(), int64(90*measuredSeconds); actual < expected {
				t.Errorf("ledger=%d has %d timely locks, expected at least %d", index+1, actual, expected)
			}
		}
		if actual, expected := openCallCount.Load(), int64(4*2*cyclesPerSecond); actual > expected {
			t.Errorf("open_call_count=%d, expected at most the %d cycles of 4 s", actual, expected)
		}
		tasks.Wait()
	})
}
