// Package money converts between decimal strings and int64 minor units.
package money

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// The causes for which Parse refuses a string. Callers add the field and the value.
var (
	ErrSyntax     = errors.New("expected a decimal number such as 1234.56, without a currency symbol or unit")
	ErrScientific = errors.New("scientific notation may have lost digits; save the number with all its digits")
	ErrAmbiguous  = errors.New("the separator is ambiguous: it may mark thousands or decimals")
	ErrPrecision  = errors.New("too many decimal places")
	ErrOverflow   = errors.New("the number does not fit in 64 bits of minor units")
)

// groupSeparators can only group digits: apostrophes, and plain, no-break and narrow spaces.
const groupSeparators = "'’ \u00a0\u202f"

// scientificNumber matches the leading digit, the further digits and the exponent.
var scientificNumber = regexp.MustCompile(`^(\d)(?:[.,](\d+))?[eE]([+-]?\d{1,3})$`)

// DecimalMark is the character before a number's fraction.
type DecimalMark byte

// The decimal marks.
const (
	MarkUnknown DecimalMark = 0
	MarkPoint   DecimalMark = '.'
	MarkComma   DecimalMark = ','
)

// Parse returns the minor units of text in a currency with decimalPlaces. It
// accepts a decimal point or comma and grouped digits ("1,234.50", "1.234,50",
// "1 234"). It never rounds, and refuses text with two readings ("1,234"),
// except that "1.234" is a fraction with 3 or more decimalPlaces, as Format writes it.
// Scientific notation must have every digit down to the minor unit.
func Parse(text string, decimalPlaces int) (int64, error) {
	if decimalPlaces >= 3 && !strings.Contains(text, ",") {
		return ParseWithMark(text, decimalPlaces, MarkPoint)
	}
	return ParseWithMark(text, decimalPlaces, MarkUnknown)
}

// DetectMark returns the decimal mark that text proves, by using it or by grouping digits with the other one.
func DetectMark(text string) DecimalMark {
	unsigned, _ := cutSign(text)
	index := strings.LastIndexAny(unsigned, ".,")
	if _, _, err := splitNumber(unsigned, 1, MarkUnknown); err != nil || index < 0 {
		return MarkUnknown
	}
	if isRepeated := strings.IndexByte(unsigned, unsigned[index]) < index; isRepeated == (unsigned[index] == '.') {
		return MarkComma
	}
	return MarkPoint
}

func cutSign(text string) (unsigned string, isNegative bool) {
	unsigned, isNegative = strings.CutPrefix(text, "-")
	if isNegative {
		return unsigned, true
	}
	return strings.TrimPrefix(text, "+"), false
}

// ParseWithMark is Parse, where mark decides how text with two readings is read.
// With MarkUnknown, such text is refused unless decimalPlaces is 0.
func ParseWithMark(text string, decimalPlaces int, mark DecimalMark) (int64, error) {
	unsigned, isNegative := cutSign(text)
	whole, fraction, err := splitNumber(unsigned, decimalPlaces, mark)
	if err != nil {
		return 0, err
	}
	if len(strings.TrimRight(fraction, "0")) > decimalPlaces {
		return 0, fmt.Errorf("%w: expected at most %d", ErrPrecision, decimalPlaces)
	}
	var minorUnits int64
	for index := range len(whole) + decimalPlaces {
		var digit int64
		if index < len(whole) {
			digit = int64(whole[index] - '0')
		} else if index-len(whole) < len(fraction) {
			digit = int64(fraction[index-len(whole)] - '0')
		}
		if minorUnits > (math.MaxInt64-digit)/10 {
			return 0, ErrOverflow
		}
		minorUnits = minorUnits*10 + digit
	}
	if isNegative {
		return -minorUnits, nil
	}
	return minorUnits, nil
}

// splitNumber returns the digits before and after the decimal separator of text.
func splitNumber(text string, decimalPlaces int, mark DecimalMark) (whole, fraction string, err error) {
	whole = text
	// A separator that repeats groups digits; otherwise the last one marks decimals.
	index := strings.LastIndexAny(text, ".,")
	if index >= 0 && strings.IndexByte(text, text[index]) == index {
		whole, fraction = text[:index], text[index+1:]
		hasTwoReadings := len(fraction) == 3 && isDigits(fraction) && isLeadingGroup(whole)
		switch {
		case !hasTwoReadings || DecimalMark(text[index]) == mark:
		case mark != MarkUnknown || decimalPlaces == 0:
			return whole + fraction, "", nil
		default:
			return "", "", fmt.Errorf("%w; write %s%s, or a fraction that does not have 3 digits",
				ErrAmbiguous, whole, fraction)
		}
	}
	if !isDigits(whole) {
		whole = removeGroupSeparators(whole)
	}
	if isDigits(whole) && isDigits(fraction) && len(whole)+len(fraction) > 0 {
		return whole, fraction, nil
	}
	if match := scientificNumber.FindStringSubmatch(text); match != nil {
		exponent, _ := strconv.Atoi(match[3])
		if fractionLength := len(match[2]) - exponent; fractionLength >= decimalPlaces {
			digits := strings.Repeat("0", max(-exponent, 0)) + match[1] + match[2]
			return digits[:len(digits)-fractionLength], digits[len(digits)-fractionLength:], nil
		}
	}
	if _, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64); err == nil &&
		strings.ContainsAny(text, "eE") {
		return "", "", ErrScientific
	}
	return "", "", ErrSyntax
}

// removeGroupSeparators returns text unchanged unless one kind of separator
// divides it into groups of three digits, or into the Indian groups of two.
func removeGroupSeparators(text string) string {
	for _, separator := range ".," + groupSeparators {
		groups := strings.Split(text, string(separator))
		last := len(groups) - 1
		if last == 0 || !isLeadingGroup(groups[0]) || len(groups[last]) != 3 {
			continue
		}
		for _, group := range groups[1:last] {
			if len(group) != len(groups[1]) || len(group) < 2 || len(group) > 3 {
				return text
			}
		}
		return strings.Join(groups, "")
	}
	return text
}

func isLeadingGroup(text string) bool {
	return len(text) >= 1 && len(text) <= 3 && text[0] != '0' && isDigits(text)
}

// isDigits is true for the empty string.
func isDigits(text string) bool {
	for index := range len(text) {
		if text[index] < '0' || text[index] > '9' {
			return false
		}
	}
	return true
}

// Format returns minorUnits with a decimal point and exactly decimalPlaces decimals.
func Format(minorUnits int64, decimalPlaces int) string {
	return string(Append(nil, minorUnits, decimalPlaces))
}

// Append appends the result of Format to buffer.
func Append(buffer []byte, minorUnits int64, decimalPlaces int) []byte {
	var scratch [20]byte
	return appendScaled(buffer, strconv.AppendInt(scratch[:0], minorUnits, 10), decimalPlaces)
}

// appendScaled appends the signed decimal digits, divided by 10^decimalPlaces.
func appendScaled(buffer, digits []byte, decimalPlaces int) []byte {
	if digits[0] == '-' {
		buffer, digits = append(buffer, '-'), digits[1:]
	}
	wholeLength := max(len(digits)-decimalPlaces, 0)
	if wholeLength == 0 {
		buffer = append(buffer, '0')
	}
	buffer = append(buffer, digits[:wholeLength]...)
	if decimalPlaces == 0 {
		return buffer
	}
	buffer = append(buffer, '.')
	for range decimalPlaces - len(digits) {
		buffer = append(buffer, '0')
	}
	return append(buffer, digits[wholeLength:]...)
}
