package ledger

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxEventPageBytes ends a page of events, which a gateway holds until its client has read it.
const maxEventPageBytes = 512 << 10

// maxGatewayBytes exceeds what a gateway adds to an event: cycle_id, hidden_party and their lengths.
const maxGatewayBytes = 80

// sentEvent is an event with the size at which a gateway sends it.
type sentEvent struct{ event *pb.LedgerEvent }

// SizeVT implements pb.Sizer.
func (e sentEvent) SizeVT() int { return e.event.SizeVT() + maxGatewayBytes }

// cutEvents reduces batch to its part that follows position.
func cutEvents(position pb.StreamPosition, batch *pb.LedgerEventBatch) {
	items := make([]sentEvent, len(batch.Events))
	for index, event := range batch.Events {
		items[index].event = event
	}
	items, batch.Cursor = pb.CutBatch(position, batch.Cursor, items)
	batch.Events = make([]*pb.LedgerEvent, len(items))
	for index, item := range items {
		batch.Events[index] = item.event
	}
}

// captureView returns the journal with the activity of participant, if that has an account.
func (l *Ledger) captureView(participant string) *journal.View {
	// compact.None converts to journal.NoAccount.
	return l.journal.CaptureView(uint32(l.accounts.findNumber(participant)))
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
		return view.VisitActivity(position.AfterCursor, hasRoom, func(batch *pb.LedgerEventBatch) bool {
			cutEvents(position, batch)
			if pb.IsPartialCursor(batch.Cursor) {
				result.NextPageToken = encodePageToken(&batch.Cursor)
			}
			result.EventBatches, pageBytes = append(result.EventBatches, batch), pageBytes+batch.SizeVT()
			return result.NextPageToken == nil
		})
	}
}
