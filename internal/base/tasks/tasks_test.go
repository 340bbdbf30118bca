package tasks_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/tasks"
)

// The race detector also reports a task that overlaps one of its dependencies.
func TestEachTaskRunsOnceAfterItsDependencies(t *testing.T) {
	const taskCount = 3000
	for _, workerCount := range []int{0, 1, 4} {
		pool, random := tasks.NewPool(workerCount), rand.New(rand.NewPCG(1, uint64(workerCount)))
		added, runCounts := make([]*tasks.Task, taskCount), make([]int, taskCount)
		for index := range added {
			first, second := max(index-1-random.IntN(3), 0), max(index-1-random.IntN(20), 0)
			// The first task depends on nil.
			added[index] = pool.Add(func() {
				if index > 0 && runCounts[first]+runCounts[second] != 2 {
					t.Errorf("task=%d ran before task=%d or task=%d", index, first, second)
				}
				runCounts[index]++
			}, added[first], added[second])
			if awaited := max(index-random.IntN(40), 0); index%10 == 0 {
				pool.Await(added[awaited])
				if runCounts[awaited] != 1 {
					t.Fatalf("Await returned with run_count=%d of task=%d", runCounts[awaited], awaited)
				}
			}
		}
		pool.Close()
		for index, runCount := range runCounts {
			if runCount != 1 {
				t.Fatalf("worker_count=%d gave task=%d run_count=%d, expected 1", workerCount, index, runCount)
			}
		}
	}
}

func TestCloseReportsOnlyTheTimeOfWorkers(t *testing.T) {
	const taskDuration = 5 * time.Millisecond
	unassisted := tasks.NewPool(0)
	unassisted.Add(func() { time.Sleep(taskDuration) })
	if savedTime := unassisted.Close(); savedTime != 0 {
		t.Errorf("worker_count=0 has saved_time=%v, expected 0", savedTime)
	}
	assisted := tasks.NewPool(1)
	task := assisted.Add(func() { time.Sleep(taskDuration) })
	for !task.IsDone() {
		time.Sleep(time.Millisecond)
	}
	if savedTime := assisted.Close(); savedTime < taskDuration {
		t.Errorf("worker_count=1 has saved_time=%v, expected at least %v", savedTime, taskDuration)
	}
}

func TestAwaitOutlastsItsPolling(t *testing.T) {
	pool := tasks.NewPool(1)
	defer pool.Close()
	for range 5 {
		hasStarted, hasFinished := make(chan struct{}), false
		slow := pool.Add(func() {
			close(hasStarted)
			time.Sleep(5 * time.Millisecond)
			hasFinished = true
		})
		// A worker that is exiting may miss the task. The next one starts another.
		for isStarted := false; !isStarted; {
			select {
			case <-hasStarted:
				isStarted = true
			case <-time.After(time.Millisecond):
				pool.Add(func() {})
			}
		}
		pool.Await(slow)
		if !hasFinished {
			t.Fatal("Await returned before its task")
		}
	}
}
