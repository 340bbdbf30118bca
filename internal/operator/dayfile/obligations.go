package dayfile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cervane/cervane/internal/settlement/lookalike"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
)

// formattedNumber matches a numeric ID in a display format: 1.23457E+11, 1.23456789E8, 70411.0 or 70,411.
// It differs from the ID of an earlier import, so its debt would be posted again.
var formattedNumber = regexp.MustCompile(
	`^(\d[Ee]\+\d+|\d[.,]\d+[Ee]\+?\d+|\d+[.,]0+|[1-9]\d{0,2}([.,'’\pZ]\d{3})+([.,]0+)?)$`)

var errFormattedID = errors.New("is a number that a program has formatted or shortened, " +
	"which would post its debt under a new ID; export the column as text")

// getObligationSchema returns the columns of an obligations file under the reader's options.
func (r *Reader) getObligationSchema() schema {
	layout := schema{
		columns: []string{
			"id", "debtor", "creditor", "ledger", "amount", "at_ms", "currency", "value_date", "reference", "counterparty_id",
			"urgent", "deadline",
		},
		requiredColumns: []string{"id", "debtor", "creditor", "ledger", "amount"},
		headerNames:     r.options.HeaderNames,
		numberColumn:    "amount",
		hasControlTotal: true,
	}
	isOptional := map[string]bool{
		"id":     r.options.IsOffline,
		"debtor": r.options.Debtor != "",
		"ledger": r.options.IsOffline || r.options.Ledger != 0 || len(r.options.CurrencyLedgers) > 0,
	}
	layout.requiredColumns = slices.DeleteFunc(layout.requiredColumns, func(column string) bool {
		return isOptional[column]
	})
	return layout
}

func parseObligation(r *row) Obligation {
	r.rejectNonDebt()
	obligation := Obligation{Row: r.number, Debtor: r.source.options.Debtor}
	if r.hasColumn("id") {
		obligation.ID = r.getID()
	} else {
		obligation.ID = "row-" + strconv.Itoa(r.number)
	}
	if r.hasColumn("debtor") {
		obligation.Debtor = r.getParticipant("debtor")
	}
	if expected := r.source.options.Debtor; expected != "" && obligation.Debtor != expected {
		r.rejectColumn("debtor", fmt.Errorf("the import can post only the debts of %q", expected))
	}
	obligation.Creditor = r.getCounterparty("creditor", obligation.Debtor)
	obligation.Ledger = r.getLedger()
	obligation.Amount = r.getMoney(obligation.Ledger, 1, swap.MaxAmount)
	obligation.AtMS = r.getAtMS()
	if valueDate := r.getValueDate(); r.source.options.HasAttributes {
		obligation.Attributes = parseAttributes(r, valueDate)
	}
	return obligation
}

func (r *row) getID() string {
	// A cell shares its memory with its whole line.
	id := strings.Clone(r.getName("id", lookalike.ValidateNewID))
	if strings.ContainsFunc(id, isNumberPunctuation) && formattedNumber.MatchString(id) {
		r.failCheck(CheckIDFormat, "id", errFormattedID)
	}
	return id
}

// parseAttributes applies the checks of a ledger, so that an invalid row stops the import before it begins.
func parseAttributes(r *row, valueDate string) *Attributes {
	// A ledger stores a reference as one line.
	reference := strings.Join(strings.FieldsFunc(r.getCell("reference"), isLineBreakOrTab), " ")
	attributes := Attributes{valueDate, strings.Clone(reference), strings.Clone(r.getCell("counterparty_id")), r.getDeadlineMS(), r.isUrgent()}
	if attributes == (Attributes{}) {
		return nil
	}
	if valueDate != "" {
		if _, err := swap.ParseDate("value_date", valueDate); err != nil {
			r.rejectColumn("value_date", errors.New(err.Message))
		}
	}
	stored := wire.Attributes{Reference: attributes.Reference, CounterpartyID: attributes.CounterpartyID}
	stored.Extension = wire.NewPostedExtension(attributes.IsUrgent, attributes.DeadlineMS)
	if err := stored.Validate(); err != nil {
		r.rejectColumn("", errors.New(err.Message))
	}
	return &attributes
}

// isNumberPunctuation keeps formattedNumber off the path of ordinary IDs. It is true for all that is not ASCII.
func isNumberPunctuation(character rune) bool {
	return character > '~' || character != '-' && character < '0'
}

func isLineBreakOrTab(character rune) bool { return strings.ContainsRune("\r\n\v\t", character) }
