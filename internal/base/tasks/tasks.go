// Package tasks runs short functions that depend on one another, on a few worker goroutines and on the goroutine that
// awaits them. It suits tasks of about 100 microseconds, for which a sleep costs more than the task: a node's timer
// slack delays a woken goroutine by up to a millisecond. So it takes no lock, and an idle goroutine polls briefly
// before it sleeps or exits. See journal/decisions/ledger-partitions.md.
package tasks

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/base/threads"
)

const (
	// maxPollDuration is the time for which an idle goroutine polls. It exceeds the duration of a usual task.
	maxPollDuration = 250 * time.Microsecond
	// pollsPerYield take about a microsecond, a few times as long as yielding and reading the clock.
	pollsPerYield = 4096
)

// Task is a function that runs once. A nil Task counts as done.
type Task struct {
	run          func()
	dependencies []*Task
	// next is the task that was added after this one.
	next              atomic.Pointer[Task]
	isClaimed, isDone atomic.Bool
}

// IsDone reports whether the task has returned. If so, the caller sees all of its effects.
func (t *Task) IsDone() bool { return t == nil || t.isDone.Load() }

// claim reports whether the task can start, and if so obliges the caller to run it.
func (t *Task) claim() bool {
	if t.isClaimed.Load() {
		return false
	}
	for _, dependency := range t.dependencies {
		if !dependency.IsDone() {
			return false
		}
	}
	return t.isClaimed.CompareAndSwap(false, true)
}

// claimPrerequisite claims t, or else a task that t depends on. It returns nil if none of them can start.
func (t *Task) claimPrerequisite() *Task {
	if t == nil || t.isClaimed.Load() {
		return nil
	}
	if t.claim() {
		return t
	}
	for _, dependency := range t.dependencies {
		if claimed := dependency.claimPrerequisite(); claimed != nil {
			return claimed
		}
	}
	return nil
}

// Pool starts the oldest task whose dependencies are done. One goroutine, its owner, calls its methods, and never
// depends on a worker to start a task. A pool retains all of its tasks, so it should last for a bounded job.
type Pool struct {
	maxWorkerCount int32
	workerCount    atomic.Int32
	// oldest starts the list of tasks, and those before it are done. Only the owner uses newest.
	oldest atomic.Pointer[Task]
	newest *Task
	// changeCount rises whenever a task is added or done.
	changeCount             atomic.Uint64
	isClosed, isOwnerAsleep atomic.Bool
	wakeUps                 chan struct{}
	// savedTime is the result of Close so far.
	savedTime atomic.Int64
}

// NewPool returns a pool with up to workerCount goroutines besides its owner. The owner calls Close.
func NewPool(workerCount int) *Pool {
	pool := &Pool{maxWorkerCount: int32(workerCount), newest: &Task{}, wakeUps: make(chan struct{}, 1)}
	pool.newest.isClaimed.Store(true)
	pool.newest.isDone.Store(true)
	pool.oldest.Store(pool.newest)
	return pool
}

// Add schedules run after dependencies, which it retains.
func (p *Pool) Add(run func(), dependencies ...*Task) *Task {
	added := &Task{run: run, dependencies: dependencies}
	p.newest.next.Store(added)
	p.newest = added
	oldest := p.oldest.Load()
	for oldest != added && oldest.IsDone() {
		oldest = oldest.next.Load()
	}
	p.oldest.Store(oldest)
	p.changeCount.Add(1)
	for p.workerCount.Load() < p.maxWorkerCount {
		p.workerCount.Add(1)
		go p.runWorker()
	}
	return added
}

// Await returns once task is done. Meanwhile it runs tasks, preferably those that task needs. The pool may be nil if
// task is.
func (p *Pool) Await(task *Task) {
	for !task.IsDone() {
		changeCount := p.changeCount.Load()
		claimed := task.claimPrerequisite()
		if claimed == nil && !task.IsDone() {
			claimed = p.claimOldest()
		}
		if claimed != nil {
			claimed.run()
			p.finishTask(claimed)
		} else if !task.IsDone() {
			start := time.Now()
			if !p.pollForChange(changeCount) {
				p.sleepUntilChange(changeCount)
			}
			p.savedTime.Add(-int64(time.Since(start)))
		}
	}
}

// Close returns once every task is done. The workers then exit. savedTime is the time for which they have run tasks,
// less that for which the owner has waited for them. It may be negative.
func (p *Pool) Close() (savedTime time.Duration) {
	for task := p.oldest.Load(); task != nil; task = task.next.Load() {
		p.Await(task)
	}
	p.isClosed.Store(true)
	p.changeCount.Add(1)
	return time.Duration(p.savedTime.Load())
}

func (p *Pool) claimOldest() *Task {
	task := p.oldest.Load()
	for task != nil && !task.claim() {
		task = task.next.Load()
	}
	return task
}

func (p *Pool) finishTask(task *Task) {
	task.isDone.Store(true)
	p.changeCount.Add(1)
	if p.isOwnerAsleep.Load() && p.isOwnerAsleep.CompareAndSwap(true, false) {
		p.wakeUps <- struct{}{}
		// The owner is now next on this thread, from which another would take it only after a sleep.
		runtime.Gosched()
	}
}

func (p *Pool) runWorker() {
	defer p.workerCount.Add(-1)
	for {
		changeCount := p.changeCount.Load()
		if claimed := p.claimOldest(); claimed != nil {
			start := time.Now()
			claimed.run()
			p.savedTime.Add(int64(time.Since(start)))
			p.finishTask(claimed)
		} else if p.isClosed.Load() || !p.pollForChange(changeCount) {
			return
		}
	}
}

// pollForChange reports whether p.changeCount has left changeCount within maxPollDuration.
func (p *Pool) pollForChange(changeCount uint64) bool {
	for start := time.Now(); time.Since(start) < maxPollDuration; threads.YieldCore() {
		for range pollsPerYield {
			if p.changeCount.Load() != changeCount {
				return true
			}
		}
	}
	return false
}

func (p *Pool) sleepUntilChange(changeCount uint64) {
	p.isOwnerAsleep.Store(true)
	// Whoever else clears isOwnerAsleep sends one wake-up.
	if p.changeCount.Load() == changeCount || !p.isOwnerAsleep.CompareAndSwap(true, false) {
		<-p.wakeUps
	}
}
