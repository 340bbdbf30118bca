package usage

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Stage is the load of one stage on all nodes of a role.
type Stage struct {
	Role config.Role `json:"role"`
	Name string      `json:"name"`
	// BusiestNode has the highest Utilization, which is its busy time as a share of the period.
	BusiestNode string  `json:"busiest_node"`
	Utilization float64 `json:"utilization"`
	// StepMS is the mean duration of a step on BusiestNode.
	StepMS float64 `json:"step_ms"`
	// MaxQueueLength is the highest sample of any node, and WrittenBytesPerSecond the sum over the nodes.
	MaxQueueLength        int64   `json:"max_queue_length"`
	WrittenBytesPerSecond float64 `json:"written_bytes_per_second"`
}

// stageTracker sums the differences between consecutive statuses of each node.
type stageTracker struct {
	startTime, endTime time.Time
	previous           map[config.NodeID]*pb.NodeStatus
	// The QueueLength of a total is the highest sample.
	totals map[nodeStage]*pb.StageLoad
}

type nodeStage struct {
	node config.NodeID
	name string
}

func newStageTracker() *stageTracker {
	return &stageTracker{previous: map[config.NodeID]*pb.NodeStatus{}, totals: map[nodeStage]*pb.StageLoad{}}
}

// addStatus takes a node's first status as its baseline. A restarted node counts from 0.
func (t *stageTracker) addStatus(now time.Time, id config.NodeID, status *pb.NodeStatus) {
	t.startTime, t.endTime = cmp.Or(t.startTime, now), now
	previous := t.previous[id]
	t.previous[id] = status
	if previous == nil {
		return
	}
	for _, load := range status.Stages {
		var before *pb.StageLoad
		index := slices.IndexFunc(previous.Stages, func(other *pb.StageLoad) bool { return other.Name == load.Name })
		if index >= 0 && previous.StartedAtMs == status.StartedAtMs {
			before = previous.Stages[index]
		}
		key := nodeStage{node: id, name: load.Name}
		total := cmp.Or(t.totals[key], &pb.StageLoad{})
		t.totals[key] = total
		total.BusySeconds += load.BusySeconds - before.GetBusySeconds()
		total.StepCount += load.StepCount - before.GetStepCount()
		total.WrittenBytes += load.WrittenBytes - before.GetWrittenBytes()
		total.QueueLength = max(total.QueueLength, load.QueueLength)
	}
}

// listStages returns the stages that have finished a step, the busiest first.
func (t *stageTracker) listStages() (stages []Stage) {
	seconds := max(t.endTime.Sub(t.startTime), time.Millisecond).Seconds()
	busiestFirst := slices.SortedFunc(maps.Keys(t.totals), func(left, right nodeStage) int {
		return cmp.Compare(t.totals[right].BusySeconds, t.totals[left].BusySeconds)
	})
	for _, key := range busiestFirst {
		total := t.totals[key]
		if total.StepCount == 0 {
			continue
		}
		index := slices.IndexFunc(stages, func(other Stage) bool { return other.Role == key.node.Role && other.Name == key.name })
		if index < 0 {
			index, stages = len(stages), append(stages, Stage{
				Role: key.node.Role, Name: key.name, BusiestNode: key.node.String(),
				Utilization: total.BusySeconds / seconds, StepMS: 1000 * total.BusySeconds / float64(total.StepCount),
			})
		}
		stages[index].MaxQueueLength = max(stages[index].MaxQueueLength, total.QueueLength)
		stages[index].WrittenBytesPerSecond += float64(total.WrittenBytes) / seconds
	}
	return stages
}

// ResetStages starts the period of GetStages at the next sample.
func (m *Meter) ResetStages() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.stages = newStageTracker()
}

// GetStages returns the load of each stage up to the last sample, the busiest first.
func (m *Meter) GetStages() []Stage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.stages.listStages()
}
