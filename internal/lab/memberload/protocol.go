// Package memberload connects many members to a cluster. Each has its own token, SDK client, connection and event
// stream, and posts its debts one at a time. The members are divided among worker processes, because each takes a file
// descriptor.
package memberload

import (
	"maps"
	"slices"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/workload"
)

// command is one JSON value on a worker's input, with one field set. The worker answers each with a Result.
type command struct {
	Start *startCommand
	// WaitForCursors waits until every member has reached these cursors, which are indexed by ledger - 1.
	WaitForCursors []uint64
	Post           *postCommand
	// Verify ends the streams, and compares what they have delivered with the ledgers' own streams.
	Verify bool
}

// startCommand opens every member's stream.
type startCommand struct {
	// Operator reads the ledgers' streams. The members have its other settings.
	Operator client.Config
	// Tokens has the token of each of the worker's members, by name.
	Tokens map[string]string
	Day    workload.Parameters
}

// postCommand starts to post the members' debts of the day, and is answered at once.
type postCommand struct {
	StartTime time.Time
	// PhaseDuration is the period that each element of Result.Phases covers.
	PhaseDuration time.Duration
}

// Result is what one or all workers have observed.
type Result struct {
	// LateMemberCount is the number of members that had not reached the cursors at waitTimeout.
	LateMemberCount int
	// StreamErrors counts the streams that have ended by themselves, by error.
	StreamErrors map[string]int64
	// The other fields are set only by the verification.
	Phases []Phase
	// EventCount counts the events that the members have received.
	EventCount int64
	// WrongStreamCount counts the pairs of a member and a ledger whose events differ from the ledger's own stream, in
	// number, content or order.
	WrongStreamCount int64
	// MissingPostCount counts the acknowledged posts that have no event.
	MissingPostCount int64
}

// Phase describes the posts that were due in one period.
type Phase struct {
	// OfferedCount includes the posts that were left out because too many were unanswered.
	OfferedCount, AcceptedCount int64
	// AnsweredCount counts the acknowledgements that arrived during the period, whenever their posts were due, and
	// EventCount the events.
	AnsweredCount, EventCount int64
	// EventLatencies counts, by milliseconds, the times from when a post was due until its creditor had its event.
	EventLatencies map[int64]int64
}

// GetLatencyMS returns the latency that share of the phase's events do not exceed.
func (p Phase) GetLatencyMS(share float64) int64 {
	var totalCount, count int64
	for _, binCount := range p.EventLatencies {
		totalCount += binCount
	}
	for _, latencyMS := range slices.Sorted(maps.Keys(p.EventLatencies)) {
		if count += p.EventLatencies[latencyMS]; float64(count) >= share*float64(totalCount) {
			return latencyMS
		}
	}
	return 0
}

// MergePhases returns the sum of phases.
func MergePhases(phases ...Phase) Phase {
	sum := Phase{EventLatencies: map[int64]int64{}}
	for _, phase := range phases {
		sum.OfferedCount += phase.OfferedCount
		sum.AcceptedCount += phase.AcceptedCount
		sum.AnsweredCount += phase.AnsweredCount
		sum.EventCount += phase.EventCount
		addCounts(sum.EventLatencies, phase.EventLatencies)
	}
	return sum
}

func (r *Result) addResult(other Result) {
	r.LateMemberCount += other.LateMemberCount
	r.EventCount += other.EventCount
	r.WrongStreamCount += other.WrongStreamCount
	r.MissingPostCount += other.MissingPostCount
	addCounts(r.StreamErrors, other.StreamErrors)
	for index, phase := range other.Phases {
		if index == len(r.Phases) {
			r.Phases = append(r.Phases, Phase{})
		}
		r.Phases[index] = MergePhases(r.Phases[index], phase)
	}
}

func addCounts[Key comparable](sum, counts map[Key]int64) {
	for key, count := range counts {
		sum[key] += count
	}
}
