package ledger

import (
	"google.golang.org/protobuf/proto"

	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/migration/format1/swap"
)

// A history key is one of these bytes followed by NUL-terminated components.
const (
	// keyObligation, ID, debtor: a closed pb.Obligation.
	keyObligation = 'o'
	// keyRequest, owner, request ID: a pb.RequestRecord.
	keyRequest = 'r'
	// keyRejectedPost, debtor, ID: the pb.RequestRecord of a post that was rejected for good.
	keyRejectedPost = 'p'
	// keySubmission, submission ID: a pb.SubmissionRecord with no open leg.
	keySubmission = 's'
	// keyHashlock, hashlock: the submission ID of a swap that ended without its coordinator.
	keyHashlock = 'h'
	// keyActivity, participant, last cursor: cursors of event batches, as uvarint differences.
	keyActivity = 'a'
	// keyTime, second: a pb.TimeIndexRecord.
	keyTime = 't'
)

// appendKey appends the history key of kind and components to buffer.
func appendKey(buffer []byte, kind byte, components ...string) []byte {
	buffer = append(buffer, kind)
	for _, component := range components {
		buffer = append(append(buffer, component...), 0)
	}
	return buffer
}

// appendOrderedKey appends a history key that sorts by position.
func appendOrderedKey(buffer []byte, kind byte, position uint64, components ...string) []byte {
	return binary.BigEndian.AppendUint64(appendKey(buffer, kind, components...), position)
}

// buildKey returns a history key that is valid until the next call.
func (l *Ledger) buildKey(kind byte, components ...string) []byte {
	l.key = appendKey(l.key[:0], kind, components...)
	return l.key
}

// loadMessage returns the decoded history value of key, or nil.
func loadMessage[T any, Message interface {
	*T
	proto.Message
}](l *Ledger, key []byte) Message {
	value := l.history.Get(key)
	if value == nil {
		return nil
	}
	message := Message(new(T))
	if err := proto.Unmarshal(value, message); err != nil {
		// The value passed its checksum, so this package wrote it. Continuing would let replicas diverge.
		panic(fmt.Sprintf("decode history key=%q: %v", key, err))
	}
	return message
}

// digestSize is long enough that a client cannot find two commands with one digest by accident.
const digestSize = 16

// applyOnce runs execute for the first command with (owner, requestID) and
// repeats that result afterwards (S7). Rejections are repeated too; otherwise a
// delayed duplicate could succeed after its client was told that it had failed.
func (l *Ledger) applyOnce(owner, requestID string, command *pb.LedgerCommand, execute func() *pb.LedgerResult) *pb.LedgerResult {
	if err := swap.ValidateID("participant", owner); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	if err := swap.ValidateID("request_id", requestID); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	if repeated := l.repeatResult(keyRequest, owner, requestID, command); repeated != nil {
		return repeated
	}
	return l.recordResult(keyRequest, owner, requestID, command, execute())
}

func computeDigest(command proto.Message) []byte {
	digest := sha256.Sum256(pb.Encode(command))
	return digest[:digestSize]
}

// repeatResult returns the answer to a command whose ID recordResult has stored, or nil.
func (l *Ledger) repeatResult(kind byte, owner, id string, command proto.Message) *pb.LedgerResult {
	record := loadMessage[pb.RequestRecord](l, l.buildKey(kind, owner, id))
	switch {
	case record == nil:
		return nil
	case !bytes.Equal(record.CommandDigest, computeDigest(command)):
		return newRejection(pb.ErrorCode_ERROR_CODE_ID_CONFLICT,
			"%q has used the ID %q with other fields on ledger=%d", owner, id, l.config.ID)
	}
	record.Result.Duplicate = true
	return record.Result
}

// recordResult returns result, and makes it final unless it is a retryable error.
func (l *Ledger) recordResult(kind byte, owner, id string, command proto.Message, result *pb.LedgerResult) *pb.LedgerResult {
	if !result.Error.GetRetryable() {
		l.storeMessage(l.buildKey(kind, owner, id), &pb.RequestRecord{CommandDigest: computeDigest(command), Result: result})
	}
	return result
}

// storeMessage writes message to history under key.
func (l *Ledger) storeMessage(key []byte, message proto.Message) {
	l.history.Put(key, pb.Encode(message))
}
