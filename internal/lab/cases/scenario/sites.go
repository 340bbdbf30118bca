package scenario

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/config"
)

const (
	// recoveryLength precedes each fault, which lasts linkFaultLength or siteFaultLength, and follows the last.
	recoveryLength                   = 6 * time.Second
	linkFaultLength, siteFaultLength = 16 * time.Second, 8 * time.Second
	flapInterval                     = 2 * time.Second
	// slowSiteLength covers the leaders' move, and several seconds of its result.
	slowSiteLength = 20 * time.Second

	// maxSiteLatency limits the p99 of the time from a cycle's last posting to SETTLED.
	maxSiteLatency = 2 * time.Second
	// These limit the longest interval in which a ledger settles nothing.
	maxSiteGap, maxLostSiteGap = 2 * time.Second, 1500 * time.Millisecond
	// maxMovedPartitionGap also lets the site that returns catch up, because every quorum then includes it.
	maxMovedPartitionGap = 3 * time.Second
	// maxClientFailoverGap is the time within which the SDK leaves a silent gateway. Its ledgers get no postings meanwhile.
	maxClientFailoverGap = 3 * time.Second

	preferenceTimeout, preferencePollInterval = time.Minute, 250 * time.Millisecond
)

// siteSchedule is a scenario in three simulated sites, whose leaders start in site 1.
type siteSchedule struct {
	name, summary string
	faults        []fault.Fault
	// clientSite, unless it is 0, is the site of the only gateway that the clients use.
	clientSite int
	// maxGap is maxSiteGap if it is 0.
	maxGap time.Duration
	// keepsService is true if the faults must not raise the p99 above maxSiteLatency, and fail no cycle.
	keepsService bool
	// recoversAt, unless it is 0, is the time from which the p99 of each second is under maxSiteLatency again.
	recoversAt time.Duration
}

func listSiteScenarios() (scenarios []Scenario) {
	const slowSiteRecovery = recoveryLength + slowSiteLength - 5*time.Second
	starvation := repeatFault(fault.Fault{Action: fault.ActionPause, Target: "site/1"}, recoveryLength, slowSiteLength, 189*time.Millisecond, 21*time.Millisecond)
	for _, schedule := range []siteSchedule{
		{name: "three-sites", summary: "2,000 cycles/s in three sites with round trips of 20, 70 and 80 ms", keepsService: true},
		{
			name: "lose-site", summary: "The same while the leaders' site and then the archive's is unreachable for 8 s",
			faults: disruptInTurn(fault.ActionPartition, recoveryLength, siteFaultLength, siteFaultLength)[:2],
			maxGap: maxLostSiteGap, clientSite: 3,
		},
		{
			name: "lose-client-site", summary: "The same for each site in turn, whose clients must fail over", maxGap: maxClientFailoverGap,
			faults: disruptInTurn(fault.ActionPartition, recoveryLength, siteFaultLength, siteFaultLength),
		},
		{
			name: "kill-site", summary: "The same while each site's processes are down for 8 s", maxGap: maxLostSiteGap,
			faults: disruptInTurn(fault.ActionKill, recoveryLength, siteFaultLength, siteFaultLength),
		},
		{
			name: "move-partition", summary: "The same while a partition moves from each site to the next at once",
			faults: disruptInTurn(fault.ActionPartition, 0, siteFaultLength, siteFaultLength), maxGap: maxMovedPartitionGap,
		},
		{
			name: "flap-site", summary: "The same while the leaders' site is unreachable and reachable for 2 s each",
			faults: repeatFault(fault.Fault{Action: fault.ActionPartition, Target: "site/1"}, recoveryLength, linkFaultLength, flapInterval, flapInterval),
		},
		{
			name: "cut-link", summary: "The same while each pair of sites loses its link for 16 s", keepsService: true,
			faults: disruptInTurn(fault.ActionCutLink, recoveryLength, linkFaultLength, linkFaultLength),
		},
		{
			name: "cut-link-one-way", summary: "The same with links that fail in one direction", keepsService: true,
			faults: disruptInTurn(fault.ActionCutLinkInbound, recoveryLength, linkFaultLength, linkFaultLength),
		},
		{
			name: "flap-link", summary: "The same with links that are down and up for 2 s each", keepsService: true,
			faults: disruptInTurn(fault.ActionCutLink, recoveryLength, linkFaultLength, flapInterval),
		},
		{
			name: "slow-site-disk", summary: "The same while each sync in the leaders' site takes 200 ms longer", recoversAt: slowSiteRecovery,
			faults: repeatFault(fault.Fault{Action: fault.ActionDiskSlow, Target: "site/1", ValueMS: 200}, recoveryLength, slowSiteLength, slowSiteLength, 0),
		},
		{
			name: "slow-site-cpu", summary: "The same while the leaders' site runs for 10% of the time", recoversAt: slowSiteRecovery,
			clientSite: 2,
			faults:     starvation,
		},
		{
			name: "slow-client-site", summary: "The same with clients in that site, which must leave its gateway",
			faults: starvation, recoversAt: slowSiteRecovery,
		},
	} {
		scenarios = append(scenarios, Scenario{
			Name: schedule.name, Summary: schedule.summary, overrides: []string{"gateway_count=3"}, simulatesSites: true,
			execute: schedule.execute,
		})
	}
	return scenarios
}

// repeatFault alternates faultLength with and pauseLength without the fault, for totalLength from start.
func repeatFault(template fault.Fault, start, totalLength, faultLength, pauseLength time.Duration) (faults []fault.Fault) {
	for offset := time.Duration(0); offset < totalLength; offset += faultLength + pauseLength {
		template.AtMS, template.DurationMS = (start + offset).Milliseconds(), new(faultLength.Milliseconds())
		faults = append(faults, template)
	}
	return faults
}

// disruptInTurn applies action to each site for turnLength, with interval between two turns. Within a turn, it is on
// and off for faultLength each.
func disruptInTurn(action fault.Action, interval, turnLength, faultLength time.Duration) (faults []fault.Fault) {
	for index := range time.Duration(fault.SiteCount) {
		template := fault.Fault{Action: action, Target: fmt.Sprintf("site/%d", index+1)}
		faults = append(faults, repeatFault(template, recoveryLength+index*(turnLength+interval), turnLength, faultLength, faultLength)...)
	}
	return faults
}

func (c siteSchedule) getLength() time.Duration {
	if len(c.faults) == 0 {
		return slowSiteLength
	}
	last := c.faults[len(c.faults)-1]
	return time.Duration(last.AtMS+*last.DurationMS)*time.Millisecond + recoveryLength
}

func (c siteSchedule) execute(ctx context.Context, s *session) error {
	if s.Settings.ReplicaCount < fault.SiteCount {
		return fmt.Errorf("replica_count=%d, expected at least %d", s.Settings.ReplicaCount, fault.SiteCount)
	}
	parameters := s.getParameters()
	parameters.Duration, parameters.Rate = c.getLength(), parameters.Rate*s.Scale
	// Every chain then settles as soon as it closes, so that the latency measures the fault.
	parameters.UnequalShare, parameters.UnmatchedShare, parameters.ChangesPerSecond = 0, 0, 0
	generator, err := workload.New(parameters)
	if err != nil {
		return err
	}
	day := replay.NewGeneratedDay(generator)
	day.Faults = c.faults
	report, err := s.Replay(ctx, "", day, replay.Options{Before: waitForPreferredLeaders, GatewayNumber: c.clientSite})
	if err != nil {
		return err
	}
	c.checkReport(s, report)
	return nil
}

func (c siteSchedule) checkReport(s *session, report *replay.Report) {
	loaded := report.Series[:min(int(c.getLength().Seconds()), len(report.Series))]
	maxGap := cmp.Or(c.maxGap, maxSiteGap)
	worst := slices.MaxFunc(loaded, func(left, right replay.Second) int { return cmp.Compare(left.SettlementGapMS, right.SettlementGapMS) })
	s.AddFigure("longest gap", float64(worst.SettlementGapMS), "ms")
	s.AddFigure("p99 latency", float64(report.Latency.P99), "ms")
	s.AddCheck(worst.SettlementGapMS <= maxGap.Milliseconds(), fmt.Sprintf("no ledger settles nothing for over %s", maxGap),
		"%d ms, until second %d", worst.SettlementGapMS, worst.Second)
	if c.recoversAt > 0 {
		recovered := loaded[min(int(c.recoversAt.Seconds()), len(loaded)-1):]
		worst = slices.MaxFunc(recovered, func(left, right replay.Second) int { return cmp.Compare(left.Latency.P99, right.Latency.P99) })
		s.AddCheck(worst.Latency.P99 < maxSiteLatency.Milliseconds(), fmt.Sprintf("the p99 latency is under 2 s again from %s", c.recoversAt),
			"p99 of %d ms in second %d", worst.Latency.P99, worst.Second)
	}
	if !c.keepsService {
		return
	}
	s.AddCheck(report.Latency.P99 < maxSiteLatency.Milliseconds(), "the p99 latency stays under 2 s",
		"p99 of %d ms, maximum of %d ms", report.Latency.P99, report.Latency.Max)
	refusalCount := report.Refusals["LEDGER_UNAVAILABLE"] + report.Refusals["COORDINATOR_UNAVAILABLE"]
	s.AddCheck(refusalCount == 0 && report.Outcomes["REFUNDED"] == 0, "no cycle fails for an unavailable group",
		"%d settled, %d refused for an unavailable group, %d refunded", report.Outcomes["SETTLED"], refusalCount,
		report.Outcomes["REFUNDED"])
}

// waitForPreferredLeaders returns when every leader and the active finder are in site 1.
func waitForPreferredLeaders(ctx context.Context, local *cluster.Local) error {
	ctx, cancel := context.WithTimeout(ctx, preferenceTimeout)
	defer cancel()
	settings := local.Config.Settings
	ids := slices.DeleteFunc(settings.ListNodeIDs(), func(id config.NodeID) bool { return id.GetSimulatedSite() != 1 })
	expectedCount, leaderCount := len(settings.ListGroups())+min(settings.FinderCount, 1), 0
	for wait.SleepUnlessDone(ctx, preferencePollInterval) {
		leaderCount = 0
		for _, status := range local.GetNodeStatuses(ctx, ids) {
			if status.GetLeader() {
				leaderCount++
			}
		}
		if leaderCount >= expectedCount {
			return nil
		}
	}
	return fmt.Errorf("site 1 has %d leaders and active finders, expected %d: %w", leaderCount, expectedCount, ctx.Err())
}
