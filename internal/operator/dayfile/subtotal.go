package dayfile

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"

	"github.com/cervane/cervane/internal/settlement/swap"
)

// idForm orders IDs from an invoice's number to a label.
type idForm int

const (
	idFormNumber idForm = iota
	idFormWordsAndNumber
	idFormWords
)

// classifyID ignores the digits of a party's name in the ID.
func classifyID(obligation *Obligation) idForm {
	id, form := obligation.ID, idFormNumber
	if strings.ContainsFunc(id, unicode.IsSpace) {
		id, form = " "+id+" ", idFormWordsAndNumber
		for _, party := range []string{obligation.Debtor, obligation.Creditor} {
			id = strings.Replace(id, " "+party+" ", " ", 1)
		}
	}
	if !strings.ContainsFunc(id, unicode.IsDigit) {
		return idFormWords
	}
	return form
}

func hasPartyInID(obligation *Obligation) bool {
	id := " " + obligation.ID + " "
	return strings.Contains(id, " "+obligation.Debtor+" ") || strings.Contains(id, " "+obligation.Creditor+" ")
}

// checkSubtotals reports the rows that may be subtotals, whatever their label. obligations is ordered by row.
// Such a row may also be a debt, so it is never skipped.
func (r *Reader) checkSubtotals(path string, obligations []Obligation) error {
	if !r.options.IsEnabled(CheckTotals) {
		return nil
	}
	var creditNoteRows []int
	for _, skipped := range r.SkippedRows {
		if skipped.Kind == getSkippedKind(ErrCreditNote) {
			creditNoteRows = append(creditNoteRows, skipped.Row)
		}
	}
	for index := range obligations {
		if !isAdjacentSum(obligations, index, -1, creditNoteRows) && !isAdjacentSum(obligations, index, 1, creditNoteRows) {
			continue
		}
		total := &obligations[index]
		cause := CheckTotals.Wrap(fmt.Errorf(
			"may be the total of the adjacent rows of creditor %q; delete the row if it is", total.Creditor))
		rowError := &RowError{File: path, Row: total.Row, Column: "id", Value: total.ID, Cause: cause}
		if err := r.reportRowError(rowError); err != nil {
			return err
		}
	}
	return nil
}

// isAdjacentSum reports whether the amount at totalIndex may be the sum of the consecutive rows, in the direction
// of step, that have its parties and a lower idForm. A skipped credit note among them permits any lower amount.
func isAdjacentSum(obligations []Obligation, totalIndex, step int, creditNoteRows []int) bool {
	total, sum, boundaryRow := &obligations[totalIndex], int64(0), step*math.MaxInt
	itemCount := 0
	for index := totalIndex + step; index >= 0 && index < len(obligations); index += step {
		item := &obligations[index]
		if item.Debtor != total.Debtor || item.Creditor != total.Creditor || classifyID(item) >= classifyID(total) {
			boundaryRow = item.Row
			break
		}
		if item.Ledger == total.Ledger {
			sum = min(sum+item.Amount, swap.MaxAmount+1)
			itemCount++
		}
	}
	if sum <= total.Amount {
		// Two equal invoices are ordinary, so the total of one row must name a party, as in "Saldo acme".
		return sum == total.Amount && (itemCount > 1 || hasPartyInID(total))
	}
	totalPosition, _ := slices.BinarySearch(creditNoteRows, total.Row)
	boundaryPosition, _ := slices.BinarySearch(creditNoteRows, boundaryRow)
	return totalPosition != boundaryPosition
}
