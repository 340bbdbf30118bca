package ledger

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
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
		// page is the encoded field result.EventBatches. Building its messages would double the cost of an event.
		var page, part []byte
		batchCount := 0
		hasRoom := func(cursor uint64) bool {
			// The next page starts after the last batch, so a page that continues must have one.
			if batchCount == pb.GetPageSize(query.Limit) || len(page) >= maxEventPageBytes ||
				batchCount > 0 && view.IsBudgetSpent() {
				result.NextPageToken = encodePageToken(new(cursor))
			}
			return result.NextPageToken == nil
		}
		err = view.VisitActivity(position.AfterCursor, hasRoom, func(cursor uint64, batch []byte) (_ bool, err error) {
			part, cursor, err = view.AppendEventPart(part[:0], position, cursor, batch)
			if len(part) > 0 {
				page = protowire.AppendTag(page, field.LedgerQueryResultEventBatches, protowire.BytesType)
				page, batchCount = protowire.AppendBytes(page, part), batchCount+1
			}
			if pb.IsPartialCursor(cursor) {
				result.NextPageToken = encodePageToken(new(cursor))
			}
			return result.NextPageToken == nil, err
		})
		result.ProtoReflect().SetUnknown(page)
		return err
	}
}
