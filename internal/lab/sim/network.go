package sim

import (
	"slices"
	"time"
)

// linkFault degrades the messages from each process of sources to each process
// of destinations.
type linkFault struct {
	sources, destinations []*process
	lossPercent           int
	// Each message is delayed by a duration drawn from this range.
	minDelay, maxDelay time.Duration
}

// network loses, duplicates, delays and reorders messages. It is harsher than
// the gRPC streams that it stands for, which keep their order.
type network struct {
	maxLatency         time.Duration
	lossPercent        int
	duplicationPercent int
	faults             []*linkFault
	// siteCut is the only fault that clients avoid through a relay, unless hasNoRelays. It may be nil.
	siteCut     *siteCut
	hasNoRelays bool
}

// sendMessage runs receive at destination, possibly in a later incarnation.
func (w *world) sendMessage(source, destination *process, receive func()) {
	copyCount := 1
	if w.drawPercent(w.network.duplicationPercent) {
		copyCount++
	}
	for range copyCount {
		isLost := w.drawPercent(w.network.lossPercent)
		delay := w.drawLatency(50*time.Microsecond, w.network.maxLatency)
		for _, fault := range w.network.faults {
			if slices.Contains(fault.sources, source) && slices.Contains(fault.destinations, destination) {
				isLost = isLost || w.drawPercent(fault.lossPercent)
				delay += w.drawDuration(fault.minDelay, fault.maxDelay)
			}
		}
		if !isLost {
			w.scheduleEvent(delay, func() { destination.deliverAction(receive) })
		}
	}
}

// addLinkFault returns the function that removes fault.
func (w *world) addLinkFault(fault *linkFault) (remove func()) {
	w.network.faults = append(w.network.faults, fault)
	return func() {
		w.network.faults = slices.DeleteFunc(w.network.faults, func(other *linkFault) bool { return other == fault })
	}
}

// listOthers returns every process that is not in excluded.
func (w *world) listOthers(excluded []*process) []*process {
	return slices.DeleteFunc(slices.Clone(w.processes), func(other *process) bool {
		return slices.Contains(excluded, other)
	})
}
