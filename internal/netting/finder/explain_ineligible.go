package finder

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxLookupPartyCount bounds the debtors of one query, and its creditors.
	maxLookupPartyCount = 256
	// Each query extends a chain by at least one debt that is not due.
	maxLookupQueryCount = swap.MaxHops - 1
)

// NotDueLookup reads from the ledgers the debts that are not due and that one explanation needs, because the finder
// keeps none. The search for a cycle through them is bounded: it asks about the participants that are nearest to the
// explained debt. The zero value is ready for the first call of Explain.
type NotDueLookup struct {
	debts []notDueDebt
	// queried holds the participants that a query has had as debtors, for pairgraph.Forward, and as creditors.
	queried    [2]map[int32]bool
	queryCount int
	// query and ledgers are what the last call of Explain asks for.
	query   *pb.NotDuePairsQuery
	ledgers graph.LedgerSet
}

type notDueDebt struct {
	pair   *pb.NotDuePair
	ledger graph.Ledger
}

// TakeQuery returns a query for each of ledgerIDs, which is empty if the last result of Explain is final.
func (l *NotDueLookup) TakeQuery() (query []byte, ledgerIDs []uint32) {
	if l.query == nil {
		return nil, nil
	}
	for ledger := range l.ledgers.ListLedgers() {
		ledgerIDs = append(ledgerIDs, getLedgerID(ledger))
	}
	query, l.query = pb.Encode(&pb.LedgerQuery{Kind: &pb.LedgerQuery_NotDuePairs{NotDuePairs: l.query}}), nil
	return query, ledgerIDs
}

// AddAnswer reports whether a ledger's answer has a debt. Only then can Explain have another result.
func (l *NotDueLookup) AddAnswer(ledgerID uint32, answer []byte) (hasDebts bool, err error) {
	result, err := decodeQueryResult(answer)
	if err != nil {
		return false, fmt.Errorf("decode the debts of ledger %d that are not due: %w", ledgerID, err)
	}
	for _, pair := range result.NotDuePairs {
		l.debts = append(l.debts, notDueDebt{pair, getLedger(ledgerID)})
	}
	return len(result.NotDuePairs) > 0, nil
}

// prepareQuery asks about the first participants of each tree of the view's last search that no query has had.
func (l *NotDueLookup) prepareQuery(view *fullView) {
	var names [2][]string
	for direction, participants := range view.reached {
		if l.queried[direction] == nil {
			l.queried[direction] = map[int32]bool{}
		}
		for index := 0; index < len(participants) && len(names[direction]) < maxLookupPartyCount; index++ {
			if participant := participants[index]; !l.queried[direction][participant] {
				l.queried[direction][participant] = true
				names[direction] = append(names[direction], view.finder.getName(participant))
			}
		}
	}
	debtors, creditors := names[pairgraph.Forward], names[pairgraph.Backward]
	if l.queryCount < maxLookupQueryCount && len(debtors)+len(creditors) > 0 {
		l.query, l.ledgers = &pb.NotDuePairsQuery{Debtors: debtors, Creditors: creditors}, view.ledgers
		l.queryCount++
	}
}

// indexNotDueDebts returns the debts of lookup by debtor, for pairgraph.Forward, and by creditor.
func (f *Finder) indexNotDueDebts(lookup *NotDueLookup) [2]map[int32][]debt {
	index := [2]map[int32][]debt{{}, {}}
	for _, found := range lookup.debts {
		pair := pairgraph.Pair{Debtor: f.findParticipant(found.pair.Debtor), Creditor: f.findParticipant(found.pair.Creditor)}
		if min(pair.Debtor, pair.Creditor) == compact.None {
			continue
		}
		for direction, party := range [2]int32{pair.Debtor, pair.Creditor} {
			index[direction][party] = append(index[direction][party], debt{pair, found.ledger})
		}
	}
	return index
}

// explainIneligible looks for a cycle through debts that are held or not yet due, and reports whether it has
// described one. The view has no cycle of at most swap.MaxHops hops without them.
func (f *Finder) explainIneligible(result *pb.ObligationExplanation, view *fullView, owed debt, lookup *NotDueLookup) bool {
	var payers []int32
	view.notDue = f.indexNotDueDebts(lookup)
	defer func() { view.notDue = [2]map[int32][]debt{} }()
	if f.held.records.GetCount()+len(lookup.debts) > 0 {
		view.includesIneligible = true
		payers = view.findShortestCycle(owed.Pair)
		view.includesIneligible = false
	}
	if len(payers) == 0 || len(payers) > swap.MaxHops {
		result.HopCount = cmp.Or(result.HopCount, uint32(len(payers)))
		lookup.prepareQuery(view)
		return false
	}
	var path pairgraph.Path
	path.HopCount = uint8(copy(path.Payers[:], payers))
	choices := f.listLedgerChoices(view, owed, &path)
	var blockers []blocker
	for hopIndex := 1; hopIndex < len(payers); hopIndex++ {
		if choices[hopIndex] != 0 {
			continue
		}
		for ineligible, holds := range view.listIneligible(payers[hopIndex], pairgraph.Forward) {
			if ineligible.Pair == path.GetPair(hopIndex) {
				choices[hopIndex], blockers = ineligible.ledger.AsSet(), append(blockers, f.describeIneligible(ineligible, holds))
				break
			}
		}
		if choices[hopIndex] == 0 {
			return false
		}
	}
	if len(blockers) == 0 {
		return false
	}
	route := f.chooseFundedLedgers(&path, &choices)
	result.HopCount = uint32(len(payers))
	setBlockers(result, slices.Concat(blockers, f.listStateBlockers(&route), f.listCashBlockers(&route)))
	return true
}
