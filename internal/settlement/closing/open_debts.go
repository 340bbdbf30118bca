package closing

import (
	"context"
	"math"
	"strings"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// openDebt is what a close needs of an obligation, in a fifth of the size of a pb.Obligation.
type openDebt struct {
	// text has the ID, the reference and the counterparty's ID.
	text            string
	sequence        uint64
	amount, dueAtMS int64
	// debtor and creditor are indexes of debtTable.names.
	debtor, creditor          uint32
	valueDate                 uint32
	idLength, referenceLength uint16
	isHeld, hasPayments       bool
}

func (d *openDebt) setText(id string, references debtReferences) {
	// A single nonempty part would otherwise keep its page or batch in memory.
	d.text = strings.Clone(id + references.reference + references.counterpartyID)
	d.idLength, d.referenceLength = uint16(len(id)), uint16(len(references.reference))
}

func (d *openDebt) getID() string { return d.text[:d.idLength] }

func (d *openDebt) getReferences() debtReferences {
	references := d.text[d.idLength:]
	return debtReferences{references[:d.referenceLength], references[d.referenceLength:]}
}

// debtTable holds debts in posting order.
type debtTable struct {
	debts       []openDebt
	names       []string
	nameIndexes map[string]uint32
	// firstCursor precedes the first page. A debt is as it was at that cursor or at any later one.
	firstCursor uint64
}

func (t *debtTable) addName(name string) uint32 {
	index, isKnown := t.nameIndexes[name]
	if !isKnown {
		index, name = uint32(len(t.names)), strings.Clone(name)
		t.names, t.nameIndexes[name] = append(t.names, name), index
	}
	return index
}

// readOpenDebts reads, in pages, the debts that a ledger has at the first page and that are still open at their own.
func readOpenDebts(ctx context.Context, environment Environment, ledger uint32) (*debtTable, *pb.Error) {
	statusQuery := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Status{Status: &pb.LedgerStatusQuery{}}}
	status, err := environment.QueryLedger(ctx, ledger, statusQuery)
	if err != nil {
		return nil, err
	}
	// Growing a slice of this size would need its memory twice. The margin covers the posts until the first page.
	openCount := status.Status.GetOpenObligationCount()
	table := &debtTable{
		debts: make([]openDebt, 0, openCount+openCount/16), nameIndexes: map[string]uint32{},
		firstCursor: status.Cursor,
	}
	query := &pb.ObligationsQuery{State: pb.ObligationState_OBLIGATION_STATE_OPEN, Limit: math.MaxUint32}
	for {
		page, err := environment.QueryLedger(ctx, ledger,
			&pb.LedgerQuery{Kind: &pb.LedgerQuery_Obligations{Obligations: query}})
		if err != nil {
			return nil, err
		}
		for _, source := range page.Obligations {
			debt := openDebt{
				sequence: source.Sequence, amount: source.Amount - source.Settled, dueAtMS: source.DueAtMs,
				debtor: table.addName(source.Debtor), creditor: table.addName(source.Creditor),
				isHeld: source.HeldByDebtor || source.HeldByCreditor, hasPayments: source.Settled > 0,
			}
			// The ledger has formatted the date.
			debt.valueDate, _ = swap.ParseDate("value_date", source.ValueDate)
			debt.setText(source.Id, debtReferences{source.Reference, source.CounterpartyId})
			table.debts = append(table.debts, debt)
		}
		if query.PageToken = page.NextPageToken; len(query.PageToken) == 0 {
			return table, nil
		}
	}
}

// readAccountPages returns every account that a ledger has at the last page, in the order of their numbers.
func readAccountPages(
	ctx context.Context, environment Environment, ledger uint32,
) (pages []*pb.LedgerQueryResult, err *pb.Error) {
	query := &pb.AccountsQuery{Limit: math.MaxUint32}
	for {
		page, err := environment.QueryLedger(ctx, ledger,
			&pb.LedgerQuery{Kind: &pb.LedgerQuery_Accounts{Accounts: query}})
		if err != nil {
			return nil, err
		}
		pages = append(pages, page)
		if query.PageToken = page.NextPageToken; len(query.PageToken) == 0 {
			return pages, nil
		}
	}
}
