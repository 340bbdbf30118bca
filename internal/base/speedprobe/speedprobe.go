// Package speedprobe measures the speed of a machine, for nodes whose own work is not comparable.
package speedprobe

import (
	"crypto/sha256"
	"sync"
	"time"
)

const (
	// probeDuration covers several of the time slices that a host withholds.
	probeDuration = 100 * time.Millisecond
	// The probe's fixed work, referenceBlockCount blocks a second, is a small share of any core.
	probeBlockBytes, referenceBlockCount = 4 << 10, 1_000
	// Single results on a busy machine vary by a factor of 2. A caller starts one a second, and may omit some.
	resultCount, maxResultAge = 3, 6 * time.Second
)

// MeasureShare computes for probeDuration, and returns the share of a second that the fixed work would take.
func MeasureShare() float32 {
	var block [probeBlockBytes]byte
	startedAt, blockCount := time.Now(), 0
	for ; blockCount == 0 || time.Since(startedAt) < probeDuration; blockCount++ {
		digest := sha256.Sum256(block[:])
		copy(block[:], digest[:])
	}
	return float32(time.Since(startedAt).Seconds() * referenceBlockCount / float64(blockCount))
}

// Background runs MeasureShare for a caller that must not block. It is safe for concurrent use, and its zero value is ready.
type Background struct {
	mutex sync.Mutex
	// results has the oldest one first.
	results [resultCount]result
}

type result struct {
	share      float32
	measuredAt time.Time
}

// Start begins a measurement.
func (b *Background) Start() {
	go func() { b.addResult(result{share: MeasureShare(), measuredAt: time.Now()}) }()
}

func (b *Background) addResult(added result) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	copy(b.results[:], b.results[1:])
	b.results[resultCount-1] = added
}

// GetShare returns the mean of the last resultCount results, or 0 if one is older than maxResultAge.
func (b *Background) GetShare() (share float32) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if time.Since(b.results[0].measuredAt) > maxResultAge {
		return 0
	}
	for _, recent := range b.results {
		share += recent.share / resultCount
	}
	return share
}
