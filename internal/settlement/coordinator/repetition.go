package coordinator

import (
	"cmp"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// idSubmission is the kind of a submission's used ID. Its value is stored.
	idSubmission = 's'
	// finderBatchKeyPrefix starts the history key that marks a finder's batch as applied.
	finderBatchKeyPrefix = "b"
	// A verdict is the refusal reason in its low reasonBits, then the status, and verdictNoWait.
	reasonBits    = 8
	verdictNoWait = 1 << 15
	// maxRepeatReadBytes bounds the records that one entry reads for repeated submissions, to about 10 ms.
	maxRepeatReadBytes = 8 << 20
	// minRecordReadBytes is the size of a stream's block, which a read of any of its records decodes.
	minRecordReadBytes = 64 << 10
)

func getIDKey(submissionID string) machine.IDKey {
	return machine.NewIDKey(idSubmission, "", submissionID)
}

// getMoveKey is that of a requested move's second used ID, which has its wire.Submission.ComputeMoveDigest.
func getMoveKey(submissionID string) machine.IDKey {
	return machine.NewIDKey(idSubmission, swap.MovePrefix, submissionID)
}

// isRepeatedMove reports whether submission has the request of the finished move with its ID.
func (m *Machine) isRepeatedMove(submission *wire.Submission) bool {
	digest, isRequestedMove := submission.ComputeMoveDigest()
	if !isRequestedMove {
		return false
	}
	used, isUsed := m.history.GetID(getMoveKey(submission.ID))
	return isUsed && used.Digest == digest
}

func (m *Machine) hasUsedID(submissionID string) bool {
	_, isUsed := m.history.GetID(getIDKey(submissionID))
	return isUsed
}

// registerFinderBatch returns false for a resent batch. A finder repeats an ID only with its
// whole batch, so one history key for the batch replaces a used ID for each cycle.
func (m *Machine) registerFinderBatch(firstID string) bool {
	key := []byte(finderBatchKeyPrefix + firstID)
	isNew := m.history.Get(key) == nil
	if isNew {
		m.history.Put(key, []byte{1})
	}
	return isNew
}

// storeUsedID makes a client's outcome the answer to every repetition (S7), also beyond the retention of history.
func (m *Machine) storeUsedID(history machine.History, outcome *wire.Outcome, cursor uint64, offset uint32) {
	verdict := uint16(outcome.Status)<<reasonBits | uint16(outcome.Reason)
	if outcome.NoWait {
		verdict |= verdictNoWait
	}
	record := machine.IDRecord{Digest: outcome.ComputeDigest(), Cursor: cursor, Detail: offset,
		Verdict: verdict}
	m.putID(history, getIDKey(outcome.ID), record)
	if digest, isRequestedMove := outcome.ComputeMoveDigest(); isRequestedMove {
		record.Digest = digest
		m.putID(history, getMoveKey(outcome.ID), record)
	}
}

// checkRepetition reports a conflict unless submission repeats the first use of its ID.
// amount is that of the first use, or of submission if that is no longer known.
func checkRepetition(submission *wire.Submission, amount int64, noWait bool, digest uint64) *pb.Error {
	const format = "submission_id=%q was used with %s=%v, and now has %v"
	const code = pb.ErrorCode_ERROR_CODE_ID_CONFLICT
	switch {
	case submission.Amount != amount:
		return pb.NewError(code, format, submission.ID, "amount", amount, submission.Amount)
	case submission.NoWait != noWait:
		return pb.NewError(code, format, submission.ID, "no_wait", noWait, submission.NoWait)
	case submission.ComputeDigest() != digest:
		return pb.NewError(code, "submission_id=%q was used with other legs or another amount", submission.ID)
	}
	return nil
}

func (m *Machine) answerRepetitionInFlight(submission *wire.Submission, record *Record) *pb.SubmissionResult {
	first := &m.outcome.Submission
	record.DecodeSubmission(first)
	conflict := checkRepetition(submission, first.Amount, first.NoWait, first.ComputeDigest())
	if conflict != nil && submission.ComputeRequestDigest() == first.ComputeRequestDigest() {
		// A repeated move has another provider.
		conflict = nil
	}
	return &pb.SubmissionResult{
		Error: conflict, Duplicate: conflict == nil, Provisional: conflict != nil && m.mayBeWithdrawn(record),
	}
}

// repeatReader keeps the last record that an entry has read, which the next repetition is likely to share.
type repeatReader struct {
	cursor    uint64
	record    []byte
	readBytes int
}

// answerFinishedRepetition changes no state, so only a replica that responds reads the outcome.
func (m *Machine) answerFinishedRepetition(submission *wire.Submission, used machine.IDRecord) *pb.SubmissionResult {
	if !m.entry.NeedsResponses {
		return nil
	}
	amount, noWait, first, repeats := submission.Amount, used.Verdict&verdictNoWait != 0, &m.outcome, &m.repeats
	switch {
	case used.Cursor == m.cursor:
		repeats.cursor, repeats.record = 0, m.events
	case used.Cursor == repeats.cursor:
	case repeats.readBytes >= maxRepeatReadBytes:
		// The gateway then asks with a query, which does not delay the log.
		unread := pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"submission_id=%q has an outcome that shard=%d has not read", submission.ID, m.shard)
		if m.isRepeatedMove(submission) {
			return &pb.SubmissionResult{Error: unread}
		}
		return &pb.SubmissionResult{Error: cmp.Or(checkRepetition(submission, amount, noWait, used.Digest), unread)}
	default:
		record := m.history.GetRecord(machine.StreamEvents, used.Cursor)
		repeats.cursor, repeats.record = used.Cursor, record
		if record != nil {
			repeats.readBytes += max(len(record), minRecordReadBytes)
		}
	}
	// The used ID answers for a record that cannot be decoded, as for an expired one.
	isRetained, _ := readOutcomeAt(repeats.record, used.Detail, submission.ID, first)
	if isRetained {
		amount = first.Amount
	}
	conflict := checkRepetition(submission, amount, noWait, used.Digest)
	switch {
	case conflict != nil && !m.isRepeatedMove(submission):
		return &pb.SubmissionResult{Error: conflict}
	case isRetained:
		return &pb.SubmissionResult{Duplicate: true, Cycle: m.renderer.BuildCycle(first)}
	}
	message := submission.BuildMessage()
	hopCount := uint32(len(message.Legs))
	if conflict != nil {
		// The move's provider is no longer known.
		message.Legs = nil
	}
	return &pb.SubmissionResult{Duplicate: true, Cycle: &pb.Cycle{
		SubmissionId: message.SubmissionId, Amount: message.Amount, Legs: message.Legs, HopCount: hopCount,
		Status: pb.CycleStatus(used.Verdict &^ verdictNoWait >> reasonBits),
		Reason: pb.RefusalReason(uint8(used.Verdict)),
	}}
}
