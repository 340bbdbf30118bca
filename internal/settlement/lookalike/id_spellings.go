package lookalike

import (
	"cmp"
	"strings"

	"github.com/cervane/cervane/internal/base/compact"
)

// An import takes two IDs for the same if a spreadsheet can turn one into the other without losing a significant digit: they
// differ in a number's leading zeros, or in a text formula such as ="007". See journal/decisions/id-spellings.md.

// maxPaddedIDDigits exceeds the length of a bank's reference.
const maxPaddedIDDigits = 40

var zeros = strings.Repeat("0", maxPaddedIDDigits)

// UnwrapFormula returns the text that a spreadsheet shows for id.
func UnwrapFormula(id string) string {
	if len(id) > len(`=""`) && strings.HasPrefix(id, `="`) && strings.HasSuffix(id, `"`) {
		return id[2 : len(id)-1]
	}
	return id
}

func isNumber(id string) bool { return id != "" && strings.Trim(id, "0123456789") == "" }

// HasOtherSpellings reports whether id is a number or a text formula.
func HasOtherSpellings(id string) bool { return isNumber(id) || UnwrapFormula(id) != id }

// GetShortestSpelling is equal for the IDs that are the same.
func GetShortestSpelling(id string) string {
	if id = UnwrapFormula(id); isNumber(id) {
		return cmp.Or(strings.TrimLeft(id, "0"), "0")
	}
	return id
}

// IsSameID reports whether first and second are spellings of one ID.
func IsSameID(first, second string) bool {
	return GetShortestSpelling(first) == GetShortestSpelling(second)
}

// FindPadding returns the first spelling of a number, itself and then by length, for which isUsed is true.
// A ledger's rules depend on that order.
func FindPadding(id string, isUsed func(spelling string) bool) (_ string, isFound bool) {
	if !isNumber(id) {
		return id, false
	}
	if isUsed(id) {
		return id, true
	}
	number := GetShortestSpelling(id)
	padded := strings.Repeat("0", max(maxPaddedIDDigits-len(number), 0)) + number
	for length := len(number); length <= maxPaddedIDDigits; length++ {
		if spelling := padded[len(padded)-length:]; spelling != id && isUsed(spelling) {
			return spelling, true
		}
	}
	return id, false
}

// SpellingLister lists spellings without allocating for each. The zero value is ready.
type SpellingLister struct {
	text      []byte
	spellings []string
}

// ListSpellings returns id, and then its other spellings in the order of FindPadding, each as text and as a formula.
// A ledger's rules depend on that order. The result and its strings are valid until the next call.
func (l *SpellingLister) ListSpellings(id string) []string {
	l.text, l.spellings = l.text[:0], append(l.spellings[:0], id)
	addForms := func(zeroCount int, digits string) {
		start := len(l.text)
		l.text = append(append(append(append(l.text, `="`...), zeros[:zeroCount]...), digits...), '"')
		formula := compact.AliasString(l.text[start:])
		for _, spelling := range [...]string{UnwrapFormula(formula), formula} {
			if spelling != id {
				l.spellings = append(l.spellings, spelling)
			}
		}
	}
	text := UnwrapFormula(id)
	if addForms(0, text); isNumber(text) {
		number := GetShortestSpelling(text)
		for length := len(number); length <= maxPaddedIDDigits; length++ {
			if length != len(text) {
				addForms(length-len(number), number)
			}
		}
	}
	return l.spellings
}

// FindSpelling returns the first spelling of id for which isUsed is true, or else the one under which to store it.
func FindSpelling(id string, isUsed func(spelling string) bool) (_ string, isFound bool) {
	for _, spelling := range new(SpellingLister).ListSpellings(id) {
		if isUsed(spelling) {
			return spelling, true
		}
	}
	return UnwrapFormula(id), false
}
