package ledger

import (
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A history key is one of these bytes followed by NUL-terminated components. The journal has further keys.
const (
	// keyRequest, owner, request ID: a pb.RequestRecord.
	keyRequest = 'r'
	// keySubmission, submission ID: a pb.SubmissionRecord with no open leg.
	keySubmission = 's'
	// keyHashlock, hashlock: the submission ID of a swap that timed out, or that a client claimed without that ID.
	keyHashlock = 'h'
	// keyCancelled, debtor, ID: a pb.Obligation that its cancellation has closed.
	keyCancelled = 'x'
	// keyRefusalQueue, shard: a pb.RefusalQueueRecord. With an index after it: a pb.DerivedRefusal of that queue.
	keyRefusalQueue = 'u'
	// keyRevocation: the last pb.RevokedToken and the length of their list. It is only for the members' digests.
	keyRevocation = 'v'
)

// appendKey appends the history key of kind and components to buffer.
func appendKey(buffer []byte, kind byte, components ...string) []byte {
	buffer = append(buffer, kind)
	for _, component := range components {
		buffer = append(append(buffer, component...), 0)
	}
	return buffer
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
	requireReadable(message.UnmarshalVT(value))
	return message
}

// storeMessage writes message to history under key.
func (l *Ledger) storeMessage(key []byte, message pb.SizedMarshaler) {
	l.value, _ = pb.AppendMessage(l.value[:0], message)
	l.history.Put(key, l.value)
}
