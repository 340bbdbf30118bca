package driver_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/driver"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const admitted = pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED

// requireAdmission submits a funded cycle between two ledgers.
func requireAdmission(
	t *testing.T, cluster *sim.Cluster, submissionID string, first, second uint32, expected pb.RefusalReason,
) {
	t.Helper()
	hops := []sim.Hop{{Payer: "alice", Ledger: first}, {Payer: "bob", Ledger: second}}
	cluster.Deposit(100, hops...)
	result := cluster.Submit(cluster.PostCycle(submissionID, 100, hops...))[0]
	if result.Error != nil || result.Cycle.GetReason() != expected {
		t.Fatalf("submission_id=%q has result=%v, expected reason=%s", submissionID, result, expected)
	}
}

func TestElectionRefusesNothing(t *testing.T) {
	runWithEachStrategy(t, nil, func(t *testing.T, cluster *sim.Cluster) {
		requireAdmission(t, cluster, "before", 1, 2, admitted)
		cluster.GetLedger(2).IsDown = true
		cluster.RunFor(1800 * time.Millisecond)
		requireAdmission(t, cluster, "during", 1, 2, admitted)
		cluster.GetLedger(2).IsDown = false
		cluster.RequireOutcome("before", time.Second, settled)
		cluster.RequireOutcome("during", time.Second, settled)
	})
}

func TestUnavailableLedgerAffectsOnlyItsOwnCycles(t *testing.T) {
	runWithEachStrategy(t, []string{"max_in_flight_cycles=2", "refund_guard=false"},
		func(t *testing.T, cluster *sim.Cluster) {
			cluster.GetLedger(4).IsDown = true
			requireAdmission(t, cluster, "stuck 1", 4, 4, admitted)
			requireAdmission(t, cluster, "stuck 2", 4, 1, admitted)
			requireAdmission(t, cluster, "over the limit", 1, 2, pb.RefusalReason_REFUSAL_REASON_OVERLOAD)
			requireRefusal(t, cluster, "stuck 2", 4*time.Second, pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE)

			cluster.RunFor(70 * time.Second)
			cluster.Shard.Restart()
			status := cluster.Shard.GetStatus()
			if status.InDoubtCount != 1 || cluster.Shard.GetCycle("stuck 1").Status != inDoubt {
				t.Fatalf("status=%v, expected the cycle wholly on ledger 4 to be IN_DOUBT", status)
			}
			requireAdmission(t, cluster, "needs ledger 4", 1, 4, pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE)
			for _, submissionID := range []string{"healthy 1", "healthy 2"} {
				requireAdmission(t, cluster, submissionID, 1, 2, admitted)
			}
			if cycle := cluster.RequireOutcome("healthy 2", time.Second, settled); cycle.StaggerMs != 30_000 {
				t.Errorf("stagger_ms=%d, expected the minimum of 30000", cycle.StaggerMs)
			}

			cluster.GetLedger(4).IsDown = false
			cluster.RequireOutcome("stuck 1", 4*time.Second, refused)
			requireAdmission(t, cluster, "after the outage", 1, 4, admitted)
		})
}

func TestStaggerFollowsWatcherLag(t *testing.T) {
	cluster := sim.NewCluster(t)
	for _, testCase := range []struct {
		lag                        time.Duration
		minStaggerMS, maxStaggerMS int64
	}{
		{lag: 20 * time.Second, minStaggerMS: 44_000, maxStaggerMS: 48_000},
		{lag: 90 * time.Second, minStaggerMS: 120_000, maxStaggerMS: 120_000},
		{lag: 0, minStaggerMS: 30_000, maxStaggerMS: 30_000},
	} {
		cluster.GetLedger(3).WatcherLag = testCase.lag
		cluster.RunFor(testCase.lag + 2*time.Second)
		lagging, other := fmt.Sprint("lagging ", testCase.lag), fmt.Sprint("other ", testCase.lag)
		requireAdmission(t, cluster, lagging, 1, 3, admitted)
		requireAdmission(t, cluster, other, 1, 2, admitted)
		staggerMS := cluster.RequireOutcome(lagging, 2*time.Second, settled).StaggerMs
		if staggerMS < testCase.minStaggerMS || staggerMS > testCase.maxStaggerMS {
			t.Errorf("lag=%s gave stagger_ms=%d, expected %d to %d",
				testCase.lag, staggerMS, testCase.minStaggerMS, testCase.maxStaggerMS)
		}
		if staggerMS := cluster.RequireOutcome(other, 2*time.Second, settled).StaggerMs; staggerMS != 30_000 {
			t.Errorf("lag=%s on another ledger gave stagger_ms=%d, expected 30000", testCase.lag, staggerMS)
		}
	}
}

func TestUnguardedCycleIsRefusedBeyondMaxStagger(t *testing.T) {
	cluster := sim.NewCluster(t, "refund_guard=false")
	cluster.GetLedger(3).IsWatcherPaused = true
	cluster.RunFor(55 * time.Second)
	requireAdmission(t, cluster, "within", 1, 3, admitted)
	cluster.RunFor(5 * time.Second)
	requireAdmission(t, cluster, "beyond", 1, 3, pb.RefusalReason_REFUSAL_REASON_WATCHER_LAG)
}

func TestPassedDeadlineIsRefusedAtAdmission(t *testing.T) {
	cluster := sim.NewCluster(t)
	submission := cluster.PostCycle("cycle", 100, sim.NewTriangle()...)
	submission.DeadlineMs = cluster.GetNowMS() - 5_000
	reason := cluster.Submit(submission)[0].Cycle.GetReason()
	if reason != pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED {
		t.Errorf("reason=%s, expected DEADLINE_EXCEEDED", reason)
	}
}

func TestClockThatHasNotStartedGivesNoOffset(t *testing.T) {
	const startedMS = 1_800_000_000_000
	config := driver.Config{Ledgers: make([]driver.LedgerConfig, 1)}
	for _, testCase := range []struct{ shardTimeMS, ledgerTimeMS int64 }{{startedMS, 0}, {0, startedMS}} {
		leader := driver.New(config, coordinator.Changes{TimeMS: testCase.shardTimeMS}, driver.Standby{}, 0)
		status := pb.Encode(&pb.LedgerQueryResult{TimeMs: testCase.ledgerTimeMS, Cursor: 1})
		if err := leader.HandleResponse(leader.Advance(0).Calls[0], status, 0); err != nil {
			t.Fatal(err)
		}
		request := &pb.CoordinatorRequest{}
		if err := request.UnmarshalVT(leader.Advance(1_000).Proposals[0]); err != nil {
			t.Fatal(err)
		}
		if offsetMS := request.DriverUpdate.Admission.Ledgers[0].ClockOffsetMs; offsetMS != 0 {
			t.Errorf("%+v gave clock_offset_ms=%d, expected 0", testCase, offsetMS)
		}
	}
}

func TestQuorumLossMakesASilentLedgerUnavailableSooner(t *testing.T) {
	config := driver.Config{Ledgers: make([]driver.LedgerConfig, 2)}
	leader := driver.New(config, coordinator.Changes{TimeMS: 1}, driver.Standby{}, 0)
	admission := &pb.AdmissionConditions{}
	for nowMS := int64(0); nowMS <= 1_000; nowMS += driver.TickIntervalMS {
		leader.HandleQuorumLoss(1)
		request := &pb.CoordinatorRequest{}
		if err := request.UnmarshalVT(slices.Concat(leader.Advance(nowMS).Proposals...)); err != nil {
			t.Fatal(err)
		}
		admission = cmp.Or(request.DriverUpdate.GetAdmission(), admission)
		if admission.Ledgers[0].Unavailable != (nowMS >= 500) || admission.Ledgers[1].Unavailable {
			t.Fatalf("admission=%v at now_ms=%d, expected only ledger 1 to be unavailable, from 500", admission, nowMS)
		}
	}
}
