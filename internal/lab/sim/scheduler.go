package sim

import (
	"container/heap"
	"fmt"
	"time"
)

// maxEventCount is far above what a run needs. It turns a message storm into a
// failure of its seed, instead of a test that exhausts the memory.
const maxEventCount = 5_000_000

type event struct {
	at time.Duration
	// sequence orders the events of one instant by their creation.
	sequence uint64
	run      func()
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].sequence < h[j].sequence
}
func (h *eventHeap) Push(value any) { *h = append(*h, value.(*event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// scheduler owns simulated time. Everything runs in its events, on one goroutine.
type scheduler struct {
	now        time.Duration
	events     eventHeap
	eventCount uint64
}

func (s *scheduler) scheduleEvent(delay time.Duration, run func()) {
	s.eventCount++
	if s.eventCount > maxEventCount {
		panic(&Violation{
			Rule: "liveness", Time: s.now, Message: fmt.Sprintf("the run has over %d events", maxEventCount),
		})
	}
	heap.Push(&s.events, &event{at: s.now + max(delay, 0), sequence: s.eventCount, run: run})
}

func (s *scheduler) runFor(duration time.Duration) {
	end := s.now + duration
	for len(s.events) > 0 && s.events[0].at <= end {
		next := heap.Pop(&s.events).(*event)
		s.now = next.at
		next.run()
	}
	s.now = end
}

// process is a unit of failure: it crashes, pauses and is partitioned as a whole.
type process struct {
	world *world
	name  string
	// index identifies the process in the network's tables.
	index int
	isUp  bool
	// incarnation changes with each crash, which voids the process's timers.
	incarnation int
	pauseCount  int
	// deferred holds what fell due during a pause.
	deferred []func()
}

func (w *world) newProcess(name string) *process {
	created := &process{world: w, name: name, index: len(w.processes), isUp: true}
	w.processes = append(w.processes, created)
	return created
}

// deliverAction runs action in whichever incarnation is up.
func (p *process) deliverAction(action func()) {
	switch {
	case !p.isUp:
	case p.pauseCount > 0:
		p.deferred = append(p.deferred, action)
	default:
		action()
	}
}

// runAfter runs action after delay, unless the process crashes first.
func (p *process) runAfter(delay time.Duration, action func()) {
	incarnation := p.incarnation
	p.world.scheduleEvent(delay, func() {
		if p.incarnation == incarnation {
			p.deliverAction(action)
		}
	})
}

// runEvery repeats action until it returns false or the process crashes.
func (p *process) runEvery(interval time.Duration, action func() bool) {
	p.runAfter(interval, func() {
		if action() {
			p.runEvery(interval, action)
		}
	})
}

func (p *process) crashIncarnation() {
	p.isUp, p.deferred = false, nil
	p.incarnation++
}

// endPause ends one pause. Timers and sockets then compete in any order.
func (p *process) endPause() {
	p.pauseCount--
	if p.pauseCount > 0 {
		return
	}
	for _, action := range p.deferred {
		p.runAfter(p.world.drawDuration(0, time.Millisecond), action)
	}
	p.deferred = nil
}
