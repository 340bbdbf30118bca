package replica

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func reportPercentiles(b *testing.B, durations []time.Duration) {
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, "p99-ms")
}

// BenchmarkOpenLoop submits 500 commands per second. It reports the latency above
// the commit delay, and the cores of the three members and the client together.
func BenchmarkOpenLoop(b *testing.B) {
	for _, delay := range []time.Duration{0, 20 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond} {
		b.Run(fmt.Sprint("commit_delay=", delay), func(b *testing.B) {
			g := startGroup(b, func(config *Config) {
				config.CommitDelay = delay
				config.BatchWindow = 10 * time.Millisecond
				config.Logger = slog.New(slog.DiscardHandler)
			})
			g.addKey("first")
			var mutex sync.Mutex
			var latencies []time.Duration
			var replies sync.WaitGroup
			startCPUTime, ticks := getProcessCPUTime(b), time.Tick(2*time.Millisecond)
			for b.Loop() {
				<-ticks
				submittedAt := time.Now()
				replies.Add(1)
				g.client.Submit(make([]byte, 200), PriorityNormal, func(_ []byte, err error) {
					defer replies.Done()
					if err != nil {
						b.Error(err)
					}
					mutex.Lock()
					defer mutex.Unlock()
					latencies = append(latencies, time.Since(submittedAt)-delay)
				})
			}
			b.ReportMetric((getProcessCPUTime(b)-startCPUTime).Seconds()/b.Elapsed().Seconds(), "cores")
			replies.Wait()
			reportPercentiles(b, latencies)
		})
	}
}

// BenchmarkFailover reports the time from the leader's failure to the next reply.
func BenchmarkFailover(b *testing.B) {
	for _, failure := range []string{"crash", "silence"} {
		b.Run(failure, func(b *testing.B) {
			var durations []time.Duration
			for b.Loop() {
				g := startGroup(b, func(config *Config) { config.Logger = slog.New(slog.DiscardHandler) })
				g.addKey("first")
				leader, _ := g.waitForLeader()
				failedAt := time.Now()
				if failure == "crash" {
					g.killMember(leader)
				} else {
					leader.dropsPeerMessages.Store(true)
				}
				g.addKey("second")
				durations = append(durations, time.Since(failedAt))
			}
			reportPercentiles(b, durations)
		})
	}
}

// BenchmarkLargeCommands reports the CPU time and the allocations of three members
// and the client for each command of 48 KiB, in entries of four commands.
func BenchmarkLargeCommands(b *testing.B) {
	g := startGroup(b, func(config *Config) {
		config.CommitDelay, config.SnapshotBytes, config.Logger = 0, 32<<20, slog.New(slog.DiscardHandler)
	})
	g.addKey("first")
	payload, slots := make([]byte, 48<<10), make(chan struct{}, 4)
	startCPUTime := getProcessCPUTime(b)
	b.ReportAllocs()
	for b.Loop() {
		slots <- struct{}{}
		g.client.Submit(payload, PriorityNormal, func(_ []byte, err error) {
			if err != nil {
				b.Error(err)
			}
			<-slots
		})
	}
	b.ReportMetric(float64((getProcessCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-us/op")
	for range cap(slots) {
		slots <- struct{}{}
	}
}
