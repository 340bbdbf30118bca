package ledger_test

import (
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// See journal/bugs/close/first-day-read-expires.md.
func TestJournalWithoutAStartFollowsTheHorizon(t *testing.T) {
	for readCount := range 3 {
		f := newDepositHistory(t, 30)
		query := &pb.DayQuery{Kind: &pb.DayQuery_Journal{Journal: &pb.JournalRange{LastCursor: f.index}}}
		page := f.executeExpiringQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Day{Day: query}}, readCount, startMS+10_000)
		if batchCount := len(page.Day.GetBatches()); page.Error != nil || batchCount != 20 && batchCount != 30 {
			t.Errorf("batch_count=%d and error={%v} with read_count=%d, expected all from the old or the new horizon",
				batchCount, page.Error, readCount)
		}
	}
}
