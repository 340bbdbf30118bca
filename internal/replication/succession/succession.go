// Package succession decides when a leader or the active finder passes its role to a node on a preferred or
// faster machine. It performs no I/O. It affects only who has the role, so nodes may disagree on any of it.
// See journal/decisions/leader-preference.md.
package succession

import (
	"cmp"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// A node is slower than another if its delay exceeds slowFactor times the other's, plus SlowMargin.
	slowFactor = 2
	SlowMargin = 50 * time.Millisecond
	// decisiveRoundCount rounds of about a second must favor a node before it gets the role. That exceeds the good
	// phase of a flapping link, and the rounds that one stall can affect.
	decisiveRoundCount = 5
	// A node that has lost the role to a fault is not eligible until it has had no slow round for MinHoldDown, or for
	// MinSlowHoldDown if it was slow: most rounds on a lossy link are fast. The time doubles with each repetition, up
	// to maxHoldDown, until the node has kept the role for that long.
	MinHoldDown     = 10 * time.Second
	MinSlowHoldDown = 30 * time.Second
	maxHoldDown     = 10 * time.Minute
)

// Preference says where a node runs.
type Preference struct {
	// IsEnabled is false if the node's peers all share its machine, so that no transfer could help.
	IsEnabled bool
	// Rank is lower for a preferred site and, within it, for the machine that should have the role.
	Rank int
}

// Reason is that of a transfer of the role.
type Reason string

// ReasonNone stands for no transfer, or for a fault.
const (
	ReasonNone             Reason = ""
	ReasonPreferredMachine Reason = "preferred machine"
	ReasonSlowMachine      Reason = "slow machine"
	ReasonBacklog          Reason = "backlog"
)

func isSlower(candidacy, other *pb.Candidacy) bool {
	return candidacy.GetDelayNs() > slowFactor*other.GetDelayNs()+int64(SlowMargin)
}

// Compare orders candidacies from the best successor. Either may be nil.
func Compare(left, right *pb.Candidacy) int {
	return cmp.Or(compareFlags(left.GetIsEligible(), right.GetIsEligible()), compareFlags(isSlower(right, left), isSlower(left, right)),
		cmp.Compare(left.GetRank(), right.GetRank()))
}

// compareFlags orders true before false.
func compareFlags(left, right bool) int {
	switch {
	case left == right:
		return 0
	case left:
		return -1
	default:
		return 1
	}
}

// Candidate is what the holder of the role knows of another node.
type Candidate struct {
	// Candidacy is the node's latest one, or nil. IsCurrent is true if it has arrived in the last round.
	Candidacy *pb.Candidacy
	IsCurrent bool
	// preferredRoundCount counts consecutive rounds. fasterRoundCount falls by one in each other round.
	preferredRoundCount, fasterRoundCount int
	// reliefRoundCount counts the consecutive rounds in which the holder was overloaded, compared with the node.
	reliefRoundCount uint32
}

// countRound reports whether the round favors the candidate over own.
func (c *Candidate) countRound(own *pb.Candidacy) bool {
	other := c.Candidacy
	if own == nil {
		c.preferredRoundCount, c.fasterRoundCount = 0, 0
		return false
	}
	c.preferredRoundCount++
	// A node at a cut link reaches fewer peers.
	if !other.GetIsEligible() || !c.IsCurrent || other.GetRank() >= own.GetRank() || isWorse(other, own) ||
		other.GetReachedCount() < own.GetReachedCount() {
		c.preferredRoundCount = 0
	}
	// A slow holder may get no answer within a round, so the candidate's last report stands.
	if other.GetIsEligible() && isSlower(own, other) && !isOverloaded(other, own) {
		c.fasterRoundCount++
		return true
	}
	c.fasterRoundCount = max(c.fasterRoundCount-1, 0)
	return c.preferredRoundCount > 0
}

// CountRound returns the index of the candidate that should get the role now, or ReasonNone. own is nil unless the
// caller has the role.
func CountRound(own *pb.Candidacy, candidates []*Candidate) (successorIndex int, reason Reason) {
	// Waiting for the best candidate avoids a second transfer.
	var best *Candidate
	for index, candidate := range candidates {
		if candidate.countRound(own) && (best == nil || Compare(candidate.Candidacy, best.Candidacy) < 0) {
			best, successorIndex = candidate, index
		}
	}
	switch reliefIndex, needsRelief := findRelief(own, candidates); {
	case needsRelief:
		return reliefIndex, ReasonBacklog
	case best == nil || max(best.fasterRoundCount, best.preferredRoundCount) < decisiveRoundCount:
		return 0, ReasonNone
	case best.fasterRoundCount >= decisiveRoundCount:
		return successorIndex, ReasonSlowMachine
	default:
		return successorIndex, ReasonPreferredMachine
	}
}

// HoldDown keeps a node that fails repeatedly from getting the role back each time. Times are monotonic.
type HoldDown struct {
	gainedAt, endsAt time.Duration
	length           time.Duration
}

// ObserveGain reports that the node has got the role.
func (h *HoldDown) ObserveGain(now time.Duration) { h.gainedAt = now }

// ObserveLoss reports that the node has lost the role.
func (h *HoldDown) ObserveLoss(now time.Duration, reason Reason) {
	if now-h.gainedAt >= maxHoldDown {
		h.length = 0
	}
	if reason == ReasonPreferredMachine {
		return
	}
	h.length = min(max(2*h.length, MinHoldDown), maxHoldDown)
	if reason != ReasonNone {
		h.length = max(h.length, MinSlowHoldDown)
	}
	h.endsAt = now + h.length
}

// ObserveRound restarts a running hold-down if own would serve worse than other.
func (h *HoldDown) ObserveRound(now time.Duration, own, other *pb.Candidacy) {
	if h.IsRunning(now) && other != nil && isWorse(own, other) {
		h.endsAt = now + h.length
	}
}

// IsRunning reports whether the node is not eligible.
func (h *HoldDown) IsRunning(now time.Duration) bool { return now < h.endsAt }
