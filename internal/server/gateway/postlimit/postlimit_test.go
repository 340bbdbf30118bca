package postlimit

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	stepDuration   = 10 * time.Millisecond
	stepsPerSecond = int(time.Second / stepDuration)
	batchSize      = 100
	// A posting is confirmed after confirmationSteps, and its cycle is submitted windowSteps after it is read.
	confirmationSteps, windowSteps = 28, 15
	slowestLedger                  = 14
	capacity                       = 100_000
)

// clusterModel has one ledger, whose cursor counts postings, and one cycle for each posting. The rates limit the
// reading of postings and the end of cycles.
type clusterModel struct {
	pb.FinderServiceClient
	readRate, settleRate int
	settleDuration       time.Duration
	isDown               bool

	mutex sync.Mutex
	// admittedCounts and readCounts have the totals after each step.
	admittedCounts, readCounts []int
	settledCount, pollCount    int
}

func (m *clusterModel) GetStatus(context.Context, *pb.GetFinderStatusRequest, ...grpc.CallOption) (*pb.FinderStatus, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.pollCount++; m.isDown {
		return nil, errors.New("the finder is down")
	}
	readCount, submittedCount := uint64(getEarlierCount(m.readCounts, 0)), uint64(getEarlierCount(m.readCounts, windowSteps))
	return &pb.FinderStatus{
		Active: true, SubmittedCycleCount: submittedCount, InFlightCycleCount: submittedCount - uint64(m.settledCount),
		Ledgers: []*pb.FinderLedgerStatus{{Ledger: slowestLedger, Cursor: readCount, Loaded: true, Reachable: true}},
	}, nil
}

func getEarlierCount(counts []int, stepCount int) int { return counts[max(len(counts)-1-stepCount, 0)] }

// runStep returns the age of the oldest unsettled posting. Each gateway gets half of what the previous ones leave.
func (m *clusterModel) runStep(t *testing.T, limiters []*Limiter, offeredRate int) (latency time.Duration) {
	t.Helper()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	step := len(m.admittedCounts)
	admittedCount := m.admittedCounts[step-1]
	for index := range uint(offeredRate / stepsPerSecond / batchSize) {
		if err := limiters[min(bits.TrailingZeros(index), len(limiters)-1)].AdmitPostings(batchSize); err == nil {
			admittedCount += batchSize
		} else if err.Code != apierror.Overloaded || !err.Retryable {
			t.Fatalf("AdmitPostings() = %v, expected a retryable OVERLOADED", err)
		}
	}
	m.admittedCounts = append(m.admittedCounts, admittedCount)
	confirmedCount := getEarlierCount(m.admittedCounts, confirmationSteps)
	if confirmedCount > getEarlierCount(m.admittedCounts, confirmationSteps+1) {
		for _, limiter := range limiters {
			limiter.ObserveConfirmation(slowestLedger, uint64(confirmedCount), time.Now().Add(-confirmationSteps*stepDuration))
		}
	}
	m.readCounts = append(m.readCounts, min(confirmedCount, m.readCounts[step-1]+m.readRate/stepsPerSecond))
	dueCount := getEarlierCount(m.readCounts, windowSteps+int(m.settleDuration/stepDuration))
	m.settledCount = min(dueCount, m.settledCount+m.settleRate/stepsPerSecond)
	for ; m.admittedCounts[step] > m.settledCount; step-- {
		latency += stepDuration
	}
	return latency
}

func TestLimiterAdmitsWhatTheClusterSettles(t *testing.T) {
	t.Parallel()
	const usual, unlimited = 400 * time.Millisecond, 100 * capacity
	testCases := []struct {
		name                 string
		readRate, settleRate int
		settleDuration       time.Duration
		isDown               bool
		// expectedRate and maxSteadyLatency concern the second half of the run.
		offeredRate, expectedRate    int
		maxLatency, maxSteadyLatency time.Duration
	}{
		{"below capacity", capacity, capacity, usual, false, capacity * 9 / 10, capacity * 9 / 10, 850 * time.Millisecond, time.Second},
		{"saturated finder", capacity, unlimited, usual, false, 2 * capacity, capacity, 2500 * time.Millisecond, 1700 * time.Millisecond},
		{"saturated ledgers", unlimited, capacity, usual, false, 2 * capacity, capacity, 2500 * time.Millisecond, 1700 * time.Millisecond},
		{"distant sites", unlimited, unlimited, 3 * time.Second, false, capacity, capacity, 4 * time.Second, 4 * time.Second},
		{"stalled finder at the guaranteed rate", 0, 0, usual, false, minRate, minRate, time.Hour, time.Hour},
		{"no finder", 0, 0, usual, true, capacity, capacity, time.Hour, time.Hour},
	}
	for _, testCase := range testCases {
		for _, gatewayCount := range []int{1, 3} {
			t.Run(fmt.Sprintf("%s with %d gateways", testCase.name, gatewayCount), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					const warmUpSteps, halfSeconds, halfSteps = 5 * stepsPerSecond, 40, 40 * stepsPerSecond
					model := &clusterModel{
						readRate: testCase.readRate, settleRate: testCase.settleRate, settleDuration: testCase.settleDuration, isDown: testCase.isDown,
					}
					limiters := startLimiters(t, model, gatewayCount)
					var maxLatencies [2]time.Duration
					for step := range 2 * halfSteps {
						offeredRate := testCase.offeredRate
						if step < warmUpSteps {
							offeredRate = min(offeredRate, capacity*9/10)
						}
						maxLatencies[step/halfSteps] = max(maxLatencies[step/halfSteps], model.runStep(t, limiters, offeredRate))
						time.Sleep(stepDuration)
					}
					rate := (model.admittedCounts[2*halfSteps] - model.admittedCounts[halfSteps]) / halfSeconds
					if 100*rate < 98*testCase.expectedRate || 100*rate > 102*testCase.expectedRate ||
						maxLatencies[0] > testCase.maxLatency || maxLatencies[1] > testCase.maxSteadyLatency {
						t.Errorf("rate=%d and max_latencies=%s, expected %d and at most [%s %s]",
							rate, maxLatencies, testCase.expectedRate, testCase.maxLatency, testCase.maxSteadyLatency)
					}
				})
			})
		}
	}
}

func startLimiters(t *testing.T, model *clusterModel, gatewayCount int) (limiters []*Limiter) {
	t.Helper()
	settings, err := config.NewSettings()
	require.NoError(t, err)
	model.admittedCounts, model.readCounts = []int{0}, []int{0}
	for range gatewayCount {
		limiter := NewLimiter([]pb.FinderServiceClient{model}, func() *config.Settings { return &settings }, nil)
		go limiter.FollowFinder(t.Context())
		limiters = append(limiters, limiter)
	}
	return limiters
}

func TestBacklogOfAFastLedgerIsNotHiddenByASlowOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const slowDelay, backlogDelay = 280 * time.Millisecond, 270 * time.Millisecond
		limiter := startLimiters(t, &clusterModel{}, 1)[0]
		limiter.ObserveConfirmation(slowestLedger, 1, time.Now().Add(-slowDelay))
		limiter.ObserveConfirmation(1, 1, time.Now().Add(-backlogDelay))
		if age := time.Since(limiter.takeSample().oldestAdmissionAt); age < slowDelay+150*time.Millisecond {
			t.Errorf("age=%s, expected 150 ms more than %s", age, slowDelay)
		}
	})
}

func TestLimiterAsksNoFinderAtALowRate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		model := &clusterModel{}
		limiter := startLimiters(t, model, 1)[0]
		for range 10 * stepsPerSecond {
			if err := limiter.AdmitPostings(minRate / stepsPerSecond / 4); err != nil {
				t.Fatal(err)
			}
			time.Sleep(stepDuration)
		}
		if model.pollCount != 0 {
			t.Errorf("poll_count=%d, expected 0", model.pollCount)
		}
	})
}

func TestImportLeavesRoomForSinglePostings(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const importBatchSize, singleCountPerStep = 2000, minRate / stepsPerSecond / 4
		limiter := NewLimiter(nil, nil, nil)
		limiter.setLimit(minRate, time.Second)
		for range 10 * stepsPerSecond {
			_ = limiter.AdmitPostings(importBatchSize) // The count below covers the result.
			for range singleCountPerStep {
				if err := limiter.AdmitPostings(1); err != nil {
					t.Fatalf("AdmitPostings(1) = %v beside an import, expected nil", err)
				}
			}
			time.Sleep(stepDuration)
		}
		if count := limiter.takeSample().admittedCount; count < 9.9*minRate || count > 10.3*minRate {
			t.Errorf("admitted_count=%d in 10 s, expected about %d", count, 10*minRate)
		}
	})
}

func TestLimitEndsSoonAfterAStall(t *testing.T) {
	t.Parallel()
	const offeredRate, startStep, maxLimitedSeconds = capacity * 8 / 10, 5 * stepsPerSecond, 3
	for _, stallSeconds := range []int{1, 3, 10} {
		synctest.Test(t, func(t *testing.T) {
			model := &clusterModel{readRate: capacity, settleDuration: 400 * time.Millisecond}
			limiters, endStep, limitedSteps := startLimiters(t, model, 1), startStep+stallSeconds*stepsPerSecond, 0
			for step := range 40 * stepsPerSecond {
				if model.settleRate = capacity; step >= startStep && step < endStep {
					model.settleRate = 0
				}
				model.runStep(t, limiters, offeredRate)
				if getEarlierCount(model.admittedCounts, 0)-getEarlierCount(model.admittedCounts, 1) < offeredRate/stepsPerSecond {
					limitedSteps = step - endStep
				}
				time.Sleep(stepDuration)
			}
			if limitedSteps > maxLimitedSeconds*stepsPerSecond {
				t.Errorf("postings are refused %d steps after a stall of %d s, expected at most %d s", limitedSteps, stallSeconds, maxLimitedSeconds)
			}
		})
	}
}

// The client resends what is refused, and its latency counts from its schedule.
func TestStallAfterAColdStartLeavesNoBacklogInTheClient(t *testing.T) {
	t.Parallel()
	const offeredRate, firstStalledStep, stalledStepCount = capacity * 7 / 10, stepsPerSecond, 40
	// That is the usual latency and the stall.
	const expectedLatency = 1250 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		model := &clusterModel{readRate: capacity, settleDuration: 400 * time.Millisecond}
		limiters, maxLatency := startLimiters(t, model, 1), time.Duration(0)
		for step := range 10 * stepsPerSecond {
			if model.settleRate = capacity; step >= firstStalledStep && step < firstStalledStep+stalledStepCount {
				model.settleRate = 0
			}
			dueCount := (step + 1) * offeredRate / stepsPerSecond
			model.runStep(t, limiters, min((dueCount-getEarlierCount(model.admittedCounts, 0))*stepsPerSecond, 2*offeredRate))
			maxLatency = max(maxLatency, time.Duration(dueCount-model.settledCount)*time.Second/offeredRate)
			time.Sleep(stepDuration)
		}
		if maxLatency > expectedLatency {
			t.Errorf("max_latency=%s, expected at most %s", maxLatency, expectedLatency)
		}
	})
}
