package ledger

import (
	"cmp"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/ledger/deferred"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxPageEntryCount entries of a list of deferred obligations take a page about 50 ms. Only tests change it.
var maxPageEntryCount = 1 << 20

// describeDeferred returns a message that stays valid.
func describeDeferred(ledger uint32, source *deferred.Obligation, getName func(int32) string) *pb.Obligation {
	message := &pb.Obligation{}
	source.FillMessage(message, ledger, source.BuildText(), getName(source.GetDebtor()), getName(source.GetCreditor()))
	return message
}

// deferredLookup finds deferred obligations for a query's continuation.
type deferredLookup struct {
	deferred.View
	ledger  uint32
	getName func(int32) string
}

// captureDeferred copies no record. The caller calls ReleaseView.
func (l *Ledger) captureDeferred() *deferredLookup {
	return &deferredLookup{View: l.deferred.CaptureView(), ledger: l.config.ID, getName: l.accounts.CaptureNames().GetView}
}

// findMessage returns nil unless the obligation is deferred. cursor is that of its last payment.
func (d *deferredLookup) findMessage(debtor, id string) (message *pb.Obligation, cursor uint64, err error) {
	found, err := d.FindObligation(debts.ComputeKey(debtor, id))
	if found == nil {
		return nil, 0, err
	}
	return describeDeferred(d.ledger, found, d.getName), found.GetLastPaymentCursor(), nil
}

// visitEntries is deferred.Reader.VisitList under the bounds of a scan.
func (d *deferredLookup) visitEntries(
	history machine.HistoryReader, party int32, firstSequence uint64, visit func(*deferred.Entry) (isContinued bool, err error),
) (err error) {
	pacer := scanPacer{history: history}
	scanError := d.VisitList(party, firstSequence, func(entry *deferred.Entry) (isContinued bool) {
		if err = pacer.admitStep(); err == nil {
			isContinued, err = visit(entry)
		}
		return isContinued && err == nil
	})
	return cmp.Or(scanError, err)
}

// mayListDeferred is false if query, with the numbers of its parties, selects no deferred obligation.
func (l *Ledger) mayListDeferred(query *pb.ObligationsQuery, party, counterparty int32) bool {
	return l.deferred.GetCount() > 0 &&
		(query.DueUntilMs == 0 || l.deferred.MayHaveDue(query.DueUntilMs)) &&
		(query.Eligibility != pb.ObligationEligibility_OBLIGATION_ELIGIBILITY_DUE || l.deferred.MayHaveDue(l.timeMS)) &&
		(party == compact.None || !l.deferred.GetTotals(party).IsEmpty()) &&
		(counterparty == compact.None || !l.deferred.GetTotals(counterparty).IsEmpty())
}

// mergeDeferred adds the deferred obligations to a result of findOpen. If it reaches maxPageEntryCount, it lowers
// p.lastSequence, and the result ends there.
func (p *obligationPage) mergeDeferred(
	history machine.HistoryReader, source *deferredLookup, inMemory []*pb.Obligation, party, counterparty int32,
) ([]*pb.Obligation, error) {
	query, pageSize, lastSequence := p.query, pb.GetPageSize(p.query.Limit), p.lastSequence
	if len(inMemory) > pageSize {
		lastSequence = inMemory[pageSize].Sequence
	}
	if party == compact.None || party == counterparty {
		party, counterparty = counterparty, compact.None
	}
	found, filter, entryCount := inMemory, deferred.NewIDFilter(query.Id, query.CounterpartyId), 0
	isDebtor := query.Debtor != "" && cmp.Or(query.Participant, query.Debtor) == query.Debtor
	summary := &pb.Obligation{State: pb.ObligationState_OBLIGATION_STATE_OPEN}
	err := source.visitEntries(history, party, p.position.nextSequence, func(entry *deferred.Entry) (bool, error) {
		if entry.Sequence > lastSequence {
			return false, nil
		}
		if entryCount++; entryCount > maxPageEntryCount {
			p.lastSequence = entry.Sequence - 1
			return false, nil
		}
		summary.HeldByDebtor, summary.DueAtMs = entry.IsHeld, entry.DueAtMS
		if !filter.MayMatch(entry) || counterparty != compact.None && entry.Counterparty != counterparty ||
			isDebtor && entry.Side != debts.SideDebtor || !matchesDueTime(query, summary, p.result.TimeMs) {
			return true, nil
		}
		stored, err := source.GetObligation(entry)
		if err != nil {
			return false, err
		}
		if message := describeDeferred(source.ledger, stored, source.getName); matchesQuery(query, message, p.result.TimeMs) {
			found = append(found, message)
		}
		return len(found)-len(inMemory) <= pageSize, nil
	})
	slices.SortFunc(found, func(left, right *pb.Obligation) int { return cmp.Compare(left.Sequence, right.Sequence) })
	return slices.DeleteFunc(found, func(message *pb.Obligation) bool { return message.Sequence > p.lastSequence }), err
}

// sumByCounterparty returns the deferred totals of the account with number for each counterparty that isSelected accepts.
func (d *deferredLookup) sumByCounterparty(
	history machine.HistoryReader, number int32, isSelected func(int32) bool,
) (map[int32]*deferred.Totals, error) {
	sums := map[int32]*deferred.Totals{}
	return sums, d.visitEntries(history, number, 0, func(entry *deferred.Entry) (bool, error) {
		if isSelected(entry.Counterparty) {
			if sums[entry.Counterparty] == nil {
				sums[entry.Counterparty] = &deferred.Totals{}
			}
			sums[entry.Counterparty].AddEntry(entry)
		}
		return true, nil
	})
}

// listAllDeferred completes an OpenStateQuery, whose result has the deferred obligations after those in memory.
func (l *Ledger) listAllDeferred(result *pb.LedgerQueryResult) historyStep {
	source := l.captureDeferred()
	return func(history machine.HistoryReader) error {
		defer source.ReleaseView()
		return source.visitEntries(history, compact.None, 0, func(entry *deferred.Entry) (bool, error) {
			stored, err := source.GetObligation(entry)
			if err == nil {
				result.Obligations = append(result.Obligations, describeDeferred(source.ledger, stored, source.getName))
			}
			return true, err
		})
	}
}
