package finder_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// dealerRun plays the coordinator, and the agent of "dealer", which locks in arrival order.
type dealerRun struct {
	*fixture
	// The agent locks lockCountPerStep legs in each step, none within delayMS of its reservation.
	lockCountPerStep int
	delayMS          int64
	reserved         []reservedAttempt
	clientCount      int
}

type reservedAttempt struct {
	*attempt
	reservedAtMS int64
}

func newDealerRun(t *testing.T, lockCountPerStep int, delayMS int64) *dealerRun {
	config := newConfig()
	config.MaxInFlight, config.LockTimeout = 100_000, time.Second
	run := &dealerRun{fixture: newFixture(t, config), lockCountPerStep: lockCountPerStep, delayMS: delayMS}
	run.setSelfLocking("dealer", true)
	return run
}

// postCycles posts count cycles of two hops and 10 minor units through the dealer, and returns the last debt.
func (r *dealerRun) postCycles(count int) (lastID string) {
	for range count {
		r.clientCount++
		client := fmt.Sprint("client", r.clientCount)
		r.postFunded(1, "dealer", client, 10)
		lastID = r.postFunded(2, client, "dealer", 10)
	}
	return lastID
}

func (r *dealerRun) advanceStep() {
	r.runStep()
	for _, submission := range r.queued {
		reserved := r.startAttempt(submission, 0)
		for index := range submission.Legs {
			r.reserveLeg(reserved, index)
		}
		r.reserved = append(r.reserved, reservedAttempt{reserved, r.nowMS})
	}
	r.queued = nil
	for lockCount := 0; len(r.reserved) > 0; r.reserved = r.reserved[1:] {
		oldest := r.reserved[0]
		index := slices.IndexFunc(oldest.submission.Legs, func(leg *pb.Leg) bool { return leg.Payer == "dealer" })
		switch ageMS := r.nowMS - oldest.reservedAtMS; {
		case ageMS >= r.config.LockTimeout.Milliseconds():
			r.refuseAttempt(oldest.attempt, index, pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_TIMEOUT)
		case ageMS < r.delayMS || lockCount == r.lockCountPerStep:
			return
		default:
			r.lockAsPayer(oldest.attempt, index)
			r.claimLegs(oldest.attempt)
			lockCount++
		}
	}
}

// drainBacklog returns the time until the finder is idle without a back-off.
func (r *dealerRun) drainBacklog() time.Duration {
	r.t.Helper()
	for startMS := r.nowMS; r.nowMS < startMS+60_000; {
		r.advanceStep()
		if status := r.finder.GetStatus(); status.Idle && status.BackedOffParticipantCount == 0 {
			r.expectCleared(int64(r.clientCount) * 2 * 10)
			return time.Duration(r.nowMS-startMS) * time.Millisecond
		}
	}
	r.t.Fatalf("%d cycles settled and %d were refused in a minute, with status={%v}",
		len(r.settled), r.refusedCount, r.finder.GetStatus())
	return 0
}

func TestAgentDrainsABacklogWithoutAMiss(t *testing.T) {
	testCases := []struct {
		name                           string
		lockCountPerStep, backlogCount int
		delayMS                        int64
		// The agent alone would need two thirds of maxDuration, or its window would have to grow.
		maxDuration time.Duration
	}{
		{name: "limited by throughput", lockCountPerStep: 50, backlogCount: 4000, maxDuration: 6 * time.Second},
		{name: "slow", lockCountPerStep: 2, backlogCount: 400, maxDuration: 15 * time.Second},
		{name: "limited by delay", lockCountPerStep: 4000, backlogCount: 8000, delayMS: 700,
			maxDuration: 11 * time.Second},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			run := newDealerRun(t, testCase.lockCountPerStep, testCase.delayMS)
			run.postCycles(testCase.backlogCount)
			if duration := run.drainBacklog(); run.refusedCount > 0 || duration > testCase.maxDuration {
				t.Errorf("%d cycles were refused in %s, expected 0 within %s",
					run.refusedCount, duration, testCase.maxDuration)
			}
		})
	}
}

func TestDelayedAgentDrainsABacklogAfterItsWindowHasGrown(t *testing.T) {
	const maxDuration = 6 * time.Second
	run := newDealerRun(t, 4000, 700)
	// Each prompt lock adds half a cycle to the first window of 16, which so grows to at most 512.
	run.postCycles(992)
	run.drainBacklog()
	run.postCycles(8000)
	if duration := run.drainBacklog(); run.refusedCount > 0 || duration > maxDuration {
		t.Errorf("refused_count=%d after duration=%s, expected 0 within %s", run.refusedCount, duration, maxDuration)
	}
}

func TestAgentDrainsABacklogAfterAnAbsence(t *testing.T) {
	for _, lockCountPerStep := range []int{2, 50} {
		t.Run(fmt.Sprint(lockCountPerStep, " locks per step"), func(t *testing.T) {
			run := newDealerRun(t, 0, 0)
			run.postCycles(100 * lockCountPerStep)
			for run.refusedCount == 0 {
				run.advanceStep()
			}
			run.lockCountPerStep = lockCountPerStep
			// The back-off and the agent each take 5 s.
			missedCount, duration := run.refusedCount, run.drainBacklog()
			if run.refusedCount > missedCount || duration > 13*time.Second {
				t.Errorf("%d more cycles were refused in %s, expected 0 within 13s",
					run.refusedCount-missedCount, duration)
			}
		})
	}
}

func TestExplainFindsTheFundableCycleBehindAFullLockWindow(t *testing.T) {
	run := newDealerRun(t, 0, 0)
	run.postCycles(600)
	run.advanceStep()
	// The shortest cycle has no funds.
	run.postObligation(1, "dealer", "a", 7)
	run.postObligation(3, "a", "dealer", 7)
	run.postFunded(2, "a", "b", 8)
	run.postFunded(3, "b", "dealer", 9)
	run.depositFunds(1, "dealer", 7)
	id := run.postObligation(1, "dealer", "a", 1)
	run.advanceStep()
	actual := run.explainObligation(1, id)
	if actual.GetCause() != pb.OpenCause_OPEN_CAUSE_SCHEDULED || actual.HopCount != 3 {
		t.Errorf("Explain = %v, expected SCHEDULED with 3 hops", actual)
	}
	run.advanceStep()
	if status := run.finder.GetStatus(); status.InFlightCycleCount != 16 || status.BackedOffParticipantCount > 0 {
		t.Errorf("status={%v}, expected the first window of 16 cycles in flight and no back-off", status)
	}
}
