package dayfile

import (
	"errors"
	"strings"

	"github.com/cervane/cervane/internal/settlement/lookalike"
)

var errRoundedIDs = errors.New("has only zeros after its 15th digit, as has every long numeric ID of the file, " +
	"so a spreadsheet may have rounded them; export the column as text")

// checkRoundedIDs reports the first long numeric ID unless one of them shows that the column is not rounded.
// Rounded ones would be new IDs to the ledger.
func (r *Reader) checkRoundedIDs(path string, obligations []Obligation) error {
	var first *Obligation
	for index := range obligations {
		id := obligations[index].ID
		if len(id) <= lookalike.SpreadsheetDigits || strings.Trim(id, "0123456789") != "" {
			continue
		}
		if id[0] == '0' || strings.Trim(id[lookalike.SpreadsheetDigits:], "0") != "" {
			return nil
		}
		if first == nil {
			first = &obligations[index]
		}
	}
	if first == nil || !r.options.IsEnabled(CheckIDFormat) {
		return nil
	}
	return r.reportRowError(&RowError{File: path, Row: first.Row, Column: "id", Value: first.ID, Cause: CheckIDFormat.Wrap(errRoundedIDs)})
}
