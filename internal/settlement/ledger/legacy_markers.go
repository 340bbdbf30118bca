package ledger

import (
	"cmp"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A marker from before machine.VersionDurableRefusals is only in history, which Apply cannot search.
// So a gateway lists those markers, and has the ledger store them as used IDs.

// maxSearchedSubmissions bounds the records that one page of legacy markers decodes.
const maxSearchedSubmissions = 2_000

// markerUpgradeKey is a used ID that records pb.LegacyMarkers.is_complete. No submission has an owner.
var markerUpgradeKey = machine.NewIDKey(idSubmission, swap.Issuer, "upgrade_markers")

// isMarkerOnly is false for a record with an attempt, because the shard logs the outcome of a cycle that it has started.
func isMarkerOnly(record *pb.SubmissionRecord) bool {
	return record.GetRefusal() != noRefusal && len(record.Swaps) == 0 && !swaps.IsFinderID(record.SubmissionId)
}

// listLegacyMarkers answers LedgerQuery.legacy_markers, whose page token is the first submission ID to search.
func (l *Ledger) listLegacyMarkers(firstID string, result *pb.LedgerQueryResult) (historyStep, *pb.Error) {
	if l.version < machine.VersionMarkerUpgrade {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"version=%d upgrades no markers, expected at least %d", l.version, machine.VersionMarkerUpgrade)
	}
	return func(history machine.HistoryReader) error {
		result.LegacyMarkers = &pb.LegacyMarkers{}
		if _, isComplete, err := history.GetID(markerUpgradeKey); isComplete || err != nil {
			return err
		}
		ids, nextID, err := searchMarkers(history, firstID)
		if err != nil {
			return err
		}
		result.NextPageToken = []byte(nextID)
		for _, id := range ids {
			_, isUsed, err := history.GetID(getSubmissionIDKey(id))
			if err != nil {
				return err
			}
			if !isUsed {
				result.LegacyMarkers.SubmissionIds = append(result.LegacyMarkers.SubmissionIds, id)
			}
		}
		return nil
	}, nil
}

// searchMarkers returns the IDs of one page's records that pass isMarkerOnly. nextID is empty on the last page.
func searchMarkers(history machine.HistoryReader, firstID string) (ids []string, nextID string, err error) {
	recordCount := 0
	scanError := history.Scan(appendKey(nil, keySubmission, firstID), []byte{keySubmission + 1}, func(_, value []byte) bool {
		var record pb.SubmissionRecord
		if err = record.UnmarshalVT(value); err != nil {
			return false
		}
		if recordCount++; recordCount > maxSearchedSubmissions {
			nextID = record.SubmissionId
		} else if isMarkerOnly(&record) {
			ids = append(ids, record.SubmissionId)
		}
		return nextID == ""
	})
	return ids, nextID, cmp.Or(err, scanError)
}

func (l *Ledger) upgradeMarkers(command *pb.LegacyMarkers) *pb.LedgerResult {
	if l.version < machine.VersionMarkerUpgrade {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "command has no known kind")
	}
	for _, id := range command.GetSubmissionIds() {
		record := loadMessage[pb.SubmissionRecord](l, l.buildKey(keySubmission, id))
		if _, isUsed := l.history.GetID(getSubmissionIDKey(id)); !isUsed && isMarkerOnly(record) {
			l.history.PutID(getSubmissionIDKey(id), machine.IDRecord{Verdict: uint16(record.Refusal)})
		}
	}
	if command.GetIsComplete() {
		l.history.PutID(markerUpgradeKey, machine.IDRecord{})
	}
	return accepted
}
