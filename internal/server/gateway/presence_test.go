package gateway

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cervane/cervane/internal/base/require"
)

func TestPollingStartsOnePresenceReportAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pollCount = 1000
		client, ledger := &caller{}, &ledgerGroup{group: newGroup("ledger", 0, nil)}
		ctx := context.WithValue(t.Context(), callerKey{}, client)
		// Each report then waits for a slot until its timeout.
		for range maxConcurrentLookups {
			_, err := ledger.limits.lookups.acquireSlot(ctx, client.getShareKey())
			require.NoError(t, err)
		}
		initialCount := runtime.NumGoroutine()
		for range pollCount {
			reportPresenceInBackground(ctx, []*ledgerGroup{ledger}, "alice")
		}
		if addedCount := runtime.NumGoroutine() - initialCount; addedCount > pollCount/2 {
			t.Errorf("%d polls have left %d goroutines, expected 1", pollCount, addedCount)
		}
		time.Sleep(2 * presenceTimeout)
	})
}
