package history

import (
	"slices"
	"sync"
)

// worker is one unit of background work: a flush, a block of records, a writeback, a removal or a series of merges.
type worker struct {
	done chan struct{}
	// scheduled is the work that a scheduler has yet to start.
	scheduled func()
}

func (w *worker) isDone() bool {
	if w == nil {
		return true
	}
	select {
	case <-w.done:
		return true
	default:
		return false
	}
}

func (w *worker) runScheduled() {
	if work := w.scheduled; work != nil {
		w.scheduled = nil
		work()
	}
}

// waitUntilDone runs the work itself if a scheduler has yet to.
func (w *worker) waitUntilDone() {
	if w != nil {
		w.runScheduled()
		<-w.done
	}
}

// workerGroup runs background work on goroutines or, if schedule is not nil, on the applying goroutine.
type workerGroup struct {
	schedule   func(work func())
	goroutines sync.WaitGroup
	scheduled  []*worker
}

func (g *workerGroup) startWork(work func()) *worker {
	started := &worker{done: make(chan struct{})}
	run := func() {
		defer close(started.done)
		work()
	}
	if g.schedule == nil {
		g.goroutines.Go(run)
		return started
	}
	started.scheduled = run
	g.scheduled = append(slices.DeleteFunc(g.scheduled, (*worker).isDone), started)
	g.schedule(started.runScheduled)
	return started
}

// waitUntilIdle also waits for the work that other work starts.
func (g *workerGroup) waitUntilIdle() {
	g.goroutines.Wait()
	for len(g.scheduled) > 0 {
		next := g.scheduled[0]
		g.scheduled = g.scheduled[1:]
		next.waitUntilDone()
	}
}
