package groupclient

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestLongReadLastsWhileItsLedgerAnswers(t *testing.T) {
	for answerCount, expected := range map[int]time.Duration{
		0: QueryTimeout, 2: 3 * QueryTimeout, 100: MaxLongReadDuration,
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt, probeCount := time.Now(), 0
			ctx, cancel := limitLongRead(t.Context(), new(atomic.Bool), func(context.Context) bool {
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

func TestLongReadLastsWhileItsAnswerIsTransferred(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const expected = 2 * MaxLongReadDuration
		var isTransferring atomic.Bool
		isTransferring.Store(true)
		startedAt := time.Now()
		time.AfterFunc(expected-time.Second, func() { isTransferring.Store(false) })
		// Each probe is queued behind the answer.
		ctx, cancel := limitLongRead(t.Context(), &isTransferring, func(context.Context) bool { return false })
		defer cancel()
		<-ctx.Done()
		if actual := time.Since(startedAt); actual != expected {
			t.Errorf("the read ended after %s, expected %s", actual, expected)
		}
	})
}
