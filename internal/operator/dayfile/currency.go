package dayfile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/currency"

	"github.com/cervane/cervane/internal/settlement/swap"
)

var (
	// capitalizedWord is set apart before headerWord is applied, so that "AmountEUR" and "EURAmount" have two words.
	capitalizedWord = regexp.MustCompile(`\p{Lu}?\p{Ll}+`)
	headerWord      = regexp.MustCompile(`\p{Lu}{0,2}\p{Sc}|\pL+`)
	currencySymbol  = regexp.MustCompile(`^\p{Lu}{0,2}\p{Sc}$`)
	currencyNames   = map[string]string{
		"euro": "€", "euros": "€", "dollar": "$", "dollars": "$", "pounds": "£", "sterling": "£", "yen": "¥",
		"canadian": "CAD", "australian": "AUD", "rmb": "CNY", "yuan": "CNY", "zł": "PLN",
	}
)

// namesCurrency reports whether text is code, or its symbol, which may follow the start of the code as in US$.
func namesCurrency(text, code string) bool {
	if strings.EqualFold(text, code) {
		return true
	}
	unit, err := currency.ParseISO(code)
	if err != nil {
		return false
	}
	country, hasSymbol := strings.CutSuffix(text, fmt.Sprint(currency.NarrowSymbol(unit)))
	return hasSymbol && strings.HasPrefix(unit.String(), country)
}

// findLedger returns the first ledger in the currency that text names, or 0.
func (f Format) findLedger(text string) uint32 {
	return uint32(1 + slices.IndexFunc(f.Currencies, func(code string) bool { return namesCurrency(text, code) }))
}

// isCurrency reports whether text is an ISO 4217 code, a ledger's code or a currency symbol.
func (f Format) isCurrency(text string) bool {
	if currencySymbol.MatchString(text) {
		return true
	}
	_, err := currency.ParseISO(text)
	return err == nil ||
		slices.ContainsFunc(f.Currencies, func(code string) bool { return strings.EqualFold(text, code) })
}

// listHeaderCurrencies returns the currencies in the number column's name, unless the options ignore currencies.
func (t *table) listHeaderCurrencies() (currencies []string) {
	name, isMapped := t.schema.headerNames["currency"]
	if t.numberIndex < 0 || isMapped && name == "" || !t.options.IsEnabled(CheckAmountHeader) {
		return nil
	}
	spacedName := capitalizedWord.ReplaceAllString(t.header[t.numberIndex], " $0 ")
	for _, word := range headerWord.FindAllString(spacedName, -1) {
		if word = cmp.Or(currencyNames[strings.ToLower(word)], word); t.format.isCurrency(word) {
			currencies = append(currencies, word)
		}
	}
	return currencies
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
	code := r.getCell("currency")
	if code == "" && len(r.table.headerCurrencies) > 0 {
		code = r.table.headerCurrencies[0]
	}
	ledger := r.selectLedger(code)
	r.checkCurrency(ledger)
	return ledger
}

// checkCurrency rejects the row if its currency cell or the header of its number names another currency than ledger's.
func (r *row) checkCurrency(ledger uint32) {
	t, codes := r.table, r.source.format.Currencies
	describeLedger := func() string {
		message := fmt.Sprintf("ledger %d is in %s", ledger, codes[ledger-1])
		if r.source.options.IsOffline {
			message += " (change that with --set ledger.N.currency=CODE)"
		}
		return message
	}
	if text := r.getCell("currency"); text != "" && !namesCurrency(text, codes[ledger-1]) {
		r.rejectColumn("currency", errors.New(describeLedger()))
	}
	for _, text := range t.headerCurrencies {
		if !namesCurrency(text, codes[ledger-1]) {
			r.failCheck(CheckAmountHeader, t.schema.numberColumn,
				fmt.Errorf("%s, but the header %q says %s", describeLedger(), t.header[t.numberIndex], text))
		}
	}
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
		ledger = max(r.source.format.findLedger(code), 1)
		if codes := r.source.format.Currencies; code != "" && slices.ContainsFunc(codes, func(other string) bool {
			return other != codes[ledger-1] && namesCurrency(code, other)
		}) {
			r.rejectColumn("currency", fmt.Errorf("%s names the currencies of several ledgers; write the code", code))
		}
		return ledger
	default:
		r.getRequiredCell("ledger")
	}
	return 1
}
