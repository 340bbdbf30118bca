// Package heap configures the memory of a process whose state is large and
// read at random, as that of ledgers and finders is.
package heap

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// limitedGrowthPercent replaces Go's default of 100, which would double the memory.
	limitedGrowthPercent = 20
	// A small heap may grow by what the process allocates in collectionInterval,
	// within these limits. It would otherwise be collected many times a second under load.
	collectionInterval                 = 2 * time.Second
	minHeadroomBytes, maxHeadroomBytes = 4 << 20, 96 << 20
	// Under a light load, that many collections would still be 5% of the CPU time. Up to maxLightHeadroomBytes, the heap
	// may therefore grow for lightCollectionInterval. See journal/decisions/peak-memory.md.
	lightCollectionInterval = 6 * time.Second
	maxLightHeadroomBytes   = 16 << 20
	// A costly collection raises the upper limit. A busy shard leader or gateway scans 40 to 80 MiB.
	headroomPerScannedByte, maxScannedHeadroomBytes = 6, 384 << 20
	// A process that allocates little, such as a gateway of idle members, collects this often instead of doubling its heap.
	idleCollectionInterval = 10 * time.Second
	// peakDecay applies at each sample. A target that followed every dip of the rate
	// would return memory to the kernel and fault it in again.
	peakDecay = 0.96
	// minBaseBytes is Go's minimum heap size, which it also scales by the percentage.
	minBaseBytes = 4 << 20
)

// LimitGrowth suits a heap with almost no pointers, whose collection costs
// little. It leaves precedence to the GOGC variable.
func LimitGrowth() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(limitedGrowthPercent)
	}
}

// Pacer sets the heap's growth between collections from what a collection costs,
// instead of from the heap's size. It is not safe for concurrent use.
type Pacer struct {
	samples        []metrics.Sample
	sampledAt      time.Time
	allocatedBytes uint64
	// peakBytesPerSecond is the highest recent allocation rate.
	peakBytesPerSecond float64
	percent            int
	isDisabled         bool
}

// NewPacer leaves precedence to the GOGC variable.
func NewPacer() *Pacer {
	pacer := &Pacer{
		samples: []metrics.Sample{
			{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/heap/allocs:bytes"},
			{Name: "/gc/heap/goal:bytes"},
		},
		sampledAt:  time.Now(),
		isDisabled: os.Getenv("GOGC") != "",
	}
	metrics.Read(pacer.samples)
	pacer.allocatedBytes = pacer.samples[2].Value.Uint64()
	return pacer
}

// Adjust samples the heap and sets the collector's target and the extent of huge pages.
// Call it several times a second.
func (p *Pacer) Adjust() {
	if p.isDisabled {
		return
	}
	metrics.Read(p.samples)
	limitHugePages(p.samples[3].Value.Uint64())
	now, allocatedBytes := time.Now(), p.samples[2].Value.Uint64()
	bytesPerSecond := float64(allocatedBytes-p.allocatedBytes) / max(now.Sub(p.sampledAt), 1).Seconds()
	p.sampledAt, p.allocatedBytes = now, allocatedBytes
	p.peakBytesPerSecond = max(bytesPerSecond, p.peakBytesPerSecond*peakDecay)
	liveBytes, scannedBytes := float64(p.samples[0].Value.Uint64()), float64(p.samples[1].Value.Uint64())
	percent := computeGrowthPercent(liveBytes, scannedBytes, p.peakBytesPerSecond)
	// Each change stops the world, so small ones are skipped.
	if 4*percent < 3*p.percent || 3*percent > 4*p.percent {
		p.percent = percent
		debug.SetGCPercent(percent)
	}
}

// computeGrowthPercent allows a busy process at least one byte of growth for each byte that a collection
// scans, which is Go's default for a heap in which every object has pointers.
func computeGrowthPercent(liveBytes, scannedBytes, allocatedBytesPerSecond float64) int {
	scannedBytes = min(scannedBytes, liveBytes)
	limitBytes := max(maxHeadroomBytes, min(headroomPerScannedByte*scannedBytes, maxScannedHeadroomBytes))
	lightBytes := min(allocatedBytesPerSecond*lightCollectionInterval.Seconds(), maxLightHeadroomBytes)
	headroomBytes := min(max(allocatedBytesPerSecond*collectionInterval.Seconds(), lightBytes, minHeadroomBytes), limitBytes)
	headroomBytes = max(headroomBytes, min(scannedBytes, allocatedBytesPerSecond*idleCollectionInterval.Seconds()))
	return max(int(100*headroomBytes/max(liveBytes, minBaseBytes)), limitedGrowthPercent)
}
