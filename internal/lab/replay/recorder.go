package replay

import (
	"cmp"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/shopspring/decimal"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/dayfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// RampUpSeconds lets the first chains close and settle before the steady state starts.
	RampUpSeconds = 2
	// A day of at least twice longRampUp leaves that much out instead, so that its debt graph has filled.
	longRampUp = time.Minute
	// minSteadySeconds is the shortest period that is reported as a steady state.
	minSteadySeconds = 2
)

// GetRampUpSeconds returns the second at which the steady state of a day of length starts.
func GetRampUpSeconds(length time.Duration) int {
	if length >= 2*longRampUp {
		return int(longRampUp.Seconds())
	}
	return RampUpSeconds
}

// distribution collects durations in milliseconds, in constant memory.
type distribution struct {
	histogram *hdrhistogram.Histogram
	maxMS     int64
}

func newDistribution() *distribution {
	return &distribution{histogram: hdrhistogram.New(1, dayfile.MaxAtMS, 3)}
}

func (d *distribution) addDuration(durationMS int64) {
	durationMS = min(max(durationMS, 0), dayfile.MaxAtMS)
	d.maxMS = max(d.maxMS, durationMS)
	_ = d.histogram.RecordValue(durationMS) // Fails only outside the range above.
}

func (d *distribution) summarizeLatency() Latency {
	return Latency{
		P50: min(d.histogram.ValueAtQuantile(50), d.maxMS),
		P99: min(d.histogram.ValueAtQuantile(99), d.maxMS),
		Max: d.maxMS,
	}
}

// recorder accumulates what clients observe. Before start it ignores everything
// but rejections, so set-up and a cluster's earlier history are not measured.
type recorder struct {
	format dayfile.Format
	// These bound the steady state.
	steadyFromSecond, steadyUntilSecond int
	// startMS is startTime in Unix milliseconds.
	startMS atomic.Int64

	mutex     sync.Mutex
	startTime time.Time
	// activeUntilMS is the offset of the last posting or settlement.
	activeUntilMS int64
	series        []Second
	// valuePosted and valueCleared have one entry for each ledger.
	valuePosted, valueCleared []money.Total
	// claimedAtMS has the time of each ledger's last claim.
	claimedAtMS map[uint32]int64
	// These are the values of the other runners, in currency units.
	otherValuePosted, otherValueCleared   decimal.Decimal
	outcomes, refusals, rejections        map[string]int64
	supersededCount                       int64
	latency, steadyLatency, fundedLatency *distribution
	// These are the parts of latency before and after a cycle's submission.
	findingLatency, settlingLatency *distribution
	// secondLatency covers the last entry of series.
	secondLatency                      *distribution
	refusalLatency, lateness, eventLag *distribution
	// postingLatency has the sampled postings.
	postingLatency *distribution
}

func newRecorder(format dayfile.Format, length time.Duration) *recorder {
	ledgerCount := len(format.DecimalPlaces)
	return &recorder{
		format:           format,
		steadyFromSecond: GetRampUpSeconds(length), steadyUntilSecond: int(length.Round(time.Second).Seconds()),
		valuePosted: make([]money.Total, ledgerCount), valueCleared: make([]money.Total, ledgerCount),
		outcomes:    map[string]int64{"SETTLED": 0, "REFUSED": 0, "REFUNDED": 0},
		claimedAtMS: map[uint32]int64{},
		refusals:    map[string]int64{}, rejections: map[string]int64{},
		latency: newDistribution(), steadyLatency: newDistribution(), secondLatency: newDistribution(),
		refusalLatency: newDistribution(), lateness: newDistribution(),
		findingLatency: newDistribution(), settlingLatency: newDistribution(),
		eventLag: newDistribution(), fundedLatency: newDistribution(), postingLatency: newDistribution(),
	}
}

// startClock makes the present moment at_ms = 0.
func (r *recorder) startClock() time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.startTime, r.series = time.Now(), []Second{{}}
	r.startMS.Store(r.startTime.UnixMilli())
	return r.startTime
}

// updateSecond runs update under the lock with the present second, unless the run has not started.
func (r *recorder) updateSecond(update func(second *Second, nowMS int64)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.startTime.IsZero() {
		return
	}
	nowMS := time.Since(r.startTime).Milliseconds()
	update(r.extendSeriesLocked(nowMS), nowMS)
}

// extendSeriesLocked returns the second of atMS.
func (r *recorder) extendSeriesLocked(atMS int64) *Second {
	for len(r.series) <= int(atMS/1000) {
		r.series[len(r.series)-1].Latency.raiseTo(r.secondLatency.summarizeLatency())
		r.secondLatency.histogram.Reset()
		r.secondLatency.maxMS = 0
		r.series = append(r.series, Second{Second: len(r.series)})
	}
	return &r.series[atMS/1000]
}

// recordCounts counts a batch of events whose time, on this process's clock, is timeMS.
func (r *recorder) recordCounts(ledger uint32, timeMS int64, added audit.Counts) {
	r.updateSecond(func(second *Second, nowMS int64) {
		lagMS := r.startMS.Load() + nowMS - timeMS
		r.eventLag.addDuration(lagMS)
		second.EventLagMS = max(second.EventLagMS, lagMS)
		r.addCountsLocked(second, nowMS, ledger, timeMS, added)
	})
}

// recordPastCounts is recordCounts after the traffic. It counts the batch in the second of timeMS.
func (r *recorder) recordPastCounts(ledger uint32, timeMS int64, added audit.Counts) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if atMS := timeMS - r.startMS.Load(); atMS >= 0 {
		r.addCountsLocked(r.extendSeriesLocked(atMS), atMS, ledger, timeMS, added)
	}
}

func (r *recorder) addCountsLocked(second *Second, atMS int64, ledger uint32, timeMS int64, added audit.Counts) {
	if added.ClaimedLegs > 0 {
		second.SettlementGapMS = max(second.SettlementGapMS, timeMS-cmp.Or(r.claimedAtMS[ledger], timeMS))
		r.claimedAtMS[ledger] = timeMS
	}
	second.ObligationsPosted += added.PostedObligations
	second.ObligationsDischarged += added.DischargedObligations
	if int(ledger) <= len(r.valuePosted) { // The day has no row for a ledger that is added during it.
		r.valuePosted[ledger-1].Add(added.ValuePosted)
		r.valueCleared[ledger-1].Add(added.ValueCleared)
	}
	if added.PostedObligations+added.ClaimedLegs > 0 {
		r.activeUntilMS = max(r.activeUntilMS, atMS)
	}
}

// outcomeSample is what the recorder needs of one outcome.
type outcomeSample struct {
	status          pb.CycleStatus
	reason          pb.RefusalReason
	supersededCount int
	// scheduledMS is the at_ms at which the cycle became possible, and submittedAtMS a Unix time.
	scheduledMS, submittedAtMS int64
	receivedAt                 time.Time
}

// recordOutcomes counts each sample in the second of its receipt.
func (r *recorder) recordOutcomes(samples ...outcomeSample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, sample := range samples {
		if !r.startTime.IsZero() && !sample.receivedAt.Before(r.startTime) {
			r.addOutcomeLocked(sample, sample.receivedAt.Sub(r.startTime).Milliseconds())
		}
	}
}

func (r *recorder) addOutcomeLocked(sample outcomeSample, atMS int64) {
	second, latencyMS := r.extendSeriesLocked(atMS), atMS-sample.scheduledMS
	r.outcomes[formatStatus(sample.status)]++
	r.supersededCount += int64(sample.supersededCount)
	switch sample.status {
	case pb.CycleStatus_CYCLE_STATUS_SETTLED:
		second.CyclesSettled++
		r.activeUntilMS = max(r.activeUntilMS, atMS)
		r.latency.addDuration(latencyMS)
		r.secondLatency.addDuration(latencyMS)
		// An outcome that a gateway derived from the ledgers has no time of submission.
		if sample.submittedAtMS != 0 {
			submittedMS := sample.submittedAtMS - r.startMS.Load()
			r.findingLatency.addDuration(submittedMS - sample.scheduledMS)
			r.settlingLatency.addDuration(atMS - submittedMS)
		}
		// Selecting by scheduled time keeps the cycles that finish after the steady state.
		if sample.scheduledMS >= int64(r.steadyFromSecond)*1000 &&
			sample.scheduledMS < int64(r.steadyUntilSecond)*1000 {
			r.steadyLatency.addDuration(latencyMS)
		}
	case pb.CycleStatus_CYCLE_STATUS_REFUSED:
		second.CyclesRefused++
		r.refusals[cmp.Or(formatReason(sample.reason), "DERIVED")]++
		r.refusalLatency.addDuration(latencyMS)
	case pb.CycleStatus_CYCLE_STATUS_REFUNDED:
		second.CyclesRefunded++
	}
}

func (r *recorder) recordFundedLatency(latencyMS int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.startTime.IsZero() {
		r.fundedLatency.addDuration(latencyMS)
	}
}

// recordLateness notes that the rows due from scheduledMS on are being sent now.
func (r *recorder) recordLateness(scheduledMS int64) {
	r.updateSecond(func(second *Second, nowMS int64) {
		r.lateness.addDuration(nowMS - scheduledMS)
		second.SendLatenessMS = max(second.SendLatenessMS, nowMS-scheduledMS)
	})
}

// recordPostingResult notes that a posting that was due at scheduledMS has its result now.
func (r *recorder) recordPostingResult(ledger uint32, scheduledMS int64) {
	r.updateSecond(func(second *Second, nowMS int64) {
		r.postingLatency.addDuration(nowMS - scheduledMS)
		if nowMS-scheduledMS > second.PostingLatencyMS {
			second.PostingLatencyMS, second.SlowestLedger = nowMS-scheduledMS, ledger
		}
	})
}

func (r *recorder) recordRejection(code pb.ErrorCode) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.rejections[strings.TrimPrefix(code.String(), "ERROR_CODE_")]++
}

// recordRejectedSubmission counts an error, and times it as a refusal.
func (r *recorder) recordRejectedSubmission(code pb.ErrorCode, latencyMS int64) {
	r.recordRejection(code)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.refusalLatency.addDuration(latencyMS)
}

func (r *recorder) getRejections() map[string]int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.rejections)
}

// getSecond returns a second that has ended.
func (r *recorder) getSecond(index int) (ended Second) {
	r.updateSecond(func(*Second, int64) { ended = r.series[index] })
	return ended
}

func formatStatus(status pb.CycleStatus) string {
	if status == pb.CycleStatus_CYCLE_STATUS_SETTLED {
		// String takes longer than the rest of recording an outcome.
		return "SETTLED"
	}
	return strings.TrimPrefix(status.String(), "CYCLE_STATUS_")
}

func formatReason(reason pb.RefusalReason) string {
	if reason == pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED {
		return ""
	}
	return strings.TrimPrefix(reason.String(), "REFUSAL_REASON_")
}
