package ledger

import (
	"strconv"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A ledger sees only its own legs of a cycle, so a digest tells the contents of one submission ID apart. An ID has the
// attempts of at most one content, because only its shard starts any, and a marker for each content that a gateway has
// refused. Any marker bars every reservation with the ID.

// These are kinds of used ID. Their values are stored.
const (
	// idSubmissionDigest, submission ID: the digest of the content that has attempts on this ledger.
	// Its verdict is the result of swap.SummarizeLegs, or 0.
	idSubmissionDigest = 'd'
	// idContentMarker, digest, submission ID: a marker that follows the first one with that ID.
	idContentMarker = 'c'
	// idConflict, digest, submission ID: a pb.ConflictRecord. It bars nothing.
	idConflict = 'x'
)

func getDigestKey(id string) machine.IDKey { return machine.NewIDKey(idSubmissionDigest, "", id) }

func getContentMarkerKey(id string, digest uint64) machine.IDKey {
	return machine.NewIDKey(idContentMarker, strconv.FormatUint(digest, 16), id)
}

func getConflictKey(id string, digest uint64) machine.IDKey {
	return machine.NewIDKey(idConflict, strconv.FormatUint(digest, 16), id)
}

// recordDigests applies the command with which a shard sends digests before machine.VersionContentKeys.
func (l *Ledger) recordDigests(command *pb.RecordDigestsCommand) *pb.LedgerResult {
	if l.version < machine.VersionSubmissionDigests || len(command.GetDigests()) != len(command.GetSubmissionIds()) {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "command has no known kind")
	}
	for index, id := range command.GetSubmissionIds() {
		if used, _ := l.history.GetID(getSubmissionIDKey(id)); used.Cursor != 0 {
			// The ID's cycle is claimed, so this digest may be that of a reuse after a shard's loss.
			continue
		}
		l.history.PutID(getDigestKey(id), machine.IDRecord{Digest: command.Digests[index]})
	}
	return accepted
}

// storeFinalState keeps the state of the legs of record, which has no open one, beyond the retention of history.
func (l *Ledger) storeFinalState(record *pb.SubmissionRecord) {
	if l.version < machine.VersionContentKeys || swaps.IsFinderID(record.SubmissionId) || len(record.Swaps) == 0 {
		return
	}
	key := getDigestKey(record.SubmissionId)
	if used, hasDigest := l.history.GetID(key); hasDigest {
		used.Verdict = uint16(swap.SummarizeLegs(record, l.config.ID))
		l.history.PutID(key, used)
	}
}

// storeContentMarker requires that id has a marker, and no attempt.
func (l *Ledger) storeContentMarker(id string, digest uint64) {
	if l.version < machine.VersionContentKeys || digest == 0 || swaps.IsFinderID(id) {
		return
	}
	key := getContentMarkerKey(id, digest)
	first, _ := l.history.GetID(getSubmissionIDKey(id))
	if _, isStored := l.history.GetID(key); !isStored && first.Digest != digest {
		l.history.PutID(key, machine.IDRecord{})
	}
}

// storeConflict ignores a content that has a marker, because a gateway may have reported that as REFUSED.
func (l *Ledger) storeConflict(conflict *pb.ConflictRecord) {
	id, digest := conflict.GetSubmissionId(), conflict.GetDigest()
	if l.version < machine.VersionConflictRecords || swap.ValidateID("submission_id", id) != nil {
		return
	}
	first, _ := l.history.GetID(getSubmissionIDKey(id))
	_, hasLaterMarker := l.history.GetID(getContentMarkerKey(id, digest))
	if _, isStored := l.history.GetID(getConflictKey(id, digest)); !isStored && !hasLaterMarker && first.Digest != digest {
		l.history.PutID(getConflictKey(id, digest), machine.IDRecord{})
	}
}

// addSubmissionDigests sets SubmissionDigest and ExpiredStatus in the record of each of ids that is a client's, and
// has or has had an attempt.
func addSubmissionDigests(source journal.Source, ids []string, records []*pb.SubmissionRecord) error {
	for index, id := range ids {
		record := records[index]
		if swaps.IsFinderID(id) || len(record.Swaps) == 0 && !record.Expired {
			continue
		}
		used, _, err := source.GetID(getDigestKey(id))
		if err != nil {
			return err
		}
		record.SubmissionDigest = used.Digest
		if record.Expired {
			record.ExpiredStatus = pb.CycleStatus(used.Verdict)
		}
	}
	return nil
}

// addContentMarkers sets RefusalDigest in each of records whose content in query has a marker other than the first,
// and HasConflict.
func addContentMarkers(history machine.HistoryReader, query *pb.SubmissionsQuery, records []*pb.SubmissionRecord) error {
	for index, digest := range query.Digests[:min(len(query.Digests), len(query.SubmissionIds))] {
		id, record := query.SubmissionIds[index], records[index]
		var err error
		if _, record.HasConflict, err = history.GetID(getConflictKey(id, digest)); err != nil {
			return err
		}
		if record.Refusal != noRefusal && record.RefusalDigest != digest {
			_, isStored, err := history.GetID(getContentMarkerKey(id, digest))
			if err != nil {
				return err
			}
			if isStored {
				record.RefusalDigest = digest
			}
		}
	}
	return nil
}
