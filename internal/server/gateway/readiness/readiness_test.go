package readiness_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/server/gateway/readiness"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

func TestProbeIntervalGrowsWithTheOpenStreams(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		monitor := readiness.NewMonitor(time.Now, func() bool { return true }, slog.New(slog.DiscardHandler))
		service := monitor.TrackStreams(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
		for _, step := range []struct {
			addedStreamCount int
			expectedInterval string
		}{{addedStreamCount: 10, expectedInterval: "500"}, {addedStreamCount: 990, expectedInterval: "4000"}} {
			for range step.addedStreamCount {
				go service.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost,
					cervanev1connect.ClearingServiceStreamParticipantEventsProcedure, nil))
			}
			synctest.Wait()
			response := httptest.NewRecorder()
			monitor.NewProbeHandler(monitor.CheckLedgers).ServeHTTP(response, httptest.NewRequest(http.MethodHead, "/", nil))
			if interval := response.Header().Get(contract.ProbeIntervalHeader); interval != step.expectedInterval {
				t.Errorf("interval=%q, expected %q", interval, step.expectedInterval)
			}
		}
	})
}
