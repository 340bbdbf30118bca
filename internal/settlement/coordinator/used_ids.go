package coordinator

import "github.com/cervane/cervane/internal/replication/machine"

// An entry of version 2 is digested in the order of its history writes, used IDs included. That
// version stores them in groups: when one is full, before an ID is read, and before the entry's records.
const (
	groupedIDsVersion = 2
	idGroupSize       = 32
)

type usedID struct {
	key    machine.IDKey
	record machine.IDRecord
}

// putID stores a used ID, or defers that to flushIDs. The entry is nil during a migration.
func (m *Machine) putID(history machine.History, key machine.IDKey, record machine.IDRecord) {
	if m.entry == nil || m.entry.Version != groupedIDsVersion {
		history.PutID(key, record)
		return
	}
	m.deferredIDs = append(m.deferredIDs, usedID{key, record})
	if len(m.deferredIDs) == idGroupSize {
		m.flushIDs()
	}
}

func (m *Machine) flushIDs() {
	for _, deferred := range m.deferredIDs {
		m.history.PutID(deferred.key, deferred.record)
	}
	m.deferredIDs = m.deferredIDs[:0]
}
