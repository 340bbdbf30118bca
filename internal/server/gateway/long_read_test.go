package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestLongReadLastsWhileItsLedgerAnswers(t *testing.T) {
	for answerCount, expected := range map[int]time.Duration{
		0: queryTimeout, 2: 3 * queryTimeout, 100: maxLongReadDuration,
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt, probeCount := time.Now(), 0
			ctx, cancel := limitLongRead(t.Context(), func(context.Context) bool {
				probeCount++
				return probeCount <= answerCount
			})
			defer cancel()
			<-ctx.Done()
			if actual := time.Since(startedAt); actual != expected {
				t.Errorf("answer_count=%d: the read ended after %s, expected %s", answerCount, actual, expected)
			}
		})
	}
}
