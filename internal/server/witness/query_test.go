package witness

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// newCollector has three ledgers, with replica N of each on machine N of three.
func newCollector() *reportCollector {
	cluster := &config.Cluster{}
	for index := range uint32(9) {
		id := config.NodeID{Role: config.RoleLedger, Group: index/3 + 1, Member: index%3 + 1}
		cluster.Nodes = append(cluster.Nodes, config.Node{ID: id, Address: fmt.Sprintf("127.0.0.%d:%d", id.Member, id.Group)})
	}
	return &reportCollector{startTime: time.Now(), cluster: cluster}
}

func (r *reportCollector) addClock(ledger, member uint32, clockError time.Duration, isGroupTime bool) {
	r.addReport(config.NodeID{Role: config.RoleLedger, Group: ledger, Member: member},
		&pb.WitnessReport{SteadyTimeNs: time.Now().Add(clockError).UnixNano(), IsGroupTime: isGroupTime})
}

// expectRange compares the errors of both ends of the merged range, in whole hours.
func (r *reportCollector) expectRange(t *testing.T, expected [2]time.Duration, expectsGroupTime bool) {
	t.Helper()
	merged := r.mergeReports()
	earliest := time.Until(time.Unix(0, merged.SteadyTimeNs))
	actual := [2]time.Duration{earliest.Round(time.Hour), (earliest + time.Duration(merged.SteadyTimeSpanNs)).Round(time.Hour)}
	if actual != expected || merged.IsGroupTime != expectsGroupTime {
		t.Errorf("errors=%v and is_group_time=%t, expected %v and %t", actual, merged.IsGroupTime, expected, expectsGroupTime)
	}
}

func TestMergedClockCountsEachMachineOnce(t *testing.T) {
	t.Parallel()
	reports := newCollector()
	reports.addClock(2, 1, -time.Hour, false)
	reports.addClock(3, 1, -time.Hour, false)
	if actual := reports.mergeReports().SteadyTimeNs; actual != 0 {
		t.Errorf("steady_time_ns=%d with one of three machines, expected 0", actual)
	}
	reports.addClock(2, 2, 0, false)
	reports.expectRange(t, [2]time.Duration{-time.Hour, 0}, false)
	reports.addClock(2, 3, 0, false)
	reports.expectRange(t, [2]time.Duration{}, false)
}

func TestMergedClockIsOneGroupTimeOnlyIfTwoGroupsShareIt(t *testing.T) {
	t.Parallel()
	for _, otherError := range []time.Duration{0, time.Hour} {
		reports := newCollector()
		for member := range uint32(3) {
			reports.addClock(2, member+1, time.Hour, true)
		}
		reports.expectRange(t, [2]time.Duration{time.Hour, time.Hour}, false)
		reports.addClock(3, 1, otherError, true)
		reports.expectRange(t, [2]time.Duration{otherError, time.Hour}, true)
	}
}

func TestGroupsOnOneOfSeveralMachinesSetNoTime(t *testing.T) {
	t.Parallel()
	reports := newCollector()
	reports.addClock(2, 1, time.Hour, true)
	reports.addClock(3, 1, time.Hour, true)
	if merged := reports.mergeReports(); merged.SteadyTimeNs != 0 || merged.IsGroupTime {
		t.Errorf("merged report = %v, expected no time", merged)
	}
}
