package audit

import (
	"math"
	"reflect"
)

// neverExpiresMS is the Row.TimeMS of an open obligation.
const neverExpiresMS = math.MaxInt64

// Row is one entry of the tables that a checkpoint keeps on disk, because they outgrow the work of one audit.
type Row struct {
	Table uint32
	Key   uint64
	// TimeMS never changes for a key. The row may be forgotten once no audit reads events of that time.
	TimeMS int64
	// Value is empty for a row that is deleted.
	Value []byte
}

// RowReader returns the Value of a checkpoint's row, or nil. It may be called concurrently.
type RowReader func(table uint32, key uint64) []byte

// rowSource is the part of one table that earlier audits have stored. It is zero in an audit that continues none.
type rowSource[Value any] struct {
	readRow RowReader
	table   uint32
}

func (s *rowSource[Value]) loadValue(key fingerprint) (value Value, isFound bool) {
	if s.readRow == nil {
		return value, false
	}
	encoded := s.readRow(s.table, uint64(max(key, 1)))
	if encoded == nil {
		return value, false
	}
	loaded := new(Value)
	(&stateDecoder{rest: encoded}).readState(loaded)
	return *loaded, true
}

// buildRow reuses buffer, the Value of an earlier row.
func buildRow[Value any](buffer []byte, table uint32, key fingerprint, timeMS int64, value *Value) Row {
	return Row{Table: table, Key: uint64(key), TimeMS: timeMS, Value: appendState(buffer[:0], reflect.ValueOf(value).Elem())}
}

// obligationTable has the open obligations. Those of a checkpoint enter the memory when an event names them.
type obligationTable struct {
	// storedCount is the number of rows in source.
	storedCount int
	source      rowSource[obligation]  `checkpoint:"-"`
	open        largeTable[obligation] `checkpoint:"-"`
	// loaded has the keys that were found in source. missingKey is the last one that was not.
	loaded     largeTable[struct{}] `checkpoint:"-"`
	missingKey fingerprint          `checkpoint:"-"`
}

func (t *obligationTable) getCount() int { return t.storedCount - t.loaded.count + t.open.count }

func (t *obligationTable) loadKey(key fingerprint) {
	if t.source.readRow == nil || key == t.missingKey || t.open.findValue(key) != nil || t.loaded.findValue(key) != nil {
		return
	}
	if value, isFound := t.source.loadValue(key); isFound {
		t.open.putValue(key, value)
		t.loaded.putValue(key, struct{}{})
	} else {
		t.missingKey = key
	}
}

func (t *obligationTable) getValue(key fingerprint) (value obligation, isOpen bool) {
	t.loadKey(key)
	return t.open.getValue(key)
}

func (t *obligationTable) putValue(key fingerprint, value obligation) {
	t.loadKey(key)
	t.open.putValue(key, value)
}

func (t *obligationTable) removeKey(key fingerprint) {
	t.loadKey(key)
	t.open.removeKey(key)
}

func (t *obligationTable) prefetchKeys(keys []fingerprint) { t.open.prefetchKeys(keys) }

// visitChanges yields the rows that replace or delete those of source.
func (t *obligationTable) visitChanges(visit func(Row)) {
	var row Row
	for key, value := range t.open.iterateEntries() {
		row = buildRow(row.Value, t.source.table, key, neverExpiresMS, value)
		visit(row)
	}
	for key := range t.loaded.iterateEntries() {
		if t.open.findValue(key) == nil {
			visit(Row{Table: t.source.table, Key: uint64(key), TimeMS: neverExpiresMS})
		}
	}
}

// timedValue is an entry of a recentMap, with the time of its first putValue.
type timedValue[Value any] struct {
	value  Value
	timeMS int64
}

// recentMap remembers between capacity and 2 x capacity of the latest entries, or all if capacity is 0.
type recentMap[Value any] struct {
	capacity          int
	current, previous table[timedValue[Value]]
	source            rowSource[timedValue[Value]]
}

func (m *recentMap[Value]) getValue(key fingerprint) (Value, bool) {
	entry, isFound := m.current.getValue(key)
	if !isFound {
		entry, isFound = m.previous.getValue(key)
	}
	if !isFound {
		if entry, isFound = m.source.loadValue(key); isFound {
			m.current.putValue(key, entry)
		}
	}
	return entry.value, isFound
}

// putValue ignores timeMS for a known key.
func (m *recentMap[Value]) putValue(key fingerprint, value Value, timeMS int64) {
	if m.capacity > 0 && m.current.count >= m.capacity {
		clear(m.previous.slots)
		m.current, m.previous = table[timedValue[Value]]{slots: m.previous.slots}, m.current
	}
	entry, isNew := m.current.findOrAddValue(key)
	if isNew {
		entry.timeMS = timeMS
		if stored, isFound := m.source.loadValue(key); isFound {
			entry.timeMS = stored.timeMS
		}
	}
	entry.value = value
}

func (m *recentMap[Value]) prefetchKeys(keys []fingerprint) {
	m.current.prefetchKeys(keys)
	m.previous.prefetchKeys(keys)
}

// visitChanges requires a capacity of 0.
func (m *recentMap[Value]) visitChanges(visit func(Row)) {
	var row Row
	for key, entry := range m.current.iterateEntries() {
		row = buildRow(row.Value, m.source.table, key, entry.timeMS, entry)
		visit(row)
	}
}
