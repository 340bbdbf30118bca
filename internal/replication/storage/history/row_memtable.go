package history

import (
	"cmp"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
)

// rowSlotBytes is the memory of a rowSlot, and of its share of the index.
const rowSlotBytes = 48

// rowSlot is one version of a row.
type rowSlot struct {
	key                    machine.RowKey
	expiryMS               int64
	valueOffset, valueSize uint32
	// number is 1 + the slot's index. previous is the number of the preceding slot whose key has the same hash, or 0.
	number, previous uint32
}

// rowVersions only grows, so a copy stays valid without a lock.
type rowVersions struct {
	slots  []rowSlot
	values []byte
}

func (v rowVersions) getSizeBytes() int { return len(v.slots)*rowSlotBytes + len(v.values) }

// rowMemtable holds the latest rows in the order of their writes. The zero value is ready.
type rowMemtable struct {
	rowVersions
	// lastSlots maps the result of hashRowKey to the number of the last slot with that hash. It has only indexed keys.
	lastSlots compact.Map[uint32]
}

// hashRowKey is never 0.
func hashRowKey(key machine.RowKey) uint64 { return compact.HashPair(key.High, key.Low) | 1 }

func (m *rowMemtable) putRow(row *machine.Row) {
	slot := rowSlot{
		key: row.Key, expiryMS: row.ExpiryMS, number: uint32(len(m.slots) + 1),
		valueOffset: uint32(len(m.values)), valueSize: uint32(len(row.Value)),
	}
	if row.Key.IsIndexed() {
		last := m.lastSlots.Insert(hashRowKey(row.Key))
		slot.previous, *last = *last, slot.number
	}
	m.slots, m.values = append(m.slots, slot), append(m.values, row.Value...)
}

// findSlots returns the versions of an indexed key among the first slotCount. It needs History.mutex.
func (m *rowMemtable) findSlots(key machine.RowKey, slotCount int) (found []rowSlot) {
	last := m.lastSlots.Find(hashRowKey(key))
	if last == nil {
		return nil
	}
	for number := *last; number != 0; number = m.slots[number-1].previous {
		if slot := m.slots[number-1]; slot.key == key && int(number) <= slotCount {
			found = append(found, slot)
		}
	}
	return found
}

// selectSlots returns the versions of the keys from first to last.
func (v rowVersions) selectSlots(first, last machine.RowKey) (found []rowSlot) {
	for index := range v.slots {
		slot := &v.slots[index]
		if slot.key.High-first.High <= last.High-first.High && slot.key.CompareTo(first) >= 0 && slot.key.CompareTo(last) <= 0 {
			found = append(found, *slot)
		}
	}
	return found
}

// slotIterator visits the last version of each row among some slots of a memtable.
type slotIterator struct {
	rowVersions
	current machine.Row
}

// newSlotIterator takes ownership of slots.
func newSlotIterator(slots []rowSlot, values []byte) *slotIterator {
	slices.SortFunc(slots, func(left, right rowSlot) int {
		if order := left.key.CompareTo(right.key); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(left.expiryMS, right.expiryMS), cmp.Compare(right.number, left.number))
	})
	slots = slices.CompactFunc(slots, func(left, right rowSlot) bool { return left.key == right.key && left.expiryMS == right.expiryMS })
	return &slotIterator{rowVersions: rowVersions{slots: slots, values: values}}
}

func (i *slotIterator) readNext() (*machine.Row, error) {
	if len(i.slots) == 0 {
		return nil, nil
	}
	slot := &i.slots[0]
	i.current = machine.Row{Key: slot.key, ExpiryMS: slot.expiryMS, Value: i.values[slot.valueOffset:][:slot.valueSize]}
	i.slots = i.slots[1:]
	return &i.current, nil
}
