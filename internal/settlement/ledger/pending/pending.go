// Package pending has the table of a ledger's items that await an operator's decision or a payout. It decides nothing.
package pending

import (
	"encoding/binary"
	"iter"
	"slices"
	"strings"
)

// Table orders items by the time of their request, and then by ID. An item must not change while it is in the table, so
// that a snapshot or a query may keep it. The zero value is empty.
type Table[Item any] struct {
	entries []entry[Item]
	// positions is keyed by ID.
	positions map[string]string
}

type entry[Item any] struct {
	// position is the time as a big-endian number, and then the ID.
	position string
	item     *Item
}

func (t *Table[Item]) findIndex(position string) int {
	index, _ := slices.BinarySearchFunc(t.entries, position, func(e entry[Item], other string) int {
		return strings.Compare(e.position, other)
	})
	return index
}

// GetCount returns the number of items.
func (t *Table[Item]) GetCount() int { return len(t.entries) }

// AddItem requires an id that is not in the table.
func (t *Table[Item]) AddItem(id string, timeMS int64, item *Item) {
	if t.positions == nil {
		t.positions = map[string]string{}
	}
	position := string(binary.BigEndian.AppendUint64(nil, uint64(timeMS))) + id
	t.positions[id], t.entries = position, slices.Insert(t.entries, t.findIndex(position), entry[Item]{position, item})
}

// ReplaceItem stores item at the position of id, or with the time 0 if id is not in the table.
func (t *Table[Item]) ReplaceItem(id string, item *Item) {
	if position, isPresent := t.positions[id]; isPresent {
		t.entries[t.findIndex(position)].item = item
	} else {
		t.AddItem(id, 0, item)
	}
}

// FindItem returns nil if id is not in the table.
func (t *Table[Item]) FindItem(id string) *Item {
	position, isPresent := t.positions[id]
	if !isPresent {
		return nil
	}
	return t.entries[t.findIndex(position)].item
}

// RemoveItem requires an id that is in the table.
func (t *Table[Item]) RemoveItem(id string) {
	index := t.findIndex(t.positions[id])
	t.entries = slices.Delete(t.entries, index, index+1)
	delete(t.positions, id)
}

// IterateItems yields each item with its position, from startPosition on. A position stays valid when its item is removed.
func (t *Table[Item]) IterateItems(startPosition string) iter.Seq2[string, *Item] {
	return func(yield func(string, *Item) bool) {
		for _, e := range t.entries[t.findIndex(startPosition):] {
			if !yield(e.position, e.item) {
				return
			}
		}
	}
}

// ListItems returns the items in order.
func (t *Table[Item]) ListItems() (items []*Item) {
	for _, e := range t.entries {
		items = append(items, e.item)
	}
	return items
}
