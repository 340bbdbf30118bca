package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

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
				earlierCall := agent.slots.requestSlot(1, func() {})
				recordStates(testCase.queuedStates)
				action := agent.startAction("cycle")
				var calls sync.WaitGroup
				calls.Go(func() { action(t.Context()) })
				synctest.Wait()
				agent.mutex.Lock()
				recordStates(testCase.grantedStates)
				agent.mutex.Unlock()
				agent.slots.releaseSlot(1, earlierCall, true)
				calls.Wait()
				if callCount := counter.callCount.Load(); callCount != testCase.expectedCallCount {
					t.Errorf("callCount=%d, expected %d", callCount, testCase.expectedCallCount)
				}
			})
		})
	}
}
