package node

import (
	"context"
	"runtime"
	"time"

	"github.com/cervane/cervane/internal/base/heap"
	"github.com/cervane/cervane/internal/base/threads"
	"github.com/cervane/cervane/internal/base/wait"
)

// tuningInterval bounds the delay with which a node adds threads for a rising load.
const tuningInterval = 250 * time.Millisecond

// startRuntimeTuning adapts the thread count and the collector to the load. It
// must run before the heap grows.
func (e *Environment) startRuntimeTuning() {
	if !e.options.EnablePprof {
		// Sampling allocations for a profile that nothing can read takes 0.9% of a busy cluster's CPU time.
		runtime.MemProfileRate = 0
	}
	// This allocates gigabytes of address space, which the pacer must not take for load.
	heap.RequestHugePages()
	e.threadScaler = threads.NewScaler(e.file.MaxProcs)
	pacer := heap.NewPacer()
	e.Go("tune the runtime", func(ctx context.Context) error {
		for {
			dueAt := time.Now().Add(tuningInterval)
			if !wait.SleepUnlessDone(ctx, tuningInterval) {
				return nil
			}
			e.threadScaler.Adjust(dueAt)
			pacer.Adjust()
		}
	})
}
