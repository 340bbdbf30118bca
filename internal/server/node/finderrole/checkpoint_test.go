package finderrole

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A finder that has loaded no ledger exports what it has imported, so the count shows the whole path through the shard.
func TestCheckpointReachesEachSuccessorWithItsAge(t *testing.T) {
	const stepMS, stepCount = 500, 3
	shard, history := coordinator.NewMachine(1), memory.NewHistory()
	var nowMS int64
	for index, holder := range []string{"finder-1", "finder-1", "finder-2"} {
		var exchange checkpointExchange
		core := finder.New(finder.Config{Ledgers: make([]finder.LedgerConfig, 1)})
		for step := range stepCount {
			nowMS += stepMS
			now, request := time.UnixMilli(nowMS), &pb.FinderLeaseRequest{Holder: holder, DurationMs: stepMS}
			core.SetTime(nowMS)
			if exchange.synchronizeFinder(core, now); index == 0 && step == 1 {
				core.ImportMisses(&pb.MissCheckpoint{Participants: []*pb.MissCount{{Participant: "member", Count: 2}}}, 0)
			}
			exchange.fillRequest(request, now)
			payload := pb.Encode(&pb.CoordinatorRequest{FinderLease: request})
			response := &pb.CoordinatorResponse{}
			err := response.UnmarshalVT(history.Apply(shard, &machine.Entry{
				Version: machine.NewestVersion, Index: uint64(nowMS / stepMS), TimeMS: nowMS, NeedsResponses: true,
				Requests: []machine.Request{{Caller: machine.RoleFinder, Payload: payload}},
			})[0])
			if err != nil || response.Error != nil {
				t.Fatalf("response={%v} and error=%v, expected a lease", response, err)
			}
			exchange.observeResponse(request, response, now)
		}
		if counts := core.ExportMisses().Participants; len(counts) != 1 || counts[0].AgeMs != nowMS-2*stepMS {
			t.Fatalf("counts=%v at index=%d, expected one with age_ms=%d", counts, index, nowMS-2*stepMS)
		}
	}
}
