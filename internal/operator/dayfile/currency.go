package dayfile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/currency"

	"github.com/cervane/cervane/internal/settlement/swap"
)

var upperCaseCode = regexp.MustCompile(`(?:^|[^\pL])([A-Z]{3})(?:$|[^\pL])`)

// findLedger returns the first ledger in the currency with code, or 0.
func (f Format) findLedger(code string) uint32 {
	return uint32(1 + slices.IndexFunc(f.Currencies, func(other string) bool { return strings.EqualFold(other, code) }))
}

// isCurrency reports whether text is an ISO 4217 code, a ledger's code or a currency symbol other than $.
func (f Format) isCurrency(text string) bool {
	if symbol, size := utf8.DecodeRuneInString(text); size == len(text) && unicode.Is(unicode.Sc, symbol) {
		return symbol != '$'
	}
	_, err := currency.ParseISO(text)
	return err == nil || f.findLedger(text) != 0
}

// inferCurrency finds the currency of a file without a column of that name: in
// an unused column that holds mostly currencies, or else in the number column's name.
func (t *table) inferCurrency() error {
	if !t.lacksColumn("currency") {
		return nil
	}
	columnIndex := slices.Index(t.schema.columns, "currency")
	for _, cellIndex := range t.listUnusedIndexes() {
		column := t.getSurvey().columns[cellIndex]
		if column.currencyCount == 0 || 2*column.currencyCount < column.valueCount {
			continue
		}
		if firstIndex := t.cellIndexes[columnIndex]; firstIndex >= 0 {
			return fmt.Errorf("%s: the columns %q and %q both hold currencies; rename that of the amounts "+
				"to currency, or pass --column currency=HEADER", t.fileName, t.header[firstIndex], t.header[cellIndex])
		}
		t.cellIndexes[columnIndex], t.isCurrencyInferred = cellIndex, true
	}
	if t.cellIndexes[columnIndex] < 0 && t.numberIndex >= 0 {
		for _, match := range upperCaseCode.FindAllStringSubmatch(t.header[t.numberIndex], -1) {
			if t.format.isCurrency(match[1]) {
				t.headerCurrency, t.isCurrencyInferred = match[1], true
			}
		}
	}
	return nil
}

// checkLedgerOptions checks ReadOptions.Ledger and ReadOptions.CurrencyLedgers.
func (r *Reader) checkLedgerOptions() error {
	ledgerCount := len(r.format.DecimalPlaces)
	if int64(r.options.Ledger) > int64(ledgerCount) {
		return fmt.Errorf("--ledger %d: expected 1 to %d", r.options.Ledger, ledgerCount)
	}
	for _, code := range slices.Sorted(maps.Keys(r.options.CurrencyLedgers)) {
		ledger := r.options.CurrencyLedgers[code]
		if swap.ValidateLedger(ledger, ledgerCount) != nil {
			return fmt.Errorf("--currency-ledger %s=%d: expected 1 to %d", code, ledger, ledgerCount)
		}
		if actual := r.format.Currencies[ledger-1]; !strings.EqualFold(code, actual) {
			return fmt.Errorf("--currency-ledger %s=%d: ledger %d is in %s", code, ledger, ledger, actual)
		}
	}
	return nil
}

// getLedger returns the row's ledger, which must have the row's currency.
func (r *row) getLedger() uint32 {
	code := cmp.Or(r.getCell("currency"), r.table.headerCurrency)
	ledger := r.selectLedger(code)
	if code == "" || swap.ValidateCurrency(code, ledger, r.source.format.Currencies[ledger-1]) == nil {
		return ledger
	}
	message := fmt.Sprintf("ledger %d is in %s", ledger, r.source.format.Currencies[ledger-1])
	if r.table.isCurrencyInferred {
		cellIndex := r.table.getCellIndex("currency")
		if cellIndex < 0 {
			cellIndex = r.table.numberIndex
		}
		message += fmt.Sprintf(", but the column %q says %s (--column currency= ignores it)",
			r.table.header[cellIndex], code)
	}
	if r.source.options.IsOffline {
		message += "; change that with --set ledger.N.currency=CODE and --set ledger.N.decimals=COUNT"
	}
	r.rejectColumn("currency", errors.New(message))
	return ledger
}

// selectLedger returns a valid ledger, also for a row that it rejects. code is the row's currency, or "".
func (r *row) selectLedger(code string) uint32 {
	options, ledgerCount := &r.source.options, int64(len(r.source.format.DecimalPlaces))
	if r.getCell("ledger") != "" {
		ledger := uint32(r.getInteger("ledger", 1, ledgerCount))
		if options.Ledger != 0 && ledger != options.Ledger {
			r.rejectColumn("ledger", fmt.Errorf("differs from --ledger %d", options.Ledger))
		}
		return ledger
	}
	ledger := cmp.Or(options.CurrencyLedgers[strings.ToUpper(code)], options.Ledger)
	switch {
	case ledger != 0:
		return ledger
	case len(options.CurrencyLedgers) > 0:
		r.rejectColumn("currency", errors.New("expected a currency that --currency-ledger maps to a ledger"))
	case options.IsOffline && !r.hasColumn("ledger"):
		return max(r.source.format.findLedger(code), 1)
	default:
		r.getRequiredCell("ledger")
	}
	return 1
}
