package wire

import (
	"fmt"
	"math"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// formatWrites starts a gateway's batch of writes to one ledger.
const formatWrites = 2

// Post is the flat form of a pb.PostCommand without a rejection.
type Post struct {
	Debtor, ID, Creditor string
	Amount               int64
	Attempt              uint32
	Attributes           Attributes
}

// ValidateAttempt keeps the next attempt of a post within 32 bits.
func ValidateAttempt(attempt uint32) *pb.Error {
	if attempt > math.MaxInt32 {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"attempt=%d, expected at most %d", attempt, math.MaxInt32)
	}
	return nil
}

// ConvertPost returns the flat form of message.
func ConvertPost(message *pb.PostCommand) Post {
	return Post{
		Debtor: message.Debtor, ID: message.Id, Creditor: message.Creditor, Amount: message.Amount,
		Attempt: message.Attempt,
		Attributes: Attributes{
			ValueDate: message.ValueDate, DueAtMS: message.DueAtMs,
			Reference: message.Reference, CounterpartyID: message.CounterpartyId,
			Extension: NewPostedExtension(message.Urgent, message.DeadlineMs),
		},
	}
}

// BuildMessage returns a message whose strings alias those of p.
func (p *Post) BuildMessage() *pb.PostCommand {
	extension := p.Attributes.Extension.DecodeFields()
	return &pb.PostCommand{
		Debtor: p.Debtor, Id: p.ID, Creditor: p.Creditor, Amount: p.Amount, Attempt: p.Attempt,
		ValueDate: p.Attributes.ValueDate, DueAtMs: p.Attributes.DueAtMS,
		Reference: p.Attributes.Reference, CounterpartyId: p.Attributes.CounterpartyID,
		Urgent: extension.GetUrgent(), DeadlineMs: extension.GetDeadlineMs(),
	}
}

// Write is one item of a batch of writes.
type Write struct {
	Post Post
	// Command is an encoded pb.LedgerCommand, or nil if the write is Post.
	Command []byte
}

// The first byte of a write. The values are stored in Raft logs.
const (
	writePost = iota + 1
	writeCommand
	writePostWithAttributes
)

// IsWriteBatch tells a batch of writes from a ledger's other requests.
func IsWriteBatch(payload []byte) bool {
	return len(payload) > 0 && (payload[0] == formatWrites || payload[0] == formatClientWrites)
}

// StartWrites returns an empty batch of writes, in the memory of buffer.
func StartWrites(buffer []byte, actor Actor) []byte {
	return appendBytes(appendBytes(append(buffer[:0], formatWrites), actor.Subject), actor.TokenID)
}

// AppendPost adds post to a batch of writes.
func AppendPost(batch []byte, post *Post) []byte {
	kind := byte(writePostWithAttributes)
	if post.Attributes.IsEmpty() {
		kind = writePost
	}
	batch = appendBytes(appendBytes(appendBytes(append(batch, kind), post.Debtor), post.ID), post.Creditor)
	return post.Attributes.AppendFields(appendInt(appendInt(batch, post.Amount), int64(post.Attempt)))
}

// AppendLedgerCommand is AppendPost for any other write.
func AppendLedgerCommand(batch []byte, command *pb.LedgerCommand) []byte {
	batch = appendInt(append(batch, writeCommand), int64(command.SizeVT()))
	batch, _ = pb.AppendMessage(batch, command)
	return batch
}

// WriteReader decodes a batch of writes. It checks the structure, not the values.
type WriteReader struct {
	decoder
	// Header is nil unless the batch is from StartClientWrites.
	Header *BatchHeader
	Actor  Actor
}

// NewWriteReader returns a reader at the first write of batch.
func NewWriteReader(batch []byte) WriteReader {
	header, writes := splitBatchHeader(batch)
	r := WriteReader{decoder: newDecoder(writes, formatWrites), Header: header}
	r.Actor = Actor{Subject: r.ReadString(), TokenID: r.ReadString()}
	return r
}

// ReadWrite overwrites write with the next one. It returns false at the end or after an error.
func (r *WriteReader) ReadWrite(write *Write) bool {
	if !r.HasMore() {
		return false
	}
	*write = Write{}
	switch kind, post := r.ReadUint8(), &write.Post; kind {
	case writePost, writePostWithAttributes:
		post.Debtor, post.ID, post.Creditor = r.ReadString(), r.ReadString(), r.ReadString()
		post.Amount, post.Attempt = r.ReadInt(), uint32(r.ReadUint())
		if kind == writePostWithAttributes {
			post.Attributes = r.readAttributes()
		}
	case writeCommand:
		write.Command = r.ReadBytes()
	default:
		r.setError(fmt.Errorf("write has kind=%d, expected %d to %d", kind, writePost, writePostWithAttributes))
	}
	return !r.IsMalformed()
}
