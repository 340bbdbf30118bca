package heap

import (
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// A limit leaves the live heap minLimitHeadroomBytes and 1/minLimitHeadroomDivisor of its size, so that the
	// collector does not run all the time.
	minLimitHeadroomBytes, minLimitHeadroomDivisor = 24 << 20, 10
	// limitStepBytes is the least change of the limit, because each stops the world.
	limitStepBytes = 8 << 20
)

// Limiter keeps garbage from taking memory that the system lacks. It leaves precedence to the GOMEMLIMIT variable. The
// zero value is ready, and is not safe for concurrent use.
type Limiter struct {
	// limitBytes is 0 without a limit.
	limitBytes int64
}

// AllowGrowth makes the collector run before the process has grown by growthBytes. If that is negative, the process
// returns memory. It never limits the live heap, so call it again as that grows.
func (l *Limiter) AllowGrowth(growthBytes int64) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	getBytes := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	ownBytes, liveBytes := getBytes(0)-getBytes(1), getBytes(4)
	neededBytes := ownBytes - getBytes(2) - getBytes(3) + liveBytes + liveBytes/minLimitHeadroomDivisor + minLimitHeadroomBytes
	switch limitBytes := max(ownBytes+growthBytes, neededBytes); {
	case growthBytes > liveBytes+maxScannedHeadroomBytes:
		// The Pacer allows less.
		l.RemoveLimit()
	case max(limitBytes-l.limitBytes, l.limitBytes-limitBytes) >= limitStepBytes:
		l.limitBytes = limitBytes
		debug.SetMemoryLimit(limitBytes)
	}
}

// RemoveLimit undoes AllowGrowth.
func (l *Limiter) RemoveLimit() {
	if l.limitBytes != 0 {
		l.limitBytes = 0
		debug.SetMemoryLimit(math.MaxInt64)
	}
}
