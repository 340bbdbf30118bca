package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/settlement/swap"
)

// scheduleSiteCuts cuts one link at a time, for a moment or for longer than an exclusion takes. The next cut may follow
// at once, and be of the same link or another. The last one lasts until the caller ends it.
func (w *world) scheduleSiteCuts() (end func()) {
	endCut := func() {}
	for startAt := w.drawDuration(time.Second, 4*time.Second); ; {
		w.scheduleEvent(startAt, func() {
			source := w.random.IntN(siteCount)
			endCut = w.cutSiteLink(source, (source+1+w.random.IntN(siteCount-1))%siteCount, w.drawPercent(30))
		})
		endAt := startAt + w.drawDuration(100*time.Millisecond, 8*time.Second)
		if endAt >= loadDuration-4*time.Second {
			return func() { endCut() }
		}
		w.scheduleEvent(endAt, func() { endCut() })
		startAt = endAt + drawElement(w, []time.Duration{time.Millisecond, 300 * time.Millisecond, 2 * time.Second})
	}
}

// runWithSiteCuts requires that every write, escrow and cycle finishes while the last cut lasts.
func (w *world) runWithSiteCuts(hasRelays bool) {
	w.drawConfiguration()
	w.network.hasNoRelays = !hasRelays
	w.startCluster()
	w.workload = startWorkload(w)
	endCuts := w.scheduleSiteCuts()
	w.runFor(faultDuration)
	w.isDraining = true
	finalTimeout := w.settings.FirstTimeout + time.Duration(swap.MaxHops)*w.settings.MaxStagger
	w.runUntilDone(finalTimeout+time.Duration(swap.ReleaseBoundMS)*time.Millisecond, w.findOpenWork)
	endCuts()
	w.runUntilDone(recoveryTimeout, w.findUnreadyMember)
	w.finishAudit()
}

func TestWorkFinishesWhileALinkBetweenSitesIsCut(t *testing.T) {
	if testing.Short() {
		t.Skip("runs many seeds")
	}
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/3, 1); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			if _, err := runScript(seed, nil, func(w *world) { w.runWithSiteCuts(true) }); err != nil {
				t.Error(err)
			}
		})
	}
}

// This is the control of the test above.
func TestWorkStallsOnACutLinkWithoutRelays(t *testing.T) {
	if testing.Short() {
		t.Skip("runs several seeds")
	}
	t.Parallel()
	const seedCount = 10
	for seed := range uint64(seedCount) {
		_, err := runScript(seed+1, nil, func(w *world) { w.runWithSiteCuts(false) })
		if violation, isViolation := errors.AsType[*Violation](err); isViolation && violation.Rule == "liveness" {
			return
		}
	}
	t.Errorf("%d seeds passed without relays, expected a violation of liveness", seedCount)
}
