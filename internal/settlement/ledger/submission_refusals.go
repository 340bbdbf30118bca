package ledger

import (
	"strconv"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// A page of unlogged refusals has these bounds. The count includes those that have expired.
	maxRefusalsPerPage     = 5_000
	maxRefusalBytesPerPage = 2 << 20
)

func getSubmissionIDKey(id string) machine.IDKey { return machine.NewIDKey(idSubmission, "", id) }

// restoreMarker returns the record of a submission whose history has expired and whose used ID is a marker, or nil.
func restoreMarker(id string, used machine.IDRecord) *pb.SubmissionRecord {
	if used.Verdict == 0 {
		return nil
	}
	return &pb.SubmissionRecord{SubmissionId: id, Refusal: pb.RefusalReason(used.Verdict)}
}

// loadMarker is restoreMarker during Apply.
func (l *Ledger) loadMarker(id string) *pb.SubmissionRecord {
	if l.version < machine.VersionDurableRefusals || swaps.IsFinderID(id) {
		return nil
	}
	used, _ := l.history.GetID(getSubmissionIDKey(id))
	return restoreMarker(id, used)
}

// recordRefusedID is recordSubmissionID for a client's cycle that has a marker.
func (l *Ledger) recordRefusedID(record *pb.SubmissionRecord) {
	if l.version >= machine.VersionDurableRefusals && len(record.Swaps) > 0 && record.Refusal != noRefusal &&
		!swaps.IsFinderID(record.SubmissionId) && !l.hasJoinedSubmission(record.SubmissionId) {
		l.history.PutID(getSubmissionIDKey(record.SubmissionId), l.buildUsedID(record))
	}
}

// storeMarker follows an Abandon command that has marked an unseen submission with reason.
func (l *Ledger) storeMarker(command *pb.AbandonCommand, reason pb.RefusalReason) {
	if l.version < machine.VersionDurableRefusals || swaps.IsFinderID(command.SubmissionId) {
		return
	}
	l.history.PutID(getSubmissionIDKey(command.SubmissionId),
		machine.IDRecord{Digest: command.Digest, Verdict: uint16(reason)})
	if command.Submission == nil {
		return
	}
	queue := l.loadRefusalQueue(command.Shard)
	l.storeMessage(buildRefusalKey(command.Shard, queue.AddedCount),
		&pb.DerivedRefusal{Submission: command.Submission, Reason: reason})
	queue.AddedCount++
	l.storeMessage(buildRefusalQueueKey(command.Shard), queue)
}

func buildRefusalQueueKey(shard uint32) []byte {
	return appendKey(nil, keyRefusalQueue, strconv.FormatUint(uint64(shard), 10))
}

func buildRefusalKey(shard uint32, index uint64) []byte {
	return strconv.AppendUint(buildRefusalQueueKey(shard), index, 10)
}

// loadRefusalQueue starts anew if the record has expired, since each of its refusals was written no later.
func (l *Ledger) loadRefusalQueue(shard uint32) *pb.RefusalQueueRecord {
	if queue := loadMessage[pb.RefusalQueueRecord](l, buildRefusalQueueKey(shard)); queue != nil {
		return queue
	}
	return &pb.RefusalQueueRecord{}
}

func (l *Ledger) confirmRefusals(position *pb.RefusalPosition) *pb.LedgerResult {
	queue := l.loadRefusalQueue(position.GetShard())
	if count := position.GetCount(); queue.ConfirmedCount < count && count <= queue.AddedCount {
		queue.ConfirmedCount = count
		l.storeMessage(buildRefusalQueueKey(position.Shard), queue)
	}
	return accepted
}

// listUnloggedRefusals answers LedgerQuery.unlogged_refusals.
func listUnloggedRefusals(shard uint32, result *pb.LedgerQueryResult) historyStep {
	return func(history machine.HistoryReader) error {
		value, err := history.Get(buildRefusalQueueKey(shard))
		if err != nil {
			return err
		}
		var queue pb.RefusalQueueRecord
		if err := queue.UnmarshalVT(value); err != nil || queue.ConfirmedCount == queue.AddedCount {
			return err
		}
		position := &pb.RefusalPosition{Shard: shard, Count: queue.ConfirmedCount}
		endCount := min(queue.AddedCount, queue.ConfirmedCount+maxRefusalsPerPage)
		for byteCount := 0; position.Count < endCount && byteCount < maxRefusalBytesPerPage; position.Count++ {
			value, err := history.Get(buildRefusalKey(shard, position.Count))
			if err != nil {
				return err
			}
			if value == nil {
				continue
			}
			refusal := &pb.DerivedRefusal{}
			if err := refusal.UnmarshalVT(value); err != nil {
				return err
			}
			result.UnloggedRefusals, byteCount = append(result.UnloggedRefusals, refusal), byteCount+len(value)
		}
		result.RefusalPosition = position
		return nil
	}
}
