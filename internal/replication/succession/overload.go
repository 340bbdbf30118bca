package succession

import (
	"cmp"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A holder is overloaded if its inputs wait much longer than another node's, and it also needs more time for the same
// work. The second condition keeps the role in place under a load that no machine can take.
const (
	backlogFactor = 2
	// BacklogMargin is also the least backlog of an overloaded holder.
	BacklogMargin = 100 * time.Millisecond
	busyFactor    = 1.25
	// A busier node with saturatedShare has no backlog yet, but would have one with the role.
	saturatedShare = 0.85
	// minTakeoverRoundCount exceeds the rounds that end with the backlog of one stall of 400 ms.
	minTakeoverRoundCount = 2
	// A node that is held down relieves an overloaded holder after one round for each holdDownPerRound of its hold-down.
	holdDownPerRound = 10 * time.Second
)

// isBusier is false if other does not report its load, as release 0.5.0 does not.
func isBusier(candidacy, other *pb.Candidacy) bool {
	return other.GetTakeoverRoundCount() > 0 && other.GetBusyShare() > 0 && candidacy.GetBusyShare() > busyFactor*other.GetBusyShare()
}

func isOverloaded(candidacy, other *pb.Candidacy) bool {
	return isBusier(candidacy, other) && candidacy.GetBacklogNs() > backlogFactor*other.GetBacklogNs()+int64(BacklogMargin) ||
		isDriverSaturated(candidacy, other)
}

// isWorse reports whether the node of candidacy would serve worse than that of other.
func isWorse(candidacy, other *pb.Candidacy) bool {
	return isSlower(candidacy, other) || isOverloaded(candidacy, other) ||
		isBusier(candidacy, other) && candidacy.GetBusyShare() > saturatedShare
}

// findRelief counts a round, and returns the index of the least busy candidate that should replace an overloaded own.
func findRelief(own *pb.Candidacy, candidates []*Candidate) (successorIndex int, isFound bool) {
	for index, c := range candidates {
		other := c.Candidacy
		c.reliefRoundCount++
		if !isOverloaded(own, other) || isSlower(other, own) || other.GetReachedCount() < own.GetReachedCount() {
			c.reliefRoundCount = 0
		} else if c.reliefRoundCount >= other.GetTakeoverRoundCount() &&
			(!isFound || compareRelief(other, candidates[successorIndex].Candidacy) < 0) {
			successorIndex, isFound = index, true
		}
	}
	return successorIndex, isFound
}

// compareRelief lets the sites' ranks decide between two candidates of a similar load.
func compareRelief(left, right *pb.Candidacy) int {
	return cmp.Or(compareFlags(isBusier(right, left), isBusier(left, right)), Compare(left, right))
}

// GetTakeoverRoundCount returns the Candidacy.TakeoverRoundCount of a node that is up to date. A hold-down only
// delays a takeover, because a host's slow periods move between machines within seconds.
func (h *HoldDown) GetTakeoverRoundCount(now time.Duration) uint32 {
	if !h.IsRunning(now) {
		return minTakeoverRoundCount
	}
	return max(uint32(h.length/holdDownPerRound), minTakeoverRoundCount)
}

// QueueMeter measures the wait of a node's inputs in rounds.
type QueueMeter struct {
	waitSum, lastWait time.Duration
	inputCount        int
}

// ObserveInput reports an input that has been processed, and its time since it was queued.
func (m *QueueMeter) ObserveInput(wait time.Duration) {
	m.waitSum, m.lastWait, m.inputCount = m.waitSum+wait, wait, m.inputCount+1
}

// FinishRound returns the Candidacy.BacklogNs of the round: the mean wait, or the last one if the queue has shrunk.
func (m *QueueMeter) FinishRound() (backlog time.Duration) {
	if m.inputCount > 0 {
		backlog = min(m.waitSum/time.Duration(m.inputCount), m.lastWait)
	}
	*m = QueueMeter{}
	return backlog
}
