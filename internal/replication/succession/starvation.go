package succession

import (
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A process is starved once several stalls of at least MinStall add up to starvedTime, if it has run for less than MinStall
// between them. Every step of a cycle then waits for it, so its role does not wait for decisiveRoundCount rounds.
const (
	MinStall    = 150 * time.Millisecond
	starvedTime = 350 * time.Millisecond
)

// StarvationDetector counts the stalls of a process. Times are monotonic.
type StarvationDetector struct {
	stalledTime, resumedAt time.Duration
}

// ObserveInterval takes two consecutive times at which the process has run, and that were planned to be well under
// MinStall apart. If it returns true, the sum restarts.
func (d *StarvationDetector) ObserveInterval(start, end time.Duration) (isStarved bool) {
	if end-start < MinStall {
		return false
	}
	if start-d.resumedAt >= MinStall {
		d.stalledTime = 0
	}
	isStarved = d.stalledTime > 0 && d.stalledTime+end-start >= starvedTime
	if d.stalledTime, d.resumedAt = d.stalledTime+end-start, end; isStarved {
		d.stalledTime = 0
	}
	return isStarved
}

// FindUnstarvedCandidate returns the index of the best successor of a starved holder, or ReasonNone.
func FindUnstarvedCandidate(candidates []*Candidate) (successorIndex int, reason Reason) {
	starved := &pb.Candidacy{DelayNs: int64(MinStall)}
	for index, c := range candidates {
		if c.Candidacy.GetIsEligible() && isSlower(starved, c.Candidacy) &&
			(reason == ReasonNone || Compare(c.Candidacy, candidates[successorIndex].Candidacy) < 0) {
			successorIndex, reason = index, ReasonSlowMachine
		}
	}
	return successorIndex, reason
}
