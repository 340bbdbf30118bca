package clearing

import (
	"math/bits"
	"slices"
)

const wordBitCount = 64

// AccountSet is a bit set of account numbers. The zero value is empty.
type AccountSet []uint64

func (s *AccountSet) extendTo(wordCount int) {
	if wordCount > len(*s) {
		*s = append(*s, make([]uint64, wordCount-len(*s))...)
	}
}

// AddAccount takes a number that is not negative.
func (s *AccountSet) AddAccount(account int32) {
	s.extendTo(int(account/wordBitCount) + 1)
	(*s)[account/wordBitCount] |= 1 << (account % wordBitCount)
}

// AddSet adds every account of other.
func (s *AccountSet) AddSet(other AccountSet) {
	s.extendTo(len(other))
	for index, word := range other {
		(*s)[index] |= word
	}
}

// ExtractSet removes the accounts of other from s, and returns those that s had.
func (s *AccountSet) ExtractSet(other AccountSet) AccountSet {
	extracted := make(AccountSet, min(len(*s), len(other)))
	for index := range extracted {
		extracted[index] = (*s)[index] & other[index]
		(*s)[index] &^= other[index]
	}
	return extracted
}

// IsEmpty reports whether s has no account.
func (s *AccountSet) IsEmpty() bool {
	return !slices.ContainsFunc(*s, func(word uint64) bool { return word != 0 })
}

// CloneTrimmed returns a copy without trailing zero words, so that equal sets have equal copies.
func (s *AccountSet) CloneTrimmed() AccountSet {
	length := len(*s)
	for length > 0 && (*s)[length-1] == 0 {
		length--
	}
	return slices.Clone((*s)[:length])
}

// HasAccount takes a number that is not negative.
func (s *AccountSet) HasAccount(account int32) bool {
	return int(account/wordBitCount) < len(*s) && (*s)[account/wordBitCount]&(1<<(account%wordBitCount)) != 0
}

func (s *AccountSet) removeAccount(account int32) {
	if s.HasAccount(account) {
		(*s)[account/wordBitCount] &^= 1 << (account % wordBitCount)
	}
}

// findNextAccount returns the lowest account that is at least first. Without one, it returns the end of the set.
func (s *AccountSet) findNextAccount(first int32) (account int32, isFound bool) {
	for account = first; int(account/wordBitCount) < len(*s); account += wordBitCount - account%wordBitCount {
		if rest := (*s)[account/wordBitCount] >> (account % wordBitCount); rest != 0 {
			return account + int32(bits.TrailingZeros64(rest)), true
		}
	}
	return account, false
}
