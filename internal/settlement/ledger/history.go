package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A history key is one of these bytes followed by NUL-terminated components.
const (
	// keyObligation, ID, debtor: a closed pb.Obligation.
	keyObligation = 'o'
	// keyClosing, sequence: a closed obligation's number in closing order, as a uvarint, and then its key.
	keyClosing = 'q'
	// keyRequest, owner, request ID: a pb.RequestRecord.
	keyRequest = 'r'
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

// getPrefixEnd returns the lowest key above every key that starts with prefix,
// which is a result of appendKey.
func getPrefixEnd(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	end[len(end)-1]++
	return end
}

// buildKey returns a history key that is valid until the next call.
func (l *Ledger) buildKey(kind byte, components ...string) []byte {
	l.key = appendKey(l.key[:0], kind, components...)
	return l.key
}

// loadMessage returns the decoded history value of key, or nil.
func loadMessage[T any, Message interface {
	*T
	UnmarshalVT([]byte) error
}](l *Ledger, key []byte) Message {
	value := l.history.Get(key)
	if value == nil {
		return nil
	}
	message := Message(new(T))
	if err := message.UnmarshalVT(value); err != nil {
		// The value passed its checksum, so this package wrote it. Continuing would let replicas diverge.
		panic(fmt.Sprintf("decode history key=%q: %v", key, err))
	}
	return message
}

// storeMessage writes message to history under key.
func (l *Ledger) storeMessage(key []byte, message pb.SizedMarshaler) {
	l.value, _ = pb.AppendMessage(l.value[:0], message)
	l.history.Put(key, l.value)
}
