package shortage

import (
	"context"
	"fmt"
	"io/fs"
	"math/bits"
	"runtime/debug"
	"time"

	"github.com/cervane/cervane/internal/base/heap"
	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// A node's reserve is for snapshots, closes, the collector and the writes in flight. It is baseReserveBytes plus a third of
	// the memory in use. Beside other programs, which may use most of a machine, it follows the node's own size instead.
	baseReserveBytes                   = 256 << 20
	usedBytesDivisor, ownReserveFactor = 3, 8
	// The base is at most 1/smallSystemDivisor of the memory, so that a small container is not always short.
	smallSystemDivisor = 8
	// A shortage ends at 1/hysteresisDivisor of the reserve above it, or once that share of the records has left.
	hysteresisDivisor = 16
	// recordBytes is about the least that an obligation or an account takes in a replica or a finder.
	recordBytes = 200
	// maxGrowthBytesPerSecond sets the interval of samples. A machine's nodes grow by less.
	maxGrowthBytesPerSecond = 1 << 30
	maxSampleInterval       = 2 * time.Second
	// Garbage may take 1/garbageDivisor of the memory above the reserve, which the machine's other nodes see too.
	garbageDivisor = 4
	// releaseInterval is that at which a node that is short returns its garbage to the kernel.
	releaseInterval = 10 * time.Second
)

// StateSize describes the state of a ledger's replica or of a finder.
type StateSize struct {
	// RecordCount counts the obligations and accounts in memory. Their tables never shrink, and reuse their free slots.
	RecordCount int64
	// DeferredCount obligations on disk enter the memory on one day, and then take DeferredBytes in a replica.
	DeferredCount, DeferredBytes int64
}

// MemoryMonitor decides whether a node is short of memory. It is not safe for concurrent use.
type MemoryMonitor struct {
	Reporter *Reporter
	// Root is that of the file system.
	Root             fs.FS
	GetResidentBytes func() int64
	// GetStateSize must not block. It is nil for a node whose memory does not grow with the open obligations.
	GetStateSize func() StateSize

	peakRecordCount int64
	isShort         bool
}

// MonitorMemory samples the memory, and limits the process's garbage, until ctx ends. It fails on a system that does not
// report its memory.
func (m *MemoryMonitor) MonitorMemory(ctx context.Context) error {
	excessBytes, err := m.takeSample()
	if err != nil {
		return err
	}
	var limiter heap.Limiter
	defer limiter.RemoveLimit()
	for releasedAt := (time.Time{}); ; {
		limiter.AllowGrowth(excessBytes / garbageDivisor)
		if m.isShort && time.Since(releasedAt) >= releaseInterval {
			// A node that gets no work would otherwise keep its garbage for minutes.
			debug.FreeOSMemory()
			releasedAt = time.Now()
		}
		fillTime := time.Duration(float64(excessBytes) / maxGrowthBytesPerSecond * float64(time.Second))
		if !wait.SleepUntilMultiple(ctx, min(max(fillTime.Truncate(wait.SharedPeriod), wait.SharedPeriod), maxSampleInterval)) {
			return nil
		}
		// A later failure, as for lack of file descriptors, leaves the last report in force.
		excessBytes, _ = m.takeSample()
	}
}

// takeSample updates the report, and returns the available memory less the node's reserve.
func (m *MemoryMonitor) takeSample() (excessBytes int64, err error) {
	system, err := heap.ReadSystemMemory(m.Root)
	if err != nil {
		return 0, err
	}
	ownBytes := m.GetResidentBytes()
	baseBytes := min(baseReserveBytes, (system.UsedBytes+system.AvailableBytes)/smallSystemDivisor)
	reserveBytes := baseBytes + min(system.UsedBytes/usedBytesDivisor, ownReserveFactor*ownBytes)
	// Other nodes stop the writes only at half of the reserve. They would otherwise keep a ledger from reusing its free slots.
	requiredBytes := reserveBytes / 2
	if m.GetStateSize != nil {
		size := m.GetStateSize()
		m.peakRecordCount = max(m.peakRecordCount, size.RecordCount)
		reusableBytes := (m.peakRecordCount - size.RecordCount) * recordBytes
		if size.RecordCount >= m.peakRecordCount-m.peakRecordCount/hysteresisDivisor {
			// Further records would need new memory.
			requiredBytes = reserveBytes
		}
		// The reserve grows with what is taken.
		freeBytes := system.AvailableBytes + reusableBytes - baseBytes
		spareBytes := max((freeBytes*usedBytesDivisor-system.UsedBytes)/(usedBytesDivisor+1), (freeBytes-ownReserveFactor*ownBytes)/(ownReserveFactor+1))
		m.Reporter.updateReport(func(report *pb.ShortageReport) {
			report.SpareMemoryBytes = new(roundBytes(max(spareBytes, reusableBytes)))
			report.DeferredMemoryBytes, report.DeferredFinderBytes = roundBytes(size.DeferredBytes), roundBytes(size.DeferredCount*recordBytes)
		})
	}
	if m.isShort {
		requiredBytes += reserveBytes / hysteresisDivisor
	}
	var reason string
	if m.isShort = system.AvailableBytes < requiredBytes; m.isShort {
		reason = fmt.Sprintf("its machine or cgroup has %d MiB available, and needs %d MiB", system.AvailableBytes>>20, requiredBytes>>20)
	}
	m.Reporter.Set(ResourceMemory, reason)
	return system.AvailableBytes - reserveBytes, nil
}

// roundBytes rounds down to five significant bits and to whole MiB, so that a report changes rarely.
func roundBytes(byteCount int64) int64 {
	byteCount = max(byteCount, 0)
	shift := max(bits.Len64(uint64(byteCount))-5, 20)
	return byteCount >> shift << shift
}
