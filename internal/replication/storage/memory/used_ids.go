package memory

import "github.com/cervane/cervane/internal/replication/machine"

type usedID struct {
	second uint32
	record machine.IDRecord
}

// ExpireIDs expires the IDs that were written before horizonMS. The horizon never
// moves back, and never passes that of the values and records.
func (h *History) ExpireIDs(horizonMS int64) {
	h.idHorizonMS = max(h.idHorizonMS, min(horizonMS, h.horizonMS))
}

// GetID implements machine.History.
func (h *History) GetID(key machine.IDKey) (machine.IDRecord, bool) {
	stored, isFound := h.ids[key]
	if !isFound || machine.IsIDExpired(stored.second, h.idHorizonMS) {
		return machine.IDRecord{}, false
	}
	return stored.record, true
}

// PrefetchIDs implements machine.History.
func (h *History) PrefetchIDs([]machine.IDKey) {}

// ScreenIDs implements machine.History.
func (h *History) ScreenIDs(keys []machine.IDKey, mayBeUsed []bool) {
	h.idMutex.Lock()
	defer h.idMutex.Unlock()
	for index, key := range keys {
		_, mayBeUsed[index] = h.ids[key]
	}
}

// PutID implements machine.History.
func (h *History) PutID(key machine.IDKey, record machine.IDRecord) {
	h.idMutex.Lock()
	defer h.idMutex.Unlock()
	h.ids[key] = usedID{second: machine.GetIDSecond(h.timeMS), record: record}
}

// GetID implements machine.HistoryReader.
func (r Reader) GetID(key machine.IDKey) (record machine.IDRecord, isFound bool, err error) {
	record, isFound = r.history.GetID(key)
	return record, isFound, nil
}
