// Package readiness tells clients and load balancers whether to stay with a gateway.
// See journal/decisions/sdk-connections.md.
package readiness

import (
	"context"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/threads"
	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// isolationTimeout exceeds the 1.5 s between the answers of one ledger while the others do not answer. It is counted in
	// sleeps of checkInterval, which an overload or a pause of this process prolongs just as it delays the answers.
	isolationTimeout = 2 * time.Second
	checkInterval    = 100 * time.Millisecond

	minProbeInterval = 500 * time.Millisecond
)

var errIsolated = pb.NewError(apierror.Unavailable, "no ledger has answered the gateway for %s", isolationTimeout)

// Monitor detects that a gateway is cut off from every ledger, or starved of CPU time.
type Monitor struct {
	getLastAnswer   func() time.Time
	hasOtherGateway func() bool
	logger          *slog.Logger
	isIsolated      atomic.Bool
	isStarved       atomic.Bool
	streamCount     atomic.Int64
	// responseStreams is the set of open *context.CancelCauseFunc of the streams whose client sends nothing.
	responseStreams sync.Map
}

// NewMonitor takes a function whose result changes whenever a ledger has answered a periodic poll.
func NewMonitor(getLastAnswer func() time.Time, hasOtherGateway func() bool, logger *slog.Logger) *Monitor {
	return &Monitor{getLastAnswer: getLastAnswer, hasOtherGateway: hasOtherGateway, logger: logger}
}

// WatchLedgers returns when ctx ends. When the gateway becomes isolated, it ends the open streams once, so that idle
// clients move at no cost until then. Later calls are still served, because some need no ledger.
func (m *Monitor) WatchLedgers(ctx context.Context) {
	var lastAnswer time.Time
	var silence time.Duration
	starvation := starvationDetector{threadCount: threads.GetLimit(), periodStart: time.Now(), startCPUTime: threads.GetCPUTime()}
	for wait.SleepUnlessDone(ctx, checkInterval) {
		if isStarved := starvation.addSleep(time.Now(), threads.GetCPUTime()); m.isStarved.Swap(isStarved) != isStarved {
			m.logger.Warn("the gateway's share of the CPU has changed", "is_starved", isStarved)
		}
		silence += checkInterval
		if latest := m.getLastAnswer(); latest.IsZero() || !latest.Equal(lastAnswer) {
			lastAnswer, silence = latest, 0
		}
		isIsolated := silence >= isolationTimeout
		if m.isIsolated.Swap(isIsolated) == isIsolated {
			continue
		}
		m.logger.Warn("the gateway's access to the ledgers has changed", "reaches_any_ledger", !isIsolated)
		if isIsolated && m.hasOtherGateway() {
			for key := range m.responseStreams.Range {
				(*key.(*context.CancelCauseFunc))(errIsolated)
			}
		}
	}
}

// CheckLedgers returns an error while the gateway is isolated.
func (m *Monitor) CheckLedgers() error {
	if m.isIsolated.Load() {
		return errIsolated
	}
	return nil
}

// IsStarved reports whether clients should prefer another gateway, because this one gets too little CPU time.
func (m *Monitor) IsStarved() bool { return m.isStarved.Load() && m.hasOtherGateway() }

// GetProbeInterval returns the value of contract.ProbeIntervalHeader.
func (m *Monitor) GetProbeInterval() time.Duration {
	return max(time.Duration(m.streamCount.Load())*contract.ProbeIntervalPerStream, minProbeInterval)
}

func (m *Monitor) setProbeInterval(writer http.ResponseWriter) {
	writer.Header().Set(contract.ProbeIntervalHeader, strconv.FormatInt(m.GetProbeInterval().Milliseconds(), 10))
}

// NewProbeHandler serves contract.ProbePath. It does not give anonymous clients the error of checkReadiness.
func (m *Monitor) NewProbeHandler(checkReadiness func() error) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		m.setProbeInterval(writer)
		writer.Header().Set("Cache-Control", "no-store")
		if m.IsStarved() {
			writer.Header().Set(contract.StarvedHeader, "true")
		}
		if checkReadiness() != nil {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})
}

// StartStream counts a streaming call. Unless it is bidirectional, WatchLedgers can end its context. The caller calls endStream.
func (m *Monitor) StartStream(parent context.Context, isBidirectional bool) (ctx context.Context, endStream func()) {
	m.streamCount.Add(1)
	ctx, cancel := context.WithCancelCause(parent)
	if !isBidirectional {
		m.responseStreams.Store(&cancel, nil)
	}
	return ctx, func() {
		m.responseStreams.Delete(&cancel)
		cancel(nil)
		m.streamCount.Add(-1)
	}
}

// TrackStreams passes the streaming calls of service through StartStream.
func (m *Monitor) TrackStreams(service http.Handler) http.Handler {
	// sendsRequests has the path of each streaming method, and whether its client streams too.
	sendsRequests := map[string]bool{}
	descriptor := pb.File_cervane_v1_api_proto.Services().Get(0)
	for index := range descriptor.Methods().Len() {
		if method := descriptor.Methods().Get(index); method.IsStreamingServer() {
			sendsRequests["/"+string(descriptor.FullName())+"/"+string(method.Name())] = method.IsStreamingClient()
		}
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isBidirectional, isStream := sendsRequests[request.URL.Path]; isStream {
			ctx, endStream := m.StartStream(request.Context(), isBidirectional)
			defer endStream()
			m.setProbeInterval(writer)
			request = request.WithContext(ctx)
		}
		service.ServeHTTP(writer, request)
	})
}
