package scenario

import (
	"context"
	"fmt"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/lab/deployment"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/lab/workload"
)

const (
	machineLoadLength, machineLossAt = 45 * time.Second, 15 * time.Second
	// maxRepairDuration runs from the end of repair_delay until every node is ready.
	maxRepairDuration  = time.Minute
	machineStepTimeout = 5 * time.Minute
)

func listMachineScenarios() []Scenario {
	return []Scenario{{
		Name:      "lose-machine",
		Summary:   "2,000 cycles/s while a machine dies, a spare replaces it, it returns, and the spare is drained",
		overrides: []string{"repair_delay=5s"}, execute: executeMachineLoss,
	}}
}

func executeMachineLoss(ctx context.Context, s *session) error {
	if s.Settings.RepairDelay == 0 || s.Settings.ReplicaCount != 3 {
		return fmt.Errorf("repair_delay=%s and replica_count=%d, expected above 0s and 3", s.Settings.RepairDelay, s.Settings.ReplicaCount)
	}
	parameters := s.getParameters()
	parameters.Duration, parameters.Rate = machineLoadLength, parameters.Rate*s.Scale
	// Every chain then settles as soon as it closes, so that a gap measures the fault.
	parameters.UnequalShare, parameters.UnmatchedShare, parameters.ChangesPerSecond = 0, 0, 0
	generator, err := workload.New(parameters)
	if err != nil {
		return err
	}
	report, err := s.ReplayOnMachines(ctx, replay.NewGeneratedDay(generator), s.loseAndDrainMachine)
	if err != nil {
		return err
	}
	var gapMS int64
	for _, second := range report.Series[:min(int(machineLoadLength.Seconds()), len(report.Series))] {
		gapMS = max(gapMS, second.SettlementGapMS)
	}
	s.AddCheck(gapMS <= maxSiteGap.Milliseconds(), fmt.Sprintf("no ledger settles nothing for over %s", maxSiteGap), "%d ms", gapMS)
	return nil
}

func (s *session) loseAndDrainMachine(ctx context.Context, started *deployment.Deployment, traffic replay.Traffic) error {
	if err := wait.SleepFor(ctx, time.Until(traffic.StartTime.Add(machineLossAt))); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, s.Settings.RepairDelay+machineStepTimeout)
	defer cancel()
	lost, spare := started.GetHost("1"), started.GetHost("5")
	nodeCount := len(started.Config.ListNodesOn(lost))
	started.KillMachine(lost)
	dueAt := time.Now().Add(s.Settings.RepairDelay)
	if err := wait.SleepFor(ctx, s.Settings.RepairDelay); err != nil {
		return err
	}
	if err := started.WaitUntilReady(ctx); err != nil {
		return err
	}
	repairDuration := time.Since(dueAt)
	started.RefreshConfig(ctx)
	s.AddCheck(repairDuration <= maxRepairDuration && len(started.Config.ListNodesOn(spare)) == nodeCount,
		fmt.Sprintf("the spare runs all %d nodes within %s after repair_delay", nodeCount, maxRepairDuration),
		"%d nodes after %s", len(started.Config.ListNodesOn(spare)), repairDuration.Round(time.Millisecond))

	if err := started.StartMachine(lost); err != nil {
		return err
	}
	if err := started.SynchronizeMachines(ctx, lost); err != nil {
		return err
	}
	drainedAt := time.Now()
	if _, err := started.SetDrained(ctx, spare, true); err != nil {
		return err
	}
	err := started.WaitUntilDrained(ctx, spare, func(error) {})
	s.AddCheck(err == nil, "the drain moves every node back", "%d nodes after %s",
		len(started.Config.ListNodesOn(lost)), time.Since(drainedAt).Round(time.Millisecond))
	return err
}
