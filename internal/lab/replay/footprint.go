package replay

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
)

const (
	footprintCount = 10
	// A data file names its format within its first maxHeaderBytes; see docs/internals/storage.md.
	maxHeaderBytes  = 32
	stateFormatName = "cervane-state"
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
	for offset := interval; offset <= r.day.Length; offset += interval {
		if wait.SleepFor(ctx, offset-time.Since(r.startTime)) != nil {
			break
		}
		footprint := Footprint{Second: int(offset.Seconds()), RunnerPeakMemoryBytes: getRunnerUsage().PeakMemoryBytes}
		for _, status := range r.access.GetNodeStatuses(context.WithoutCancel(ctx), r.settings.ListNodeIDs()) {
			footprint.MemoryBytes += status.ResidentBytes
		}
		if r.options.clusterDirectory != "" {
			footprint.DiskBytes = sumFileSizes(r.options.clusterDirectory, func(string) bool { return true })
		}
		footprints = append(footprints, footprint)
	}
	return footprints
}

// sumHistoryBytes returns the size of the data files other than the snapshots' state: events, keys and used IDs.
func sumHistoryBytes(directory string) int64 {
	return sumFileSizes(directory, func(path string) bool {
		if filepath.Ext(path) != ".data" {
			return false
		}
		file, err := os.Open(path)
		if err != nil {
			return false
		}
		defer file.Close()
		header, _ := io.ReadAll(io.LimitReader(file, maxHeaderBytes))
		return !bytes.Contains(header, []byte(stateFormatName))
	})
}

// sumFileSizes skips the files that the running nodes delete during the walk.
func sumFileSizes(directory string, isCounted func(path string) bool) (byteCount int64) {
	_ = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && isCounted(path) {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}
