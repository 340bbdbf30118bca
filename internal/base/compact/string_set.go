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

// FindString returns the number of value, or None.
func (s *StringSet) FindString(value string) int32 { return s.findHashed(value, HashString(value)) }

func (s *StringSet) findHashed(value string, hash uint64) int32 {
	for number := range s.index.Find(hash) {
		if string(s.getBytes(number)) == value {
			return number
		}
	}
	return None
}

// FindStrings sets numbers[index] to FindString(values[index]). The cache misses of the look-ups overlap.
func (s *StringSet) FindStrings(prefetcher *Prefetcher, values []string, numbers []int32) {
	var hashes [512]uint64
	for start := 0; start < len(values); start += len(hashes) {
		values := values[start:min(start+len(hashes), len(values))]
		numbers := numbers[start:][:len(values)]
		for index, value := range values {
			hashes[index] = HashString(value)
			s.index.Prefetch(prefetcher, hashes[index])
		}
		prefetcher.Flush()
		for index := range values {
			numbers[index] = s.index.FindFirst(hashes[index])
			if numbers[index] != None {
				Prefetch(prefetcher, &s.endOffsets[numbers[index]])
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
				numbers[index] = s.findHashed(values[index], hashes[index])
			}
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
	s.index.Insert(HashString(value), number)
	return number, true
}
