package history

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
)

const (
	// rowSlotBytes is the memory of a rowSlot, and of its share of the index.
	rowSlotBytes = 48
	// slotSortCost slots are filtered in the time that one takes in a sort.
	slotSortCost = 40
)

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
	// sorted caches sortSlots for a prefix of the slots. scanCost counts the work of the scans since, in filtered slots.
	sorted   atomic.Pointer[[]rowSlot]
	scanCost atomic.Int64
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

// findSlots returns versions of an indexed key among the first slotCount, with the last of each row. It needs
// History.mutex.
func (m *rowMemtable) findSlots(key machine.RowKey, slotCount int) (found []rowSlot) {
	last := m.lastSlots.Find(hashRowKey(key))
	if last == nil {
		return nil
	}
	for number := *last; number != 0; number = m.slots[number-1].previous {
		if slot := m.slots[number-1]; slot.key == key && int(number) <= slotCount &&
			(found == nil || found[len(found)-1].expiryMS != slot.expiryMS) {
			found = append(found, slot)
		}
	}
	return found
}

// sortSlots orders slots by row, and the versions of one row from the last to the first.
func sortSlots(slots []rowSlot) []rowSlot {
	slices.SortFunc(slots, func(left, right rowSlot) int {
		if order := left.key.CompareTo(right.key); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(left.expiryMS, right.expiryMS), cmp.Compare(right.number, left.number))
	})
	return slots
}

// listScanSources returns iterators, the older first, that cover the keys from first to last in captured, which is a
// state of m. Once scans have cost as much as sorting every slot, one of them does that for the later ones.
func (m *rowMemtable) listScanSources(captured rowVersions, first, last machine.RowKey) rowMerger {
	var sorted []rowSlot
	if cached := m.sorted.Load(); cached != nil {
		sorted = *cached
	}
	if len(sorted) < len(captured.slots) && m.scanCost.Load() > slotSortCost*int64(len(captured.slots)) {
		m.scanCost.Store(0)
		sorted = sortSlots(slices.Clone(captured.slots))
		m.sorted.Store(new(sorted))
	}
	var selected []rowSlot
	unsorted := captured.slots[min(len(sorted), len(captured.slots)):]
	for index := range unsorted {
		key := unsorted[index].key
		if key.High-first.High <= last.High-first.High && key.CompareTo(first) >= 0 && key.CompareTo(last) <= 0 {
			selected = append(selected, unsorted[index])
		}
	}
	m.scanCost.Add(int64(len(unsorted) + slotSortCost*len(selected)))
	start, _ := slices.BinarySearchFunc(sorted, first, func(slot rowSlot, key machine.RowKey) int { return slot.key.CompareTo(key) })
	return rowMerger{captured.newIterator(sorted[start:]), captured.newIterator(sortSlots(selected))}
}

// slotIterator visits the last version of each row among some slots.
type slotIterator struct {
	versions rowVersions
	rest     []rowSlot
	current  machine.Row
}

// newIterator takes a result of sortSlots, and skips the slots that are later than v.
func (v rowVersions) newIterator(sorted []rowSlot) *slotIterator {
	return &slotIterator{versions: v, rest: sorted}
}

func (i *slotIterator) readNext() (*machine.Row, error) {
	for len(i.rest) > 0 && int(i.rest[0].number) > len(i.versions.slots) {
		i.rest = i.rest[1:]
	}
	if len(i.rest) == 0 {
		return nil, nil
	}
	slot := &i.rest[0]
	i.current = machine.Row{Key: slot.key, ExpiryMS: slot.expiryMS, Value: i.versions.values[slot.valueOffset:][:slot.valueSize]}
	for len(i.rest) > 0 && i.rest[0].key == slot.key && i.rest[0].expiryMS == slot.expiryMS {
		i.rest = i.rest[1:]
	}
	return &i.current, nil
}
