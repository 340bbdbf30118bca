package days_test

import (
	"context"
	"testing"

	"github.com/cervane/cervane/internal/lab/grouptest"
	"github.com/cervane/cervane/internal/server/gateway/days"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestPagesOfACloseCrossASlowLink(t *testing.T) {
	newDayQuery := func(query *pb.DayQuery) *pb.LedgerQuery {
		return &pb.LedgerQuery{Kind: &pb.LedgerQuery_Day{Day: query}}
	}
	for name, query := range map[string]*pb.LedgerQuery{
		"obligations": {Kind: &pb.LedgerQuery_Obligations{Obligations: &pb.ObligationsQuery{}}},
		"accounts":    {Kind: &pb.LedgerQuery_Accounts{Accounts: &pb.AccountsQuery{}}},
		"journal":     newDayQuery(&pb.DayQuery{Kind: &pb.DayQuery_Journal{Journal: &pb.JournalRange{}}}),
		"archive":     newDayQuery(&pb.DayQuery{Kind: &pb.DayQuery_Archive{Archive: &pb.ArchiveLocation{}}}),
	} {
		link := grouptest.SlowLink{TransferTime: 2 * groupclient.MaxLongReadDuration}
		if err := grouptest.RunWithLedger(t, link, func(ctx context.Context, groups *groupclient.Cluster) *pb.Error {
			_, err := days.NewClosingEnvironment(groups).QueryLedger(ctx, 1, query)
			return err
		}); err != nil {
			t.Errorf("a page of %s with transfer_time=%s returned %v, expected no error", name, link.TransferTime, err)
		}
	}
}
