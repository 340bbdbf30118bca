package usage

import (
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestStagesNameTheBusiestNodeAndSumTheWritesAcrossARestart(t *testing.T) {
	t.Parallel()
	tracker, startTime := newStageTracker(), time.Unix(1_800_000_000, 0)
	first := config.NodeID{Role: config.RoleLedger, Group: 1, Member: 1}
	second := config.NodeID{Role: config.RoleLedger, Group: 1, Member: 2}
	addStatus := func(seconds time.Duration, id config.NodeID, startedAtMS int64, log *pb.StageLoad) {
		log.Name = "log"
		status := &pb.NodeStatus{StartedAtMs: startedAtMS, Stages: []*pb.StageLoad{log, {Name: "idle"}}}
		tracker.addStatus(startTime.Add(seconds*time.Second), id, status)
	}
	addStatus(0, first, 1, &pb.StageLoad{BusySeconds: 50, StepCount: 9, WrittenBytes: 7000, QueueLength: 99})
	addStatus(0, second, 1, &pb.StageLoad{BusySeconds: 20, StepCount: 5, WrittenBytes: 1000})
	addStatus(2, second, 1, &pb.StageLoad{BusySeconds: 21, StepCount: 7, WrittenBytes: 1400})
	addStatus(4, first, 1, &pb.StageLoad{BusySeconds: 51, StepCount: 10, WrittenBytes: 7200, QueueLength: 3})
	addStatus(4, second, 2, &pb.StageLoad{BusySeconds: 1, StepCount: 2, WrittenBytes: 200, QueueLength: 1})
	expected := []Stage{{
		Role: config.RoleLedger, Name: "log", BusiestNode: "ledger-1-2", Utilization: 0.5, StepMS: 500,
		MaxQueueLength: 3, WrittenBytesPerSecond: 200,
	}}
	if actual := tracker.listStages(); !slices.Equal(actual, expected) {
		t.Errorf("listStages() = %+v, expected %+v", actual, expected)
	}
}
