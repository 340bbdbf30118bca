//go:build linux

package main

import (
	"fmt"
	"syscall"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// sample holds the clocks at one moment.
type sample struct {
	time                 time.Time
	serverCPU, driverCPU time.Duration
}

// measurement counts the cycles that finish between its two samples.
type measurement struct {
	database     *server
	warmupEnd    time.Time
	duration     time.Duration
	first, last  *sample
	latenciesMS  *hdrhistogram.Histogram
	legCount     int
	refusedCount int
}

func newMeasurement(database *server, warmup, duration time.Duration) *measurement {
	return &measurement{
		database: database, warmupEnd: time.Now().Add(warmup), duration: duration,
		latenciesMS: hdrhistogram.New(1, time.Hour.Milliseconds(), 3),
	}
}

func (m *measurement) takeSample(now time.Time) *sample {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return &sample{
		time: now, serverCPU: m.database.getCPUTime(),
		driverCPU: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()),
	}
}

// advance takes each sample when it is due, and reports whether the run continues.
func (m *measurement) advance(now time.Time) (isRunning bool) {
	switch {
	case m.first == nil && !now.Before(m.warmupEnd):
		m.first = m.takeSample(now)
	case m.first != nil && m.last == nil && now.Sub(m.first.time) >= m.duration:
		m.last = m.takeSample(now)
	}
	return m.last == nil
}

func (m *measurement) recordCycle(isSettled bool, legCount int, latency time.Duration) {
	switch {
	case m.first == nil || m.last != nil:
	case isSettled:
		_ = m.latenciesMS.RecordValue(min(latency, time.Hour).Milliseconds()) // The value is in range.
		m.legCount += legCount
	default:
		m.refusedCount++
	}
}

func (m *measurement) String() string {
	seconds, settledCount := m.last.time.Sub(m.first.time).Seconds(), float64(m.latenciesMS.TotalCount())
	serverCores := (m.last.serverCPU - m.first.serverCPU).Seconds() / seconds
	driverCores := (m.last.driverCPU - m.first.driverCPU).Seconds() / seconds
	return fmt.Sprintf("%.0f cycles/s of %.2f hops, %d refused, p50 %d ms, p99 %d ms, "+
		"%.2f server cores, %.2f driver cores, %.0f cycles/s per core",
		settledCount/seconds, float64(m.legCount)/max(settledCount, 1), m.refusedCount,
		m.latenciesMS.ValueAtQuantile(50), m.latenciesMS.ValueAtQuantile(99),
		serverCores, driverCores, settledCount/seconds/(serverCores+driverCores))
}
