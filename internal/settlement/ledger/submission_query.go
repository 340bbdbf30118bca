package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// readEndedSubmissions sets each nil element of records to the record of its ID, which is empty
// for an unknown one. It reads each batch of the journal once, in whatever order the IDs are.
func readEndedSubmissions(lookup *journal.Lookup, ids []string, records []*pb.SubmissionRecord) error {
	indexesByCursor := map[uint64][]int{}
	for index, id := range ids {
		if records[index] != nil {
			continue
		}
		record, cursor, err := locateSubmission(lookup, appendKey(nil, keySubmission, id), id)
		if err != nil {
			return err
		}
		records[index] = record
		if record == nil {
			indexesByCursor[cursor] = append(indexesByCursor[cursor], index)
		}
	}
	for _, cursor := range slices.Sorted(maps.Keys(indexesByCursor)) {
		var batchIDs []string
		for _, index := range indexesByCursor[cursor] {
			batchIDs = append(batchIDs, ids[index])
		}
		claimed, err := lookup.FindClaimedSubmissions(cursor, batchIDs)
		if err != nil {
			return err
		}
		for position, index := range indexesByCursor[cursor] {
			records[index] = claimed[position]
		}
	}
	for index, id := range ids {
		var err error
		if records[index], err = addUsedID(lookup.Source, id, records[index]); err != nil {
			return err
		}
	}
	return addSubmissionDigests(lookup.Source, ids, records)
}

// addUsedID completes a record, which may be nil, with what the used ID of a client's submission tells.
func addUsedID(source journal.Source, id string, record *pb.SubmissionRecord) (*pb.SubmissionRecord, error) {
	if swaps.IsFinderID(id) || len(record.GetSwaps()) > 0 && record.Refusal == noRefusal {
		return cmp.Or(record, &pb.SubmissionRecord{}), nil
	}
	used, isUsed, err := source.GetID(getSubmissionIDKey(id))
	record = cmp.Or(record, restoreMarker(id, used), &pb.SubmissionRecord{Expired: isUsed, HasExpiredClaim: used.Cursor != 0})
	record.RefusalDigest = used.Digest
	return record, err
}

// locateSubmissions answers a SubmissionsQuery with cursors_only.
func (l *Ledger) locateSubmissions(ids []string, result *pb.LedgerQueryResult) historyStep {
	view := l.captureView("")
	return func(history machine.HistoryReader) error {
		view.SetHistory(history)
		for _, id := range ids {
			cursor, err := findClaimCursor(&view.Lookup, id)
			if err != nil {
				return err
			}
			result.SubmissionCursors = append(result.SubmissionCursors, cursor)
		}
		return nil
	}
}
