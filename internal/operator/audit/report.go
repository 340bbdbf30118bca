package audit

import (
	"encoding/hex"
	"fmt"
	"math"
	"strings"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Promise names one of the five promises.
type Promise string

// The promises, in the order of docs/concepts/guarantees.md.
const (
	PromiseConservation Promise = "conservation"
	PromiseAtomicity    Promise = "atomicity"
	PromiseRelease      Promise = "bounded_release"
	PromiseDurability   Promise = "durability"
	PromiseOutcome      Promise = "bounded_outcome"
)

// Report is the result of an audit.
type Report struct {
	Passed   bool      `json:"passed"`
	Promises []Verdict `json:"promises"`
	Counts   Counts    `json:"counts"`
	// SinceMS is Config.SinceMS.
	SinceMS int64 `json:"since_ms,omitempty"`
	// CheckpointMS is the time of the checkpoint that the audit has continued, or 0. Counts and Outcomes start there.
	CheckpointMS int64 `json:"checkpoint_ms,omitempty"`
	// Outcomes counts final outcomes by status, such as "SETTLED".
	Outcomes map[string]int64 `json:"outcomes"`
	// InFlightCycleCount is the number of submissions without a final outcome
	// whose bound had not passed when the history ended.
	InFlightCycleCount int `json:"in_flight_cycle_count"`
	// Overdue lists each escrow that was held past its release bound.
	Overdue []MissedBound `json:"overdue"`
	// LateOutcomes lists each submission that had no final outcome at its bound.
	LateOutcomes []MissedBound `json:"late_outcomes"`
	// UntimedOutcomes lists the submissions whose outcome neither a shard nor a ledger has recorded within its bound,
	// although it could be derived by then. Their clients may have had it in time, so they are no violations.
	UntimedOutcomes []string `json:"untimed_outcomes,omitempty"`
	// UnpaidLegs lists, by payee, each missing leg whose payee has paid its own leg of the cycle. Each is a violation.
	UnpaidLegs []UnpaidLeg `json:"unpaid_legs,omitempty"`
	// DeviationLosses describes the losses of participants that deviated.
	DeviationLosses []string `json:"deviation_losses,omitempty"`
	// UnreadLedgers lists the ledgers whose final state was not available.
	UnreadLedgers []uint32 `json:"unread_ledgers,omitempty"`
	// ClosedDays is nil unless the closed days were checked too.
	ClosedDays *DayReport `json:"closed_days,omitempty"`
}

// DayReport counts what package days has checked.
type DayReport struct {
	DayCount     int    `json:"day_count"`
	AccountCount uint64 `json:"account_count"`
	EntryCount   uint64 `json:"entry_count"`
	CycleCount   uint64 `json:"cycle_count"`
	// ComparedDayCount days were also compared with the ledgers' events.
	ComparedDayCount int `json:"compared_day_count,omitempty"`
}

// Verdict is the result for one promise.
type Verdict struct {
	Promise        Promise `json:"promise"`
	Passed         bool    `json:"passed"`
	ViolationCount int     `json:"violation_count"`
	// Violations holds the first few violations of each check.
	Violations []Violation `json:"violations,omitempty"`
}

// Violation is one failure of a check. docs/guides/audit.md describes the checks.
type Violation struct {
	Check   string `json:"check"`
	Message string `json:"message"`
}

// MissedBound is an escrow that was released late or an outcome that came late.
type MissedBound struct {
	SubmissionID string `json:"submission_id"`
	// CycleID, LegIndex and Ledger identify an escrow.
	CycleID  string `json:"cycle_id,omitempty"`
	LegIndex uint32 `json:"leg_index"`
	Ledger   uint32 `json:"ledger,omitempty"`
	// CycleLedgers holds the ledger of each leg.
	CycleLedgers   []uint32 `json:"cycle_ledgers"`
	FirstTimeoutMS int64    `json:"first_timeout_ms"`
	BoundMS        int64    `json:"bound_ms"`
	// ObservedAtMS is the time of the release or outcome if Resolved, and the
	// end of the history otherwise.
	ObservedAtMS int64 `json:"observed_at_ms"`
	Resolved     bool  `json:"resolved"`
	// Explanation names the outages that account for the delay. If it is empty,
	// the case is a violation.
	Explanation string `json:"explanation,omitempty"`
}

// UnpaidLeg is a leg of a claimed cycle that can no longer be claimed, as after an accepted loss of its ledger's data.
type UnpaidLeg struct {
	Payee    string `json:"payee"`
	Ledger   uint32 `json:"ledger"`
	Amount   int64  `json:"amount"`
	CycleID  string `json:"cycle_id"`
	LegIndex uint32 `json:"leg_index"`
}

// Counts summarises ledger events. Values are minor units, summed over all
// currencies, and saturate instead of overflowing.
type Counts struct {
	Events                int64 `json:"events"`
	PostedObligations     int64 `json:"posted_obligations"`
	DischargedObligations int64 `json:"discharged_obligations"`
	ValuePosted           int64 `json:"value_posted"`
	// WriteOffs counts the amendments and cancellations that reduced a debt. ValueWrittenOff
	// is the sum of the reductions, with the parts that a cycle released after a cancellation.
	WriteOffs       int64 `json:"write_offs"`
	ValueWrittenOff int64 `json:"value_written_off"`
	// ValueCleared is the sum of the claimed legs that pay obligations.
	ValueCleared int64 `json:"value_cleared"`
	LockedLegs   int64 `json:"locked_legs"`
	ClaimedLegs  int64 `json:"claimed_legs"`
	RefundedLegs int64 `json:"refunded_legs"`
	// CashLegs are those of ClaimedLegs that belong to a move or a trade.
	CashLegs int64 `json:"cash_legs,omitempty"`
	// CompletedLegs are those of ClaimedLegs that their ledger had lost.
	CompletedLegs int64 `json:"completed_legs,omitempty"`
}

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	c.Events += other.Events
	c.PostedObligations += other.PostedObligations
	c.DischargedObligations += other.DischargedObligations
	c.ValuePosted = addSaturating(c.ValuePosted, other.ValuePosted)
	c.WriteOffs += other.WriteOffs
	c.ValueWrittenOff = addSaturating(c.ValueWrittenOff, other.ValueWrittenOff)
	c.ValueCleared = addSaturating(c.ValueCleared, other.ValueCleared)
	c.LockedLegs += other.LockedLegs
	c.ClaimedLegs += other.ClaimedLegs
	c.RefundedLegs += other.RefundedLegs
	c.CompletedLegs += other.CompletedLegs
	c.CashLegs += other.CashLegs
}

func addSaturating(total, amount int64) int64 {
	if amount > math.MaxInt64-total {
		return math.MaxInt64
	}
	return total + amount
}

// LegRow is one row of legs.csv: one obligation of a leg that was locked.
type LegRow struct {
	Hashlock     []byte
	LegIndex     uint32
	Ledger       uint32
	Payer        string
	Payee        string
	ObligationID string
	Amount       int64
	// State is CLAIMED, REFUNDED or LOCKED.
	State          pb.LegState
	TimeoutMS      int64
	FirstTimeoutMS int64
	FinalTimeoutMS int64
	// ReleasedAtMS is 0 if State is LOCKED.
	ReleasedAtMS int64
}

// GetCycleID returns the cycle ID, which is the hashlock in hexadecimal.
func (r LegRow) GetCycleID() string {
	return hex.EncodeToString(r.Hashlock)
}

// GetError returns nil if the audit passed, and otherwise an error that lists
// the recorded violations.
func (r *Report) GetError() error {
	if r.Passed {
		return nil
	}
	var text strings.Builder
	for _, verdict := range r.Promises {
		if !verdict.Passed {
			fmt.Fprintf(&text, "\n%s: violation_count=%d", verdict.Promise, verdict.ViolationCount)
		}
		for _, violation := range verdict.Violations {
			fmt.Fprintf(&text, "\n  %s: %s", violation.Check, violation.Message)
		}
	}
	return fmt.Errorf("audit failed:%s", text.String())
}
