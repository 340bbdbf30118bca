package witness

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestMergedClockIsAGroupTimeOnlyIfTwoGroupsShareIt(t *testing.T) {
	t.Parallel()
	for shardOffset, expected := range map[time.Duration]bool{0: true, -time.Hour: false} {
		reports, now := &reportCollector{startTime: time.Now()}, time.Now().UnixNano()
		for member := range uint32(2) {
			reports.addReport(config.NodeID{Role: config.RoleLedger, Group: 1, Member: member + 1}, &pb.WitnessReport{SteadyTimeNs: now, IsGroupTime: true})
		}
		reports.addReport(config.NodeID{Role: config.RoleCoordinator, Group: 1, Member: 1}, &pb.WitnessReport{SteadyTimeNs: now + int64(shardOffset), IsGroupTime: true})
		if actual := reports.mergeReports().IsGroupTime; actual != expected {
			t.Errorf("shard_offset=%s: is_group_time=%t, expected %t", shardOffset, actual, expected)
		}
	}
}
