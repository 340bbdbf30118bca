package compact

import "unsafe"

// StringSet numbers distinct strings from 0 in insertion order. It holds no
// pointer for each string, and at most 4 GiB of text. The zero value is ready.
type StringSet struct {
	StringList
	index HashIndex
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

// FindString returns the number of value, or None.
func (s *StringSet) FindString(value string) int32 {
	for number := range s.index.Find(HashString(value)) {
		if string(s.getBytes(number)) == value {
			return number
		}
	}
	return None
}

// AddString returns the number of value, which it inserts if it is absent.
func (s *StringSet) AddString(value string) (number int32, isAdded bool) {
	if number = s.FindString(value); number != None {
		return number, false
	}
	number = int32(len(s.endOffsets))
	s.text = append(s.text, value...)
	s.endOffsets = append(s.endOffsets, uint32(len(s.text)))
	s.index.Insert(HashString(value), number)
	return number, true
}
