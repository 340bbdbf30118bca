package coordinator_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestCycleHasTheEarliestBusinessDateOfItsLedgers(t *testing.T) {
	t.Parallel()
	cluster := sim.NewCluster(t)
	// The triangle uses ledgers 1 to 3.
	for index, step := range []struct {
		date         uint32
		ledgerDates  []uint32
		expectedDate uint32
	}{
		{date: 10, expectedDate: 10},
		{date: 12, ledgerDates: []uint32{12, 0, 12, 0}, expectedDate: 10},
		{date: 13, ledgerDates: []uint32{13, 11, 13, 0}, expectedDate: 11},
		{date: 12, ledgerDates: []uint32{12, 0, 12, 0}, expectedDate: 11},
		{date: 13, ledgerDates: []uint32{0, 13, 0, 0}, expectedDate: 13},
	} {
		cluster.Shard.Execute(machine.RoleGateway,
			&pb.CoordinatorRequest{BusinessDate: step.date, LedgerBusinessDates: step.ledgerDates})
		cluster.Shard.Restart()
		id := fmt.Sprint("cycle-", index)
		cluster.StartCycle(id, 100, sim.NewTriangle()...)
		if actual := cluster.Shard.GetRecord(id).Terms.BusinessDate; actual != step.expectedDate {
			t.Errorf("step=%d: business_date=%d, expected %d", index, actual, step.expectedDate)
		}
	}
}
