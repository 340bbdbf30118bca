package ledger

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/ledger/deferred"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// debtTotals is pb.DebtTotals without its limit on the sums.
type debtTotals struct {
	due, notDue, held, heldDue, pending money.Total
	count                               uint64
}

func (t *debtTotals) addObligation(source *debts.Obligation) {
	unsettled := source.GetAmount() - source.GetSettled()
	if source.HasFlag(debts.FlagNotDue) {
		t.notDue.Add(unsettled)
	} else {
		t.due.Add(unsettled)
	}
	if source.HasFlag(debts.FlagHeldByDebtor | debts.FlagHeldByCreditor) {
		t.held.Add(unsettled)
		if !source.HasFlag(debts.FlagNotDue) {
			t.heldDue.Add(unsettled)
		}
	}
	t.pending.Add(source.GetPending())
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
type position [debts.SideCount]debtTotals

// addDeferred takes nil for none.
func (p *position) addDeferred(totals *deferred.Totals) {
	for side := 0; totals != nil && side < debts.SideCount; side++ {
		p[side].notDue.AddTotal(totals[side].Unsettled)
		p[side].held.AddTotal(totals[side].Held)
		p[side].count += uint64(totals[side].Count)
	}
}

func (p *position) buildMessage(ledger uint32, counterparty string) *pb.Position {
	message := &pb.Position{
		Ledger: ledger, Counterparty: counterparty,
		Payable: p[debts.SideDebtor].buildMessage(), Receivable: p[debts.SideCreditor].buildMessage(),
	}
	var sums [debts.SideCount]money.Total
	for side, totals := range []*pb.DebtTotals{debts.SideDebtor: message.Payable, debts.SideCreditor: message.Receivable} {
		sums[side].Add(totals.Due)
		sums[side].Add(totals.NotDue)
	}
	payable, receivable := sums[debts.SideDebtor].GetCapped(math.MaxInt64), sums[debts.SideCreditor].GetCapped(math.MaxInt64)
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
	number := l.accounts.FindNumber(query.Participant)
	if number == compact.None {
		result.Position = new(position).buildMessage(l.config.ID, "")
		return nil
	}
	if query.ByCounterparty {
		return l.readCounterpartyPositions(number, query, result)
	}
	ledgerID := l.config.ID
	var total position
	total.addDeferred(l.deferred.GetTotals(number))
	return l.readParty(number, false, func(reader *debts.PartyReader, _ machine.HistoryReader) error {
		for side := range debts.SideCount {
			for source := range reader.ListObligations(side) {
				total[side].addObligation(source)
			}
		}
		result.Position = total.buildMessage(ledgerID, "")
		return nil
	})
}

// readCounterpartyPositions returns one page in order of name, and reads only that page's obligations in memory.
//
// The page token is the preceding name, a zero byte, and the cursor of the first page. No
// name has a zero byte, so the page starts at the first name that is not below the token.
func (l *Ledger) readCounterpartyPositions(
	number int32, query *pb.PositionsQuery, result *pb.LedgerQueryResult,
) historyStep {
	ledgerID := l.config.ID
	token, pageSize, cache := string(query.PageToken), pb.GetPageSize(query.Limit), l.debts.GetCounterpartyCache()
	_, cursorText, _ := strings.Cut(token, "\x00")
	firstCursor, err := strconv.ParseUint(cursorText, 10, 64)
	if err != nil {
		firstCursor = l.cursor
	}
	cached := cache.FindList(number, firstCursor)
	page, hasMore := selectPage(cached, l.accounts.GetName, token, pageSize)
	for index := range page {
		// A pair may have been removed or added since the list was sorted.
		other := page[index].Number
		page[index].Pairs[debts.SideDebtor] = l.getDebts(number).FindPair(number, other)
		page[index].Pairs[debts.SideCreditor] = l.getDebts(other).FindPair(other, number)
	}
	source, hasDeferred := &deferredLookup{}, !l.deferred.GetTotals(number).IsEmpty()
	if hasDeferred {
		source = l.captureDeferred()
	}
	step := l.readParty(number, hasDeferred, func(reader *debts.PartyReader, history machine.HistoryReader) error {
		isOnPage := map[int32]bool{}
		for _, other := range page {
			isOnPage[other.Number] = true
		}
		sums, err := source.sumByCounterparty(history, number, func(other int32) bool { return cached == nil || isOnPage[other] })
		if err != nil {
			return err
		}
		if cached == nil {
			sorted := reader.SortCounterparties(slices.Collect(maps.Keys(sums)))
			page, hasMore = selectPage(sorted, reader.GetName, token, pageSize)
			if hasMore {
				cache.StoreList(number, result.Cursor, sorted)
			}
		}
		result.CounterpartyPositions = buildPositions(ledgerID, reader, page, sums)
		if hasMore {
			lastName := reader.GetName(page[len(page)-1].Number)
			result.NextPageToken = fmt.Appendf(nil, "%s\x00%d", lastName, firstCursor)
		}
		return nil
	})
	return func(history machine.HistoryReader) error {
		defer source.ReleaseView()
		return step(history)
	}
}

// selectPage returns a copy of up to pageSize elements of sorted, from firstName on.
func selectPage(
	sorted []debts.Counterparty, getName func(int32) string, firstName string, pageSize int,
) (page []debts.Counterparty, hasMore bool) {
	start := sort.Search(len(sorted), func(index int) bool { return getName(sorted[index].Number) >= firstName })
	end := min(start+pageSize, len(sorted))
	return slices.Clone(sorted[start:end]), end < len(sorted)
}

// buildPositions leaves out a counterparty that no longer has an open obligation.
func buildPositions(
	ledgerID uint32, reader *debts.PartyReader, page []debts.Counterparty, deferredSums map[int32]*deferred.Totals,
) (messages []*pb.Position) {
	for _, other := range page {
		var sum position
		sum.addDeferred(deferredSums[other.Number])
		for side := range debts.SideCount {
			reader.VisitPair(other, side, sum[side].addObligation)
		}
		if sum[debts.SideDebtor].count+sum[debts.SideCreditor].count > 0 {
			messages = append(messages, sum.buildMessage(ledgerID, reader.GetName(other.Number)))
		}
	}
	return messages
}

// maxInlineObligations bounds a read between two entries to a fraction of a millisecond.
const maxInlineObligations = 1000

// readParty calls read for the account with number: at once if that has few open obligations, and otherwise, or
// if needsHistory, in the returned step, on a capture of the present state. In the first case history is nil.
func (l *Ledger) readParty(
	number int32, needsHistory bool, read func(reader *debts.PartyReader, history machine.HistoryReader) error,
) historyStep {
	reader := l.debts.NewPartyReader(number, &l.accounts)
	if !needsHistory && !reader.HasMoreThan(maxInlineObligations) {
		err := read(reader, nil)
		return func(machine.HistoryReader) error { return err }
	}
	state, pairs := l.captureOpenState(), l.debts.CapturePairs()
	reader.UseViews(&state.obligations, pairs, state.accounts)
	return func(history machine.HistoryReader) error {
		defer state.releaseViews()
		defer pairs.ReleaseViews()
		if err := machine.AdmitScan(history); err != nil {
			return err
		}
		return read(reader, history)
	}
}
