package dayfile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// The causes for rows that are no debts. ReadOptions.SkippedCauses can list them.
var (
	ErrTotalsRow  = errors.New("is a totals row")
	ErrCreditNote = errors.New("is a credit note")
)

var (
	errUnskippedCreditNote = fmt.Errorf("%w; delete it from the file, or pass --skip credit-notes", ErrCreditNote)
	errUnskippedTotalsRow  = fmt.Errorf("%w; delete it from the file, or pass --skip totals", ErrTotalsRow)
)

// SkippedRow is a line with values that has no effect.
type SkippedRow struct {
	Row int `json:"row"`
	// Kind is "title row", "repeated header", "repetition", "totals row" or "credit note".
	Kind string `json:"kind"`
	// Text holds the row's values.
	Text string `json:"text"`
}

const totalsWords = `((grand |sub-? ?)?totals?|sum|(gesamt|zwischen)?summe|gesamt)`

var (
	totalsLabel = regexp.MustCompile(`(?i)^` + totalsWords + `\b`)
	// strictTotalsLabel matches "Acme Total" and "Total for Acme", but not a firm such as "Total SA".
	strictTotalsLabel = regexp.MustCompile(`(?i)(^| )` + totalsWords + `:?$|^` + totalsWords + ` for `)
	wholeTotalsLabel  = regexp.MustCompile(`(?i)^` + totalsWords + `:?$`)
	// totalsID also matches "Total Acme", but not an invoice such as "TOTAL-17".
	totalsID = regexp.MustCompile(strictTotalsLabel.String() + `|^` + totalsWords + `:? `)
	// negativeAmount matches the notations of accounting exports: -5, (5), 5- and 5 CR.
	negativeAmount  = regexp.MustCompile(`(?i)^([-−] ?\d[\d.,'’\pZ]*|\(\d[\d.,'’\pZ]*\)|\d[\d.,'’\pZ]*(-|CR))$`)
	creditNoteLabel = regexp.MustCompile(`(?i)^(credit[ _-]?(note|memo)|gutschrift)$`)
)

// explainError returns the row's error, or says that it is a totals row.
func (r *row) explainError() *RowError {
	if !r.isTotalsRow() {
		return r.err
	}
	return &RowError{File: r.err.File, Row: r.number, Cause: errUnskippedTotalsRow}
}

// isTotalsRow classifies an invalid row.
func (r *row) isTotalsRow() bool {
	if id := r.getCell("id"); id != "" && !totalsLabel.MatchString(id) && !strictTotalsLabel.MatchString(id) {
		return false
	}
	if !slices.ContainsFunc(r.table.schema.requiredColumns, func(name string) bool { return r.getCell(name) == "" }) {
		return false
	}
	number, currency := r.getCell(r.table.schema.numberColumn), r.getCell("currency")
	isOtherValue := func(cell string) bool { return cell != "" && cell != number && cell != currency }
	hasOnlyNumber := strings.ContainsAny(number, "0123456789") && !slices.ContainsFunc(r.cells, isOtherValue)
	hasBothParties := r.getCell("creditor") != "" && (r.getCell("debtor") != "" || !r.hasColumn("debtor"))
	return hasOnlyNumber || slices.ContainsFunc(r.cells, strictTotalsLabel.MatchString) ||
		(!hasBothParties && slices.ContainsFunc(r.cells, totalsLabel.MatchString))
}

// rejectNonDebt rejects a row of an obligations file that is a total or a credit note, even if it is complete.
func (r *row) rejectNonDebt() {
	r.rejectTotal()
	if r.hasNegativeAmount() {
		r.rejectColumn("amount", errUnskippedCreditNote)
	}
	// Some exports give a credit note a positive amount and a document type.
	if slices.ContainsFunc(r.cells, func(cell string) bool {
		return len(cell) >= len("creditnote") && len(cell) <= len("credit note") && creditNoteLabel.MatchString(cell)
	}) {
		r.failCheck(CheckCreditNotes, "", errUnskippedCreditNote)
	}
}

func (r *row) hasNegativeAmount() bool { return isNegativeAmount(r.getCell("amount")) }

func isNegativeAmount(amount string) bool {
	return strings.ContainsAny(amount, "-−(Rr") && negativeAmount.MatchString(amount)
}

func (r *row) rejectTotal() {
	// A subtotal may repeat the parties, and has its label in place of the invoice's number.
	// The tests of single characters and lengths keep the patterns off the path of ordinary rows.
	if id := r.getCell("id"); strings.ContainsAny(id, "MTmt") && totalsID.MatchString(id) {
		if r.isPartyTotal(id) {
			r.failCheck(CheckTotals, "", errUnskippedTotalsRow)
		}
		r.failCheck(CheckTotals, "id", errors.New("may be a total; delete the row if it is"))
	}
	if !r.hasColumn("id") && slices.ContainsFunc(r.table.listUnusedIndexes(), func(index int) bool {
		return index < len(r.cells) && r.isPartyTotal(r.cells[index])
	}) {
		r.failCheck(CheckTotals, "", errUnskippedTotalsRow)
	}
}

// isPartyTotal reports whether text is nothing but a total's label, or that and one of the row's parties.
func (r *row) isPartyTotal(text string) bool {
	return slices.ContainsFunc([]string{r.getCell("debtor"), r.getCell("creditor")}, func(party string) bool {
		label := strings.TrimSpace(strings.TrimSuffix(strings.TrimPrefix(text, party+" "), " "+party))
		return wholeTotalsLabel.MatchString(strings.TrimSuffix(label, " for"))
	})
}

func getSkippedKind(cause error) string { return strings.TrimPrefix(cause.Error(), "is a ") }

// skipRow lists the row and returns true if the options exclude rows with rowError.
func (r *row) skipRow(rowError *RowError) bool {
	for _, cause := range r.source.options.SkippedCauses {
		if errors.Is(rowError, cause) {
			values := slices.DeleteFunc(slices.Clone(r.cells), func(cell string) bool { return cell == "" })
			r.source.SkippedRows = append(r.source.SkippedRows, SkippedRow{
				Row: r.number, Kind: getSkippedKind(cause), Text: strings.Join(values, " | "),
			})
			return true
		}
	}
	return false
}
