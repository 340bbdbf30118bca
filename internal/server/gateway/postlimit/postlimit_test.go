package postlimit

import (
	"context"
	"errors"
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
	capacity       = 100_000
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
	readCount := uint64(m.readCounts[len(m.readCounts)-1])
	return &pb.FinderStatus{
		Active: true, SubmittedCycleCount: readCount, InFlightCycleCount: readCount - uint64(m.settledCount),
		Ledgers: []*pb.FinderLedgerStatus{{Ledger: 1, Cursor: readCount, Loaded: true, Reachable: true}},
	}, nil
}

// runStep returns the age of the oldest unsettled posting.
func (m *clusterModel) runStep(t *testing.T, limiter *Limiter, offeredRate int) (latency time.Duration) {
	t.Helper()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	step := len(m.admittedCounts)
	admittedCount := m.admittedCounts[step-1]
	for range offeredRate / stepsPerSecond / batchSize {
		if err := limiter.AdmitPostings(batchSize); err == nil {
			admittedCount += batchSize
		} else if err.Code != apierror.Overloaded || !err.Retryable {
			t.Fatalf("AdmitPostings() = %v, expected a retryable OVERLOADED", err)
		}
	}
	limiter.ObserveConfirmation(1, uint64(admittedCount), time.Now())
	m.admittedCounts = append(m.admittedCounts, admittedCount)
	m.readCounts = append(m.readCounts, min(admittedCount, m.readCounts[step-1]+m.readRate/stepsPerSecond))
	m.settledCount = min(m.readCounts[max(step-int(m.settleDuration/stepDuration), 0)], m.settledCount+m.settleRate/stepsPerSecond)
	for ; m.admittedCounts[step] > m.settledCount; step-- {
		latency += stepDuration
	}
	return latency
}

func TestLimiterAdmitsWhatTheClusterSettles(t *testing.T) {
	t.Parallel()
	const usual, unlimited = 500 * time.Millisecond, 100 * capacity
	testCases := []struct {
		name                 string
		readRate, settleRate int
		settleDuration       time.Duration
		isDown               bool
		// expectedRate concerns the second half of the run.
		offeredRate, expectedRate int
		maxLatency                time.Duration
	}{
		{"below capacity", capacity, capacity, usual, false, capacity * 9 / 10, capacity * 9 / 10, usual + 2*stepDuration},
		{"saturated finder", capacity, unlimited, usual, false, 2 * capacity, capacity, 2500 * time.Millisecond},
		{"saturated ledgers", unlimited, capacity, usual, false, 2 * capacity, capacity, 2500 * time.Millisecond},
		{"distant sites", unlimited, unlimited, 3 * time.Second, false, capacity, capacity, 4 * time.Second},
		{"stalled finder at the guaranteed rate", 0, 0, usual, false, minRate, minRate, time.Hour},
		{"no finder", 0, 0, usual, true, capacity, capacity, time.Hour},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const halfSeconds = 40
				model := &clusterModel{
					readRate: testCase.readRate, settleRate: testCase.settleRate, settleDuration: testCase.settleDuration, isDown: testCase.isDown,
				}
				limiter := startLimiter(t, model)
				var maxLatency time.Duration
				for range 2 * halfSeconds * stepsPerSecond {
					maxLatency = max(maxLatency, model.runStep(t, limiter, testCase.offeredRate))
					time.Sleep(stepDuration)
				}
				rate := (model.admittedCounts[2*halfSeconds*stepsPerSecond] - model.admittedCounts[halfSeconds*stepsPerSecond]) / halfSeconds
				if 100*rate < 98*testCase.expectedRate || 100*rate > 102*testCase.expectedRate || maxLatency > testCase.maxLatency {
					t.Errorf("rate=%d and max_latency=%s, expected %d and at most %s", rate, maxLatency, testCase.expectedRate, testCase.maxLatency)
				}
			})
		})
	}
}

func startLimiter(t *testing.T, model *clusterModel) *Limiter {
	t.Helper()
	settings, err := config.NewSettings()
	require.NoError(t, err)
	model.admittedCounts, model.readCounts = []int{0}, []int{0}
	limiter := NewLimiter([]pb.FinderServiceClient{model}, func() *config.Settings { return &settings }, nil)
	go limiter.FollowFinder(t.Context())
	return limiter
}

func TestLimiterAsksNoFinderAtALowRate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		model := &clusterModel{}
		limiter := startLimiter(t, model)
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
