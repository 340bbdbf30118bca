package readiness

import "time"

// A gateway is starved if its timers are late although it uses little CPU time, as on a throttled or overcommitted
// machine. One that its own work saturates is not, because its clients would only bring that work to another one.
const (
	// Each of starvedPeriodCount consecutive periods must be starved, so that a single pause does not count.
	starvationPeriod, starvedPeriodCount = 1500 * time.Millisecond, 3
	// A starved period has a mean lateness of at least minStarvedLateness, and has used at most maxStarvedUsage of the threads.
	minStarvedLateness, maxStarvedUsage = 60 * time.Millisecond, 0.25
)

// starvationDetector performs no I/O.
type starvationDetector struct {
	threadCount int
	// periodStart and startCPUTime describe the beginning of the present period, which has had sleepCount sleeps.
	periodStart  time.Time
	startCPUTime time.Duration
	sleepCount   int
	// starvedCount is the number of consecutive starved periods before it.
	starvedCount int
}

// addSleep follows each sleep of checkInterval. cpuTime is that of the process.
func (d *starvationDetector) addSleep(now time.Time, cpuTime time.Duration) (isStarved bool) {
	d.sleepCount++
	if elapsed := now.Sub(d.periodStart); elapsed >= starvationPeriod {
		lateness := elapsed/time.Duration(d.sleepCount) - checkInterval
		usage := float64(cpuTime-d.startCPUTime) / float64(elapsed) / float64(d.threadCount)
		if d.starvedCount++; lateness < minStarvedLateness || usage > maxStarvedUsage {
			d.starvedCount = 0
		}
		d.periodStart, d.startCPUTime, d.sleepCount = now, cpuTime, 0
	}
	return d.starvedCount >= starvedPeriodCount
}
