package node

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/shortage"
)

// registerDiskMetrics describes the file system of a node that stores data. A failed reading is NaN.
func (e *Environment) registerDiskMetrics() {
	if !e.ID.Role.IsReplicated() && e.ID.Role != config.RoleArchive {
		return
	}
	newGauge := func(name, help string, getBytes func(shortage.DiskSpace) int64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			space := shortage.ReadDiskSpace(e.file.DataDirectory)
			if space.SizeBytes == 0 {
				return math.NaN()
			}
			return float64(getBytes(space))
		})
	}
	e.Metrics.MustRegister(
		newGauge("cervane_disk_free_bytes", "Space that the node may still use on the file system of its data directory.",
			func(space shortage.DiskSpace) int64 { return space.FreeBytes }),
		newGauge("cervane_disk_size_bytes", "Size of the file system of the node's data directory.",
			func(space shortage.DiskSpace) int64 { return space.SizeBytes }),
	)
}
