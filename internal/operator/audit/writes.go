package audit

import (
	"fmt"
	"maps"
	"slices"
)

type writeKind uint8

const (
	writePost writeKind = iota
	writeAmendment
	writeCancellation
	writeTransfer
)

// write is the effect of one client request, in the fields that both its
// acknowledgement and its event carry.
type write struct {
	kind         writeKind
	actor        string
	id           string
	counterparty string
	amount       int64
}

func (w write) getFingerprint() fingerprint {
	return hashText(w.id).addText(w.actor).addText(w.counterparty).addNumber(uint64(w.amount)).addNumber(uint64(w.kind))
}

func (w write) String() string {
	switch w.kind {
	case writePost:
		return fmt.Sprintf("post of id=%q debtor=%q creditor=%q amount=%d", w.id, w.actor, w.counterparty, w.amount)
	case writeAmendment:
		return fmt.Sprintf("amendment of id=%q debtor=%q to amount=%d", w.id, w.actor, w.amount)
	case writeCancellation:
		return fmt.Sprintf("cancellation of id=%q debtor=%q", w.id, w.actor)
	default:
		return fmt.Sprintf("transfer request_id=%q payer=%q payee=%q amount=%d", w.id, w.actor, w.counterparty, w.amount)
	}
}

// recentWriteCapacity is the least number of a ledger's latest writes among
// which a write that is applied twice is noticed.
const recentWriteCapacity = 100_000

// writeMatcher pairs one ledger's acknowledgements with its events, which
// arrive in either order, and forgets each pair.
type writeMatcher struct {
	// expectsAcknowledgements is false if events need not be kept for matching.
	expectsAcknowledgements bool
	unacknowledged          map[fingerprint]int32
	unapplied               map[fingerprint]unappliedWrite
	// applied holds recent writes other than amendments, which may repeat.
	applied recentMap[struct{}]
}

type unappliedWrite struct {
	write write
	count int32
}

func newWriteMatcher(expectsAcknowledgements bool) writeMatcher {
	return writeMatcher{
		expectsAcknowledgements: expectsAcknowledgements,
		unacknowledged:          map[fingerprint]int32{},
		unapplied:               map[fingerprint]unappliedWrite{},
		applied:                 newRecentMap[struct{}](recentWriteCapacity),
	}
}

func (m *writeMatcher) observeAcknowledgement(acknowledged write) {
	key := acknowledged.getFingerprint()
	if count := m.unacknowledged[key]; count > 1 {
		m.unacknowledged[key] = count - 1
		return
	} else if count == 1 {
		delete(m.unacknowledged, key)
		return
	}
	if _, isRepeat := m.applied.get(key); isRepeat {
		return
	}
	count := int32(1)
	if acknowledged.kind == writeAmendment {
		count += m.unapplied[key].count
	}
	m.unapplied[key] = unappliedWrite{write: acknowledged, count: count}
}

// observeEvent reports whether the same write was applied before.
func (m *writeMatcher) observeEvent(applied write) (isRepeat bool) {
	key := applied.getFingerprint()
	if applied.kind != writeAmendment {
		if _, isRepeat = m.applied.get(key); isRepeat {
			return true
		}
		m.applied.put(key, struct{}{})
	}
	switch waiting := m.unapplied[key]; {
	case waiting.count > 1:
		waiting.count--
		m.unapplied[key] = waiting
	case waiting.count == 1:
		delete(m.unapplied, key)
	case m.expectsAcknowledgements:
		m.unacknowledged[key]++
	}
	return false
}

// listUnapplied returns the acknowledged writes without an event, in a stable order.
func (m *writeMatcher) listUnapplied() []write {
	var writes []write
	for _, key := range slices.Sorted(maps.Keys(m.unapplied)) {
		writes = append(writes, m.unapplied[key].write)
	}
	return writes
}
