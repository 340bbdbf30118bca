package finder_test

import (
	"testing"

	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestStandbyTakesOnlyTheLeaseOfASilentHolder(t *testing.T) {
	const faultAtMS, endMS, never = 5_000, 30_000, 1 << 40
	testCases := []struct {
		name string
		// After faultAtMS, the shard next answers each finder this much later, and then at every intervalMS.
		holderDelayMS, standbyDelayMS, intervalMS int64
		// maxTakeoverMS is 0 if the holder must keep the lease.
		maxTakeoverMS       int64
		isHolderUnreachable bool
	}{
		{name: "holder returns late from a failover", holderDelayMS: 2_600, standbyDelayMS: 2_000, intervalMS: 100},
		{name: "shard stays slow", holderDelayMS: 4_000, standbyDelayMS: 1_000, intervalMS: 1_500},
		{name: "holder is lost", holderDelayMS: never, intervalMS: 100, maxTakeoverMS: 600},
		{
			name: "holder and leader are lost", holderDelayMS: never, standbyDelayMS: 500,
			intervalMS: 100, maxTakeoverMS: 1_400,
		},
		{
			name: "holder and leader are lost, and a probe shows it", holderDelayMS: never, standbyDelayMS: 700,
			intervalMS: 100, maxTakeoverMS: 800, isHolderUnreachable: true,
		},
		{name: "holder renews across a cut link", intervalMS: 100, isHolderUnreachable: true},
		{name: "holder is lost at a slow shard", holderDelayMS: never, intervalMS: 1_000, maxTakeoverMS: 10_000},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			shard := coordinator.NewMachine(1)
			history := memory.NewHistory()
			entry := &machine.Entry{NeedsResponses: true}
			askShard := func(lease *finder.Lease, delayMS int64) (isHeld bool) {
				sinceMS := entry.TimeMS - faultAtMS - delayMS
				if entry.TimeMS > faultAtMS && (sinceMS < 0 || sinceMS%testCase.intervalMS != 0) {
					return false
				}
				payload := pb.Encode(&pb.CoordinatorRequest{FinderLease: lease.BuildRequest()})
				entry.Index++
				entry.Requests = []machine.Request{{Caller: machine.RoleFinder, Payload: payload}}
				var response pb.CoordinatorResponse
				if err := response.UnmarshalVT(history.Apply(shard, entry)[0]); err != nil {
					t.Fatal(err)
				}
				return lease.ObserveAnswer(response.FinderLease, response.TimeMs)
			}
			holder, standby := &finder.Lease{Holder: "finder-1"}, &finder.Lease{Holder: "finder-2", IsHolderUnreachable: testCase.isHolderUnreachable}
			for entry.TimeMS = 100; entry.TimeMS < endMS; entry.TimeMS += 100 {
				askShard(holder, testCase.holderDelayMS)
				if askShard(standby, testCase.standbyDelayMS) {
					if takeoverMS := entry.TimeMS - faultAtMS; takeoverMS <= 0 || takeoverMS > testCase.maxTakeoverMS {
						t.Errorf("the standby took over after %d ms, expected at most %d",
							takeoverMS, testCase.maxTakeoverMS)
					}
					return
				}
			}
			if testCase.maxTakeoverMS > 0 {
				t.Error("the standby did not take over")
			}
		})
	}
}
