package ledger

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/ledger/deferred"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxNotDuePartyCount bounds the debtors of a NotDuePairsQuery, and its creditors.
	maxNotDuePartyCount = 256
	// maxNotDueReadCount bounds the obligations that the query reads for each of them.
	maxNotDueReadCount = 256
)

// listNotDuePairs answers a finder's look-up for an explanation.
func (l *Ledger) listNotDuePairs(query *pb.NotDuePairsQuery, result *pb.LedgerQueryResult) (historyStep, *pb.Error) {
	var deferredParties [debts.SideCount][]int32
	for side, names := range [debts.SideCount][]string{query.Debtors, query.Creditors} {
		if len(names) > maxNotDuePartyCount {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
				"query has party_count=%d on one side, expected at most %d", len(names), maxNotDuePartyCount)
		}
		for _, name := range names {
			if number := l.accounts.FindNumber(name); number != compact.None {
				l.addNotDuePairsInMemory(number, side, result)
				if l.deferred.GetTotals(number)[side].Count > 0 {
					deferredParties[side] = append(deferredParties[side], number)
				}
			}
		}
	}
	source := l.captureDeferred()
	return func(history machine.HistoryReader) error {
		defer source.ReleaseView()
		for side, numbers := range deferredParties {
			for _, number := range numbers {
				if err := source.addNotDuePairs(history, number, side, result); err != nil {
					return err
				}
			}
		}
		return nil
	}, nil
}

// addNotDuePairs is addNotDuePairsInMemory for the deferred obligations.
func (d *deferredLookup) addNotDuePairs(history machine.HistoryReader, number int32, side int, result *pb.LedgerQueryResult) error {
	// The list also has the entries of the other side.
	const maxEntryCount = 16 * maxNotDueReadCount
	isListed, entryCount := map[int32]bool{}, 0
	return d.visitEntries(history, number, 0, func(entry *deferred.Entry) (bool, error) {
		if entry.Side == side && !isListed[entry.Counterparty] {
			isListed[entry.Counterparty] = true
			var names [debts.SideCount]string
			names[side], names[1-side] = d.getName(number), d.getName(entry.Counterparty)
			result.NotDuePairs = append(result.NotDuePairs, &pb.NotDuePair{Debtor: names[debts.SideDebtor], Creditor: names[debts.SideCreditor]})
		}
		entryCount++
		return entryCount < maxEntryCount && len(isListed) < maxNotDueReadCount, nil
	})
}

// addNotDuePairsInMemory adds the pairs in which the account with number is on side.
func (l *Ledger) addNotDuePairsInMemory(number int32, side int, result *pb.LedgerQueryResult) {
	reader, readCount := l.debts.NewPartyReader(number, &l.accounts), 0
	isListed := map[[debts.SideCount]int32]bool{}
	for source := range reader.ListObligations(side) {
		parties := [debts.SideCount]int32{source.GetDebtor(), source.GetCreditor()}
		if source.HasFlag(debts.FlagNotDue) && !source.HasFlag(debts.FlagCancelRequested) && !isListed[parties] {
			isListed[parties] = true
			result.NotDuePairs = append(result.NotDuePairs, &pb.NotDuePair{
				Debtor: reader.GetName(source.GetDebtor()), Creditor: reader.GetName(source.GetCreditor()),
			})
		}
		if readCount++; readCount == maxNotDueReadCount {
			return
		}
	}
}
