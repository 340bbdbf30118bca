package bench

import (
	"testing"

	"github.com/cervane/cervane/internal/lab/replay"
)

func TestRecoveryEndsWithTheLastLateSecond(t *testing.T) {
	testCases := []struct {
		p99sMS   []int64
		expected int
	}{
		{p99sMS: []int64{1500, 1200}, expected: 0},
		{p99sMS: []int64{3000, 1200, 1501, 1200}, expected: 3},
	}
	for _, testCase := range testCases {
		var seconds []replay.Second
		for _, p99MS := range testCase.p99sMS {
			seconds = append(seconds, replay.Second{Latency: replay.Latency{P99: p99MS}})
		}
		if actual := countSecondsUntilTimely(seconds); actual != testCase.expected {
			t.Errorf("countSecondsUntilTimely(%v) = %d, expected %d", testCase.p99sMS, actual, testCase.expected)
		}
	}
}
