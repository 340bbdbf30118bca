package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxScannedKeys bounds the work of one page. A look-up costs as much as scanning lookupCost keys.
	maxScannedKeys = 250_000
	lookupCost     = 16
)

// listPosition is the content of a page token. A list has the obligations that
// existed when its first page was read: those that were open then, by sequence,
// and then those that were closed then, by key. An obligation that closes during
// the list keeps its position, so it is neither repeated nor missed.
type listPosition struct {
	// nextSequence starts the page while it is at most lastSequence.
	nextSequence uint64
	// lastSequence, closedCount and timeMS describe the ledger at the first page.
	lastSequence, closedCount, timeMS uint64
	// nextKey starts a page of closed obligations. It is empty for the first.
	nextKey []byte
}

func (p *listPosition) listNumbers() []*uint64 {
	return []*uint64{&p.nextSequence, &p.lastSequence, &p.closedCount, &p.timeMS}
}

// obligationPage fills one page of a list.
type obligationPage struct {
	query    *pb.ObligationsQuery
	result   *pb.LedgerQueryResult
	position listPosition
	budget   pb.PageBudget
	// closedCount is the number of obligations that had closed when this page's open ones were captured.
	closedCount  uint64
	scannedCount int
}

func (l *Ledger) listObligations(query *pb.ObligationsQuery, result *pb.LedgerQueryResult) (historyStep, *pb.Error) {
	if query.Id != "" && query.Debtor != "" {
		return l.lookUpObligation(query, result), nil
	}
	page := &obligationPage{
		query: query, result: result, budget: pb.NewPageBudget(query.Limit), closedCount: l.obligations.getClosedCount(),
	}
	position := &page.position
	*position = listPosition{
		lastSequence: l.obligations.lastSequence,
		closedCount:  page.closedCount,
		timeMS:       uint64(l.timeMS),
	}
	var err *pb.Error
	if position.nextKey, err = decodePageToken(query.PageToken, position.listNumbers()...); err != nil {
		return nil, err
	}
	if query.State != pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED &&
		query.State != pb.ObligationState_OBLIGATION_STATE_OPEN {
		position.nextSequence = position.lastSequence + 1
	}
	var state *openState
	if position.nextSequence <= position.lastSequence {
		state = l.captureOpenState()
	}
	party := l.accounts.findNumber(max(query.Debtor, query.Participant))
	return func(history machine.HistoryReader) error {
		if state != nil {
			open, err := page.findOpen(history, state, party)
			if err == nil {
				err = page.addOpenAtStart(history, open)
			}
			if err != nil {
				return err
			}
		}
		if result.NextPageToken != nil || query.State == pb.ObligationState_OBLIGATION_STATE_OPEN {
			return nil
		}
		return page.addClosedAtStart(history)
	}, nil
}

func (l *Ledger) lookUpObligation(query *pb.ObligationsQuery, result *pb.LedgerQueryResult) historyStep {
	var message *pb.Obligation
	if index := l.findOpenObligation(query.Debtor, query.Id); index != compact.None {
		message = l.describeObligation(index)
	}
	return func(history machine.HistoryReader) (err error) {
		if message == nil {
			message, err = readClosedObligation(history, appendKey(nil, keyObligation, query.Id, query.Debtor))
		}
		if matchesQuery(query, message) {
			result.Obligations = []*pb.Obligation{message}
		}
		return err
	}
}

// readClosedObligation returns nil if key has no value.
func readClosedObligation(history machine.HistoryReader, key []byte) (*pb.Obligation, error) {
	value, err := history.Get(key)
	if value == nil {
		return nil, err
	}
	message := &pb.Obligation{}
	return message, message.UnmarshalVT(value)
}

func matchesQuery(query *pb.ObligationsQuery, message *pb.Obligation) bool {
	return message != nil &&
		(query.State == pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED || query.State == message.State) &&
		(query.Id == "" || query.Id == message.Id) &&
		(query.Debtor == "" || query.Debtor == message.Debtor) &&
		(query.Participant == "" || query.Participant == message.Debtor || query.Participant == message.Creditor)
}

// findOpen returns the open obligations that the page could hold, and one more
// if there is one. party is the index of the query's debtor or participant. It
// releases the views of state.
func (p *obligationPage) findOpen(
	history machine.HistoryReader,
	state *openState,
	party int32,
) (found []*pb.Obligation, err error) {
	defer state.releaseViews()
	if err := machine.AdmitScan(history); err != nil {
		return nil, err
	}
	query := p.query
	hasParty, pageSize := query.Debtor != "" || query.Participant != "", pb.GetPageSize(query.Limit)
	for source := range state.obligations.listFrom(p.position.nextSequence) {
		if source.sequence > p.position.lastSequence || len(found) > pageSize {
			break
		}
		text := state.getText(source)
		if hasParty && source.debtor != party && source.creditor != party || query.Id != "" && source.getID(text) != query.Id {
			continue
		}
		if message := state.fillObligation(source, bytes.Clone(text), &pb.Obligation{}); matchesQuery(query, message) {
			found = append(found, message)
		}
	}
	return found, nil
}

// hasRoom reports whether the page goes on. If not, the next page starts at p.position.
func (p *obligationPage) hasRoom() bool {
	if p.budget.IsSpent() || p.scannedCount >= maxScannedKeys {
		p.result.NextPageToken = append(encodePageToken(p.position.listNumbers()...), p.position.nextKey...)
	}
	return p.result.NextPageToken == nil
}

func (p *obligationPage) addIfMatching(message *pb.Obligation) {
	if matchesQuery(p.query, message) {
		p.result.Obligations = append(p.result.Obligations, message)
		p.budget.ChargeItem(message)
	}
}

// addOpenAtStart merges, by sequence, open with the obligations that have closed since the first page.
func (p *obligationPage) addOpenAtStart(history machine.HistoryReader, open []*pb.Obligation) error {
	position := &p.position
	addOpenBefore := func(sequence uint64) bool {
		for ; len(open) > 0 && open[0].Sequence < sequence; open = open[1:] {
			if position.nextSequence = open[0].Sequence; !p.hasRoom() {
				return false
			}
			p.addIfMatching(open[0])
		}
		position.nextSequence = sequence
		return true
	}
	end := position.lastSequence + 1
	if p.closedCount > position.closedCount && p.query.State == pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED {
		var readErr error
		startKey, endKey := appendOrderedKey(nil, keyClosing, position.nextSequence), appendOrderedKey(nil, keyClosing, end)
		err := history.Scan(startKey, endKey, func(key, value []byte) bool {
			if !addOpenBefore(binary.BigEndian.Uint64(key[1:])) || !p.hasRoom() {
				return false
			}
			p.scannedCount++
			// One that closed after this page's capture is in open.
			if number, size := binary.Uvarint(value); number > position.closedCount && number <= p.closedCount {
				var message *pb.Obligation
				message, readErr = readClosedObligation(history, value[size:])
				p.scannedCount += lookupCost
				p.addIfMatching(message)
			}
			return readErr == nil
		})
		if err := cmp.Or(err, readErr); err != nil || p.result.NextPageToken != nil {
			return err
		}
	}
	addOpenBefore(end)
	return nil
}

// addClosedAtStart adds the obligations that had closed by the first page.
func (p *obligationPage) addClosedAtStart(history machine.HistoryReader) error {
	start := appendKey(nil, keyObligation)
	if p.query.Id != "" {
		start = appendKey(nil, keyObligation, p.query.Id)
	}
	end := getPrefixEnd(start)
	if bytes.HasPrefix(p.position.nextKey, start) {
		start = p.position.nextKey
	}
	party := []byte(max(p.query.Debtor, p.query.Participant))
	var readErr error
	err := history.Scan(start, end, func(key, value []byte) bool {
		if p.position.nextKey = key; !p.hasRoom() {
			return false
		}
		if p.scannedCount++; bytes.Contains(value, party) {
			readErr = p.addIfClosedAtStart(history, value)
		}
		return readErr == nil
	})
	return cmp.Or(err, readErr)
}

func (p *obligationPage) addIfClosedAtStart(history machine.HistoryReader, encoded []byte) error {
	message := &pb.Obligation{}
	if err := message.UnmarshalVT(encoded); err != nil || uint64(message.ClosedAtMs) > p.position.timeMS {
		return err
	}
	if uint64(message.ClosedAtMs) == p.position.timeMS {
		// Entries before and after the first page can share its time.
		value, err := history.Get(appendOrderedKey(nil, keyClosing, message.Sequence))
		if number, _ := binary.Uvarint(value); err != nil || number > p.position.closedCount {
			return err
		}
	}
	p.addIfMatching(message)
	return nil
}

// getClosedCount returns the number of obligations that have closed since genesis.
func (t *obligationTable) getClosedCount() uint64 { return t.lastSequence - uint64(t.openCount) }

// indexClosing lets a list in progress find an obligation that has just closed.
func (l *Ledger) indexClosing(closed *pb.Obligation) {
	l.key = appendOrderedKey(l.key[:0], keyClosing, closed.Sequence)
	l.value = appendKey(
		binary.AppendUvarint(l.value[:0], l.obligations.getClosedCount()),
		keyObligation,
		closed.Id,
		closed.Debtor,
	)
	l.history.Put(l.key, l.value)
}
