package ledger

import (
	"bytes"

	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// markDayMoved accepts the days in order. A day's index is its last record, and precedes those of the next day.
func (l *Ledger) markDayMoved(copied *pb.DaySeal) *pb.LedgerResult {
	seal, previous := l.days.FindDay(copied.GetDate()).GetSeal(), l.days.FindPreviousDay(copied.GetDate())
	switch {
	case seal == nil || !bytes.Equal(seal.IndexSha256, copied.IndexSha256):
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "date=%s has index_sha256=%x on ledger=%d, expected %x",
			swap.FormatDate(copied.GetDate()), seal.GetIndexSha256(), l.config.ID, copied.GetIndexSha256())
	case seal.IsMoved:
		return &pb.LedgerResult{Duplicate: true}
	case previous != nil && !previous.Seal.GetIsMoved():
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "date=%s of ledger=%d has yet to move, and precedes date=%s",
			swap.FormatDate(previous.Date), l.config.ID, swap.FormatDate(copied.Date))
	}
	l.replaceDay(copied.Date).Seal.IsMoved = true
	for _, part := range archive.ListIndexParts(seal) {
		l.days.MovedArchiveCursor = max(l.days.MovedArchiveCursor, part.Cursor)
	}
	return &pb.LedgerResult{}
}

// GetReleasedArchiveCursor implements machine.ArchiveReleaser.
func (l *Ledger) GetReleasedArchiveCursor() uint64 { return l.days.GetMovedArchiveCursor() }
