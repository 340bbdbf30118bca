package scenario

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/operator/cluster"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	contentionConcurrency = 20_000
	contentionLength      = 15 * time.Second
	// progressWindow is the longest period without a settlement that is not a
	// stall. It exceeds an uncontended cycle of eight ordered reservations.
	progressWindow = 4 * time.Second
	// A participant counts as starved if none of at least this many cycles settled.
	minStarvedCycleCount = 200
	// maxConfigureCalls bounds the concurrent calls that set escrow caps.
	maxConfigureCalls = 500
)

func listContentionScenarios() (scenarios []Scenario) {
	for _, funding := range []Funding{FundingScarce, FundingCapped, FundingAmple} {
		scenarios = append(scenarios, Scenario{
			Name: "contention-" + string(funding),
			Summary: fmt.Sprintf(
				"20,000 concurrent submitted cycles on %s balances, with one participant in a third of them", funding),
			HasConcurrency: true,
			overrides:      []string{"finder_count=0"},
			execute:        func(ctx context.Context, s *session) error { return executeContention(ctx, s, funding) },
		})
	}
	return scenarios
}

// participation counts one participant's finished cycles.
type participation struct {
	cycleCount, settledCount int
}

// contentionCounts collects outcomes concurrently.
type contentionCounts struct {
	mutex         sync.Mutex
	byParticipant map[string]participation
	maxDurationMS int64
}

func (t *contentionCounts) addOutcome(cycle *pb.Cycle) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.maxDurationMS = max(t.maxDurationMS, cycle.FinishedAtMs-cycle.SubmittedAtMs)
	for _, leg := range cycle.Legs {
		counts := t.byParticipant[leg.Payer]
		counts.cycleCount++
		if cycle.Status == pb.CycleStatus_CYCLE_STATUS_SETTLED {
			counts.settledCount++
		}
		t.byParticipant[leg.Payer] = counts
	}
}

func setEscrowCaps(ctx context.Context, access *cluster.Access, caps map[string]int64) error {
	clientConfig, err := access.NewClientConfig()
	if err != nil {
		return err
	}
	operator, err := client.New(clientConfig)
	if err != nil {
		return err
	}
	defer operator.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConfigureCalls)
	for participant, escrowCap := range caps {
		group.Go(func() error {
			request := &pb.ConfigureParticipantRequest{
				RequestId: "escrow-cap", Participant: participant, EscrowCap: &escrowCap,
			}
			_, err := operator.ConfigureParticipant(ctx, request)
			return err
		})
	}
	return group.Wait()
}

func executeContention(ctx context.Context, s *session, funding Funding) error {
	load, err := NewContendedLoad(s.getParameters(), s.Scale, funding)
	if err != nil {
		return err
	}
	outcomes := &contentionCounts{byParticipant: map[string]participation{}}
	day := replay.NewSubmissionDay(load.Pool,
		cmp.Or(s.Concurrency, s.scaleCount(contentionConcurrency)), contentionLength)
	report, err := s.Replay(ctx, "", day, replay.Options{
		Before: func(ctx context.Context, local *cluster.Local) error {
			return setEscrowCaps(ctx, local.Access, load.EscrowCaps)
		},
		OnOutcome: outcomes.addOutcome,
	})
	if err != nil {
		return err
	}
	stall := findLongestStall(report.Series)
	s.AddCheck(stall < progressWindow, "no deadlock or livelock: cycles settle throughout",
		"%d settled, at most %s without a settlement", report.Outcomes["SETTLED"], stall)
	s.AddCheck(outcomes.maxDurationMS < s.Settings.FirstTimeout.Milliseconds(),
		"every cycle has its outcome before its first timeout",
		"the slowest took %d ms", outcomes.maxDurationMS)

	starvedCount := 0
	for _, counts := range outcomes.byParticipant {
		if counts.settledCount == 0 && counts.cycleCount >= minStarvedCycleCount {
			starvedCount++
		}
	}
	hub := outcomes.byParticipant[load.Hub]
	s.AddCheck(starvedCount == 0, "no participant is starved", "%d of %d are; the busiest settled %d of its %d cycles",
		starvedCount, len(outcomes.byParticipant), hub.settledCount, hub.cycleCount)
	return nil
}

// findLongestStall returns the longest run of seconds without a settlement while cycles are submitted.
func findLongestStall(series []replay.Second) (longest time.Duration) {
	var current time.Duration
	for _, second := range series[:min(len(series), int(contentionLength/time.Second))] {
		current += time.Second
		if second.CyclesSettled > 0 {
			current = 0
		}
		longest = max(longest, current)
	}
	return longest
}
