package dayfile

import (
	"regexp"
	"strconv"
	"strings"
	"time"
)

const (
	daysPerWeek  = 7
	maxMonthDays = 31
	maxYearDays  = 366
	// monthUnitPattern matches the start of a word for "month".
	monthUnitPattern = `month|monat|mois|mes(?:es|e|i)?\b|mês|maand|månad`
)

var (
	// termsHeader matches the header of a column of payment terms.
	termsHeader = regexp.MustCompile(`(?i)^\PL*terms|^\PL*term\PL*$|` +
		`(?:^|\PL)(?:a/?[pr]|billing|purchase|customer)\PL*terms?(?:\PL|$)|` +
		`(?:pay|payment|pmt|credit|invoice|vendor|supplier|net)\PL*` +
		`(?:terms?(?:\PL|$)|terms|conditions?|days)|zahlungs(?:bedingung|kondition|frist|ziel)|` +
		`(?:condi|d[ée]lai|termini|plazo|prazo).*(?:paiement|règlement|pago|pagamento)|` +
		`betalings(?:termijn|conditie|voorwaarde)|betalningsvillkor`)
	// invoiceDateHeader matches the header of the dates from which payment terms count.
	invoiceDateHeader = regexp.MustCompile(`(?i)^\PL*(?:(?:invoice|inv|bill|document|doc|issue)\PL*date|issued|` +
		`(?:rechnungs|beleg|factuur|faktura)datum|(?:date|fecha|data)(?: de)? fa[ct]tur[ae])\PL*$`)
	// termPhrase matches a payment term under any header. In its source, "_" is any separator.
	// Above 99, only a customary term counts without a unit, because "net 100" is more often an amount.
	termPhrase = regexp.MustCompile(strings.NewReplacer("_", `[-_.,:;)\s\pZ]*`, "DAYS", `(?:days?|tagen?|jours)`).Replace(
		`(?i)(?:(?:^|\PL)(?:net_|n/)(?:(?:\d\d?|1[258]0)_(?:$|\()|\d{1,3}_(?:d|DAYS|eom|end of month)\b)|` +
			`\b\d{1,3}_DAYS_net(?:to)?\b|` +
			`\b(?:due|payable|payment)_(?:with)?in_\d{1,3}_DAYS)(?:_(?:eom|end of month))?`))
	// termNumber has groups for a number's integer part, a percent sign and a unit of months, weeks or years.
	termNumber = regexp.MustCompile(`(?i)(\d+)(?:((?:[.,]\d+)?\pZ*%)|\pZ*(` + monthUnitPattern + `)|` +
		`(?:-|\pZ*)(?:(weeks?|wks?|wochen?)|(years?|yrs?|jahre?))\b)?`)
	// otherQuantity matches an amount of money, a weight, an interest rate or a warranty period.
	otherQuantity = regexp.MustCompile(`(?i)\p{Sc}\d+(?:,\d{3})*(?:\.\d\d)?|^net\pZ*\d{3}\.\d\d$|\d+\pZ*(?:kg|lbs?)\b|` +
		`\b\d(?:[.,]\d+)?\pZ*%\pZ*(?:(?:per|/)\pZ*month|monthly)|` +
		`warranty[:\pZ]*\d+\pZ*(?:week|month|year)|\d+[-\pZ]*(?:week|month|year)s?\pZ+warranty`)
	monthEndWord  = regexp.MustCompile(`(?i)(?:^|\PL)(?:eo[an]?m|fdm|fm|mfi|prox|ultimo)|` + monthUnitPattern)
	fourDigitYear = regexp.MustCompile(`\b20\d\d\b`)
	nextMonthWord = regexp.MustCompile(`(?i)next|follow|folge|suivant|eonm`)
)

// paymentTerm is the longest reading of the time from an invoice's date to its due date.
type paymentTerm struct {
	dayCount int
	// hasMonthEnd is true if the term may extend to the end of a month, before or after dayCount is added.
	hasMonthEnd bool
}

// addText extends the term to the largest number of up to three digits in text that is no percentage.
func (p *paymentTerm) addText(text string) {
	for _, match := range termNumber.FindAllStringSubmatch(text, -1) {
		if len(match[1]) > 3 || match[2] != "" {
			continue
		}
		dayCount, _ := strconv.Atoi(match[1])
		switch {
		case match[3] != "":
			dayCount *= maxMonthDays
		case match[4] != "":
			dayCount *= daysPerWeek
		case match[5] != "":
			dayCount *= maxYearDays
		}
		p.dayCount = max(p.dayCount, dayCount)
	}
	if monthEndWord.MatchString(text) {
		p.hasMonthEnd = true
		if p.dayCount == 0 && nextMonthWord.MatchString(text) {
			p.dayCount = maxMonthDays
		}
	}
}

// getLastDueInvoiceDate returns the latest invoice date whose term has ended by today in every reading.
func (p *paymentTerm) getLastDueInvoiceDate(today time.Time) string {
	start := today.AddDate(0, 0, -p.dayCount)
	if !p.hasMonthEnd {
		return start.Format(time.DateOnly)
	}
	getLastMonthEnd := func(date time.Time) time.Time { return date.AddDate(0, 0, 1-date.AddDate(0, 0, 1).Day()) }
	return min(getLastMonthEnd(start).Format(time.DateOnly),
		getLastMonthEnd(today).AddDate(0, 0, -p.dayCount).Format(time.DateOnly))
}

// findPaymentTerm returns the longest term in the cells at unusedIndexes. If there is one, it also reports whether
// one of those cells is a date under an invoiceDateHeader.
func (t *table) findPaymentTerm(
	cells []string, unusedIndexes []int, columns []columnSurvey,
) (term paymentTerm, hasInvoiceDate bool) {
	isDate := func(cell string) bool {
		return len(cell) > len("365") && len(parseDate(cell, t.options.Now).readings) > 0
	}
	for _, index := range unusedIndexes {
		switch {
		case index >= len(cells) || !t.needsUnusedDates():
		case columns[index].hasTermsHeader && !fourDigitYear.MatchString(cells[index]) && !isDate(cells[index]):
			term.addText(otherQuantity.ReplaceAllString(cells[index], ";"))
		case strings.ContainsAny(cells[index], "0123456789"):
			for _, phrase := range termPhrase.FindAllString(cells[index], -1) {
				term.addText(phrase)
			}
		}
	}
	for _, index := range unusedIndexes {
		if term != (paymentTerm{}) && index < len(cells) && columns[index].hasInvoiceDateHeader && isDate(cells[index]) {
			return term, true
		}
	}
	return term, false
}
