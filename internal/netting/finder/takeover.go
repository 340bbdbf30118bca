package finder

import (
	"time"

	"github.com/cervane/cervane/internal/base/compact"
)

// A standby's netting window is longer by its lag, so that it still holds the postings that a lost finder has not
// netted. After a takeover the lag shrinks gradually. Those postings then start oldest first and a little faster than
// they arrived; all at once, the claims of the first would queue behind the locks of the last.
// See journal/decisions/finder-takeover.md.
const (
	maxLagMS = int64(LeaseDuration / time.Millisecond)
	// The lag shrinks by 1 ms in every lagRecoveryMS.
	lagRecoveryMS = 2
	// exitLagMS allows for the time from a holder's last step to the end of its connections.
	exitLagMS = 50
	// A takeover with a lag lasts recoveryMS. Sweeps stay enabled meanwhile, and no cover takes their job.
	recoveryMS = maxLagMS * lagRecoveryMS
	// Fewer than minPacedCount postings start at once.
	minPacedCount = 5_000
	// A takeover starts with sweeps if over 1/hubShareDivisor of the standby's searches are at hubs.
	hubShareDivisor = 4
)

type takeoverState struct {
	lagMS int64
	// The lag is up to date until updatedAtMS.
	updatedAtMS int64
	// isAtHubs enables sweeps until recoveredAtMS. By then their own estimates have samples.
	isAtHubs      bool
	recoveredAtMS int64
	exposure      inheritedExposure
}

// ShortenTakeover tells a finder that has just become active that its predecessor has exited sinceExit ago. Only the
// postings of that time need the lag.
func (f *Finder) ShortenTakeover(sinceExit time.Duration) {
	f.takeover.lagMS, f.takeover.updatedAtMS = min(f.takeover.lagMS, exitLagMS+sinceExit.Milliseconds()), f.nowMS
}

// updateLag lets the lag grow in a standby, and shrink in an active finder.
func (f *Finder) updateLag() {
	state := &f.takeover
	switch elapsedMS := f.nowMS - state.updatedAtMS; {
	case f.window.postings.GetCount() < minPacedCount:
		state.lagMS, state.updatedAtMS = 0, f.nowMS
	case f.isActive:
		state.lagMS, state.updatedAtMS = max(state.lagMS-elapsedMS/lagRecoveryMS, 0), f.nowMS-elapsedMS%lagRecoveryMS
	default:
		state.lagMS, state.updatedAtMS = min(state.lagMS+elapsedMS, maxLagMS), f.nowMS
	}
}

// enableSweepsAtTakeover spares the first steps the long searches that would otherwise show the need for sweeps.
func (f *Finder) enableSweepsAtTakeover() {
	searches, hubCount := &f.schedule.standby, 0
	if !f.isActive || f.takeover.lagMS == 0 || searches.GetLength() == 0 {
		return
	}
	for index := range searches.GetLength() {
		pair := searches.Get(index).Pair
		if pair.Creditor != compact.None && f.graph.GetDegree(pair) >= f.sweeps.hubDegree {
			hubCount++
		}
	}
	f.takeover.recoveredAtMS = f.nowMS + recoveryMS
	f.takeover.isAtHubs = hubShareDivisor*hubCount > searches.GetLength()
	f.sweeps.isEnabled = f.takeover.isAtHubs
}

func (f *Finder) isTakingOver() bool {
	return f.takeover.lagMS > 0 || f.nowMS < f.takeover.recoveredAtMS
}

// estimateWaitingCount returns the number of postings that would wait for the netting window without the lag.
func (f *Finder) estimateWaitingCount() int {
	count, windowMS := f.window.postings.GetCount(), max(f.config.NettingWindow.Milliseconds(), 1)
	return int(int64(count) * windowMS / (windowMS + f.getWindowLagMS()))
}
