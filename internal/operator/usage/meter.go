// Package usage measures the CPU time and memory of a cluster's nodes.
package usage

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/config"
)

// maxSampleAge lets a caller of GetUsage that asks each second replace the meter's own samples. A sample of all nodes
// each second costs a tenth of what an idle cluster does.
const maxSampleAge = 1100 * time.Millisecond

// Usage is what a set of nodes has consumed since its meter started.
type Usage struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	// PeakMemoryBytes is the highest sampled sum of the nodes' resident sets. It
	// counts the pages of the shared executable once for each process.
	PeakMemoryBytes int64 `json:"peak_memory_bytes"`
}

// Report is the usage of a whole cluster.
type Report struct {
	Usage
	ByRole  map[config.Role]Usage `json:"by_role"`
	Elapsed time.Duration         `json:"-"`
}

// Meter accounts for the CPU time and memory of every node, across
// restarts, by asking each node about once a second. A killed process loses the CPU
// time since its last sample.
type Meter struct {
	access    *cluster.Access
	startTime time.Time
	cancel    context.CancelFunc
	sampler   sync.WaitGroup
	// sampledAt is the time.Duration from startTime to the start of the last sample.
	sampledAt atomic.Int64

	mutex       sync.Mutex
	lastSamples map[config.NodeID]cpuSample
	total       Usage
	byRole      map[config.Role]Usage
	stages      *stageTracker
}

type cpuSample struct {
	startedAtMS int64
	cpuSeconds  float64
}

// StartMeter counts from now until the meter is stopped or ctx ends.
func StartMeter(ctx context.Context, access *cluster.Access) *Meter {
	meter := &Meter{
		access:      access,
		startTime:   time.Now(),
		lastSamples: map[config.NodeID]cpuSample{},
		byRole:      map[config.Role]Usage{},
		stages:      newStageTracker(),
	}
	ctx, meter.cancel = context.WithCancel(ctx)
	meter.takeSample(ctx)
	meter.sampler.Go(func() {
		for wait.SleepUnlessDone(ctx, maxSampleAge-meter.getSampleAge()) {
			if meter.getSampleAge() >= maxSampleAge {
				meter.takeSample(ctx)
			}
		}
	})
	return meter
}

// GetUsage takes a sample and returns the usage so far.
func (m *Meter) GetUsage(ctx context.Context) Report {
	elapsed := time.Since(m.startTime)
	m.takeSample(ctx)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return Report{Usage: m.total, ByRole: maps.Clone(m.byRole), Elapsed: elapsed}
}

// Stop ends the periodic sampling.
func (m *Meter) Stop() {
	m.cancel()
	m.sampler.Wait()
}

func (m *Meter) getSampleAge() time.Duration {
	return time.Since(m.startTime) - time.Duration(m.sampledAt.Load())
}

func (m *Meter) takeSample(ctx context.Context) {
	m.sampledAt.Store(int64(time.Since(m.startTime)))
	statuses := m.access.GetNodeStatuses(ctx, m.access.Config.Settings.ListNodeIDs())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var totalBytes int64
	bytesByRole := map[config.Role]int64{}
	for id, status := range statuses {
		cpuSeconds := m.advanceCPUSample(id, cpuSample{startedAtMS: status.StartedAtMs, cpuSeconds: status.CpuSeconds})
		m.stages.addStatus(time.Now(), id, status)
		totalBytes += status.ResidentBytes
		bytesByRole[id.Role] += status.ResidentBytes
		m.total = m.total.addSample(cpuSeconds, totalBytes)
		m.byRole[id.Role] = m.byRole[id.Role].addSample(cpuSeconds, bytesByRole[id.Role])
	}
}

// advanceCPUSample returns the CPU time that sample adds to what is known of a node.
func (m *Meter) advanceCPUSample(id config.NodeID, sample cpuSample) float64 {
	previous, isKnown := m.lastSamples[id]
	switch {
	case !isKnown && sample.startedAtMS < m.startTime.UnixMilli():
		previous = sample
	case sample.startedAtMS > previous.startedAtMS:
		previous.cpuSeconds = 0
	case sample.startedAtMS < previous.startedAtMS || sample.cpuSeconds < previous.cpuSeconds:
		// A concurrent, later sample has been counted.
		return 0
	}
	m.lastSamples[id] = sample
	return sample.cpuSeconds - previous.cpuSeconds
}

func (u Usage) addSample(cpuSeconds float64, memoryBytes int64) Usage {
	return Usage{CPUSeconds: u.CPUSeconds + cpuSeconds, PeakMemoryBytes: max(u.PeakMemoryBytes, memoryBytes)}
}
