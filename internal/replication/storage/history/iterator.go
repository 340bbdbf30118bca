package history

import (
	"bytes"
	"slices"
)

// iterator visits items with distinct keys in ascending order. An item is valid
// until the next call.
type iterator interface {
	readNext() (next item, isValid bool, err error)
}

// mergeInput is an iterator with its current item.
type mergeInput struct {
	source  iterator
	current item
	// needsAdvance is set once the current item has been returned or shadowed.
	needsAdvance bool
}

// mergingIterator visits the newest version of each key. It has few inputs, so
// it compares them all in place of keeping a heap.
type mergingIterator struct {
	// inputs are ordered from the oldest to the newest.
	inputs []mergeInput
}

// newMergingIterator merges tables from start on, and then newer sources. Both
// are ordered from the oldest to the newest.
func newMergingIterator(start []byte, tables []*table, newer ...iterator) *mergingIterator {
	merged := new(mergingIterator)
	for _, source := range tables {
		merged.inputs = append(merged.inputs,
			mergeInput{source: source.newIterator(start, new(blockReader)), needsAdvance: true})
	}
	for _, source := range newer {
		merged.inputs = append(merged.inputs, mergeInput{source: source, needsAdvance: true})
	}
	return merged
}

func (m *mergingIterator) readNext() (next item, isValid bool, err error) {
	if err := m.advanceInputs(); err != nil || len(m.inputs) == 0 {
		return item{}, false, err
	}
	smallest := &m.inputs[0]
	for inputIndex := 1; inputIndex < len(m.inputs); inputIndex++ {
		input := &m.inputs[inputIndex]
		if order := bytes.Compare(input.current.key, smallest.current.key); order <= 0 {
			// A shadowed version may be skipped before its key's turn.
			smallest.needsAdvance = order == 0
			smallest = input
		}
	}
	smallest.needsAdvance = true
	return smallest.current, true, nil
}

func (m *mergingIterator) advanceInputs() (err error) {
	for inputIndex := len(m.inputs) - 1; inputIndex >= 0; inputIndex-- {
		input := &m.inputs[inputIndex]
		if !input.needsAdvance {
			continue
		}
		var isValid bool
		input.current, isValid, err = input.source.readNext()
		if err != nil {
			return err
		}
		input.needsAdvance = false
		if !isValid {
			m.inputs = slices.Delete(m.inputs, inputIndex, inputIndex+1)
		}
	}
	return nil
}
