package daemon

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// reportLifetime is several of a controller's passes. Until it ends, the reports of other controllers are ignored.
	reportLifetime = 10 * time.Second
	// reportWriteInterval bounds the age of the file of a report that has not changed.
	reportWriteInterval = 10 * time.Second
)

type receivedReport struct {
	*pb.MachineReport
	receivedAt, writtenAt time.Time
}

// getRecentReport returns nil if no controller with a majority of the voters reaches this machine.
func (d *daemon) getRecentReport() *pb.MachineReport {
	if report := d.report.Load(); report != nil && time.Since(report.receivedAt) < reportLifetime {
		return report.MachineReport
	}
	return nil
}

// saveReport also writes the file from which a gateway takes the report.
func (d *daemon) saveReport(report *pb.MachineReport) error {
	previous := d.getRecentReport()
	if report == nil || previous != nil && previous.ControllerHost != report.ControllerHost {
		return nil
	}
	received := &receivedReport{MachineReport: report, receivedAt: time.Now(), writtenAt: time.Now()}
	if previous != nil {
		retimed, writtenAt := proto.CloneOf(previous), d.report.Load().writtenAt
		if retimed.TimeMs = report.TimeMs; proto.Equal(retimed, report) && time.Since(writtenAt) < reportWriteInterval {
			received.writtenAt = writtenAt
			d.report.Store(received)
			return nil
		}
	}
	d.report.Store(received)
	content, err := protojson.Marshal(report)
	if err != nil {
		return err
	}
	return atomicfile.Write(d.getPath(config.MachineReportFileName), content)
}

func (d *daemon) newMonitoringHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(d.collectMetrics))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /targets", func(writer http.ResponseWriter, _ *http.Request) {
		state := d.GetState()
		if !d.isMember(state) {
			http.Error(writer, "the machine has not joined", http.StatusServiceUnavailable)
			return
		}
		content, err := state.EncodeScrapeTargets()
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_, _ = writer.Write(content)
	})
	return mux
}

var (
	versionMetric    = newMetric("state_version", "The version of the cluster state on this machine.")
	controlledMetric = newMetric("controlled", "1 if a controller with a majority of the voters reaches this machine.")
	repairTimeMetric = newMetric("last_repair_timestamp_seconds", "When a controller last replaced the nodes of a dead machine, or 0.")
	nodeCountMetric  = newMetric("nodes", "The number of nodes that the cluster file assigns to a machine.", "machine")
	spareMetric      = newMetric("spare", "1 if a machine can replace a dead one in its site.", "machine", "machine_site")
	silenceMetric    = newMetric("silent_seconds", "For how long no machine has reached a machine or its nodes.", "machine")
	blockedMetric    = newMetric("blocked", "1 if a machine's repair is due and cannot proceed, if its drain cannot, or if it cannot store its files.", "machine")
)

func newMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("cervane_machine_"+name, help, labels, nil)
}

func (d *daemon) collectMetrics(metrics chan<- prometheus.Metric) {
	addValue := func(description *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	addCondition := func(description *prometheus.Desc, isTrue bool, labels ...string) {
		addValue(description, map[bool]float64{true: 1}[isTrue], labels...)
	}
	report := d.getRecentReport()
	addCondition(controlledMetric, report != nil)
	if state := d.GetState(); state != nil {
		var repairedAtMS int64
		for _, change := range state.Changes {
			if change.Action.GetKind() == pb.ActionKind_ACTION_KIND_REPAIR {
				repairedAtMS = change.Action.TimeMs
			}
		}
		addValue(versionMetric, float64(state.GetVersion()))
		addValue(repairTimeMetric, float64(repairedAtMS)/1000)
	}
	for _, machine := range report.GetMachines() {
		addValue(nodeCountMetric, float64(machine.NodeCount), machine.Host)
		addValue(silenceMetric, float64(machine.SilentMs)/1000, machine.Host)
		addCondition(spareMetric, machine.Condition == pb.MachineCondition_MACHINE_CONDITION_SPARE, machine.Host, machine.Site)
		addCondition(blockedMetric, machine.BlockedReason != "" || machine.Failure != "", machine.Host)
	}
}
