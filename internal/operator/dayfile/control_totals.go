package dayfile

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/base/money"
)

// Control totals come from the file's source. They detect damage that leaves a valid file, such as a truncated amount.

// SumByCurrency returns the total of obligations in each currency that has any, as a decimal.
func (f Format) SumByCurrency(obligations []Obligation) map[string]string {
	totals := make([]*money.Total, len(f.Currencies))
	for index, code := range f.Currencies {
		if totals[index] = totals[slices.Index(f.Currencies, code)]; totals[index] == nil {
			totals[index] = &money.Total{}
		}
	}
	for index := range obligations {
		totals[obligations[index].Ledger-1].Add(obligations[index].Amount)
	}
	decimals := map[string]string{}
	for index, total := range totals {
		if *total != (money.Total{}) {
			decimals[f.Currencies[index]] = total.Format(f.DecimalPlaces[index])
		}
	}
	return decimals
}

// checkRowCount compares rowCount, which excludes the skipped rows, with ReadOptions.ExpectedRowCount.
func (r *Reader) checkRowCount(path string, rowCount int) error {
	if expected := r.options.ExpectedRowCount; expected != nil && *expected != rowCount {
		return fmt.Errorf("%s: row_count=%d, without skipped_row_count=%d, differs from --expect-rows %d",
			path, rowCount, len(r.SkippedRows), *expected)
	}
	return nil
}

// checkTotals compares the totals of obligations with ReadOptions.ExpectedTotals, which must cover each currency.
func (r *Reader) checkTotals(path string, obligations []Obligation) error {
	if len(r.options.ExpectedTotals) == 0 {
		return nil
	}
	totals := r.format.SumByCurrency(obligations)
	codes := slices.Sorted(maps.Keys(totals))
	uncheckedCodes := slices.Clone(codes)
	for _, expectation := range r.options.ExpectedTotals {
		code, text, hasCode := strings.Cut(expectation, "=")
		if !hasCode && len(codes) != 1 {
			return fmt.Errorf("%s: --expect-total %s: the file has currencies=%q, expected CODE=AMOUNT for each",
				path, expectation, codes)
		} else if !hasCode {
			code, text = codes[0], expectation
		}
		index := slices.IndexFunc(r.format.Currencies, func(other string) bool { return strings.EqualFold(code, other) })
		if index < 0 {
			return fmt.Errorf("--expect-total %s: no ledger has currency=%q", expectation, code)
		}
		code, decimalPlaces := r.format.Currencies[index], r.format.DecimalPlaces[index]
		expected, err := money.Parse(text, decimalPlaces)
		if r.options.DecimalMark != money.MarkUnknown {
			expected, err = money.ParseWithMark(text, decimalPlaces, r.options.DecimalMark)
		}
		if err != nil {
			return fmt.Errorf("--expect-total %s: %w", expectation, err)
		}
		actual, found := totals[code]
		if !found {
			actual = money.Format(0, decimalPlaces)
		}
		if actual != money.Format(expected, decimalPlaces) {
			return fmt.Errorf("%s: total=%s %s, without skipped_row_count=%d, differs from --expect-total %s",
				path, actual, code, len(r.SkippedRows), expectation)
		}
		uncheckedCodes = slices.DeleteFunc(uncheckedCodes, func(other string) bool { return other == code })
	}
	if len(uncheckedCodes) > 0 {
		return fmt.Errorf("%s: --expect-total lacks currency=%s, of which the file has total=%s",
			path, uncheckedCodes[0], totals[uncheckedCodes[0]])
	}
	return nil
}
