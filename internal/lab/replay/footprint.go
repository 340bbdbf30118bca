package replay

import (
	"context"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
)

const (
	footprintCount = 10
	// minFootprintInterval keeps the walk over the nodes' files out of short runs.
	minFootprintInterval = 5 * time.Second
)

// Footprint is the memory and disk that a cluster holds at one moment.
type Footprint struct {
	Second      int   `json:"second"`
	MemoryBytes int64 `json:"memory_bytes"`
	// DiskBytes is 0 for a cluster that the run did not start.
	DiskBytes int64 `json:"disk_bytes,omitempty"`
	// RunnerPeakMemoryBytes is the highest use of the load generator and the audit so far.
	RunnerPeakMemoryBytes int64 `json:"replay_peak_memory_bytes"`
}

// sampleFootprints takes a sample at each tenth of the day, until ctx ends.
func (r *run) sampleFootprints(ctx context.Context) (footprints []Footprint) {
	interval := max(r.day.Length/footprintCount, minFootprintInterval)
	for offset := interval; offset <= r.day.Length && wait.SleepFor(ctx, offset-time.Since(r.startTime)) == nil; offset += interval {
		footprint := Footprint{Second: int(offset.Seconds()), RunnerPeakMemoryBytes: getRunnerUsage().PeakMemoryBytes}
		for _, status := range r.access.GetNodeStatuses(context.WithoutCancel(ctx), r.settings.ListNodeIDs()) {
			footprint.MemoryBytes += status.ResidentBytes
		}
		if r.options.clusterDirectory != "" {
			footprint.DiskBytes = sumFileSizes(r.options.clusterDirectory)
		}
		footprints = append(footprints, footprint)
	}
	return footprints
}

// sumFileSizes skips the files that the running nodes delete during the walk.
func sumFileSizes(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}
