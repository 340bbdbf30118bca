package audit

import "iter"

// largeTableParts is the number of tables in a largeTable.
const largeTableParts = 64

// largeTable is a table for millions of entries, which one table would take seconds to double. Its parts have
// different shares of the keys, so they double at different times. The zero value is empty.
type largeTable[Value any] struct {
	parts [largeTableParts]table[Value]
	count int
}

// selectPart uses the low bits of key, and a table the high ones. The last part has thrice the first one's share.
func (t *largeTable[Value]) selectPart(key fingerprint) *table[Value] {
	const positionBits = 16
	// Fingerprints 0 and 1 are equal in a table, and both select the first part.
	position := uint64(key) % (1 << positionBits)
	skewed := position * (3<<positionBits - position) >> (positionBits + 1)
	return &t.parts[skewed*largeTableParts>>positionBits]
}

func (t *largeTable[Value]) findValue(key fingerprint) *Value {
	return t.selectPart(key).findValue(key)
}

func (t *largeTable[Value]) getValue(key fingerprint) (value Value, found bool) {
	return t.selectPart(key).getValue(key)
}

func (t *largeTable[Value]) findOrAddValue(key fingerprint) (value *Value, isNew bool) {
	value, isNew = t.selectPart(key).findOrAddValue(key)
	if isNew {
		t.count++
	}
	return value, isNew
}

func (t *largeTable[Value]) putValue(key fingerprint, value Value) {
	stored, _ := t.findOrAddValue(key)
	*stored = value
}

func (t *largeTable[Value]) removeKey(key fingerprint) {
	part := t.selectPart(key)
	t.count -= part.count
	part.removeKey(key)
	t.count += part.count
}

func (t *largeTable[Value]) iterateEntries() iter.Seq2[fingerprint, *Value] {
	return func(yield func(fingerprint, *Value) bool) {
		for index := range t.parts {
			for key, value := range t.parts[index].iterateEntries() {
				if !yield(key, value) {
					return
				}
			}
		}
	}
}

func (t *largeTable[Value]) prefetchKeys(keys []fingerprint) {
	var sum fingerprint
	for _, key := range keys {
		sum += t.selectPart(key).loadSlots(key)
	}
	t.parts[0].prefetchSum = sum
}
