package chaos

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/server/config"
)

// archiveGapFactor makes the faults that concern the log archive rarer than the others.
const archiveGapFactor = 4

var (
	archiveActions = []fault.Action{
		fault.ActionKill, fault.ActionStop, fault.ActionPause, fault.ActionPartition, fault.ActionPartitionInbound,
		fault.ActionPartitionOutbound, fault.ActionDiskFull, fault.ActionDiskSlow,
	}
	archiveDiskActions = []fault.Action{fault.ActionDestroy, fault.ActionRollback, fault.ActionCorrupt}
)

// newArchiveScheduler has a random stream of its own, so that a seed has the same other faults without an archive.
func newArchiveScheduler(parameters workload.Parameters, settings config.Settings) *scheduler {
	return &scheduler{
		random: rand.New(rand.NewPCG(parameters.Seed, chaosStream+1)), settings: settings, lengthMS: parameters.Duration.Milliseconds(),
	}
}

// drawArchiveFaults returns faults of the log archives, and destructions of whole groups. An archive loses its data only
// before the first destruction, because a group may need it at any later time.
func (s *scheduler) drawArchiveFaults(meanGap time.Duration) (faults []fault.Fault) {
	drawGapMS := func() int64 { return int64(s.random.ExpFloat64() * archiveGapFactor * float64(meanGap.Milliseconds())) }
	// A destruction waits until its group is attached, and a rollback until its copy is old enough.
	const diskFaultMarginMS = 2000
	firstDestructionMS := s.random.Int64N(s.lengthMS)
	for atMS := firstFaultMS + drawGapMS(); atMS < s.lengthMS; atMS += drawGapMS() {
		drawn := fault.Fault{
			AtMS: atMS, DurationMS: new(s.drawDurationMS()), Target: fmt.Sprint("archive-", 1+s.random.IntN(s.settings.ArchiveCount)),
			Action: drawElement(s.random, archiveActions...),
		}
		switch {
		case s.random.IntN(2) == 0:
		case atMS >= firstDestructionMS:
			drawn.Target, drawn.Action = s.drawGroup(), fault.ActionDestroy
			*drawn.DurationMS = min(*drawn.DurationMS, maxShortFaultMS)
		case atMS < firstDestructionMS-diskFaultMarginMS:
			drawn.Action = drawElement(s.random, archiveDiskActions...)
		}
		s.drawValue(&drawn)
		faults = append(faults, drawn)
	}
	return faults
}

func (s *scheduler) drawGroup() string {
	if s.random.IntN(3) == 0 {
		return fmt.Sprintf("coordinator/%d", 1+s.random.IntN(s.settings.ShardCount))
	}
	return fmt.Sprintf("ledger/%d", 1+s.random.IntN(s.settings.LedgerCount))
}
