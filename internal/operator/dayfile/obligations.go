package dayfile

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
)

// scientificID matches an ID that no longer identifies its debt, which would be posted again.
var scientificID = regexp.MustCompile(`(?i)^\d([.,]\d+)?E\+\d+$`)

// getObligationSchema returns the columns of an obligations file under the reader's options.
func (r *Reader) getObligationSchema() schema {
	layout := schema{
		columns:         []string{"id", "debtor", "creditor", "ledger", "amount", "at_ms", "currency", "value_date"},
		requiredColumns: []string{"id", "debtor", "creditor", "ledger", "amount"},
		headerNames:     r.options.HeaderNames,
		numberColumn:    "amount",
	}
	if r.options.HasAttributes {
		layout.columns = append(layout.columns, "reference", "counterparty_id")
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

// checkDefaultDebtor refuses to give every row ReadOptions.Debtor if an unused column names it for only some of them.
func (t *table) checkDefaultDebtor() error {
	if t.options.Debtor == "" || !t.lacksColumn("debtor") {
		return nil
	}
	for _, cellIndex := range t.listUnusedIndexes() {
		column := t.getSurvey().columns[cellIndex]
		if column.debtorCount > 0 && column.debtorCount < column.valueCount {
			return fmt.Errorf("%s: the column %q holds %q and other values, so it may name the debtors; "+
				"pass --column debtor=HEADER, or --column debtor= if every row is a debt of %[3]q",
				t.fileName, t.header[cellIndex], t.options.Debtor)
		}
	}
	return nil
}

func parseObligation(r *row) Obligation {
	r.rejectNonDebt()
	obligation := Obligation{Row: r.number, Debtor: r.source.options.Debtor}
	if r.hasColumn("id") {
		// A cell shares its memory with its whole line.
		obligation.ID = strings.Clone(r.getName("id", swap.ValidateNewID))
		if strings.Contains(obligation.ID, "+") && scientificID.MatchString(obligation.ID) {
			r.rejectColumn("id", errors.New("is a number that a spreadsheet has shortened; export the column as text"))
		}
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

// parseAttributes applies the checks of a ledger, so that an invalid row stops the import before it begins.
func parseAttributes(r *row, valueDate string) *Attributes {
	// A ledger stores a reference as one line.
	reference := strings.Join(strings.FieldsFunc(r.getCell("reference"), isLineBreakOrTab), " ")
	attributes := Attributes{valueDate, strings.Clone(reference), strings.Clone(r.getCell("counterparty_id"))}
	if attributes == (Attributes{}) {
		return nil
	}
	if valueDate != "" {
		if _, err := swap.ParseDate("value_date", valueDate); err != nil {
			r.rejectColumn("value_date", errors.New(err.Message))
		}
	}
	stored := wire.Attributes{Reference: attributes.Reference, CounterpartyID: attributes.CounterpartyID}
	if err := stored.Validate(); err != nil {
		r.rejectColumn("", errors.New(err.Message))
	}
	return &attributes
}

func isLineBreakOrTab(character rune) bool { return strings.ContainsRune("\r\n\v\t", character) }

// Book is a whole obligations file.
type Book struct {
	// Obligations is ordered by at_ms, then by row. Each obligation occurs once.
	Obligations []Obligation
	// RepeatedRowCount counts the rows that repeat another row's obligation.
	// Posting is idempotent, so they have no effect.
	RepeatedRowCount int

	seed maphash.Seed
	// slots is an open-addressing table of 1-based indexes into Obligations. It
	// takes 8 bytes a row, where a map keyed by the three fields takes 90.
	slots []uint32
}

// LoadObligations reads and checks the whole file at path. It refuses an ID
// that one debtor uses twice on one ledger with another creditor or amount.
func (r *Reader) LoadObligations(path string) (*Book, error) {
	// Growing one slice to millions of rows would copy it five times over, which took 60% of the time.
	const chunkSize = 1 << 12
	var chunks [][]Obligation
	var chunk []Obligation
	for obligation, err := range scanRows(r, path, r.getObligationSchema(), parseObligation) {
		if err != nil {
			return nil, err
		}
		chunk = append(chunk, obligation)
		if len(chunk) == chunkSize {
			chunks, chunk = append(chunks, chunk), make([]Obligation, 0, chunkSize)
		}
	}
	obligations := slices.Concat(append(chunks, chunk)...)
	if err := r.checkSubtotals(path, obligations); err != nil {
		return nil, err
	}
	slices.SortFunc(obligations, func(a, b Obligation) int {
		return cmp.Or(cmp.Compare(a.AtMS, b.AtMS), cmp.Compare(a.Row, b.Row))
	})
	return r.indexObligations(path, obligations)
}

func (r *Reader) indexObligations(path string, obligations []Obligation) (*Book, error) {
	book := &Book{Obligations: obligations[:0], seed: maphash.MakeSeed(), slots: make([]uint32, 2*len(obligations)+1)}
	for _, obligation := range obligations {
		slot := book.findSlot(obligation.Ledger, obligation.Debtor, obligation.ID)
		if *slot == 0 {
			book.Obligations = append(book.Obligations, obligation)
			*slot = uint32(len(book.Obligations))
			continue
		}
		first := book.Obligations[*slot-1]
		if first.Creditor == obligation.Creditor && first.Amount == obligation.Amount &&
			first.GetAttributes() == obligation.GetAttributes() {
			book.RepeatedRowCount++
			continue
		}
		cause := fmt.Errorf(
			"debtor %q uses this ID on ledger %d in row %d with another creditor or amount, or other details",
			first.Debtor, first.Ledger, first.Row)
		conflict := &RowError{File: path, Row: obligation.Row, Column: "id", Value: obligation.ID, Cause: cause}
		if err := r.reportRowError(conflict); err != nil {
			return nil, err
		}
	}
	return book, nil
}

// findSlot returns the slot of the obligation, or the empty slot where it belongs.
func (b *Book) findSlot(ledger uint32, debtor, id string) *uint32 {
	type identity struct {
		ledger     uint32
		debtor, id string
	}
	key := identity{ledger, debtor, id}
	for position := maphash.Comparable(b.seed, key); ; position++ {
		slot := &b.slots[position%uint64(len(b.slots))]
		if *slot == 0 {
			return slot
		}
		if candidate := &b.Obligations[*slot-1]; key == (identity{candidate.Ledger, candidate.Debtor, candidate.ID}) {
			return slot
		}
	}
}
