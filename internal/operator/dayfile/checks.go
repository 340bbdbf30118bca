package dayfile

import (
	"fmt"
	"slices"
)

// Check names a plausibility check. It refuses input that is valid as written but probably has another
// meaning, so each can be disabled. See ReadOptions.DisabledChecks.
type Check string

// The plausibility checks.
const (
	CheckCellCount    Check = "cell-count"
	CheckSplitAmount  Check = "split-amount"
	CheckSplitText    Check = "split-text"
	CheckQuotedLines  Check = "quoted-lines"
	CheckTitleRows    Check = "title-rows"
	CheckTotals       Check = "totals"
	CheckCreditNotes  Check = "credit-notes"
	CheckIDFormat     Check = "id-format"
	CheckAmountHeader Check = "amount-header"
	CheckSerialDate   Check = "serial-date"
	CheckPageFooter   Check = "page-footer"
	CheckControlTotal Check = "control-total"
	CheckDebits       Check = "debits"
)

// Checks lists every Check.
var Checks = []Check{
	CheckCellCount, CheckSplitAmount, CheckSplitText, CheckQuotedLines, CheckTitleRows, CheckTotals,
	CheckCreditNotes, CheckIDFormat, CheckAmountHeader, CheckSerialDate, CheckPageFooter, CheckControlTotal, CheckDebits,
}

// Wrap adds to cause the flag that disables the check.
func (c Check) Wrap(cause error) error {
	return fmt.Errorf("%w; if the file is right as written, pass --disable-check %s", cause, c)
}

// IsEnabled reports whether DisabledChecks lacks check.
func (o *ReadOptions) IsEnabled(check Check) bool { return !slices.Contains(o.DisabledChecks, check) }

// failCheck is rejectColumn unless check is disabled.
func (r *row) failCheck(check Check, column string, cause error) {
	if r.source.options.IsEnabled(check) {
		r.rejectColumn(column, check.Wrap(cause))
	}
}
