package journal

import (
	"cmp"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxClaimedSwapsPerPage ends a page at the next batch.
const maxClaimedSwapsPerPage = 1000

// ListClaimedSwaps returns one page of query from the batches after afterCursor. nextCursor is 0 after the last page.
func (v *View) ListClaimedSwaps(query *pb.ClaimedSwapsQuery, afterCursor uint64) (swaps []*pb.SwapTerms, nextCursor uint64, err error) {
	var reader Reader
	var leg Leg
	var decodeErr error
	err = v.history.ReadRecords(machine.StreamEvents, afterCursor, func(cursor uint64, batch []byte) bool {
		if reader.Reset(batch); reader.Header.TimeMS > query.UntilMs {
			return false
		}
		for decodeErr == nil && reader.ReadRecord() {
			if reader.Kind != KindLeg {
				continue
			}
			// A reader decodes each record only once.
			filter := reader
			if filter.DecodeLeg(&leg); leg.State == pb.LegClaimed && slices.Contains(leg.Terms.GetLedgers(), uint8(query.OtherLedger)) {
				var event *pb.LedgerEvent
				event, decodeErr = v.renderer.BuildEvent(&reader)
				swaps = append(swaps, event.GetLeg().GetTerms())
			}
		}
		if v.cost += decodingFactor * len(batch); len(swaps) >= maxClaimedSwapsPerPage || v.IsBudgetSpent() {
			nextCursor = cursor
		}
		decodeErr = cmp.Or(decodeErr, reader.GetError())
		return nextCursor == 0 && decodeErr == nil
	})
	return swaps, nextCursor, cmp.Or(err, decodeErr)
}
