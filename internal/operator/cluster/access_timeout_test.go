package cluster_test

import (
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestAdminCommandOutlastsLongCommitDelay(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "replica_count=1", "finder_count=0", "ledger.1.commit_delay=4s")
	executeDayCommand(t, started, &pb.DayCommand{Kind: &pb.DayCommand_Advance{Advance: &pb.LedgerDay{}}})
}
