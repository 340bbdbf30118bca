// Package chaos draws a day of traffic, faults and vanishing participants from a seed.
package chaos

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cervane/cervane/internal/lab/cases"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/lab/tradeload"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/server/config"
)

const (
	// chaosStream keeps the schedule independent of the workload's random streams.
	chaosStream = 1 << 32
	// firstFaultMS lets cycles get in flight.
	firstFaultMS = 1000
	// Most faults are short. One in faultsPerLongFault outlasts the election and retry timeouts many times.
	minFaultMS, maxShortFaultMS, maxLongFaultMS = 200, 4000, 20_000
	faultsPerLongFault                          = 6
	// agentCount of the busiest participants run an agent, and vanish now and then.
	agentCount = 4
)

// ShortTimeouts are the settings of a chaos run. With the standard timeouts, no
// fault of a short run would let an escrow expire.
var ShortTimeouts = []string{
	"first_timeout=8s", "stagger=2s", "max_stagger=10s", "reveal_margin=1s", "lock_timeout=1s",
	"reservation_timeout=3s",
}

// diskActions destroy data. They hit one replica at a time, and a group only
// once, because a group may be detached from its log archive at that time.
var diskActions = []fault.Action{fault.ActionWipe, fault.ActionRollback, fault.ActionTornLog, fault.ActionCorrupt}

// replicaActions apply to nodes with a disk, and processActions to every node.
// An action that is listed twice is drawn twice as often.
var (
	replicaActions = []fault.Action{fault.ActionDiskFull, fault.ActionDiskSlow, fault.ActionDuplicate}
	processActions = []fault.Action{
		fault.ActionKill, fault.ActionKill, fault.ActionKill, fault.ActionPause, fault.ActionPause, fault.ActionStop,
		fault.ActionPartition, fault.ActionPartition, fault.ActionPartitionInbound, fault.ActionPartitionOutbound,
		fault.ActionLoss, fault.ActionClockSkew, fault.ActionWatcherLag,
	}
)

// BuildCase returns the case that replays NewDay, with tradeRate trades a second. It announces the schedule on progress.
func BuildCase(
	parameters workload.Parameters, meanGap time.Duration, tradeRate float64, options replay.Options, progress io.Writer,
) cases.Case {
	return cases.Case{Overrides: ShortTimeouts, Execute: func(ctx context.Context, runner *cases.Runner) error {
		day, err := NewDay(parameters, runner.Settings, meanGap)
		if err != nil {
			return err
		}
		fmt.Fprintf(progress, "Seed %d: %d faults in %s\n\n", parameters.Seed, len(day.Faults), parameters.Duration)
		if tradeRate != 0 {
			return runner.ReplayWithTrades(ctx, "", day, options,
				tradeload.Parameters{Seed: parameters.Seed, Rate: tradeRate, Duration: parameters.Duration, IsAdverse: true})
		}
		_, err = runner.Replay(ctx, "", day, options)
		return err
	}}
}

// NewDay returns the day of parameters with faults that start, on average,
// meanGap apart and may overlap. parameters.Seed determines all of it.
func NewDay(parameters workload.Parameters, settings config.Settings, meanGap time.Duration) (*replay.Day, error) {
	if meanGap < 100*time.Millisecond {
		return nil, fmt.Errorf("fault-gap=%s, expected at least 100ms", meanGap)
	}
	parameters.LedgerCount = settings.LedgerCount
	generator, err := workload.New(parameters)
	if err != nil {
		return nil, err
	}
	draws := &scheduler{
		random: rand.New(rand.NewPCG(parameters.Seed, chaosStream)), settings: settings,
		lengthMS: parameters.Duration.Milliseconds(), damagedGroups: map[string]bool{},
	}
	day := replay.NewGeneratedDay(generator)
	drawGapMS := func() int64 { return int64(draws.random.ExpFloat64() * float64(meanGap.Milliseconds())) }
	for atMS := int64(firstFaultMS); atMS < draws.lengthMS; atMS += drawGapMS() {
		day.Faults = append(day.Faults, draws.drawFault(atMS))
	}
	if settings.ArchiveCount > 0 {
		day.Faults = append(day.Faults, newArchiveScheduler(parameters, settings).drawArchiveFaults(meanGap)...)
		slices.SortStableFunc(day.Faults, func(a, b fault.Fault) int { return cmp.Compare(a.AtMS, b.AtMS) })
	}
	var absences []dayfile.Event
	for index := range agentCount {
		absences = append(absences, draws.drawAbsences(generator.GetParticipant(index))...)
	}
	slices.SortStableFunc(absences, func(a, b dayfile.Event) int { return cmp.Compare(a.AtMS, b.AtMS) })
	day.AddChanges(absences)
	return day, nil
}

type scheduler struct {
	random   *rand.Rand
	settings config.Settings
	lengthMS int64
	// damagedGroups holds the groups of which one replica loses data.
	damagedGroups map[string]bool
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (s *scheduler) drawDurationMS() int64 {
	if s.random.IntN(faultsPerLongFault) == 0 {
		return maxShortFaultMS + s.random.Int64N(maxLongFaultMS-maxShortFaultMS)
	}
	return minFaultMS + s.random.Int64N(maxShortFaultMS-minFaultMS)
}

func (s *scheduler) drawFault(atMS int64) fault.Fault {
	drawn := fault.Fault{AtMS: atMS, DurationMS: new(s.drawDurationMS())}
	drawn.Target, drawn.Action = s.drawTargetAndAction()
	// Without a gateway or a finder no cycle is in flight, so the other faults would hit nothing.
	if !strings.HasPrefix(drawn.Target, "ledger") && !strings.HasPrefix(drawn.Target, "coordinator") {
		*drawn.DurationMS = min(*drawn.DurationMS, maxShortFaultMS)
	}
	s.drawValue(&drawn)
	return drawn
}

func (s *scheduler) drawValue(drawn *fault.Fault) {
	switch drawn.Action {
	case fault.ActionLoss, fault.ActionDuplicate:
		drawn.Percent = uint32(5 + s.random.IntN(46))
	case fault.ActionClockSkew:
		drawn.ValueMS = drawElement[int64](s.random, -1, 1) * (500 + s.random.Int64N(10_000))
	case fault.ActionWatcherLag:
		drawn.ValueMS = 500 + s.random.Int64N(20_000)
	case fault.ActionDiskSlow:
		drawn.ValueMS = 10 + s.random.Int64N(500)
	}
}

func (s *scheduler) drawTargetAndAction() (string, fault.Action) {
	group := fmt.Sprintf("ledger/%d", 1+s.random.IntN(s.settings.LedgerCount))
	switch kind := s.random.IntN(20); {
	case kind < 1:
		return "all", drawElement(s.random, fault.ActionKill, fault.ActionKill, fault.ActionPause,
			fault.ActionPartition)
	case kind < 3:
		return "gateway", drawElement(s.random, processActions...)
	case kind < 5 && s.settings.FinderCount > 0:
		return "finder/all", drawElement(s.random, processActions...)
	case kind < 10:
		group = fmt.Sprintf("coordinator/%d", 1+s.random.IntN(s.settings.ShardCount))
	}
	actions := slices.Concat(processActions, replicaActions)
	if s.settings.ReplicaCount == 1 || s.random.IntN(4) == 0 {
		return group, drawElement(s.random, actions...)
	}
	member := drawElement(s.random, group+"/leader", group+"/leader", group+"/follower")
	if !s.damagedGroups[group] && s.random.IntN(3) == 0 {
		s.damagedGroups[group] = true
		return member, drawElement(s.random, diskActions...)
	}
	return member, drawElement(s.random, actions...)
}

// drawAbsences returns a participant's vanish and return rows. It may not return from the last absence.
func (s *scheduler) drawAbsences(participant string) (absences []dayfile.Event) {
	for atMS := s.random.Int64N(s.lengthMS); atMS < s.lengthMS; atMS += s.random.Int64N(s.lengthMS) {
		absences = append(absences, dayfile.Event{AtMS: atMS, Action: dayfile.ActionVanish, Participant: participant})
		atMS += s.drawDurationMS()
		if atMS < s.lengthMS {
			absences = append(absences, dayfile.Event{
				AtMS: atMS, Action: dayfile.ActionReturn, Participant: participant,
			})
		}
	}
	return absences
}
