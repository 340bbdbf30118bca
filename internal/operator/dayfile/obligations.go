package dayfile

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"io"
	"iter"
	"os"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/settlement/swap"
)

var obligationSchema = schema{columns: []string{"id", "debtor", "creditor", "ledger", "amount", "at_ms"}, requiredCount: 5}

// ScanObligations streams the rows of an obligations file. It yields a
// *RowError for an invalid row and continues; any other error is the last item.
func (f Format) ScanObligations(fileName string, input io.Reader) iter.Seq2[Obligation, error] {
	return scanRows(fileName, input, obligationSchema, func(r *row) Obligation {
		obligation := Obligation{Row: r.number}
		obligation.ID = r.getName("id", swap.ValidateID)
		obligation.Debtor = r.getName("debtor", swap.ValidateParticipant)
		obligation.Creditor = r.getCounterparty("creditor", obligation.Debtor)
		obligation.Ledger = r.getLedger(f)
		obligation.Amount = r.getAmount(f, obligation.Ledger)
		obligation.AtMS = r.getAtMS()
		return obligation
	})
}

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
func (f Format) LoadObligations(path string) (*Book, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// Growing one slice to millions of rows would copy it five times over, which took 60% of the time.
	const chunkSize = 1 << 12
	var chunks [][]Obligation
	var chunk []Obligation
	names := nameTable{}
	for obligation, err := range f.ScanObligations(path, file) {
		if err != nil {
			return nil, err
		}
		// A cell shares its memory with its whole line.
		obligation.ID = strings.Clone(obligation.ID)
		obligation.Debtor, obligation.Creditor = names.internName(obligation.Debtor), names.internName(obligation.Creditor)
		if chunk = append(chunk, obligation); len(chunk) == chunkSize {
			chunks, chunk = append(chunks, chunk), make([]Obligation, 0, chunkSize)
		}
	}
	obligations := slices.Concat(append(chunks, chunk)...)
	slices.SortFunc(obligations, func(a, b Obligation) int {
		return cmp.Or(cmp.Compare(a.AtMS, b.AtMS), cmp.Compare(a.Row, b.Row))
	})
	return indexObligations(path, obligations)
}

func indexObligations(path string, obligations []Obligation) (*Book, error) {
	book := &Book{Obligations: obligations[:0], seed: maphash.MakeSeed(), slots: make([]uint32, 2*len(obligations)+1)}
	for _, obligation := range obligations {
		slot := book.findSlot(obligation.Ledger, obligation.Debtor, obligation.ID)
		if *slot == 0 {
			book.Obligations = append(book.Obligations, obligation)
			*slot = uint32(len(book.Obligations))
			continue
		}
		first := book.Obligations[*slot-1]
		if first.Creditor != obligation.Creditor || first.Amount != obligation.Amount {
			return nil, &RowError{File: path, Row: obligation.Row, Column: "id", Value: obligation.ID, Cause: fmt.Errorf(
				"debtor %q uses this ID on ledger %d in row %d with another creditor or amount", first.Debtor, first.Ledger, first.Row)}
		}
		book.RepeatedRowCount++
	}
	return book, nil
}

// Find returns the obligation with the given identity, or nil.
func (b *Book) Find(ledger uint32, debtor, id string) *Obligation {
	if slot := *b.findSlot(ledger, debtor, id); slot != 0 {
		return &b.Obligations[slot-1]
	}
	return nil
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

// nameTable keeps one copy of each participant's name.
type nameTable map[string]string

func (t nameTable) internName(name string) string {
	shared, found := t[name]
	if !found {
		shared = strings.Clone(name)
		t[shared] = shared
	}
	return shared
}
