package wire

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Extension holds the rarely used fields of an obligation, as the encoding of a pb.Obligation that has no others. It
// is empty for an ordinary debt. The log, the table of debts and the journal copy it without decoding it.
type Extension string

const (
	// firstMutableField is the lowest number of the fields that are no part of a post.
	firstMutableField = 30
	// minDeadlineMS is in 2001. A smaller value is probably in seconds.
	minDeadlineMS = 1_000_000_000_000
	maxDeadlineMS = (swap.MaxDate + 1) * swap.DayMS
)

// NewPostedExtension returns the extension of a post.
func NewPostedExtension(isUrgent bool, deadlineMS int64) Extension {
	if !isUrgent && deadlineMS == 0 {
		return ""
	}
	return EncodeExtension(&pb.Obligation{Urgent: isUrgent, DeadlineMs: deadlineMS})
}

// EncodeExtension is the inverse of DecodeFields.
func EncodeExtension(fields *pb.Obligation) Extension { return Extension(pb.Encode(fields)) }

// DecodeFields returns a new message, or nil if e is empty.
func (e Extension) DecodeFields() *pb.Obligation {
	if e == "" {
		return nil
	}
	fields := &pb.Obligation{}
	e.MergeInto(fields)
	return fields
}

// MergeInto sets the fields of e in target. validatePosted has checked the encoding.
func (e Extension) MergeInto(target *pb.Obligation) {
	if e != "" {
		_ = target.UnmarshalVT([]byte(e))
	}
}

// ModifyFields returns e after change.
func (e Extension) ModifyFields(change func(fields *pb.Obligation)) Extension {
	fields := &pb.Obligation{}
	e.MergeInto(fields)
	change(fields)
	return EncodeExtension(fields)
}

// GetPosted returns the fields that the obligation's post had. They are a prefix, because fields are encoded in order.
func (e Extension) GetPosted() Extension {
	for offset := 0; offset < len(e); {
		number, _, size := protowire.ConsumeField([]byte(e[offset:]))
		if size < 0 || number >= firstMutableField {
			return e[:offset]
		}
		offset += size
	}
	return e
}

// validatePosted checks the extension of a post.
func (e Extension) validatePosted() *pb.Error {
	const code = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	if e == "" {
		return nil
	}
	switch fields := e.DecodeFields(); {
	case e != NewPostedExtension(fields.Urgent, fields.DeadlineMs):
		return pb.NewError(code, "extension=%.32x, expected only urgent and deadline_ms", string(e))
	case fields.DeadlineMs != 0 && (fields.DeadlineMs < minDeadlineMS || fields.DeadlineMs > maxDeadlineMS):
		return pb.NewError(code, "deadline_ms=%d, expected Unix milliseconds from %d to %d",
			fields.DeadlineMs, minDeadlineMS, maxDeadlineMS)
	}
	return nil
}
