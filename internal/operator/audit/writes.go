package audit

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
)

type writeKind uint8

const (
	writePost writeKind = iota
	writeAmendment
	writeCancellation
	writeTransfer
	// writeReturn has the ID of its withdrawal, which a deposit may have too.
	writeReturn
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
		return fmt.Sprintf("transfer request_id=%q payer=%q payee=%q amount=%d", w.id, w.actor, w.counterparty,
			w.amount)
	}
}

// recentWriteCapacity is the least number of a ledger's latest writes among
// which a write that is applied twice is noticed.
const recentWriteCapacity = 100_000

// writeMatcher pairs one ledger's acknowledgements with its events, which arrive in either order, and forgets each
// pair. Every method but queueAcknowledgement needs the ledger's lock.
type writeMatcher struct {
	// expectsAcknowledgements is false if events need not be kept for matching.
	expectsAcknowledgements bool

	// queueMutex is not the ledger's, so that an acknowledgement and a batch do not wait for each other.
	queueMutex sync.Mutex
	queued     []acknowledgement
	// dequeued precedes queued, and is not matched yet.
	dequeued []acknowledgement

	unacknowledged table[int32]
	unapplied      largeTable[unappliedWrite]
	// applied holds recent writes other than amendments, which may repeat.
	applied recentMap[struct{}] `checkpoint:"-"`
}

type acknowledgement struct {
	key   fingerprint
	write write
}

type unappliedWrite struct {
	write write
	count int32
}

func (m *writeMatcher) prefetchKeys(keys []fingerprint) {
	m.applied.prefetchKeys(keys)
	m.unapplied.prefetchKeys(keys)
	m.unacknowledged.prefetchKeys(keys)
}

func (m *writeMatcher) queueAcknowledgement(acknowledged write) {
	key := acknowledged.getFingerprint()
	m.queueMutex.Lock()
	defer m.queueMutex.Unlock()
	m.queued = append(m.queued, acknowledgement{key, acknowledged})
}

// matchAcknowledgements matches queued acknowledgements while an event lacks its own, or all of them if isFinal. Those
// that are ahead of the events thus stay in the queue, which costs less than a table that fits in no cache.
func (m *writeMatcher) matchAcknowledgements(isFinal bool) {
	keys := make([]fingerprint, 0, chunkSize)
	for isFinal || m.unacknowledged.count > 0 {
		if len(m.dequeued) == 0 {
			m.queueMutex.Lock()
			m.dequeued, m.queued = m.queued, nil
			m.queueMutex.Unlock()
		}
		chunk := m.dequeued[:min(chunkSize, len(m.dequeued))]
		if len(chunk) == 0 {
			return
		}
		m.dequeued, keys = m.dequeued[len(chunk):], keys[:0]
		for index := range chunk {
			keys = append(keys, chunk[index].key)
		}
		m.unacknowledged.prefetchKeys(keys)
		for index := range chunk {
			m.matchAcknowledgement(chunk[index].key, chunk[index].write)
		}
		clear(chunk)
	}
}

func (m *writeMatcher) matchAcknowledgement(key fingerprint, acknowledged write) {
	if count := m.unacknowledged.findValue(key); count != nil {
		*count--
		if *count == 0 {
			m.unacknowledged.removeKey(key)
		}
		return
	}
	if _, isRepeat := m.applied.getValue(key); isRepeat {
		return
	}
	waiting, isNew := m.unapplied.findOrAddValue(key)
	if isNew || acknowledged.kind == writeAmendment {
		waiting.write = acknowledged
		waiting.count++
	}
}

// observeEvent reports whether the same write was applied before.
func (m *writeMatcher) observeEvent(applied write, timeMS int64) (isRepeat bool) {
	key := applied.getFingerprint()
	if applied.kind != writeAmendment {
		_, isRepeat = m.applied.getValue(key)
		if isRepeat {
			return true
		}
		m.applied.putValue(key, struct{}{}, timeMS)
	}
	if waiting := m.unapplied.findValue(key); waiting != nil {
		waiting.count--
		if waiting.count == 0 {
			m.unapplied.removeKey(key)
		}
	} else if m.expectsAcknowledgements {
		count, _ := m.unacknowledged.findOrAddValue(key)
		*count++
	}
	return false
}

// listUnapplied returns the acknowledged writes without an event, in a stable order.
func (m *writeMatcher) listUnapplied() (writes []write) {
	m.matchAcknowledgements(true)
	for _, waiting := range m.unapplied.iterateEntries() {
		writes = append(writes, waiting.write)
	}
	slices.SortFunc(writes, func(a, b write) int { return cmp.Compare(a.getFingerprint(), b.getFingerprint()) })
	return writes
}
