package audit

import (
	"slices"
	"sync"
)

const (
	// eventsPerGroup takes a few hundred microseconds to check, which outweighs waking a goroutine.
	eventsPerGroup = 16 * chunkSize
	// groupCount bounds how far the decoding runs ahead of the checks. It covers a decoder that waits 5 ms for a core.
	groupCount = 16
	// minConcurrentEvents is the size from which a batch is decoded on other goroutines.
	minConcurrentEvents = 2 * eventsPerGroup
)

// decodedChunk holds at most chunkSize events, and the keys that their checks will look up.
type decodedChunk struct {
	events []decodedEvent
	keys   chunkKeys
	// prefetchSum keeps the compiler from removing the loads of prefetchEvents.
	prefetchSum int64
}

// prefetchEvents loads what another core has decoded. The misses overlap here, and would be serial in the checks.
func (c *decodedChunk) prefetchEvents() {
	var sum int64
	for index := range c.events {
		event := &c.events[index]
		switch leg := &event.leg; event.field {
		case fieldLeg:
			sum += leg.PayerBalance + leg.Credited + leg.terms.Amount + leg.terms.LeaseUntilMs + int64(leg.leg.Ledger) +
				int64(leg.status.State) + int64(leg.key) + int64(leg.digest)
			for _, ledger := range leg.terms.Ledgers {
				sum += int64(ledger)
			}
			for _, key := range leg.obligationKeys {
				sum += int64(key)
			}
			for _, allocation := range leg.leg.Allocations {
				sum += allocation.Amount
			}
			for _, progress := range leg.Obligations {
				sum += progress.Amount
			}
		case fieldObligation:
			sum += int64(event.obligationEvent.Action) + int64(event.obligation.Ledger) + event.obligation.Amount + event.obligation.DueAtMs
		}
	}
	c.prefetchSum = sum
}

func (c *decodedChunk) decodeEvents(encodedEvents [][]byte) {
	if cap(c.events) < len(encodedEvents) {
		c.events = make([]decodedEvent, min(2*len(encodedEvents), chunkSize))
	}
	c.events = c.events[:len(encodedEvents)]
	keys := &c.keys
	*keys = chunkKeys{keys.accounts[:0], keys.obligations[:0], keys.legs[:0], keys.writes[:0]}
	for index, encoded := range encodedEvents {
		c.events[index].err = c.events[index].decodeEvent(encoded, keys)
	}
}

// decodedGroup holds at most eventsPerGroup events. Its fields are valid after decoding.Wait.
type decodedGroup struct {
	chunks     [eventsPerGroup / chunkSize]decodedChunk
	chunkCount int
	decoding   sync.WaitGroup
}

// startDecoding decodes the group at groupIndex of events on another goroutine. Past their end, it does nothing.
func (g *decodedGroup) startDecoding(events [][]byte, groupIndex int) {
	start := groupIndex * eventsPerGroup
	if start >= len(events) {
		return
	}
	g.decoding.Go(func() {
		g.chunkCount = 0
		for encoded := range slices.Chunk(events[start:min(start+eventsPerGroup, len(events))], chunkSize) {
			g.chunks[g.chunkCount].decodeEvents(encoded)
			g.chunkCount++
		}
	})
}

// batchDecoder holds the memory that the batches of one ledger reuse.
type batchDecoder struct {
	groups [groupCount]decodedGroup
}

// visitChunks passes events to visit in order, on the caller's goroutine. A chunk is valid during that call.
func (d *batchDecoder) visitChunks(events [][]byte, visit func(*decodedChunk)) {
	if len(events) < minConcurrentEvents {
		chunk := &d.groups[0].chunks[0]
		for encoded := range slices.Chunk(events, chunkSize) {
			chunk.decodeEvents(encoded)
			visit(chunk)
		}
		return
	}
	for groupIndex := range groupCount {
		d.groups[groupIndex].startDecoding(events, groupIndex)
	}
	for groupIndex := 0; groupIndex*eventsPerGroup < len(events); groupIndex++ {
		group := &d.groups[groupIndex%groupCount]
		group.decoding.Wait()
		for index := range group.chunkCount {
			group.chunks[index].prefetchEvents()
			visit(&group.chunks[index])
		}
		group.startDecoding(events, groupIndex+groupCount)
	}
}
