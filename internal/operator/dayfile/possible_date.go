package dayfile

import (
	"regexp"
	"strconv"
	"strings"
	"time"
)

const monthName = `(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)(?:r?uary|ch|il|e|y|ust|t|t?ember|ober)?`

// datePatterns rewrites text with the fields of a date to a spelling that parseDate reads. A field that is unknown
// gets its latest value: any word may be December, and NEXT stands for the next year.
var datePatterns = []struct {
	pattern  *regexp.Regexp
	template string
}{
	{regexp.MustCompile(`^\D*(\d{1,4})\D+(\d\d?)\D+(\d{1,4})(?:\D.*)?$`), "$1/$2/$3"},
	{regexp.MustCompile(`^\D*(?:(\d\d?)\D*\pL\D*(\d{4})|(\d{4})\D*\pL\D*(\d\d?))(?:\D.*)?$`), "$1$4 Dec $2$3"},
	{regexp.MustCompile(`^\D*(\d\d?)[^\pL\d]*\pL{3,}[^\pL\d]*(\d\d)(?:\D.*)?$`), "$1 Dec $2"},
	{regexp.MustCompile(`^\D*\pL{3}\D*(\d\d?)[-,\pZ]+(\d{4}|\d\d)(?:\D.*)?$`), "$1 Dec $2"},
	{regexp.MustCompile(`^(\d\d)(\d\d)(\d{4}|\d\d)$`), "$1/$2/$3"},
	{regexp.MustCompile(`^(\d{8})[T ]?\d{6}Z?$`), "$1"},
	{regexp.MustCompile(`(?i)^` + monthName + `\W*(\d{4})$`), "1 $1 $2"},
	{regexp.MustCompile(`^(\d\d?)[-/](\d{4})$|^(\d{4})[-/](\d\d)$`), "$2$3/$1$4/1"},
	{regexp.MustCompile(`(?i)^(\d\d?)\W*` + monthName + `\.?$|^` + monthName + `\W*(\d\d?)$`), "$1$4 $2$3 NEXT"},
	{regexp.MustCompile(`^(\d\d?)(?:/(\d\d?)|\.(\d\d?)\.)$`), "$1/$2$3/NEXT"},
}

// isTextWithOneNumber keeps the date parsers, which take 20 µs a cell, off descriptions and order numbers.
func isTextWithOneNumber(text string) bool {
	number := strings.TrimFunc(text, func(character rune) bool { return character < '0' || character > '9' })
	return number != text && strings.Trim(number, "0123456789") == "" &&
		(len(number) > len("20270915") || len(text) > len("September, 2027"))
}

// parsePossibleDate returns the readings that text, which parseDate cannot read, may have in any language.
// They are a reason to refuse a file, and never a value date.
func parsePossibleDate(text string, today time.Time) (cell dateCell) {
	text = removeDateExtras(text)
	for _, candidate := range datePatterns {
		if candidate.pattern.MatchString(text) {
			template := strings.Replace(candidate.template, "NEXT", strconv.Itoa(today.Year()+1), 1)
			rewritten := parseDate(candidate.pattern.ReplaceAllString(text, template), today)
			cell.readings = append(cell.readings, rewritten.readings...)
		}
	}
	return cell
}
