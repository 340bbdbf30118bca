package node

import (
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// coordinatorCollector reads a shard's status when it is scraped, so metrics add no work to cycles.
type coordinatorCollector struct {
	role *coordinatorRole
}

// Describe sends nothing, which registers the collector as unchecked.
func (coordinatorCollector) Describe(chan<- *prometheus.Desc) {}

func (c coordinatorCollector) Collect(metrics chan<- prometheus.Metric) {
	var status *pb.CoordinatorStatus
	c.role.member.WithState(func() { status = c.role.state.GetStatus() })
	send := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		labels["shard"] = strconv.Itoa(int(status.Shard))
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("cervane_coordinator_"+name, help, nil, labels),
			kind, value)
	}
	send(prometheus.CounterValue, "submitted_cycles_total", "Distinct valid submissions since genesis.",
		float64(status.SubmittedCount), prometheus.Labels{})
	send(prometheus.CounterValue, "superseded_attempts_total", "Attempts that were cancelled and followed by another.",
		float64(status.SupersededAttemptCount), prometheus.Labels{})
	send(prometheus.GaugeValue, "stagger_seconds", "The greatest stagger that a new cycle can get.",
		float64(status.StaggerMs)/1000, prometheus.Labels{})
	for state, count := range map[string]uint64{
		"pending":    status.InFlightCount - status.InDoubtCount,
		"in_doubt":   status.InDoubtCount,
		"cancelling": status.CancellingCount,
	} {
		send(prometheus.GaugeValue, "open_cycles", "Cycles that the shard still drives, by state.",
			float64(count), prometheus.Labels{"state": state})
	}
	for _, outcome := range status.Outcomes {
		labels := prometheus.Labels{
			"outcome": strings.ToLower(strings.TrimPrefix(outcome.Status.String(), "CYCLE_STATUS_")), "reason": "",
		}
		if outcome.Reason != pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED {
			labels["reason"] = strings.ToLower(strings.TrimPrefix(outcome.Reason.String(), "REFUSAL_REASON_"))
		}
		send(prometheus.CounterValue, "finished_cycles_total", "Outcomes since genesis.",
			float64(outcome.Count), labels)
	}
	for index, condition := range status.Admission.GetLedgers() {
		var value float64
		if condition.Unavailable {
			value = 1
		}
		send(prometheus.GaugeValue, "ledger_unavailable", "1 while new cycles that use the ledger are refused.",
			value, prometheus.Labels{"ledger": strconv.Itoa(index + 1)})
	}
}
