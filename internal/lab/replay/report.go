package replay

import (
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/operator/usage"
)

// Report is the content of report.json. docs/guides/replay.md describes its main fields.
type Report struct {
	// Rates covers the whole run, from at_ms = 0 to the last row or outcome.
	Rates
	// ValuePosted and ValueCleared are in currency units, as exact decimals.
	ValuePosted  string `json:"value_posted"`
	ValueCleared string `json:"value_cleared"`

	ObligationsPosted     int64 `json:"obligations_posted"`
	ObligationsDischarged int64 `json:"obligations_discharged"`
	// RepeatedRows counts the rows that repeated an obligation and had no effect.
	RepeatedRows int64 `json:"repeated_rows"`
	// SkippedRows and UnusedColumns list the parts of the input files that had no effect.
	SkippedRows   []dayfile.SkippedRow `json:"skipped_rows,omitempty"`
	UnusedColumns []string             `json:"unused_columns,omitempty"`
	// Outcomes counts cycles by outcome, Refusals the refused ones by reason, and
	// Rejections the rows that did not take effect, by error code.
	Outcomes   map[string]int64 `json:"outcomes"`
	Refusals   map[string]int64 `json:"refusals"`
	Rejections map[string]int64 `json:"rejections"`

	// SupersededAttempts counts the attempts that were cancelled so that another one could follow.
	SupersededAttempts int64 `json:"superseded_attempts"`

	// RefusalLatency runs from a cycle's scheduled time to the receipt of REFUSED or of an error.
	RefusalLatency Latency `json:"refusal_latency_ms"`
	// FindingLatency and SettlingLatency are the parts of Latency before and after a shard logs the cycle.
	FindingLatency  Latency `json:"finding_latency_ms"`
	SettlingLatency Latency `json:"settling_latency_ms"`
	// FundedLatency is Latency from the event that made a cycle fundable, if that follows its last posting.
	FundedLatency *Latency `json:"funded_latency_ms,omitempty"`
	// SendLateness is how far the runner itself fell behind the rows' at_ms.
	SendLateness Latency `json:"send_lateness_ms"`
	// PostingLatency runs from a posting's at_ms to its result. Each ledger has the same number of samples.
	PostingLatency Latency `json:"posting_latency_ms"`
	// EventLag runs from the time of a ledger's batch, before its commit delay, to the end of its audit.
	EventLag Latency `json:"event_lag_ms"`
	// IsAuditDeferred is true if the audit ran after the traffic, and so is in neither EventLag nor the use of cores.
	IsAuditDeferred bool `json:"audit_deferred,omitempty"`
	// SteadyState leaves out the ramp-up and the drain. Only a day with a schedule of several seconds has one.
	SteadyState *Rates `json:"steady_state,omitempty"`

	SetUpSeconds          float64          `json:"set_up_seconds"`
	PeakMemoryBytes       int64            `json:"peak_memory_bytes"`
	PeakMemoryBytesByRole map[string]int64 `json:"peak_memory_bytes_by_role"`
	// HistoryBytes is the growth of all replicas' history during the day, on a cluster that the run started.
	HistoryBytes int64 `json:"history_bytes,omitempty"`
	// Stages covers the traffic, and starts with the busiest stage.
	Stages []usage.Stage `json:"stages,omitempty"`
	// StartedAtMS is the Unix time of at_ms = 0.
	StartedAtMS int64          `json:"started_at_ms"`
	Faults      []fault.Record `json:"faults"`
	Footprints  []Footprint    `json:"footprints,omitempty"`
	Series      []Second       `json:"series"`
	Audit       *audit.Report  `json:"audit"`
}

// GetMainRates returns the steady state, or the whole run if it has none.
func (r *Report) GetMainRates() Rates {
	if r.SteadyState != nil {
		return *r.SteadyState
	}
	return r.Rates
}

// Rates describes one period of a run.
type Rates struct {
	ObligationsDischargedPerSecond float64 `json:"obligations_discharged_per_second"`
	CyclesSettledPerSecond         float64 `json:"cycles_settled_per_second"`
	ObligationsPostedPerSecond     float64 `json:"obligations_posted_per_second"`
	// Latency runs from the at_ms of a cycle's last obligation to the receipt of SETTLED.
	Latency Latency `json:"latency_ms"`
	// CPUCores is the mean use of the cluster's nodes. CPUCoresByRole also has
	// "replay", the load generator and the audit, which CPUCores leaves out.
	CPUCores        float64            `json:"cpu_cores"`
	CPUCoresByRole  map[string]float64 `json:"cpu_cores_by_role"`
	DurationSeconds float64            `json:"duration_seconds"`
	StartSecond     int                `json:"start_second,omitempty"`
}

// Latency summarises a distribution in milliseconds. Quantiles have three significant digits.
type Latency struct {
	P50 int64 `json:"p50"`
	P99 int64 `json:"p99"`
	Max int64 `json:"max"`
}

// Second is what clients observed in one second of a run.
type Second struct {
	Second                int     `json:"second"`
	ObligationsPosted     int64   `json:"obligations_posted"`
	ObligationsDischarged int64   `json:"obligations_discharged"`
	CyclesSettled         int64   `json:"cycles_settled"`
	CyclesRefused         int64   `json:"cycles_refused"`
	CyclesRefunded        int64   `json:"cycles_refunded"`
	Latency               Latency `json:"latency_ms"`
	CPUCores              float64 `json:"cpu_cores"`
	// These locate a stall: the second's highest send lateness, time to a sampled posting's result, and event lag.
	SendLatenessMS   int64 `json:"send_lateness_ms"`
	PostingLatencyMS int64 `json:"posting_latency_ms"`
	EventLagMS       int64 `json:"event_lag_ms"`
	// SettlementGapMS is the longest interval without a claim on one ledger, on its clock, that has ended in this second.
	SettlementGapMS int64 `json:"settlement_gap_ms"`
	// SlowestLedger is the ledger of the posting in PostingLatencyMS.
	SlowestLedger uint32 `json:"slowest_ledger"`
}
