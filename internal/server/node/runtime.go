package node

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/base/heap"
	"github.com/cervane/cervane/internal/base/threads"
	"github.com/cervane/cervane/internal/base/wait"
)

// tuningInterval bounds the delay with which a node adds threads for a rising load.
const tuningInterval = wait.SharedPeriod

// minCollapsingCores is the load from which huge pages soon save more CPU time than their restoration takes.
const minCollapsingCores = 0.5

var requestHugePagesOnce = sync.OnceFunc(heap.RequestHugePages)

// startRuntimeTuning adapts the thread count and the collector to the load. It
// must run before the heap grows.
func (e *Environment) startRuntimeTuning() {
	if !e.options.EnablePprof {
		// Sampling allocations for a profile that nothing can read takes 0.9% of a busy cluster's CPU time.
		runtime.MemProfileRate = 0
	}
	// This allocates gigabytes of address space, which the pacer must not take for load.
	requestHugePagesOnce()
	e.threadScaler = threads.NewScaler(e.file.MaxProcs)
	pacer, collapseDue := heap.NewPacer(), make(chan struct{}, 1)
	if collapser := heap.NewCollapser(); collapser != nil {
		e.Go("restore huge pages", func(ctx context.Context) error {
			e.runCollapser(ctx, collapser, collapseDue)
			return nil
		})
	}
	e.Go("tune the runtime", func(ctx context.Context) error {
		for {
			// A sample that follows a late one at once would overstate the rates.
			dueAt := wait.GetNextMultiple(time.Now().Add(tuningInterval/4), tuningInterval)
			if !wait.SleepUnlessDone(ctx, time.Until(dueAt)) {
				return nil
			}
			if e.threadScaler.Adjust(dueAt) >= minCollapsingCores {
				wait.NotifyWaiter(collapseDue)
			}
			pacer.Adjust()
		}
	})
}

// runCollapser has a goroutine of its own, because the kernel may first have to compact memory.
func (e *Environment) runCollapser(ctx context.Context, collapser *heap.Collapser, due <-chan struct{}) {
	for {
		select {
		case <-due:
			if err := collapser.CollapseNextRanges(); err != nil {
				e.Logger.Debug("cannot restore huge pages", "error", err)
				return
			}
		case <-ctx.Done():
			return
		}
	}
}
