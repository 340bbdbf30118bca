package config

import (
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/currency"
)

// unusualDecimals lists the currencies of ISO 4217 whose minor unit is not 2. The digits of
// package currency are CLDR's, which differ for IQD, IDR and others.
var unusualDecimals = map[int]string{
	0: "BIF CLP DJF GNF ISK JPY KMF KRW PYG RWF UGX UYI VND VUV XAF XOF XPF",
	3: "BHD IQD JOD KWD LYD OMR TND",
	4: "CLF UYW",
}

// getStandardDecimals returns the minor unit of code in ISO 4217, or fallback for another code.
func getStandardDecimals(code string, fallback int) int {
	for decimals, codes := range unusualDecimals {
		if slices.Contains(strings.Fields(codes), code) {
			return decimals
		}
	}
	if _, err := currency.ParseISO(code); err == nil {
		return 2
	}
	return fallback
}

// setDefaultDecimals gives each currency that differs from earlier its standard decimals, unless overriddenKeys
// has them or another ledger has that currency. The result is explicit, so files and stored settings have no such default.
func (s *Settings) setDefaultDecimals(earlier Settings, overriddenKeys []string) error {
	if slices.Contains(overriddenKeys, "decimals") {
		return nil
	}
	if s.Currency != earlier.Currency {
		s.Decimals = getStandardDecimals(s.Currency, s.Decimals)
	}
	decimalsByCurrency := map[string]int{}
	var changed []Ledger
	for _, ledger := range s.GetLedgers() {
		if slices.Contains(overriddenKeys, formatLedgerKeyPrefix(ledger.ID)+"decimals") ||
			s.Currency == earlier.Currency && ledger.Currency == earlier.GetLedger(ledger.ID).Currency {
			decimalsByCurrency[ledger.Currency] = ledger.Decimals
		} else {
			changed = append(changed, ledger)
		}
	}
	for _, ledger := range changed {
		decimals, found := decimalsByCurrency[ledger.Currency]
		if !found {
			decimals = getStandardDecimals(ledger.Currency, ledger.Decimals)
		}
		if decimals == ledger.Decimals {
			continue
		}
		if err := s.setLedgerKey(formatLedgerKeyPrefix(ledger.ID)+"decimals", strconv.Itoa(decimals)); err != nil {
			return err
		}
	}
	return nil
}
