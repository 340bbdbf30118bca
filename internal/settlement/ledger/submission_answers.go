package ledger

import (
	"encoding/binary"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// answerTimeVersion is the first version with pb.RecordAnswersCommand.
	answerTimeVersion = 5
	// lateRefusalVersion is the first version in which a shard may copy a refusal.
	lateRefusalVersion = 5
	// keyAnswer, submission ID: the time of the first pb.RecordAnswersCommand with that ID, as 8 bytes.
	keyAnswer = 'w'
)

// isOutcomeCommandAllowed reports whether caller, which is no gateway, may send command about a cycle's outcome.
// A finder can mark only a found cycle that this ledger has not seen, because its command names no first timeout.
func (l *Ledger) isOutcomeCommandAllowed(caller machine.Role, command *pb.LedgerCommand) bool {
	abandon := command.GetAbandon()
	switch caller {
	case machine.RoleCoordinator:
		return l.version >= lateRefusalVersion && abandon != nil ||
			l.version >= submissionDigestVersion && command.GetRecordDigests() != nil
	case machine.RoleFinder:
		return l.version >= answerTimeVersion && command.GetRecordAnswers() != nil ||
			l.version >= swap.FoundDeadlineVersion && isFinderID(abandon.GetSubmissionId()) && abandon.FirstTimeoutMs == 0
	}
	return false
}

func (l *Ledger) recordAnswers(command *pb.RecordAnswersCommand) *pb.LedgerResult {
	if l.version < answerTimeVersion {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "command has no known kind")
	}
	value := binary.BigEndian.AppendUint64(nil, uint64(l.timeMS))
	for _, id := range command.GetSubmissionIds() {
		if key := l.buildKey(keyAnswer, id); swap.ValidateID("submission_id", id) == nil && l.history.Get(key) == nil {
			l.history.Put(key, value)
		}
	}
	return accepted
}

// addAnswerTimes sets AnsweredAtMs in the record of each of ids.
func addAnswerTimes(history machine.HistoryReader, ids []string, records []*pb.SubmissionRecord) error {
	for index, id := range ids {
		value, err := history.Get(appendKey(nil, keyAnswer, id))
		if err != nil {
			return err
		}
		if value != nil {
			records[index].AnsweredAtMs = int64(binary.BigEndian.Uint64(value))
		}
	}
	return nil
}
