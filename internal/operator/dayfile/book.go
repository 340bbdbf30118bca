package dayfile

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// RepeatedIDPolicy says what several rows with one ledger, debtor and ID mean.
type RepeatedIDPolicy string

// Without a policy, an equal row is skipped only in a file that has the standard id column and no ignored one.
// In any other file, equal rows may be lines of one invoice.
const (
	// RepeatedIDSkip skips and lists a row that equals an earlier one in every used column.
	RepeatedIDSkip RepeatedIDPolicy = "skip"
	// RepeatedIDSum adds the amounts of rows that are equal in every other used column.
	RepeatedIDSum RepeatedIDPolicy = "sum"
)

// Book is a whole obligations file.
type Book struct {
	// Obligations is ordered by at_ms, then by row. Each obligation occurs once.
	Obligations []Obligation
	// RepeatedRowCount counts the rows that were skipped as repetitions, and SummedRowCount
	// those whose amount was added to an earlier row's.
	RepeatedRowCount, SummedRowCount int

	// mergesSpellings makes the spellings of an ID one ID. mergesFormulas does so only for a text formula and its text.
	mergesSpellings, mergesFormulas bool
	seed                            maphash.Seed
	// slots is an open-addressing table of 1-based indexes into Obligations. It
	// takes 8 bytes a row, where a map keyed by the three fields takes 90.
	slots []uint32
}

// LoadObligations reads and checks the whole file at path.
func (r *Reader) LoadObligations(path string) (*Book, error) {
	return r.loadBook(path, r.getObligationSchema(), parseObligation)
}

func (r *Reader) loadBook(path string, layout schema, parse func(*row) Obligation) (*Book, error) {
	input, err := r.openTable(path, layout)
	if err != nil {
		return nil, err
	}
	policy := r.options.RepeatedIDs
	if policy == "" && len(input.ignoredNames) == 0 && r.options.HeaderNames["id"] == "" {
		policy = RepeatedIDSkip
	}
	// Growing one slice to millions of rows would copy it five times over, which took 60% of the time.
	const chunkSize = 1 << 12
	var chunks [][]Obligation
	var chunk []Obligation
	for obligation, err := range scanRows(r, input, parse) {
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
	if err := r.checkGroupSums(path, obligations); err != nil {
		return nil, err
	}
	if err := r.checkRoundedIDs(path, obligations); err != nil {
		return nil, err
	}
	slices.SortFunc(obligations, func(a, b Obligation) int {
		return cmp.Or(cmp.Compare(a.AtMS, b.AtMS), cmp.Compare(a.Row, b.Row))
	})
	book, err := r.indexObligations(path, obligations, policy)
	if err != nil || r.invalidRowCount > 0 {
		return book, err
	}
	rowCount := len(book.Obligations) + book.SummedRowCount
	return book, errors.Join(r.checkRowCount(path, rowCount), r.checkTotals(path, book.Obligations))
}

func (r *Reader) indexObligations(path string, obligations []Obligation, policy RepeatedIDPolicy) (*Book, error) {
	book := &Book{Obligations: obligations[:0], seed: maphash.MakeSeed(), slots: make([]uint32, 2*len(obligations)+1)}
	// A ledger takes the spellings of an imported deposit's ID for one, whichever checks are disabled.
	hasDeposits := len(obligations) > 0 && obligations[0].Debtor == swap.Issuer
	book.mergesSpellings, book.mergesFormulas = r.options.IsImport && (hasDeposits || r.options.IsEnabled(CheckIDFormat)), r.options.IsImport
	for _, obligation := range obligations {
		slot := book.findSlot(obligation.Ledger, obligation.Debtor, obligation.ID)
		if *slot == 0 {
			book.Obligations = append(book.Obligations, obligation)
			*slot = uint32(len(book.Obligations))
			continue
		}
		first := &book.Obligations[*slot-1]
		var problem string
		switch {
		case first.Creditor != obligation.Creditor || first.GetAttributes() != obligation.GetAttributes():
			problem = "with another creditor, value date, reference, counterparty_id, urgency or deadline"
		case policy == RepeatedIDSum && obligation.Amount > swap.MaxAmount-first.Amount:
			problem = fmt.Sprintf("too, and the sum exceeds %d minor units", swap.MaxAmount)
		case policy == RepeatedIDSum:
			first.Amount += obligation.Amount
			book.SummedRowCount++
			continue
		case first.Amount != obligation.Amount:
			problem = "with another amount; pass --repeated-ids sum if such rows are lines of one invoice"
		case policy == RepeatedIDSkip:
			book.RepeatedRowCount++
			r.SkippedRows = append(r.SkippedRows, SkippedRow{
				Row: obligation.Row, Kind: "repetition", Text: fmt.Sprintf("%s, as in row %d", first.ID, first.Row),
			})
			continue
		default:
			problem = "with the same amount; pass --repeated-ids sum if such rows are lines of one invoice, " +
				"or --repeated-ids skip if they are duplicates"
		}
		cause := fmt.Errorf("debtor %q uses this ID on ledger %d in row %d %s",
			first.Debtor, first.Ledger, first.Row, problem)
		if hasDeposits {
			cause = fmt.Errorf("the deposit of %s to %q in row %d has this ID on ledger %d too; each deposit needs its own",
				money.Format(first.Amount, r.format.GetDecimalPlaces(first.Ledger)), first.Creditor, first.Row, first.Ledger)
		}
		if lookalike.UnwrapFormula(first.ID) != lookalike.UnwrapFormula(obligation.ID) {
			if cause = fmt.Errorf("is another spelling of id=%q: %w", first.ID, cause); !hasDeposits {
				cause = CheckIDFormat.Wrap(cause)
			}
		}
		conflict := &RowError{File: path, Row: obligation.Row, Column: "id", Value: obligation.ID, Cause: cause}
		if err := r.reportRowError(conflict); err != nil {
			return nil, err
		}
	}
	return book, nil
}

func (b *Book) normalizeID(id string) string {
	if b.mergesSpellings {
		return lookalike.GetShortestSpelling(id)
	}
	if b.mergesFormulas {
		return lookalike.UnwrapFormula(id)
	}
	return id
}

// findSlot returns the slot of the obligation, or the empty slot where it belongs.
func (b *Book) findSlot(ledger uint32, debtor, id string) *uint32 {
	type identity struct {
		ledger     uint32
		debtor, id string
	}
	key := identity{ledger, debtor, b.normalizeID(id)}
	for position := maphash.Comparable(b.seed, key); ; position++ {
		slot := &b.slots[position%uint64(len(b.slots))]
		if *slot == 0 {
			return slot
		}
		if candidate := &b.Obligations[*slot-1]; key == (identity{candidate.Ledger, candidate.Debtor, b.normalizeID(candidate.ID)}) {
			return slot
		}
	}
}
