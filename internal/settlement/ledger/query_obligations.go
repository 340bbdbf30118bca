package ledger

import (
	"bytes"
	"encoding/binary"
	"sort"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// tokenOpen starts a page token that holds the sequence of the next open
	// obligation. Any other token is the history key of the next closed one.
	tokenOpen = 'm'
	// maxScannedKeys bounds the work of one page of closed obligations.
	maxScannedKeys = 250_000
)

func (l *Ledger) listObligations(query *pb.ObligationsQuery, result *pb.LedgerQueryResult) (historyStep, *pb.Error) {
	includesOpen := query.State == pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED ||
		query.State == pb.ObligationState_OBLIGATION_STATE_OPEN
	if query.Id != "" && query.Debtor != "" {
		return l.getObligation(query, result), nil
	}
	if position, isOpenToken := bytes.CutPrefix(query.PageToken, []byte{tokenOpen}); includesOpen && (isOpenToken || len(position) == 0) {
		firstSequence, err := decodePosition(position)
		if err != nil {
			return nil, err
		}
		l.listOpenObligations(query, firstSequence, result)
	}
	if result.NextPageToken != nil || query.State == pb.ObligationState_OBLIGATION_STATE_OPEN {
		return nil, nil
	}
	return func(history machine.HistoryReader) error {
		return listClosedObligations(history, query, result)
	}, nil
}

func (l *Ledger) getObligation(query *pb.ObligationsQuery, result *pb.LedgerQueryResult) historyStep {
	if open := l.obligations.findOpen(query.Debtor, query.Id); open != nil {
		addIfMatching(query, open.fillMessage(&pb.Obligation{}, l.config.ID), result)
		return nil
	}
	return func(history machine.HistoryReader) error {
		value, err := history.Get(appendKey(nil, keyObligation, query.Id, query.Debtor))
		if value == nil {
			return err
		}
		return addIfMatchingEncoded(query, value, result)
	}
}

func (l *Ledger) listOpenObligations(query *pb.ObligationsQuery, firstSequence uint64, result *pb.LedgerQueryResult) {
	ordered := l.obligations.ordered
	start := sort.Search(len(ordered), func(index int) bool { return ordered[index].sequence >= firstSequence })
	// Comparing account pointers first avoids reading the accounts of the other obligations.
	party := l.accounts.findByName(max(query.Debtor, query.Participant))
	hasParty := query.Debtor != "" || query.Participant != ""
	pageSize := pb.GetPageSize(query.Limit)
	for _, source := range ordered[start:] {
		if source.closed || hasParty && source.debtor != party && source.creditor != party || query.Id != "" && source.id != query.Id {
			continue
		}
		if len(result.Obligations) == pageSize {
			result.NextPageToken = binary.AppendUvarint([]byte{tokenOpen}, source.sequence)
			return
		}
		addIfMatching(query, source.fillMessage(&pb.Obligation{}, l.config.ID), result)
	}
}

func listClosedObligations(history machine.HistoryReader, query *pb.ObligationsQuery, result *pb.LedgerQueryResult) error {
	start := appendKey(nil, keyObligation)
	if query.Id != "" {
		start = appendKey(nil, keyObligation, query.Id)
	}
	end := getPrefixEnd(start)
	if bytes.HasPrefix(query.PageToken, start) {
		start = query.PageToken
	}
	party := []byte(max(query.Debtor, query.Participant))
	pageSize, scannedCount := pb.GetPageSize(query.Limit), 0
	var decodeErr error
	err := history.Scan(start, end, func(key, value []byte) bool {
		if scannedCount++; scannedCount > maxScannedKeys || len(result.Obligations) == pageSize {
			result.NextPageToken = bytes.Clone(key)
			return false
		}
		if bytes.Contains(value, party) {
			decodeErr = addIfMatchingEncoded(query, value, result)
		}
		return decodeErr == nil
	})
	if err != nil {
		return err
	}
	return decodeErr
}

func addIfMatchingEncoded(query *pb.ObligationsQuery, value []byte, result *pb.LedgerQueryResult) error {
	message := &pb.Obligation{}
	if err := message.UnmarshalVT(value); err != nil {
		return err
	}
	addIfMatching(query, message, result)
	return nil
}

func addIfMatching(query *pb.ObligationsQuery, message *pb.Obligation, result *pb.LedgerQueryResult) {
	if (query.State == pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED || query.State == message.State) &&
		(query.Debtor == "" || query.Debtor == message.Debtor) &&
		(query.Participant == "" || query.Participant == message.Debtor || query.Participant == message.Creditor) {
		result.Obligations = append(result.Obligations, message)
	}
}
