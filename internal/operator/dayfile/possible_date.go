package dayfile

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"
)

// dateContext orders the evidence that a cell gives for a date in it.
type dateContext int

const (
	contextText dateContext = iota
	contextCellStart
	contextWholeCell
	// contextDue is the position after a match of dueWord, or any position in a column that matches dateHeader.
	contextDue
)

// datePattern rewrites the start of a result of normalizeWords to a spelling that parseDate reads.
type datePattern struct {
	minContext dateContext
	// expression has a last group with the text after the date.
	expression *regexp.Regexp
	// template gives an unknown field its latest value: an unknown month is December, and NEXT is the next year.
	template string
}

// tailPattern matches what may follow a date: another word, a time or its zone, the end of a range, or a script without
// spaces.
const tailPattern = `\.?($| .*|t\d.*|z(?: .*)?|-\d\d?[:/. ].*|[-/]\d{4}-.*|[\p{Han}\p{Hiragana}\p{Hangul}].*)$`

func newDatePattern(minContext dateContext, expression, template string) datePattern {
	expression = strings.NewReplacer("MONTH", monthPattern, "_", `[-/. ]*`, `\pL`, `[\pL\pM]`).Replace(expression)
	return datePattern{minContext, regexp.MustCompile(`^(?:` + expression + `)` + tailPattern), template}
}

// datePatterns needs more context for a form that is more often no date.
var datePatterns = []datePattern{
	newDatePattern(contextText, `(\d\d?[-/.] ?\d\d?[-/.] ?\d{4}|\d{4}[-/.] ?\d\d?[-/.] ?\d\d?)`, "$1"),
	newDatePattern(contextText, `(\d{4}|\d\d) ?[年년] ?(\d\d?) ?[月월] ?(\d\d?) ?[日일]?`, "$1/$2/$3"),
	newDatePattern(contextText, `(\d\d?)_MONTH_(\d{4})|MONTH_(\d\d?)[-/. ]+(\d{4})`, "$1$5 $2$4 $3$6"),
	newDatePattern(contextText, `(\d\d?) / (\d\d?) / (\d{4})`, "$1/$2/$3"),
	newDatePattern(contextText, `(\d\d?)[-/. ]+\pL{3,}[-/. ]+(\d{4})`, "$1 dec $2"),
	newDatePattern(contextText, `(\d{4})\. MONTH\.? (\d\d?)\.`, "$3 $2 $1"),
	newDatePattern(contextText, `(\d{4})\. `+buildAlternation(hungarianMonths)+`\.? (\d\d?)\.`, "$2 dec $1"),

	newDatePattern(contextCellStart, `(\d\d?[-/.]\d\d?[-/.]\d\d)`, "$1"),
	newDatePattern(contextCellStart, `(\d\d?)_MONTH_(\d\d)|MONTH_(\d\d?)[-/. ]+(\d\d)`, "$1$5 $2$4 $3$6"),

	newDatePattern(contextWholeCell, `(\d\d?)_MONTH|MONTH_(\d\d?)`, "$1$4 $2$3 NEXT"),
	newDatePattern(contextWholeCell, `(\d\d?)\.(\d\d?)\.`, "$1.$2.NEXT"),
	newDatePattern(contextWholeCell, `MONTH_(\d{4})`, "1 $1 $2"),
	newDatePattern(contextWholeCell, `(\d\d?)[-/](\d{4})|(\d{4})[-/](\d\d)`, "$2$3/$1$4/1"),
	newDatePattern(contextWholeCell, `(\d{8})(?:[t ]?\d{6}z?)?`, "$1"),
	newDatePattern(contextWholeCell, `(\d\d)(\d\d)(\d{4})`, "$1/$2/$3"),
	newDatePattern(contextWholeCell, `(\d\d?)_\pL+_(\d{4})|(\d{4})_\pL{3,}_(\d\d?)`, "$1$4 dec $2$3"),
	newDatePattern(contextWholeCell, `(\d\d?)[-/. ]+\pL{3,}[-/. ]+(\d\d)`, "$1 dec $2"),
	newDatePattern(contextWholeCell,
		`(\d\d?) ?`+buildAlternation(abbreviatedMonths)+` ?(\d\d)(?: \pL{3})?`, "$1 dec $2"),
	newDatePattern(contextWholeCell, `(\d\d?)/(\d\d?)`, "$1/$2/NEXT"),
	// These Portuguese and Italian abbreviations are also English words, so they need a year.
	newDatePattern(contextWholeCell, `(\d\d?)_(?:set|out)_(\d\d)`, "$1 oct $2"),

	newDatePattern(contextDue, `(\d\d?)\pL{3,}(\d\d)|\pL{3,}\.? (\d\d?) (\d{4})`, "$1$3 dec $2$4"),
	newDatePattern(contextDue, `(\d\d)(\d\d)(\d\d)`, "$1/$2/$3"),
}

var (
	unpaddedFraction = regexp.MustCompile(`^([1-9]\d?)/([1-9]\d?)$`)
	netPaymentTerms  = regexp.MustCompile(`^\d\d? net \d\d$`)
	// multiwordDate matches a day, one to four words and a year in a result of normalizeWords.
	multiwordDate = regexp.MustCompile(`(?:^| )(\d\d?)[-/. ]*((?:[\pL\pM]+[-/. ]+){1,4})(20\d\d)\b`)
	lastMonthWord = regexp.MustCompile(`^(?:.*[-/. ])?` + monthPattern + `[-/. ]`)
	// multiwordDateSyntax distinguishes a multiwordDate from a quantity with a description, in NFC text. It matches a
	// known month with an ordinal suffix or a preposition, or a Russian, Thai, Arabic or Hindi month after its day.
	multiwordDateSyntax = regexp.MustCompile(strings.ReplaceAll(
		`(?i)\d(?:(?:\.?[ºª]|:[ae]|(?:st|nd|rd|th) day of| d['’]| d[ií]as del mes)(?: de)?\PL*(?:NAME)\PL|`+
			`(?: de)? (?:NAME)\.? del \d|-го (?:\pL+[рлна]я|марта|августа) |`+
			` ?\p{Thai}{1,3}\. ?[คพย]\.| (?:تشرين|كانون|मई) )`,
		"NAME", strings.Join(strings.Fields(monthSpellings), "|")))
)

// yearPrefixWords may separate a month from its year.
const yearPrefixWords = `de del dell do da di du l of in the year any an année anno año ano im des jahr jahre jahres
van het jaar år`

// datePhrase matches a day, a listed month and a year in NFC text, with a group for each.
var datePhrase = regexp.MustCompile(`(?i)\b(\d\d?)(?:\.?[\pL°]{0,3} (?:d\pL |of |ta['’] |d['’])|\.?[ºª°]? )` +
	`(` + buildAlternation(monthSpellings+" "+phraseMonths) + `)[., ]+` +
	`(?:` + buildAlternation(yearPrefixWords) + `[.,'’ ]+){0,3}(20\d\d)\b`)

// monthFirstDate matches a whole cell in the format "MMM d, y".
var monthFirstDate = regexp.MustCompile(`(?i)^(` + buildAlternation(abbreviatedMonths) + `)\.? (\d\d?), (20\d\d)$`)

// parseDatePhrases returns the readings of all matches of datePhrase and monthFirstDate in text.
func parseDatePhrases(text string, today time.Time) (readings []dateReading) {
	if !strings.Contains(text, "20") {
		return nil
	}
	text = strings.Join(strings.Fields(norm.NFC.String(removeDateExtras(text))), " ")
	matches := datePhrase.FindAllStringSubmatch(text, -1)
	if match := monthFirstDate.FindStringSubmatch(text); match != nil {
		match[1], match[2] = match[2], match[1]
		matches = append(matches, match)
	}
	for _, match := range matches {
		readings = append(readings, parseMultiwordDates(normalizeWords(strings.Join(match[1:], " ")), today)...)
	}
	return readings
}

// parseMultiwordDates returns the readings of all matches of multiwordDate in text. An unknown month is December.
func parseMultiwordDates(text string, today time.Time) (readings []dateReading) {
	for _, match := range multiwordDate.FindAllStringSubmatch(text, -1) {
		month := "dec"
		if monthMatch := lastMonthWord.FindStringSubmatch(match[2]); monthMatch != nil {
			month = monthMatch[1]
		}
		readings = append(readings, parseDate(match[1]+" "+month+" "+match[3], today).readings...)
	}
	return readings
}

// affixedDate matches a complete date with an affix in a result of normalizeWords: an ordinal suffix before a known
// month, the Vietnamese labels of month and year, or a weekday. A suffix of one letter, as in "flat 5e", counts only at
// the start or after a match of dueStems.
var affixedDate = regexp.MustCompile(
	`(?:(?:^|(?:` + dueStems + `)\pL* )(\d\d?)[eo]|\b(\d\d?)(?:e?ro|[tmvn]o|ste|s?ten|[eè]me))` +
		`[-/. ]+` + monthPattern + `[-/. ]+(?:del )?(\d{4})\b|` +
		`\b(\d\d?) th[aá]ng (\d\d?)[-/. ]+(?:n[aă]m )?(\d{4})\b|` +
		`^(?:` + strings.Join(strings.Fields(weekdaySpellings), "|") + `)\.? (\d\d?[/.]\d\d?[/.]\d\d)$`)

// parseAffixedDates returns the readings of all matches of affixedDate in text, without their affixes.
func parseAffixedDates(text string, today time.Time) (readings []dateReading) {
	for _, match := range affixedDate.FindAllStringSubmatch(text, -1) {
		date := match[8]
		if match[3] != "" {
			date = match[1] + strings.Join(match[2:5], " ")
		} else if match[5] != "" {
			date = match[7] + "/" + match[6] + "/" + match[5]
		}
		dateReadings, _ := parseLeadingDate(date, contextCellStart, today)
		readings = append(readings, dateReadings...)
	}
	return readings
}

// isInstalment reports whether text is N/M with N <= M and no leading zero.
func isInstalment(text string) bool {
	match := unpaddedFraction.FindStringSubmatch(text)
	if match == nil {
		return false
	}
	number, _ := strconv.Atoi(match[1])
	count, _ := strconv.Atoi(match[2])
	return number <= count
}

// parsePossibleDate returns the readings of the dates in text, which parseDate cannot read.
// They are a reason to refuse a file, and never a value date.
func parsePossibleDate(text string, hasDateHeader bool, today time.Time) (cell dateCell) {
	context, tail := contextWholeCell, normalizeWords(removeDateExtras(text))
	if readings := parseMultiwordDates(tail, today); len(readings) > 0 &&
		(hasDateHeader || multiwordDateSyntax.MatchString(strings.Join(strings.Fields(norm.NFC.String(text)), " "))) {
		cell.readings = readings
	}
	cell.readings = slices.Concat(cell.readings, parseAffixedDates(tail, today), parseDatePhrases(text, today))
	if isInstalment(tail) || netPaymentTerms.MatchString(tail) {
		context = contextText
	}
	for tail != "" {
		if hasDateHeader {
			context = contextDue
		}
		readings, nextTail := parseLeadingDate(tail, context, today)
		cell.readings = append(cell.readings, readings...)
		context = contextText
		if dueWord.MatchString(strings.TrimSpace(tail[:len(tail)-len(nextTail)])) {
			context = contextDue
		}
		tail = nextTail
	}
	return cell
}

// parseLeadingDate returns the readings of the first pattern that has any for the start of text, and the text after
// that date. Without a date, tail is the text after the first word.
func parseLeadingDate(text string, context dateContext, today time.Time) (readings []dateReading, tail string) {
	for _, pattern := range datePatterns {
		if pattern.minContext > context {
			break
		}
		match := pattern.expression.FindStringSubmatchIndex(text)
		if match == nil {
			continue
		}
		tail = text[match[len(match)-2]:]
		if tail != "" && pattern.minContext == context && context == contextWholeCell {
			continue
		}
		template := strings.Replace(pattern.template, "NEXT", strconv.Itoa(today.Year()+1), 1)
		cell := parseDate(string(pattern.expression.ExpandString(nil, template, text, match)), today)
		for _, reading := range cell.readings {
			if reading.order == 0 || reading.order&cell.getOrders() != 0 {
				readings = append(readings, reading)
			}
		}
		if len(readings) > 0 {
			return readings, strings.TrimLeft(tail, " -/")
		}
	}
	_, tail, _ = strings.Cut(text, " ")
	return nil, tail
}
