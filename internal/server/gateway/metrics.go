package gateway

import (
	"path"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

type metrics struct {
	calls              *prometheus.CounterVec
	callDurations      *prometheus.HistogramVec
	openStreams        prometheus.Gauge
	acceptedWrites     prometheus.Counter
	writes             *prometheus.CounterVec
	awaitedSubmissions prometheus.Gauge
	outcomeDurations   prometheus.Histogram
	derivedOutcomes    prometheus.Counter
	closedDate         prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("cervane_gateway_", registerer))
	buckets := prometheus.ExponentialBuckets(0.001, 2, 19)
	writes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "writes_total", Help: "Writes that were sent towards a ledger, by error code or OK.",
	}, []string{"code"})
	return &metrics{
		calls: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "calls_total", Help: "Finished API calls, by error code, OK or INTERRUPTED.",
		}, []string{"method", "code"}),
		callDurations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "call_duration_seconds", Help: "The duration of unary API calls.", Buckets: buckets,
		}, []string{"method"}),
		openStreams: factory.NewGauge(prometheus.GaugeOpts{
			Name: "open_streams", Help: "Streaming API calls in progress.",
		}),
		writes:         writes,
		acceptedWrites: writes.WithLabelValues(formatCode(nil)),
		awaitedSubmissions: factory.NewGauge(prometheus.GaugeOpts{
			Name: "awaited_submissions", Help: "Submitted cycles whose client waits for an answer.",
		}),
		outcomeDurations: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "outcome_duration_seconds",
			Help: "The time from a cycle's submission to its answer.", Buckets: buckets,
		}),
		closedDate: factory.NewGauge(prometheus.GaugeOpts{
			Name: "closed_date_seconds", Help: "The start, in Unix time, of the latest closed business date, or 0.",
		}),
		derivedOutcomes: factory.NewCounter(prometheus.CounterOpts{
			Name: "derived_outcomes_total", Help: "Outcomes derived from the ledgers because a shard was unreachable.",
		}),
	}
}

func formatCode(err *pb.Error) string {
	if err == nil {
		return "OK"
	}
	return strings.TrimPrefix(err.Code.String(), "ERROR_CODE_")
}

func (m *metrics) countCall(procedure string, err *pb.Error) {
	m.calls.WithLabelValues(path.Base(procedure), formatCode(err)).Inc()
}

// countInterruption counts a call that its client or its connection ended.
func (m *metrics) countInterruption(procedure string) {
	m.calls.WithLabelValues(path.Base(procedure), "INTERRUPTED").Inc()
}

func (m *metrics) observeDuration(procedure string, duration time.Duration) {
	m.callDurations.WithLabelValues(path.Base(procedure)).Observe(duration.Seconds())
}

// countWrites counts results by their error code.
func (m *metrics) countWrites(results ...*pb.WriteResult) {
	acceptedCount := len(results)
	for _, result := range results {
		if result.Error != nil {
			m.writes.WithLabelValues(formatCode(result.Error)).Inc()
			acceptedCount--
		}
	}
	m.acceptedWrites.Add(float64(acceptedCount))
}
