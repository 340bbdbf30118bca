package transport

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestSilentConnectionEndsUnlessATransferAdvances(t *testing.T) {
	const silenceLimit, period = keepaliveInterval + keepaliveTimeout, 90 * time.Second
	for name, testCase := range map[string]struct {
		// The peer acknowledges bytesPerSecond, or answers pings, for period.
		bytesPerSecond uint64
		answersPings   bool
		expected       time.Duration
	}{
		"vanished peer":   {expected: silenceLimit},
		"paused peer":     {bytesPerSecond: 1000, expected: silenceLimit},
		"idle connection": {answersPings: true, expected: period + silenceLimit},
		"slow transfer":   {bytesPerSecond: 10_000, expected: period + silenceLimit},
	} {
		synctest.Test(t, func(t *testing.T) {
			watch := &silenceWatch{pingInterval: keepaliveInterval, startedAt: time.Now()}
			watch.getAcknowledgedBytes = func() uint64 {
				return testCase.bytesPerSecond * uint64(min(time.Since(watch.startedAt), period)/time.Second)
			}
			for at := keepaliveInterval; testCase.answersPings && at <= period; at += keepaliveInterval {
				time.AfterFunc(at, watch.observeRead)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			if hasFailed := watch.waitForFailure(ctx); !hasFailed || time.Since(watch.startedAt) != testCase.expected {
				t.Errorf("%s: has_failed=%t after %s, expected true after %s",
					name, hasFailed, time.Since(watch.startedAt), testCase.expected)
			}
		})
	}
}
