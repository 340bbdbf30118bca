package gateway

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cervane/cervane/internal/api/apierror"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

type metrics struct {
	calls         *prometheus.CounterVec
	callDurations *prometheus.HistogramVec
	openStreams   prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		calls: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "calls_total", Help: "Finished API calls, by error code, OK or INTERRUPTED.",
		}, []string{"method", "code"}),
		callDurations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "call_duration_seconds", Help: "The duration of unary API calls.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 19),
		}, []string{"method"}),
		openStreams: factory.NewGauge(prometheus.GaugeOpts{
			Name: "open_streams", Help: "Streaming API calls in progress.",
		}),
	}
}

func (m *metrics) countCall(method string, err *pb.Error) {
	m.calls.WithLabelValues(method, apierror.FormatCode(err)).Inc()
}

// countInterruption counts a call that its client or its connection ended.
func (m *metrics) countInterruption(method string) {
	m.calls.WithLabelValues(method, "INTERRUPTED").Inc()
}

func (m *metrics) observeDuration(method string, duration time.Duration) {
	m.callDurations.WithLabelValues(method).Observe(duration.Seconds())
}
