package driver

import (
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The Driver sends each ledger only what that answers in about a second, and its shard admits only what the ledgers can
// finish before the deadlines. See journal/decisions/admission-by-capacity.md.

const (
	// targetAnswerMS, plus the commit delay, is the time in which a ledger should answer all that it has been sent. A
	// longer backlog would make it look unavailable, and its commands would time out and be sent again.
	targetAnswerMS = 1_000
	// A window starts with baseWindowSize, and windowSizePerMS more for each millisecond of the commit delay.
	baseWindowSize, windowSizePerMS = 2_048, 32
	minWindowSize                   = 128
	// minBacklogMS is the time that a window needs to grow to a ledger's capacity, also across an election.
	minBacklogMS = 2_000
	// maxUncountedReveals revealed cycles are outside the congestion limit. They await only claims, and one ledger that
	// answers none would otherwise stop the cycles of all the others.
	maxUncountedReveals = 50_000
)

// commandWindow limits the unanswered commands of one taskQueue to what its ledger answers in time.
type commandWindow struct {
	// size is 0 until the first measurement.
	size int
	// answeredCount counts the tasks of every answered call.
	answeredCount int
}

func (l *link) getBaseWindowSize() int { return baseWindowSize + windowSizePerMS*int(l.commitDelayMS) }

func (l *link) getWindowSize(kind CallKind) int {
	if size := l.queues[kind].window.size; size != 0 {
		return size
	}
	return l.getBaseWindowSize()
}

// observeAnswer sizes the window by the rate of answers while call was unanswered. With little traffic that rate says
// nothing about the capacity, so only a late answer takes the window below its base.
func (l *link) observeAnswer(call *Call, nowMS int64) {
	window, targetMS, latencyMS := &l.queues[call.Kind].window, targetAnswerMS+l.commitDelayMS, max(nowMS-call.sentAtMS, 1)
	window.answeredCount += len(call.tasks)
	size := int(int64(window.answeredCount-call.earlierAnsweredCount) * targetMS / latencyMS)
	if latencyMS < targetMS/2 {
		size = max(size, min(2*l.getWindowSize(call.Kind), l.getBaseWindowSize()))
	} else if latencyMS < targetMS {
		size = max(size, min(l.getWindowSize(call.Kind), l.getBaseWindowSize()))
	}
	window.size = max(size, minWindowSize)
}

// observeFailure halves the window of a call that has timed out or was refused, down to the size of that call.
func (l *link) observeFailure(call *Call) {
	size := l.getWindowSize(call.Kind)
	l.queues[call.Kind].window.size = max(size/2, min(size, baseWindowSize))
}

// hasLateCall reports whether the ledger has left a command unanswered for drainTimeMS
// beyond its commit delay, or for most of the time after which the command is sent again.
func (l *link) hasLateCall(nowMS, drainTimeMS int64) bool {
	for _, call := range l.calls {
		if !call.isFinished && call.Kind != CallQuery {
			return nowMS-call.sentAtMS-l.commitDelayMS >= min(drainTimeMS, CallTimeoutMS*3/4)
		}
	}
	return false
}

// updateBacklog sets hasLongBacklog from when the waiting Reserves need over drainTimeMS until none is left.
func (l *link) updateBacklog(nowMS, drainTimeMS int64) {
	queue := &l.queues[CallNewWork]
	waitingCount := int64(len(queue.retried) + len(queue.deferred))
	if waitingCount == 0 || l.health.isUnavailable {
		l.backlogDeadline, l.hasLongBacklog = deadline{}, false
	} else if l.backlogDeadline.hasPassed(nowMS, minBacklogMS) &&
		waitingCount*(targetAnswerMS+l.commitDelayMS) > int64(l.getWindowSize(CallNewWork))*drainTimeMS {
		l.hasLongBacklog = true
	}
}

// observePhase precedes the replacement of c's record by one in phase.
func (d *Driver) observePhase(c *cycle, phase pb.CyclePhase) {
	if phase == coordinator.PhaseRevealed {
		d.revealedCount++
	}
	if c.sequence != 0 && c.record.Phase == coordinator.PhaseRevealed {
		if d.revealedCount--; phase == coordinator.PhaseRetired {
			d.meter.AddUntimed()
		}
	}
}

// measureCongestionLimit runs at each tick. It returns pb.AdmissionConditions.congestion_limit, which is 0 unless a
// reachable ledger is behind. Finders and gateways each keep to the drain time by themselves, so the limit covers twice
// that. It changes in steps, so that jitter causes no log entries.
func (d *Driver) measureCongestionLimit() uint64 {
	drainTimeMS, isCongested := d.config.GetDrainTime().Milliseconds(), false
	for _, target := range d.configuredLinks {
		target.updateBacklog(d.nowMS, drainTimeMS)
		isCongested = isCongested || target.hasLongBacklog || !target.health.isUnavailable && target.hasLateCall(d.nowMS, drainTimeMS)
	}
	drainableCount := uint64(swap.BaseInFlight + d.meter.MeasureDrainable(d.nowMS, 2*drainTimeMS))
	limit, logged := drainableCount+uint64(min(d.revealedCount, maxUncountedReveals)), d.admission.GetCongestionLimit()
	switch {
	case !isCongested:
		return 0
	case max(limit, logged)-min(limit, logged) > drainableCount/8:
		return limit
	}
	return logged
}
