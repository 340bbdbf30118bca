package replica

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/replication/storage/extracts"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const metricPrefix = "cervane_replica_"

// statusGauges are read from the member's status at each scrape.
var statusGauges = []struct {
	name, help string
	getValue   func(status *pb.MemberStatus) float64
}{
	{"is_leader", "1 if the member is its group's leader.", func(s *pb.MemberStatus) float64 {
		return convertBool(s.GetRole() == pb.MemberRole_MEMBER_ROLE_LEADER)
	}},
	{"has_leader", "1 if the member knows a leader.", func(s *pb.MemberStatus) float64 {
		return convertBool(s.GetLeaderId() != 0)
	}},
	{"is_fenced", "1 until the member has caught up after a start.", func(s *pb.MemberStatus) float64 {
		return convertBool(s.GetFenced())
	}},
	{"accepted_losses", "Losses of data that the operator has accepted in the applied log.", func(s *pb.MemberStatus) float64 {
		return float64(len(s.GetAcceptedLosses()))
	}},
	{"term", "Raft term.", func(s *pb.MemberStatus) float64 { return float64(s.GetTerm()) }},
	{"commit_index", "Index of the last committed entry.", func(s *pb.MemberStatus) float64 {
		return float64(s.GetCommitIndex())
	}},
	{"applied_index", "Index of the last applied entry.", func(s *pb.MemberStatus) float64 {
		return float64(s.GetAppliedIndex())
	}},
	{"version", "State-machine version of the last applied entry.", func(s *pb.MemberStatus) float64 {
		return float64(s.GetVersion())
	}},
	{"supported_version", "Newest state-machine version of this build.", func(*pb.MemberStatus) float64 {
		return machine.NewestVersion
	}},
	{"digest_mismatches", "Failed comparisons with a peer's state since the start.", func(s *pb.MemberStatus) float64 {
		return float64(s.GetDigestMismatchCount())
	}},
	{"pending_bytes", "Size of the admitted, unanswered commands.", func(s *pb.MemberStatus) float64 {
		return float64(s.GetPendingBytes())
	}},
	{"archive_detached", "1 on a leader that applies entries without its log archive.", func(s *pb.MemberStatus) float64 {
		return convertBool(s.GetArchive().GetDetachmentReason() != "")
	}},
	{"archive_lag_seconds", "On a leader, the time from the last archived entry to the last applied one.",
		func(s *pb.MemberStatus) float64 { return float64(s.GetArchive().GetLagMs()) / 1000 }},
	{"delay_seconds", "What the member's CPU, links and disk would have added to a commit in the last second.",
		func(s *pb.MemberStatus) float64 { return float64(s.GetDelayNs()) / 1e9 }},
	{"clock_error_seconds", "The member's wall clock less the median of the members' wall clocks.",
		func(s *pb.MemberStatus) float64 {
			return float64(s.GetClockErrorMs()) / 1000
		}},
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

type metrics struct {
	registerer prometheus.Registerer
	collectors []prometheus.Collector

	admitted, overloaded, throttled, notLeader prometheus.Counter
	snapshots                                  *prometheus.CounterVec
	writeSeconds                               prometheus.Histogram
	applySeconds, undecodableReads             prometheus.Counter
	relayedCalls, followerReads                prometheus.Counter
}

func newMetrics(node *Node) *metrics {
	commands := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "commands_total", Help: "Submitted payloads, by the result of admission.",
	}, []string{"result"})
	m := &metrics{
		registerer: node.config.Registerer,
		admitted:   commands.WithLabelValues("admitted"),
		overloaded: commands.WithLabelValues("overloaded"),
		throttled:  commands.WithLabelValues("throttled"),
		notLeader:  commands.WithLabelValues("not_leader"),
		snapshots: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "snapshots_total",
			Help: "Snapshots taken, sent to a peer, sent to the log archive and installed from the leader.",
		}, []string{"event"}),
		writeSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name:    metricPrefix + "log_write_seconds",
			Help:    "Duration of one write and synchronization of the Raft log.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 4, 8),
		}),
		applySeconds: prometheus.NewCounter(prometheus.CounterOpts{
			Name: metricPrefix + "apply_seconds_total",
			Help: "Time spent applying entries. The group is saturated at a rate of 1.",
		}),
		undecodableReads: prometheus.NewCounter(prometheus.CounterOpts{
			Name: metricPrefix + "undecodable_reads_total",
			Help: "Calls that failed on stored data with a valid checksum.",
		}),
		followerReads: prometheus.NewCounter(prometheus.CounterOpts{
			Name: metricPrefix + "follower_reads_total", Help: "Queries of history that the replica has run as a follower.",
		}),
		relayedCalls: prometheus.NewCounter(prometheus.CounterOpts{
			Name: metricPrefix + "relayed_calls_total",
			Help: "Calls passed on to the leader for a node that does not reach it, without the probes of routes.",
		}),
	}
	if m.registerer == nil {
		return m
	}
	m.collectors = []prometheus.Collector{
		commands, m.snapshots, m.writeSeconds, m.applySeconds, m.undecodableReads, m.relayedCalls, m.followerReads,
	}
	m.collectors = append(m.collectors, listExtractCollectors(node.store.Extracts)...)
	m.collectors = append(m.collectors, prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{
			Name: metricPrefix + "has_quarantine", Help: "1 while damaged or diverged files are kept.",
		},
		func() float64 { return convertBool(storage.HasQuarantine(node.config.getStorageOptions())) }))
	m.collectors = append(m.collectors, prometheus.NewCounterFunc(
		prometheus.CounterOpts{
			Name: metricPrefix + "archive_detachments_total", Help: "Times that the replica has stopped waiting for its log archive.",
		},
		func() float64 { return float64(node.getArchiveDetachmentCount()) }))
	for _, gauge := range statusGauges {
		m.collectors = append(m.collectors, prometheus.NewGaugeFunc(
			prometheus.GaugeOpts{Name: metricPrefix + gauge.name, Help: gauge.help},
			func() float64 { return gauge.getValue(node.GetStatus()) }))
	}
	m.registerer.MustRegister(m.collectors...)
	return m
}

func listExtractCollectors(cache *extracts.Cache) []prometheus.Collector {
	return []prometheus.Collector{
		prometheus.NewGaugeFunc(
			prometheus.GaugeOpts{Name: metricPrefix + "extract_bytes", Help: "Size of the cache of history by account."},
			func() float64 { return float64(cache.GetStatistics().StoredBytes) }),
		prometheus.NewCounterFunc(
			prometheus.CounterOpts{
				Name: metricPrefix + "extract_misses_total", Help: "Blocks of history read because that cache lacked them.",
			},
			func() float64 { return float64(cache.GetStatistics().MissCount) }),
	}
}

func (m *metrics) unregisterCollectors() {
	for _, collector := range m.collectors {
		m.registerer.Unregister(collector)
	}
}

func (m *metrics) countCommand(refusal error) {
	switch {
	case refusal == nil:
		m.admitted.Inc()
	case errors.Is(refusal, core.ErrThrottled):
		m.throttled.Inc()
	case errors.Is(refusal, ErrOverloaded):
		m.overloaded.Inc()
	default:
		m.notLeader.Inc()
	}
}

func (m *metrics) countSnapshot(event string) { m.snapshots.WithLabelValues(event).Inc() }
