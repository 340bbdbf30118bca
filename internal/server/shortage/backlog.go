package shortage

import "fmt"

// ResourceCPU is the resource of pb.ShortageReport that a replica with too long a backlog lacks.
const ResourceCPU = "cpu"

const (
	// refusedShareSampleCount is the time constant of BacklogLimiter.refusedShare, in samples.
	refusedShareSampleCount = 20
	// A replica that needs refusals for more than maxRefusedShare of the time has failed, and must not set its group's pace.
	maxRefusedShare = 0.8
)

// BacklogLimiter keeps the entries that a slow replica has stored and not applied from filling its disk. The replica
// goes on storing, so it still counts for commits. See journal/bugs/replication/slow-follower.md.
type BacklogLimiter struct {
	appliedIndex uint64
	refusedShare float64
	hasFailed    bool
	// HasCaughtUp must be set once the replica has been ready. Until then its backlog is the log that it has missed, which
	// no refusal shortens.
	HasCaughtUp bool
}

// DescribeShortage takes a periodic sample, and returns the reason for Reporter.Set of ResourceCPU.
func (l *BacklogLimiter) DescribeShortage(space DiskSpace, backlogBytes int64, appliedIndex uint64) string {
	limitBytes, isHung := max(space.FreeBytes, minDiskReserveBytes), appliedIndex == l.appliedIndex
	l.appliedIndex = appliedIndex
	l.hasFailed = (l.hasFailed || l.refusedShare > maxRefusedShare) && backlogBytes > limitBytes/2
	l.refusedShare *= 1 - 1.0/refusedShareSampleCount
	if backlogBytes <= limitBytes || space.SizeBytes == 0 || isHung || l.hasFailed || !l.HasCaughtUp {
		return ""
	}
	l.refusedShare += 1.0 / refusedShareSampleCount
	return fmt.Sprintf("it has %d MiB of its log left to apply, and its disk has %d MiB free", backlogBytes>>20, space.FreeBytes>>20)
}
