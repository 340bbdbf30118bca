package ledger

import (
	"math"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/money"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// debtTotals is pb.DebtTotals without its limit on the sums.
type debtTotals struct {
	due, notDue, held, pending money.Total
	count                      uint64
}

func (t *debtTotals) addObligation(source *obligation) {
	unsettled := source.amount - source.settled
	if source.hasFlag(flagNotDue) {
		t.notDue.Add(unsettled)
	} else {
		t.due.Add(unsettled)
	}
	if source.hasFlag(flagHeldByDebtor | flagHeldByCreditor) {
		t.held.Add(unsettled)
	}
	t.pending.Add(source.pending)
	t.count++
}

func (t *debtTotals) buildMessage() *pb.DebtTotals {
	return &pb.DebtTotals{
		Due: t.due.GetCapped(math.MaxInt64), NotDue: t.notDue.GetCapped(math.MaxInt64),
		Held: t.held.GetCapped(math.MaxInt64), Pending: t.pending.GetCapped(math.MaxInt64), ObligationCount: t.count,
	}
}

// position is indexed by the side that the participant has in the obligations.
type position [sideCount]debtTotals

func (p *position) buildMessage(ledger uint32, counterparty string) *pb.Position {
	message := &pb.Position{
		Ledger: ledger, Counterparty: counterparty,
		Payable: p[sideDebtor].buildMessage(), Receivable: p[sideCreditor].buildMessage(),
	}
	var sums [sideCount]money.Total
	for side, totals := range []*pb.DebtTotals{sideDebtor: message.Payable, sideCreditor: message.Receivable} {
		sums[side].Add(totals.Due)
		sums[side].Add(totals.NotDue)
	}
	payable, receivable := sums[sideDebtor].GetCapped(math.MaxInt64), sums[sideCreditor].GetCapped(math.MaxInt64)
	if message.IsCapped = max(payable, receivable) == math.MaxInt64; !message.IsCapped {
		message.Net = receivable - payable
	}
	return message
}

// readPositions returns a participant's position. The page token is the name of the next counterparty.
func (l *Ledger) readPositions(query *pb.PositionsQuery, result *pb.LedgerQueryResult) historyStep {
	number := l.accounts.findNumber(query.Participant)
	if number == compact.None {
		result.Position = new(position).buildMessage(l.config.ID, "")
		return nil
	}
	return l.readParty(number, func(reader *partyReader) {
		var total position
		var debts []counterpartyDebt
		for side := range sideCount {
			for source := range reader.listObligations(side) {
				total[side].addObligation(source)
				if query.ByCounterparty {
					debts = append(debts, counterpartyDebt{source: source, side: side})
				}
			}
		}
		result.Position = total.buildMessage(reader.ledger, "")
		reader.addCounterparties(debts, query, result)
	})
}

type counterpartyDebt struct {
	counterparty string
	source       *obligation
	side         int
}

// addCounterparties adds one page of positions, in order of name.
func (r *partyReader) addCounterparties(
	debts []counterpartyDebt,
	query *pb.PositionsQuery,
	result *pb.LedgerQueryResult,
) {
	pageSize := pb.GetPageSize(query.Limit)
	// firstNames holds the lowest names so far, in order.
	var firstNames []string
	for index := range debts {
		debt := &debts[index]
		name := r.accounts.getName([sideCount]int32{debt.source.creditor, debt.source.debtor}[debt.side])
		if name < string(query.PageToken) || len(firstNames) > pageSize && name > firstNames[pageSize] {
			continue
		}
		debt.counterparty = name
		if offset, isListed := slices.BinarySearch(firstNames, name); !isListed {
			firstNames = slices.Insert(firstNames[:min(len(firstNames), pageSize)], offset, name)
		}
	}
	if len(firstNames) > pageSize {
		firstNames, result.NextPageToken = firstNames[:pageSize], []byte(firstNames[pageSize])
	}
	positions := make([]position, len(firstNames))
	for _, debt := range debts {
		if offset, isListed := slices.BinarySearch(firstNames, debt.counterparty); isListed {
			positions[offset][debt.side].addObligation(debt.source)
		}
	}
	for offset, name := range firstNames {
		result.CounterpartyPositions = append(result.CounterpartyPositions, positions[offset].buildMessage(r.ledger, name))
	}
}
