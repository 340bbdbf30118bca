// Package threads reduces the cost of thread wake-ups, which exceeds that of the
// useful work in a lightly loaded node. See journal/decisions/process-tuning.md.
package threads

import (
	"math"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// threadsPerBusyCore leaves room for bursts, and triples the threads of a saturated process at each sample.
	threadsPerBusyCore = 3
	// On a contended machine a saturated thread gets only a part of a core, so the usage understates the need, and
	// fewer threads would lower it further. A sample that is starvedLateness late shows contention. A process that
	// uses less than minStarvedCores is left alone, because many such processes may be the contention.
	// See journal/measurements/competing-load.md.
	starvedThreadsPerBusyCore = 12
	starvedLateness           = 10 * time.Millisecond
	minStarvedCores           = 0.2
	// scaleDownDelay is the period for which a thread count outlasts the load that required it.
	scaleDownDelay = 2 * time.Second
)

// limit is 0 until a Scaler exists.
var limit atomic.Int64

// GetLimit returns the number of threads that the process may use under load.
// Unlike GOMAXPROCS, it is suitable for sizing a worker pool.
func GetLimit() int {
	if count := limit.Load(); count > 0 {
		return int(count)
	}
	return runtime.GOMAXPROCS(0)
}

// Scaler keeps GOMAXPROCS in proportion to the CPU usage of the process. With an
// idle thread available, Go wakes it for each goroutine that becomes runnable.
// It is safe for concurrent use.
type Scaler struct {
	mutex                     sync.Mutex
	minCount, maxCount, count int
	// requiredAt is the time of the last sample that required count threads.
	requiredAt time.Time
	sampledAt  time.Time
	cpuTime    time.Duration
	busyCores  float64
	// hasBacklog is true if ReportBacklog has been called since the last sample.
	hasBacklog atomic.Bool
}

// NewScaler limits the process to maxCount threads, or to the available cores if
// maxCount is 0. The GOMAXPROCS variable takes precedence, and disables scaling.
func NewScaler(maxCount int) *Scaler {
	available, now := GetLimit(), time.Now()
	scaler := &Scaler{minCount: 1, maxCount: available, requiredAt: now, sampledAt: now, cpuTime: GetCPUTime()}
	if os.Getenv("GOMAXPROCS") != "" {
		scaler.minCount = available
	} else if maxCount > 0 {
		scaler.maxCount = min(maxCount, available)
	}
	scaler.count = scaler.maxCount
	limit.Store(int64(scaler.count))
	runtime.GOMAXPROCS(scaler.count)
	return scaler
}

// Adjust samples the CPU usage since the previous call, and sets GOMAXPROCS. The caller's timer expired at dueAt.
func (s *Scaler) Adjust(dueAt time.Time) (busyCores float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	runtime.GOMAXPROCS(s.computeCount(time.Now(), GetCPUTime(), time.Since(dueAt)))
	return s.busyCores
}

// AddAllThreads prepares for a sudden load, which Adjust would follow only over several samples.
func (s *Scaler) AddAllThreads() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.count, s.requiredAt = s.maxCount, time.Now()
	runtime.GOMAXPROCS(s.count)
}

// ReportBacklog counts a goroutine with a long queue as one busy core at the next sample, however little CPU time it has
// received. With GOMAXPROCS=1, every other goroutine would wait for its time slice at each wake-up.
// See journal/bugs/replication/starved-follower.md.
func (s *Scaler) ReportBacklog() { s.hasBacklog.Store(true) }

func (s *Scaler) computeCount(now time.Time, cpuTime, lateness time.Duration) int {
	busyCores := float64(cpuTime-s.cpuTime) / float64(max(now.Sub(s.sampledAt), 1))
	s.sampledAt, s.cpuTime, s.busyCores = now, cpuTime, busyCores
	factor := float64(threadsPerBusyCore)
	if lateness >= starvedLateness && busyCores >= minStarvedCores {
		factor = starvedThreadsPerBusyCore
	}
	minCount := s.minCount
	if s.hasBacklog.Swap(false) {
		minCount = max(minCount, threadsPerBusyCore)
	}
	requiredCount := min(max(int(math.Ceil(busyCores*factor)), minCount), s.maxCount)
	if requiredCount >= s.count || now.Sub(s.requiredAt) >= scaleDownDelay {
		s.count, s.requiredAt = requiredCount, now
	}
	return s.count
}

// GetCPUTime returns the CPU time that the process has used.
func GetCPUTime() time.Duration {
	var usage syscall.Rusage
	// The call fails only for invalid arguments.
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// TimerSlack is the duration by which the kernel may defer a node's timers. With
// Linux's default of 50 us, the Go runtime's monitor thread wakes every 70 us while
// any goroutine runs. Go's own timers have a resolution of 1 ms anyway.
const TimerSlack = time.Millisecond
