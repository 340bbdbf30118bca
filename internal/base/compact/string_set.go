package compact

import (
	"encoding/binary"
	"unsafe"
)

// StringSet numbers distinct strings from 0 in insertion order. It holds no
// pointer for each string, and at most 4 GiB of text. The zero value is ready.
type StringSet struct {
	StringList
	// slots is a hash table with linear probing.
	slots []stringSlot
}

const (
	// A string of up to maxInlineBytes, such as a BIC, is its own key, so that its look-up reads one cache line.
	maxInlineBytes = 11
	// hashedTail is the tail of the key of a longer string, whose head is its hash.
	hashedTail = 1<<32 - 1
)

type stringKey struct {
	head uint64
	tail uint32
}

type stringSlot struct {
	head uint64
	tail uint32
	// number is the string's plus one, so that zero means empty.
	number int32
}

// buildStringKey covers a short value with overlapping loads, which its length makes unambiguous.
func buildStringKey(value string) stringKey {
	data, length := unsafe.Slice(unsafe.StringData(value), len(value)), len(value)
	key := stringKey{tail: uint32(length) << 24}
	switch {
	case length > maxInlineBytes:
		return stringKey{head: HashString(value), tail: hashedTail}
	case length >= 8:
		key.head = binary.LittleEndian.Uint64(data)
		key.tail |= binary.LittleEndian.Uint32(data[length-4:]) >> 8
	case length >= 4:
		key.head = uint64(binary.LittleEndian.Uint32(data)) | uint64(binary.LittleEndian.Uint32(data[length-4:]))<<32
	case length > 0:
		key.head = uint64(data[0]) | uint64(data[length/2])<<8 | uint64(data[length-1])<<16
	}
	return key
}

// StringList is the content of a StringSet. A copy stays valid, and may be read
// concurrently, while the set grows.
type StringList struct {
	text []byte
	// endOffsets holds the end of each string in text.
	endOffsets []uint32
}

// GetCount returns the number of strings.
func (l StringList) GetCount() int { return len(l.endOffsets) }

// AppendString gives value the next number. Use StringSet.AddString for the list of a set.
func (l *StringList) AppendString(value string) (number int32) {
	l.text = append(l.text, value...)
	l.endOffsets = append(l.endOffsets, uint32(len(l.text)))
	return int32(len(l.endOffsets) - 1)
}

// GetString returns a copy of the string with number.
func (l StringList) GetString(number int32) string { return string(l.getBytes(number)) }

// GetView returns the string with number, without a copy. It keeps the list's memory alive.
func (l StringList) GetView(number int32) string {
	text := l.getBytes(number)
	return unsafe.String(unsafe.SliceData(text), len(text))
}

func (l StringList) getBytes(number int32) []byte {
	if number == 0 {
		return l.text[:l.endOffsets[0]]
	}
	return l.text[l.endOffsets[number-1]:l.endOffsets[number]]
}

// getHome returns the first position of key in a set that is not empty.
func (s *StringSet) getHome(key stringKey) int {
	return int(HashPair(key.head, uint64(key.tail))) & (len(s.slots) - 1)
}

// findKey returns the first position from start on that is empty or has key.
func (s *StringSet) findKey(key stringKey, start int) int {
	for position := start; ; position++ {
		position &= len(s.slots) - 1
		if slot := &s.slots[position]; slot.head == key.head && slot.tail == key.tail || slot.number == 0 {
			return position
		}
	}
}

// FindString returns the number of value, or None.
func (s *StringSet) FindString(value string) int32 {
	if len(s.slots) == 0 {
		return None
	}
	key := buildStringKey(value)
	for position := s.getHome(key); ; position++ {
		position = s.findKey(key, position)
		number := s.slots[position].number - 1
		if key.tail != hashedTail || number == None || string(s.getBytes(number)) == value {
			return number
		}
	}
}

// FindStrings sets numbers[index] to FindString(values[index]). The cache misses of the look-ups overlap.
func (s *StringSet) FindStrings(prefetcher *Prefetcher, values []string, numbers []int32) {
	if len(s.slots) == 0 {
		for index := range values {
			numbers[index] = None
		}
		return
	}
	var keys [64]stringKey
	for start := 0; start < len(values); start += len(keys) {
		values := values[start:min(start+len(keys), len(values))]
		numbers := numbers[start:][:len(values)]
		for index, value := range values {
			keys[index] = buildStringKey(value)
			home := s.getHome(keys[index])
			numbers[index] = int32(home)
			Prefetch(prefetcher, &s.slots[home])
		}
		prefetcher.Flush()
		hasHashedKey := false
		for index, home := range numbers {
			numbers[index] = s.slots[s.findKey(keys[index], int(home))].number - 1
			hasHashedKey = hasHashedKey || keys[index].tail == hashedTail
		}
		if hasHashedKey {
			s.verifyNumbers(prefetcher, values, numbers)
		}
	}
}

// verifyNumbers corrects the numbers that a collision of hashes has selected.
func (s *StringSet) verifyNumbers(prefetcher *Prefetcher, values []string, numbers []int32) {
	for _, number := range numbers {
		if number != None {
			Prefetch(prefetcher, &s.endOffsets[number])
		}
	}
	prefetcher.Flush()
	for _, number := range numbers {
		if number != None {
			PrefetchEnds(prefetcher, s.getBytes(number))
		}
	}
	prefetcher.Flush()
	for index, number := range numbers {
		if number != None && string(s.getBytes(number)) != values[index] {
			numbers[index] = s.FindString(values[index])
		}
	}
}

// AddString returns the number of value, which it inserts if it is absent.
func (s *StringSet) AddString(value string) (number int32, isAdded bool) {
	number = s.FindString(value)
	if number != None {
		return number, false
	}
	number = s.AppendString(value)
	if 3*s.GetCount() > 2*len(s.slots) {
		s.growSlots()
	}
	key := buildStringKey(value)
	s.fillSlot(stringSlot{head: key.head, tail: key.tail, number: number + 1})
	return number, true
}

func (s *StringSet) fillSlot(slot stringSlot) {
	position := s.getHome(stringKey{slot.head, slot.tail})
	for s.slots[position].number != 0 {
		position = (position + 1) & (len(s.slots) - 1)
	}
	s.slots[position] = slot
}

func (s *StringSet) growSlots() {
	old := s.slots
	s.slots = make([]stringSlot, max(2*len(old), minSlotCount))
	for _, slot := range old {
		if slot.number != 0 {
			s.fillSlot(slot)
		}
	}
}
