package lookalike

import (
	"math"
	"strconv"
	"strings"
)

// A spreadsheet can also drop digits that distinguish IDs: 2027.1 and 2027.10 may be two invoices. So an ID is never the same
// as its original, and an import refuses it only if the original's debt has equal fields. See journal/decisions/id-spellings.md.

const (
	// SpreadsheetDigits is how many significant digits of a number a spreadsheet keeps. It replaces the others with zeros.
	SpreadsheetDigits = 15
	// These limits give an ID fewer than 150 originals, each of which costs its ledger a look-up.
	maxLostDigits, maxLostZeros = 2, 12
)

// ListOriginals returns the IDs, other than spellings of id, that a spreadsheet saves as id.
func ListOriginals(id string) (originals []string) {
	id = UnwrapFormula(id)
	if index := strings.IndexAny(id, ".,"); index >= 0 && isNumber(id[:index]) && isNumber(id[index+1:]) {
		for zeroCount := 1; zeroCount <= maxLostZeros; zeroCount++ {
			for leadingCount := range zeroCount + 1 {
				originals = append(originals, zeros[:leadingCount]+id+zeros[:zeroCount-leadingCount])
			}
		}
		return originals
	}
	lostCount := len(id) - SpreadsheetDigits
	if lostCount < 1 || lostCount > maxLostDigits || !isNumber(id) || id[0] == '0' || id[SpreadsheetDigits:] != zeros[:lostCount] {
		return nil
	}
	// The number has at most 17 digits. Some spreadsheets truncate it, and others round it to the nearest.
	number, _ := strconv.Atoi(id)
	step := int(math.Pow10(lostCount))
	for candidate := number - step/2; candidate < number+step; candidate++ {
		if original := strconv.Itoa(candidate); candidate != number && len(original) == len(id) {
			originals = append(originals, original)
		}
	}
	return originals
}
