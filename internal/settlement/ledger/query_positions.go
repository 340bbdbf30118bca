package ledger

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/money"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// debtTotals is pb.DebtTotals without its limit on the sums.
type debtTotals struct {
	due, notDue, held, heldDue, pending money.Total
	count                               uint64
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
		if !source.hasFlag(flagNotDue) {
			t.heldDue.Add(unsettled)
		}
	}
	t.pending.Add(source.pending)
	t.count++
}

func (t *debtTotals) buildMessage() *pb.DebtTotals {
	return &pb.DebtTotals{
		Due: t.due.GetCapped(math.MaxInt64), NotDue: t.notDue.GetCapped(math.MaxInt64),
		Held: t.held.GetCapped(math.MaxInt64), Pending: t.pending.GetCapped(math.MaxInt64), ObligationCount: t.count,
		HeldDue: t.heldDue.GetCapped(math.MaxInt64),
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
	message.IsCapped = max(payable, receivable) == math.MaxInt64
	if !message.IsCapped {
		message.Net = receivable - payable
	} else {
		message.Exact = p.buildExactMessage()
	}
	return message
}

// readPositions returns a participant's total position, or one page of those with its counterparties.
func (l *Ledger) readPositions(query *pb.PositionsQuery, result *pb.LedgerQueryResult) historyStep {
	number := l.accounts.findNumber(query.Participant)
	if number == compact.None {
		result.Position = new(position).buildMessage(l.config.ID, "")
		return nil
	}
	if query.ByCounterparty {
		return l.readCounterpartyPositions(number, query, result)
	}
	return l.readParty(number, func(reader *partyReader) {
		var total position
		for side := range sideCount {
			for source := range reader.listObligations(side) {
				total[side].addObligation(source)
			}
		}
		result.Position = total.buildMessage(reader.ledger, "")
	})
}

// readCounterpartyPositions returns one page in order of name, and reads only that page's obligations.
//
// The page token is the preceding name, a zero byte, and the cursor of the first page. No
// name has a zero byte, so the page starts at the first name that is not below the token.
func (l *Ledger) readCounterpartyPositions(
	number int32, query *pb.PositionsQuery, result *pb.LedgerQueryResult,
) historyStep {
	if l.debts.counterpartyLists == nil {
		l.debts.counterpartyLists = &counterpartyCache{}
	}
	token, pageSize, cache := string(query.PageToken), pb.GetPageSize(query.Limit), l.debts.counterpartyLists
	_, cursorText, _ := strings.Cut(token, "\x00")
	firstCursor, err := strconv.ParseUint(cursorText, 10, 64)
	if err != nil {
		firstCursor = l.cursor
	}
	cached := cache.findList(number, firstCursor)
	page, hasMore := selectPage(cached, l.accounts.getName, token, pageSize)
	for index := range page {
		// A pair may have been removed or added since the list was sorted.
		other := page[index].number
		page[index].pairs[sideDebtor] = l.getDebts(number).pairs.findIndex(number, other)
		page[index].pairs[sideCreditor] = l.getDebts(other).pairs.findIndex(other, number)
	}
	return l.readParty(number, func(reader *partyReader) {
		if cached == nil {
			sorted := reader.sortCounterparties()
			page, hasMore = selectPage(sorted, reader.accounts.getName, token, pageSize)
			if hasMore {
				cache.storeList(number, result.Cursor, sorted)
			}
		}
		result.CounterpartyPositions = reader.buildPositions(page)
		if hasMore {
			lastName := reader.accounts.getName(page[len(page)-1].number)
			result.NextPageToken = fmt.Appendf(nil, "%s\x00%d", lastName, firstCursor)
		}
	})
}

// selectPage returns a copy of up to pageSize elements of sorted, from firstName on.
func selectPage(
	sorted []counterparty, getName func(int32) string, firstName string, pageSize int,
) (page []counterparty, hasMore bool) {
	start := sort.Search(len(sorted), func(index int) bool { return getName(sorted[index].number) >= firstName })
	end := min(start+pageSize, len(sorted))
	return slices.Clone(sorted[start:end]), end < len(sorted)
}

// buildPositions leaves out a counterparty that no longer has an open obligation.
func (r *partyReader) buildPositions(page []counterparty) (messages []*pb.Position) {
	for _, other := range page {
		var sum position
		for side, pairIndex := range other.pairs {
			if pairIndex != compact.None {
				partition := r.getPartition([sideCount]int32{r.number, other.number}[side])
				source := partition.pairs.Get(pairIndex)
				partition.addTree(&sum[side], source.nettableRoot)
				partition.addTree(&sum[side], source.otherRoot)
			}
		}
		if sum[sideDebtor].count+sum[sideCreditor].count > 0 {
			messages = append(messages, sum.buildMessage(r.ledger, r.accounts.getName(other.number)))
		}
	}
	return messages
}

func (r *partitionReader) addTree(totals *debtTotals, root int32) {
	for root != compact.None {
		node := r.obligations.Get(root)
		totals.addObligation(node)
		r.addTree(totals, node.children[childOlder])
		root = node.children[childNewer]
	}
}
