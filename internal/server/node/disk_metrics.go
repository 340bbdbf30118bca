package node

import (
	"math"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cervane/cervane/internal/server/config"
)

// registerDiskMetrics describes the file system of a node that stores data. A failed reading is NaN.
func (e *Environment) registerDiskMetrics() {
	if !e.ID.Role.IsReplicated() && e.ID.Role != config.RoleArchive {
		return
	}
	newGauge := func(name, help string, getBlockCount func(*syscall.Statfs_t) uint64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			var status syscall.Statfs_t
			if syscall.Statfs(e.file.DataDirectory, &status) != nil {
				return math.NaN()
			}
			return float64(getBlockCount(&status)) * float64(status.Bsize)
		})
	}
	e.Metrics.MustRegister(
		newGauge("cervane_disk_free_bytes", "Space that the node may still use on the file system of its data directory.",
			func(status *syscall.Statfs_t) uint64 { return status.Bavail }),
		newGauge("cervane_disk_size_bytes", "Size of the file system of the node's data directory.",
			func(status *syscall.Statfs_t) uint64 { return status.Blocks }),
	)
}
