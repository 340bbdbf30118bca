package ledger

import (
	"bytes"
	"fmt"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxScannedJournalBytes take a page about 100 ms.
const maxScannedJournalBytes = 32 << 20

func (l *Ledger) readDays(query *pb.DayQuery, result *pb.LedgerQueryResult) historyStep {
	result.Day = &pb.DayResult{}
	switch kind := query.Kind.(type) {
	case *pb.DayQuery_OpenLegsDate:
		return l.findOpenLegs(kind.OpenLegsDate, result.Day)
	case *pb.DayQuery_Journal:
		return l.readJournal(kind.Journal, result.Day)
	case *pb.DayQuery_Archive:
		movedCursor := l.GetReleasedArchiveCursor()
		return func(history machine.HistoryReader) error {
			if kind.Archive.GetCursor() <= movedCursor {
				return fmt.Errorf("the archive has moved up to cursor=%d: %w", movedCursor, machine.ErrCursorExpired)
			}
			return readArchive(history, kind.Archive, result.Day)
		}
	}
	index, _ := l.days.SearchDate(query.GetStateFromDate())
	result.Day.State = &pb.DayState{
		Days: l.days.GetDays()[max(index-1, 0):], RetainsHistory: l.days.GetRetainsHistory(),
		Schedule: l.days.GetSchedule(), ScheduleSetAtMs: l.days.GetScheduleSetAtMs(),
		UnrecordedActions: l.days.GetUnrecordedActions(), LastActionBatchId: l.days.GetLastActionBatchId(),
		TimeZone: l.days.GetTimeZone(), UnscheduledTimeZone: l.days.GetUnscheduledTimeZone(),
		UnconfirmedTimeGap: l.days.GetUnconfirmedTimeGap(), CloseProposal: l.days.GetCloseProposal(), CalendarCopy: l.days.GetCalendarCopy(),
		AwaitedClose: l.days.GetAwaitedClose(), LostDays: l.days.GetLostDays(), CompletedBusinessDate: l.days.GetCompletedBusinessDate(),
	}
	if state, copied := result.Day.State, l.days.GetCalendarCopy(); copied != nil {
		state.Schedule, state.ScheduleSetAtMs, state.UnscheduledTimeZone = copied.Schedule, copied.ScheduleSetAtMs, copied.UnscheduledTimeZone
	}
	result.Day.AnnouncedLedgerCount, result.LossAcceptedBeforeMs = l.inheritance.announcedLedgerCount, l.lossAcceptedBeforeMS
	result.Day.IsPaused, result.Day.CanStoreActions = l.paused, l.version >= machine.VersionDayActions
	result.Day.IsPausedWithoutLease, result.Day.Version = l.paused && l.resumeAtMS == 0, uint32(l.version)
	result.Day.AwaitsCompletion = l.awaitsCompletion
	maxLeadMS := l.retention.maxLeadMS
	return func(history machine.HistoryReader) error {
		// readJournal finds its first batch in the time index.
		result.CompleteFromMs = journal.GetIndexedFromMS(history) + maxLeadMS
		return nil
	}
}

// findOpenLegs reports whether a cycle with a business date up to date has an open leg.
func (l *Ledger) findOpenLegs(date uint32, result *pb.DayResult) historyStep {
	accountView := l.accounts.CaptureView()
	view := l.swaps.CaptureView(l.config.ID, accountView)
	hasOpenLeg := func(source *swaps.Swap) bool {
		for state, candidate := range view.ListLegs(source) {
			if swap.IsOpen(candidate.GetState()) && state.BusinessDate <= date {
				return true
			}
		}
		return false
	}
	return func(history machine.HistoryReader) error {
		defer accountView.ReleaseView()
		defer view.ReleaseViews()
		if err := machine.AdmitScan(history); err != nil {
			return err
		}
		result.HasOpenLegs = len(view.SortSubmissions(hasOpenLeg)) > 0
		return nil
	}
}

// readJournal returns one page of the batches in a range.
func (l *Ledger) readJournal(query *pb.JournalRange, result *pb.DayResult) historyStep {
	view := l.captureView("")
	return func(history machine.HistoryReader) error {
		fillPage := func(afterCursor uint64) error {
			var byteCount, scannedByteCount int
			result.Cursors, result.Batches = nil, nil
			return history.ReadRecords(machine.StreamEvents, afterCursor, func(cursor uint64, batch []byte) bool {
				if cursor > query.LastCursor {
					return false
				}
				copyBatch := journal.CopyWithoutPosts
				if query.PostsCursor == 0 || cursor == query.PostsCursor {
					copyBatch = bytes.Clone
				}
				copied := copyBatch(batch)
				result.Cursors, result.Batches = append(result.Cursors, cursor), append(result.Batches, copied)
				byteCount, scannedByteCount = byteCount+len(copied), scannedByteCount+len(batch)
				return byteCount < pb.MaxPageBytes && scannedByteCount < maxScannedJournalBytes
			})
		}
		if query.AfterCursor != 0 {
			return fillPage(query.AfterCursor)
		}
		view.SetHistory(history)
		return view.ReadFromCursor(0, 0, fillPage)
	}
}

func readArchive(history machine.HistoryReader, location *pb.ArchiveLocation, result *pb.DayResult) error {
	record, err := history.GetRecord(machine.StreamArchive, location.Cursor)
	if err != nil {
		return err
	}
	end := int(location.Offset) + int(location.Size)
	if end > len(record) {
		return fmt.Errorf("the archive has %d bytes at cursor=%d, expected at least %d: %w",
			len(record), location.Cursor, end, machine.ErrCursorExpired)
	}
	result.Content = record[location.Offset:end]
	return nil
}
