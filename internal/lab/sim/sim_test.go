package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/test/longtest"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestSeeds and TestArchiveSeeds")
	seedCount = flag.Uint64("seed-count", defaultSeedCount,
		"the number of seeds of each; 1 also prints the run's trace")
)

const defaultSeedCount = 60

// requiredStatistics are events that the default seeds must reach. Without them
// a change could leave the simulation passing and checking nothing.
var requiredStatistics = []string{
	"background writes",
	"outcome: SETTLED", "outcome: REFUSED", "outcome: REFUNDED", "derived outcomes", "finder submissions",
	"queued reservations", "rejected reveals", "LEG_STATE_CLAIMED by RELEASE_CAUSE_RELAY",
	"LEG_STATE_REFUNDED by RELEASE_CAUSE_TIMEOUT", "snapshots installed", "fault: wipe", "fault: rollback",
	"gateway markers", "outcomes past the horizon", "fault: coordinators down past the retention",
	"shards added", "disks repaired while a member is down", "fault: moving partition",
	"fault: stream reset", "fault: cut link",
	"fences lifted while a member is down", "outcomes past the ID horizon",
	"parallel reveals", "parallel reveals that expired", "hints confirmed",
}

var requiredArchiveStatistics = []string{
	"fault: group destroyed", "fault: archive wiped", "fault: archive paused", "archive: members rebuilt from a snapshot",
	"archive: snapshots saved", "archive: chains replaced", "archive: checks of an attached group", "outcome: SETTLED",
}

func TestSeeds(t *testing.T) { runSeeds(t, Run, requiredStatistics) }

// After a serial reveal, most claims depend on a follow-up or a watcher, which a parallel reveal overtakes.
func TestSeedsWithASerialReveal(t *testing.T) {
	longtest.SkipIfShort(t)
	runScriptSeeds(t, func(w *world) {
		w.isRevealSerial = true
		w.runRandomFaults()
	}, "outcome: SETTLED", "outcome: REFUNDED", "rejected reveals")
}

// A former voting record needs a power loss and then a rollback of the same member, which TestSeeds rarely draws.
func TestSeedsWithAFormerVotingRecord(t *testing.T) {
	longtest.SkipIfShort(t)
	runScriptSeeds(t, func(w *world) {
		// Half of the seeds suffice.
		if w.drawPercent(50) {
			return
		}
		w.scheduleEvent(0, func() {
			for _, g := range w.groups {
				targets := []*member{drawElement(w, g.members)}
				killAt := w.drawDuration(time.Second, loadDuration/2)
				for index, damagesDisk := range []bool{false, true} {
					w.scheduleEvent(killAt+time.Duration(index)*3*time.Second, func() {
						if !damagesDisk {
							targets[0].oldDisk = cloneDisk(targets[0].disk, 0)
						}
						w.injectFault(func() func() { return w.killMembers(targets, damagesDisk) }, 50*time.Millisecond)
					})
				}
			}
		})
		w.runRandomFaults()
	}, "fault: former voting record")
}

func TestArchiveSeeds(t *testing.T) { runSeeds(t, RunWithArchive, requiredArchiveStatistics) }

func runSeeds(t *testing.T, run func(uint64, io.Writer) (Result, error), requiredNames []string) {
	t.Helper()
	var trace io.Writer
	if *seedCount == 1 {
		trace = t.Output()
	}
	var mutex sync.Mutex
	totals := map[string]int{}
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		runs.Go(func() error {
			result, err := run(seed, trace)
			if err != nil {
				t.Errorf("seed %d: %v\n"+
					"repeat with: go test ./internal/lab/sim -run %s -first-seed %d -seed-count 1", seed, err, t.Name(), seed)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range result.Statistics {
				totals[name] += count
			}
			return nil
		})
	}
	_ = runs.Wait()
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%10d %s", totals[name], name)
	}
	for _, name := range requiredNames {
		if totals[name] == 0 && *seedCount >= defaultSeedCount {
			t.Errorf("no run reached %q", name)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	longtest.SkipIfShort(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			for _, run := range []func(uint64, io.Writer) (Result, error){Run, RunWithArchive} {
				first, _ := run(seed, nil)
				second, _ := run(seed, nil)
				if first.Digest != second.Digest || !maps.Equal(first.Statistics, second.Statistics) {
					t.Errorf("the second run gave %+v, expected %+v", second, first)
				}
			}
		})
	}
}
