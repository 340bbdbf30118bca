package driver

import (
	"fmt"
	"time"

	"github.com/cervane/cervane/internal/settlement/coordinator"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	statusIntervalMS = 250
	// slowStatusIntervalMS applies while the notice stream shows that the ledger
	// commits. It is no multiple of the watchers' period, so it samples every phase of their lag.
	slowStatusIntervalMS = 850
	// statusTimeoutMS is the time after which an unanswered status query is followed by another.
	statusTimeoutMS = 1_000
	// unavailableAfterMS is the silence, beyond the commit delay, after which a
	// ledger's cycles are refused. An election and the client's failover take less.
	unavailableAfterMS = 3_000
	// quorumLossSilenceMS is the silence that confirms a reported loss of quorum.
	// It exceeds the time that a connection takes to find a restarted member.
	quorumLossSilenceMS = 500
	// maxSilenceStepMS bounds the silence that one tick adds. A longer interval
	// means that this process was paused, which says nothing about the ledger.
	maxSilenceStepMS = 250

	// clockWindowMS is the age at which a clock reading starts to be forgotten.
	clockWindowMS = 1_500
	// Measurements are logged in steps, so that jitter causes no log entries.
	lagStepMS       = 500
	lagHysteresisMS = 1_000
)

// UnavailableAfter is the silence, beyond its commit delay, after which a shard reports a ledger as unavailable.
const UnavailableAfter = unavailableAfterMS * time.Millisecond

// clockEstimate tracks a remote clock relative to the Driver's. A reading is
// stale by an unknown delay, so the greatest recent offset is the most accurate.
type clockEstimate struct {
	offsetMS int64
	// windowOffsetMS is the greatest offset of the window that ends at windowEndMS.
	windowOffsetMS, windowEndMS int64
	isMeasured                  bool
}

func (e *clockEstimate) observeTime(timeMS, nowMS int64) {
	sampleMS := timeMS - nowMS
	switch {
	case timeMS == 0:
		// The group has not yet applied an entry with a time.
		return
	case !e.isMeasured:
		*e = clockEstimate{offsetMS: sampleMS, windowOffsetMS: sampleMS, windowEndMS: nowMS + clockWindowMS,
			isMeasured: true}
	case nowMS >= e.windowEndMS:
		e.offsetMS, e.windowOffsetMS, e.windowEndMS = e.windowOffsetMS, sampleMS, nowMS+clockWindowMS
	}
	e.offsetMS, e.windowOffsetMS = max(e.offsetMS, sampleMS), max(e.windowOffsetMS, sampleMS)
}

func (e *clockEstimate) estimateTimeMS(nowMS int64) int64 {
	return nowMS + e.offsetMS
}

// health is what the Driver has measured about one ledger.
type health struct {
	clock clockEstimate
	// firstTimeMS is the first reading of clock.
	firstTimeMS   int64
	silenceMS     int64
	isUnavailable bool
	// lagsMS is indexed by source ledger - 1.
	lagsMS                 []int64
	lastPollMS, nextPollMS int64
	// streamTimeMS is the greatest ledger time on the notice stream.
	streamTimeMS int64
	// isPollAnswered is true from the answer to a status query until the next query.
	isPollAnswered bool
}

// newHealth continues from the condition that an earlier leader logged, if any.
func newHealth(ledgerCount int, condition *pb.LedgerCondition, shardTimeMS, nowMS int64) health {
	inherited := health{
		clock:         clockEstimate{offsetMS: shardTimeMS + condition.GetClockOffsetMs() - nowMS},
		isUnavailable: condition.GetUnavailable(),
		lagsMS:        make([]int64, ledgerCount),
		nextPollMS:    nowMS,
	}
	copy(inherited.lagsMS, condition.GetWatcherLagMs())
	return inherited
}

// observeTime records an answer that only a ledger with a quorum can give.
func (h *health) observeTime(timeMS, nowMS int64) {
	if !h.clock.isMeasured {
		h.firstTimeMS = timeMS
	}
	h.clock.observeTime(timeMS, nowMS)
	h.silenceMS, h.isUnavailable = 0, false
}

func (h *health) addSilence(elapsedMS, commitDelayMS int64) {
	h.silenceMS += min(elapsedMS, maxSilenceStepMS)
	h.isUnavailable = h.isUnavailable || h.silenceMS >= unavailableAfterMS+commitDelayMS
}

// HandleQuorumLoss records that most members of ledger refuse
// connections. No election can succeed then, so its cycles are refused sooner.
func (d *Driver) HandleQuorumLoss(ledger uint32) {
	h := &d.links[ledger].health
	h.isUnavailable = h.isUnavailable || h.silenceMS >= quorumLossSilenceMS
}

// HandleStreamTime takes the ledger time of a record or heartbeat on a ledger's
// notice stream. The time advances only with a quorum, so it replaces most status
// queries, as long as the remaining ones are answered.
func (d *Driver) HandleStreamTime(ledger uint32, timeMS, nowMS int64) {
	h := &d.links[ledger].health
	hasAdvanced := h.streamTimeMS != 0 && timeMS > h.streamTimeMS
	h.streamTimeMS = max(h.streamTimeMS, timeMS)
	if hasAdvanced && h.isPollAnswered {
		h.observeTime(timeMS, nowMS)
		h.nextPollMS = min(nowMS+statusIntervalMS, h.lastPollMS+slowStatusIntervalMS)
	}
}

// startPoll reports whether a status query is due, and assumes that it is sent.
func (h *health) startPoll(nowMS int64) bool {
	if nowMS < h.nextPollMS {
		return false
	}
	h.lastPollMS, h.nextPollMS, h.isPollAnswered = nowMS, nowMS+statusTimeoutMS, false
	return true
}

// handleStatus measures a ledger's clock and the lag of its watcher.
func (d *Driver) handleStatus(target *link, response []byte) error {
	measured := &target.health
	measured.nextPollMS = measured.lastPollMS + statusIntervalMS
	if response == nil {
		return nil
	}
	result, err := decodeQueryResult(response)
	if err != nil {
		return fmt.Errorf("status of ledger=%d: %w", target.ledger, err)
	}
	measured.observeTime(result.TimeMs, d.nowMS)
	measured.isPollAnswered, target.version = true, uint8(result.Version)
	for index, source := range d.configuredLinks {
		if source == target || !source.health.clock.isMeasured {
			continue
		}
		// A watcher that has never relayed has lagged for at least as long as it has been observed.
		watermarkMS := result.Status.GetWatermarksMs()[source.ledger]
		if watermarkMS == 0 {
			watermarkMS = source.health.firstTimeMS
		}
		measured.lagsMS[index] = max(source.health.clock.estimateTimeMS(d.nowMS)-watermarkMS, 0)
	}
	return nil
}

// measureAdmission returns the conditions to log. Each value stays as it was
// last proposed until the measurement leaves its tolerance.
func (d *Driver) measureAdmission() *pb.AdmissionConditions {
	admission := &pb.AdmissionConditions{
		Ledgers: make([]*pb.LedgerCondition, len(d.configuredLinks)), CongestionLimit: d.measureCongestionLimit(),
	}
	for index, target := range d.configuredLinks {
		previous := coordinator.GetCondition(d.admission, target.ledger)
		condition := &pb.LedgerCondition{
			Unavailable:   target.health.isUnavailable,
			ClockOffsetMs: previous.GetClockOffsetMs(),
			WatcherLagMs:  make([]int64, len(d.configuredLinks)),
		}
		offsetMS := target.health.clock.offsetMS - d.shardClock.offsetMS
		errorMS := max(offsetMS-condition.ClockOffsetMs, condition.ClockOffsetMs-offsetMS)
		if target.health.clock.isMeasured && d.shardClock.isMeasured && errorMS > coordinator.OffsetToleranceMS {
			condition.ClockOffsetMs = offsetMS
		}
		copy(condition.WatcherLagMs, previous.GetWatcherLagMs())
		for sourceIndex, lagMS := range target.health.lagsMS {
			// No new cycle uses an unavailable source, so its ever growing lag is not logged.
			loggedMS := &condition.WatcherLagMs[sourceIndex]
			if !d.configuredLinks[sourceIndex].health.isUnavailable &&
				(lagMS > *loggedMS || lagMS < *loggedMS-lagStepMS-lagHysteresisMS) {
				*loggedMS = (lagMS + lagStepMS - 1) / lagStepMS * lagStepMS
			}
		}
		admission.Ledgers[index] = condition
	}
	return admission
}
