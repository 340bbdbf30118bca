package presence

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/groupclient"
)

func TestPollingStartsOnePresenceReportAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pollCount = 1000
		client, ledger := &access.Caller{}, groupclient.NewLedger(0, nil, "USD")
		ctx := access.WithCaller(t.Context(), client)
		// Each report then waits for a slot until its timeout.
		for range groupclient.MaxConcurrentLookups {
			_, err := ledger.Limits.AdmitQuery(ctx, groupclient.NewStatusQuery(0))
			require.NoError(t, err)
		}
		var reporter Reporter
		initialCount := runtime.NumGoroutine()
		for range pollCount {
			reporter.ReportInBackground(ctx, []*groupclient.Ledger{ledger}, "alice")
		}
		if addedCount := runtime.NumGoroutine() - initialCount; addedCount > pollCount/2 {
			t.Errorf("%d polls have left %d goroutines, expected 1", pollCount, addedCount)
		}
		time.Sleep(2 * presenceTimeout)
	})
}
