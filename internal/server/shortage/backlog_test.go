package shortage

import "testing"

func TestBacklogOfASlowReplicaStaysWithinHalfOfItsDisk(t *testing.T) {
	t.Parallel()
	const diskBytes, sampleBytes, sampleCount = 8 << 30, 16 << 20, 5000
	for _, testCase := range []struct {
		relativeSpeed, maxRefusedShare float64
		isBounded                      bool
	}{{1, 0, true}, {0.7, 0.3, true}, {0.3, 0.7, true}, {0.1, 0.02, false}, {0, 0, false}} {
		limiter := BacklogLimiter{HasCaughtUp: true}
		var storedBytes, appliedBytes, maxBacklogBytes, refusedCount int64
		for range sampleCount {
			backlogBytes := storedBytes - appliedBytes
			maxBacklogBytes = max(maxBacklogBytes, backlogBytes)
			if limiter.DescribeShortage(DiskSpace{FreeBytes: diskBytes - backlogBytes, SizeBytes: diskBytes}, backlogBytes, uint64(appliedBytes)) == "" {
				storedBytes += sampleBytes
			} else {
				refusedCount++
			}
			appliedBytes = min(storedBytes, appliedBytes+int64(testCase.relativeSpeed*sampleBytes))
		}
		if share := float64(refusedCount) / sampleCount; (maxBacklogBytes <= diskBytes/2+sampleBytes) != testCase.isBounded || share > testCase.maxRefusedShare {
			t.Errorf("%+v: max_backlog_bytes=%d and refused_share=%.2f", testCase, maxBacklogBytes, share)
		}
	}
}

func TestReplicaAsksForNoRefusalsUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	for _, hasCaughtUp := range []bool{false, true} {
		limiter := BacklogLimiter{HasCaughtUp: hasCaughtUp}
		if reason := limiter.DescribeShortage(DiskSpace{SizeBytes: 400 << 20}, 300<<20, 1); (reason != "") != hasCaughtUp {
			t.Errorf("reason=%q with has_caught_up=%t", reason, hasCaughtUp)
		}
	}
}
