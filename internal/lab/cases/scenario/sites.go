package scenario

import (
	"context"
	"fmt"
	"time"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/lab/workload"
)

const (
	// Each link fails in turn for linkFaultLength, because leaders decide which of them is in use.
	// linkRecoveryLength precedes each of these periods.
	linkFaultLength, linkRecoveryLength = 16 * time.Second, 6 * time.Second
	linkFlapInterval                    = 2 * time.Second
	// maxCutLinkLatency is the limit for the p99 of the time from a cycle's last posting to SETTLED.
	maxCutLinkLatency = 2 * time.Second
)

func listSiteScenarios() []Scenario {
	overrides := []string{"gateway_count=3"}
	return []Scenario{{
		Name: "cut-link", Summary: "2,000 cycles/s in three sites, of which each pair loses its link for 16 s",
		overrides: overrides,
		execute:   func(ctx context.Context, s *session) error { return executeLinkCuts(ctx, s, linkFaultLength) },
	}, {
		Name: "flap-link", Summary: "The same with a link that is down and up for 2 s each",
		overrides: overrides,
		execute:   func(ctx context.Context, s *session) error { return executeLinkCuts(ctx, s, linkFlapInterval) },
	}}
}

// listLinkCuts also returns the length of the schedule. A link is up for cutLength between two of its cuts.
func listLinkCuts(cutLength time.Duration) (faults []fault.Fault, length time.Duration) {
	for site := 1; site <= fault.SiteCount; site++ {
		length += linkRecoveryLength
		for offset := time.Duration(0); offset < linkFaultLength; offset += 2 * cutLength {
			faults = append(faults, fault.Fault{
				Action: fault.ActionCutLink, Target: fmt.Sprint("site/", site),
				AtMS: (length + offset).Milliseconds(), DurationMS: new(cutLength.Milliseconds()),
			})
		}
		length += linkFaultLength
	}
	return faults, length
}

func executeLinkCuts(ctx context.Context, s *session, cutLength time.Duration) error {
	if s.Settings.ReplicaCount < fault.SiteCount {
		return fmt.Errorf("replica_count=%d, expected at least %d", s.Settings.ReplicaCount, fault.SiteCount)
	}
	faults, length := listLinkCuts(cutLength)
	parameters := s.getParameters()
	parameters.Duration, parameters.Rate = length, parameters.Rate*s.Scale
	// Every chain then settles as soon as it closes, so that the latency measures the fault.
	parameters.UnequalShare, parameters.UnmatchedShare, parameters.ChangesPerSecond = 0, 0, 0
	generator, err := workload.New(parameters)
	if err != nil {
		return err
	}
	day := replay.NewGeneratedDay(generator)
	day.Faults = faults
	report, err := s.Replay(ctx, "", day, replay.Options{})
	if err != nil {
		return err
	}
	s.AddCheck(report.Latency.P99 < maxCutLinkLatency.Milliseconds(), "the p99 latency stays under 2 s",
		"p99 of %d ms, maximum of %d ms", report.Latency.P99, report.Latency.Max)
	refusalCount := report.Refusals["LEDGER_UNAVAILABLE"] + report.Refusals["COORDINATOR_UNAVAILABLE"]
	s.AddCheck(refusalCount == 0 && report.Outcomes["REFUNDED"] == 0, "no cycle fails for a cut link",
		"%d settled, %d refused for an unavailable group, %d refunded", report.Outcomes["SETTLED"], refusalCount,
		report.Outcomes["REFUNDED"])
	return nil
}
