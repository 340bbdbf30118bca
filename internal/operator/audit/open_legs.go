package audit

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// openLeg is a reserved or locked leg.
type openLeg struct {
	// digest covers the leg and its terms, which no transition may change.
	digest fingerprint
	state  pb.LegState
	// bufferNumber, from 1, selects the leg's latest event.
	bufferNumber int32
}

// openLegTable keeps a copy of each open leg's latest event, which is decoded again only if the leg outlasts the audit.
type openLegTable struct {
	table[openLeg]
	buffers           [][]byte
	freeBufferNumbers []int32
}

func (t *openLegTable) storeLeg(event *legEvent) {
	open, isNew := t.findOrAddValue(event.key)
	if last := len(t.freeBufferNumbers) - 1; isNew && last >= 0 {
		open.bufferNumber, t.freeBufferNumbers = t.freeBufferNumbers[last], t.freeBufferNumbers[:last]
	} else if isNew {
		t.buffers = append(t.buffers, nil)
		open.bufferNumber = int32(len(t.buffers))
	}
	open.digest, open.state = event.digest, event.Status.State
	buffer := &t.buffers[open.bufferNumber-1]
	*buffer = append((*buffer)[:0], event.encoded...)
}

// prefetchFreeBuffers loads the buffers that the next count new legs will overwrite.
func (t *openLegTable) prefetchFreeBuffers(count int) {
	const cacheLineBytes = 64
	var sum byte
	for _, number := range t.freeBufferNumbers[max(len(t.freeBufferNumbers)-count, 0):] {
		buffer := t.buffers[number-1]
		for offset := 0; offset < len(buffer); offset += cacheLineBytes {
			sum += buffer[offset]
		}
	}
	t.prefetchSum = fingerprint(sum)
}

// removeLeg takes the value of key, which is zero if it is absent.
func (t *openLegTable) removeLeg(key fingerprint, open openLeg) {
	if open.bufferNumber != 0 {
		t.freeBufferNumbers = append(t.freeBufferNumbers, open.bufferNumber)
		t.removeKey(key)
	}
}

// decodeLegs returns the latest events in the order of their hashlocks and leg indexes.
func (t *openLegTable) decodeLegs() (events []*legEvent) {
	for _, open := range t.iterateEntries() {
		event := &legEvent{}
		_ = event.decodeEvent(t.buffers[open.bufferNumber-1]) // It was decoded before it was stored.
		events = append(events, event)
	}
	slices.SortFunc(events, func(a, b *legEvent) int {
		return cmp.Or(bytes.Compare(a.Terms.Hashlock, b.Terms.Hashlock),
			cmp.Compare(a.Status.LegIndex, b.Status.LegIndex))
	})
	return events
}
