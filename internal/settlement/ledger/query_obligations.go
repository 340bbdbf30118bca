package ledger

import (
	"bytes"
	"cmp"
	"math"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// listPosition is the content of a page token. A list has the obligations that
// existed when its first page was read: those that were open then, by sequence,
// and then those that were closed then, in closing order. An obligation that
// closes during the list keeps its position, so it is neither repeated nor missed.
type listPosition struct {
	// nextSequence starts the page while it is at most lastSequence.
	nextSequence uint64
	// lastSequence and cursor describe the ledger at the first page.
	lastSequence, cursor uint64
	// closed starts a page of closed obligations.
	closed journal.Position
}

func (p *listPosition) listNumbers() []*uint64 {
	return []*uint64{&p.nextSequence, &p.lastSequence, &p.cursor, &p.closed.Cursor, &p.closed.SkippedCount}
}

// obligationPage fills one page of a list.
type obligationPage struct {
	query           *pb.ObligationsQuery
	result          *pb.LedgerQueryResult
	start, position listPosition
	// lastSequence is that of position, or a lower one at which the page ends.
	lastSequence uint64
	budget       pb.PageBudget
	view         *journal.ClosedView
}

func (l *Ledger) listObligations(query *pb.ObligationsQuery, result *pb.LedgerQueryResult) (historyStep, *pb.Error) {
	if query.Id != "" && query.Debtor != "" {
		return l.lookUpObligation(query, result), nil
	}
	page := &obligationPage{query: query, result: result, budget: pb.NewPageBudget(query.Limit)}
	position := &page.position
	*position = listPosition{lastSequence: l.debts.GetLastSequence(), cursor: l.cursor}
	if _, err := decodePageToken(query.PageToken, position.listNumbers()...); err != nil {
		return nil, err
	}
	// The work of a page grows with lastSequence.
	if position.lastSequence > l.debts.GetLastSequence() {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"page_token has last_sequence=%d, expected at most %d", position.lastSequence, l.debts.GetLastSequence())
	}
	partyName := cmp.Or(query.Participant, query.Debtor)
	party := l.accounts.FindNumber(partyName)
	counterparty := l.accounts.FindNumber(query.Counterparty)
	if partyName != "" && party == compact.None || query.Counterparty != "" && counterparty == compact.None {
		return nil, nil
	}
	if query.Eligibility != pb.ObligationEligibility_OBLIGATION_ELIGIBILITY_UNSPECIFIED {
		query.State = cmp.Or(query.State, pb.ObligationState_OBLIGATION_STATE_OPEN)
	}
	// Only a list of every state includes the obligations that have closed since its first page.
	sinceCursor := uint64(math.MaxUint64)
	switch query.State {
	case pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED:
		sinceCursor = position.cursor
	case pb.ObligationState_OBLIGATION_STATE_OPEN:
	default:
		position.nextSequence = position.lastSequence + 1
	}
	page.start, page.lastSequence = *position, position.lastSequence
	page.view = l.journal.CaptureClosedView(journal.ClosedFilter{
		Party: uint32(party), Counterparty: uint32(counterparty), ID: query.Id, CounterpartyID: query.CounterpartyId,
	}, sinceCursor, l.version)
	var state *openState
	var source *deferredLookup
	if position.nextSequence <= position.lastSequence {
		state = l.captureOpenState()
		if l.mayListDeferred(query, party, counterparty) {
			source = l.captureDeferred()
		}
	}
	return func(history machine.HistoryReader) error {
		page.view.SetHistory(history)
		if source != nil {
			defer source.ReleaseView()
		}
		if state != nil {
			open, err := page.findOpen(history, state, party, counterparty)
			if err == nil && source != nil {
				open, err = page.mergeDeferred(history, source, open, party, counterparty)
			}
			if err == nil {
				err = page.addOpenAtStart(open)
			}
			if err != nil {
				return err
			}
		}
		if result.NextPageToken != nil || query.State == pb.ObligationState_OBLIGATION_STATE_OPEN {
			return nil
		}
		return page.addClosed()
	}, nil
}

// addClosed adds the obligations that were closed at the first page.
func (p *obligationPage) addClosed() error {
	if p.query.DueFromMs > 0 && p.position.closed.Cursor == 0 {
		afterCursor, err := p.view.FindCursor(p.query.DueFromMs, 0)
		if err != nil {
			return err
		}
		p.position.closed.Cursor = afterCursor + 1
	}
	err := p.view.VisitClosed(&p.position.closed, p.position.cursor, p.hasRoom, p.addIfMatching)
	if err == nil && p.query.DueFromMs > 0 {
		// VisitClosed skips the batches that have expired meanwhile.
		_, err = p.view.FindCursor(p.query.DueFromMs, 0)
	}
	return err
}

// matchesQuery reports whether query selects message at the ledger time timeMS.
func matchesQuery(query *pb.ObligationsQuery, message *pb.Obligation, timeMS int64) bool {
	hasParty := func(name string) bool { return name == "" || name == message.Debtor || name == message.Creditor }
	return message != nil &&
		(query.State == pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED || query.State == message.State) &&
		(query.Id == "" || query.Id == message.Id) &&
		(query.Debtor == "" || query.Debtor == message.Debtor) &&
		hasParty(query.Participant) && hasParty(query.Counterparty) &&
		(query.CounterpartyId == "" || query.CounterpartyId == message.CounterpartyId) && matchesDueTime(query, message, timeMS)
}

// matchesDueTime is the part of matchesQuery that concerns the eligibility and the period.
func matchesDueTime(query *pb.ObligationsQuery, message *pb.Obligation, timeMS int64) bool {
	return (query.Eligibility == pb.ObligationEligibility_OBLIGATION_ELIGIBILITY_UNSPECIFIED ||
		query.Eligibility == message.GetEligibility(timeMS)) &&
		(query.DueUntilMs == 0 || max(message.PostedAtMs, message.DueAtMs) <= query.DueUntilMs &&
			(message.ClosedAtMs == 0 || message.ClosedAtMs >= query.DueFromMs))
}

// findOpen returns the open obligations that the page could hold, and one more
// if there is one. party is the number of the query's debtor or participant, and
// either number is compact.None if the query lacks it. It releases the views of state.
func (p *obligationPage) findOpen(
	history machine.HistoryReader,
	state *openState,
	party, counterparty int32,
) (found []*pb.Obligation, err error) {
	defer state.releaseViews()
	if err := machine.AdmitScan(history); err != nil {
		return nil, err
	}
	query := p.query
	filter, pageSize := debts.NewFilter(party, query.Id), pb.GetPageSize(query.Limit)
	if counterparty != compact.None {
		filter = debts.NewFilter(counterparty, query.Id)
	}
	var candidate pb.Obligation
	for source := range state.obligations.ListFrom(p.position.nextSequence, filter) {
		if source.GetSequence() > p.position.lastSequence || len(found) > pageSize {
			break
		}
		text := state.obligations.GetText(source)
		if !source.HasParty(party) || !source.HasParty(counterparty) ||
			query.Id != "" && source.GetID(text) != query.Id ||
			query.CounterpartyId != "" && source.GetAttributes(text).CounterpartyID != query.CounterpartyId {
			continue
		}
		if matchesQuery(query, state.fillObligation(source, text, &candidate), p.result.TimeMs) {
			found = append(found, state.fillObligation(source, bytes.Clone(text), &pb.Obligation{}))
		}
	}
	return found, nil
}

// hasRoom reports whether the page goes on. If not, the next page starts at p.position, which has advanced.
func (p *obligationPage) hasRoom() bool {
	if p.budget.IsSpent() || p.view.IsBudgetSpent() && p.position != p.start {
		p.result.NextPageToken = encodePageToken(p.position.listNumbers()...)
	}
	return p.result.NextPageToken == nil
}

func (p *obligationPage) addIfMatching(message *pb.Obligation) {
	if matchesQuery(p.query, message, p.result.TimeMs) {
		p.result.Obligations = append(p.result.Obligations, message)
		p.budget.ChargeItem(message)
	}
}

// addOpenAtStart merges, by sequence, open with the obligations that have closed since the first page.
func (p *obligationPage) addOpenAtStart(open []*pb.Obligation) error {
	position := &p.position
	addOpenBefore := func(sequence uint64) bool {
		for ; len(open) > 0 && open[0].Sequence < sequence; open = open[1:] {
			position.nextSequence = open[0].Sequence
			if !p.hasRoom() {
				return false
			}
			p.addIfMatching(open[0])
		}
		position.nextSequence = sequence
		return true
	}
	advanceTo := func(sequence uint64) bool { return addOpenBefore(sequence) && p.hasRoom() }
	err := p.view.VisitClosedSince(position.cursor, position.nextSequence, p.lastSequence,
		advanceTo, p.addIfMatching)
	if err == nil && p.result.NextPageToken == nil && addOpenBefore(p.lastSequence+1) && p.lastSequence < position.lastSequence {
		p.result.NextPageToken = encodePageToken(position.listNumbers()...)
	}
	return err
}
