package ledger

import (
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// obligationLookup finds one obligation, open or closed.
type obligationLookup struct {
	view       *journal.View
	debtor, id string
	number     int32
	// found is nil if the obligation is unknown or has expired. cursor is that of its last payment or its closing.
	found  *pb.Obligation
	cursor uint64
}

func (l *Ledger) startObligationLookup(view *journal.View, debtor, id string) *obligationLookup {
	lookup := &obligationLookup{view: view, debtor: debtor, id: id, number: l.accounts.FindNumber(debtor)}
	if open, isOpen := l.findOpenObligation(lookup.number, id); isOpen {
		lookup.found, lookup.cursor = l.describeObligation(open), open.GetRecord().GetLastPaymentCursor()
	}
	return lookup
}

// findDeferred takes a capture of the state in which the lookup has started.
func (o *obligationLookup) findDeferred(source *deferredLookup) (err error) {
	if o.found == nil {
		o.found, o.cursor, err = source.findMessage(o.debtor, o.id)
	}
	return err
}

// finishLookup releases the view of source.
func (o *obligationLookup) finishLookup(history machine.HistoryReader, source *deferredLookup) (err error) {
	defer source.ReleaseView()
	o.view.SetHistory(history)
	if err := o.findDeferred(source); err != nil || o.found != nil {
		return err
	}
	// An obligation that was posted after the view may name accounts that the view lacks.
	o.found, o.cursor, err = readClosedObligation(&o.view.Lookup, o.number, o.debtor, o.id)
	if o.cursor > o.view.LastCursor {
		o.found = nil
	}
	return err
}

func (l *Ledger) lookUpObligation(query *pb.ObligationsQuery, result *pb.LedgerQueryResult) historyStep {
	lookup, timeMS := l.startObligationLookup(l.captureView(""), query.Debtor, query.Id), l.timeMS
	source := l.captureDeferred()
	return func(history machine.HistoryReader) error {
		err := lookup.finishLookup(history, source)
		if matchesQuery(query, lookup.found, timeMS) {
			result.Obligations = []*pb.Obligation{lookup.found}
		}
		return err
	}
}

func (l *Ledger) lookUpObligations(query *pb.ObligationKeysQuery, result *pb.LedgerQueryResult) historyStep {
	keys, party := query.Keys, uint32(l.accounts.FindNumber(query.Participant))
	view, lookups := l.captureView(""), make([]*obligationLookup, len(keys))
	for index, key := range keys {
		lookups[index] = l.startObligationLookup(view, key.Debtor, key.Id)
	}
	source := l.captureDeferred()
	return func(history machine.HistoryReader) error {
		defer source.ReleaseView()
		view.SetHistory(history)
		closedKeys := map[uint64][]journal.ObligationKey{}
		for _, lookup := range lookups {
			if err := lookup.findDeferred(source); err != nil {
				return err
			}
			if lookup.found != nil {
				result.Obligations = append(result.Obligations, lookup.found)
				continue
			}
			record, _, err := history.GetID(debts.ComputeKey(lookup.debtor, lookup.id))
			if err != nil {
				return err
			}
			if record.Cursor <= view.LastCursor {
				key := journal.ObligationKey{Debtor: uint32(lookup.number), ID: lookup.id}
				closedKeys[record.Cursor] = append(closedKeys[record.Cursor], key)
			}
		}
		// Each batch is read once, in whatever order the keys are.
		for _, cursor := range slices.Sorted(maps.Keys(closedKeys)) {
			closed, err := view.FindClosedObligations(cursor, party, closedKeys[cursor])
			if err != nil {
				return err
			}
			for _, key := range closedKeys[cursor] {
				if closed[key] != nil {
					result.Obligations = append(result.Obligations, closed[key])
				}
			}
		}
		return nil
	}
}

// listPayments follows the chain of an obligation's payments. The page token is the next cursor, and the
// part of the settled amount that the earlier pages have not listed.
func (l *Ledger) listPayments(query *pb.PaymentsQuery, result *pb.LedgerQueryResult) (historyStep, *pb.Error) {
	var cursor, unlistedAmount uint64
	if _, err := decodePageToken(query.PageToken, &cursor, &unlistedAmount); err != nil {
		return nil, err
	}
	lookup, source := l.startObligationLookup(l.captureView(""), query.Debtor, query.Id), l.captureDeferred()
	return func(history machine.HistoryReader) (err error) {
		if err := lookup.finishLookup(history, source); err != nil || lookup.found == nil {
			return err
		}
		if err := machine.AdmitScan(history); err != nil {
			return err
		}
		result.Obligations = []*pb.Obligation{lookup.found}
		if cursor == 0 {
			cursor, unlistedAmount = lookup.cursor, uint64(lookup.found.Settled)
		}
		result.Payments, cursor, err = lookup.view.ListPayments(cursor, uint32(lookup.number), query.Id,
			pb.GetPageSize(query.Limit))
		for _, payment := range result.Payments {
			unlistedAmount -= uint64(payment.Amount)
		}
		if cursor != 0 {
			result.NextPageToken = encodePageToken(&cursor, &unlistedAmount)
		} else {
			result.ExpiredPaymentAmount = int64(unlistedAmount)
		}
		return err
	}, nil
}
