package ledger

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxEventPageBytes ends a page of events, which a gateway holds until its client has read it.
const maxEventPageBytes = 512 << 10

// captureView returns the journal with the activity of participant, if that has an account.
func (l *Ledger) captureView(participant string) *journal.View {
	// compact.None converts to journal.NoAccount.
	return l.journal.CaptureView(uint32(l.accounts.FindNumber(participant)))
}

func (l *Ledger) readParticipantEvents(query *pb.ParticipantEventsQuery, result *pb.LedgerQueryResult) historyStep {
	view := l.captureView(query.Participant)
	return func(history machine.HistoryReader) (err error) {
		view.SetHistory(history)
		position := pb.DecodeCursor(query.AfterCursor)
		if query.AfterCursor == 0 {
			position.AfterCursor, err = view.FindGenesisCursor()
			if err != nil {
				return err
			}
		}
		pageBytes := 0
		hasRoom := func(cursor uint64) bool {
			// The next page starts after the last batch, so a page that continues must have one.
			count := len(result.EventBatches)
			if count == pb.GetPageSize(query.Limit) || pageBytes >= maxEventPageBytes ||
				count > 0 && view.IsBudgetSpent() {
				result.NextPageToken = encodePageToken(&cursor)
			}
			return result.NextPageToken == nil
		}
		return view.VisitActivityParts(position, hasRoom, func(batch *pb.LedgerEventBatch) bool {
			if pb.IsPartialCursor(batch.Cursor) {
				result.NextPageToken = encodePageToken(&batch.Cursor)
			}
			result.EventBatches, pageBytes = append(result.EventBatches, batch), pageBytes+batch.SizeVT()
			return result.NextPageToken == nil
		})
	}
}
