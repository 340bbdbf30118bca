package daemon

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// reportTakeoverAge is the age from which another controller's report replaces the present one. It exceeds a pass
	// that waits for a silent machine, so that two controllers do not alternate.
	reportTakeoverAge = 8 * time.Second
	// reportLifetime also covers the other controller's next pass.
	reportLifetime = 20 * time.Second
	// The file of a report is checked at each reportPollInterval, and rewritten at reportWriteInterval even if it has not changed.
	reportPollInterval, reportWriteInterval = 500 * time.Millisecond, 10 * time.Second
)

type receivedReport struct {
	*pb.MachineReport
	receivedAt time.Time
}

// getRecentReport returns nil if no controller with a majority of the voters reaches this machine.
func (d *daemon) getRecentReport() *pb.MachineReport {
	if report := d.report.Load(); report != nil && time.Since(report.receivedAt) < reportLifetime {
		return report.MachineReport
	}
	return nil
}

func (d *daemon) observeReport(report *pb.MachineReport) {
	previous := d.report.Load()
	if report != nil && (previous == nil || previous.ControllerHost == report.ControllerHost || time.Since(previous.receivedAt) > reportTakeoverAge) {
		d.report.Store(&receivedReport{MachineReport: report, receivedAt: time.Now()})
	}
}

// writeReportsPeriodically keeps the file from which a gateway takes the report. No call waits for it.
func (d *daemon) writeReportsPeriodically() {
	written := &pb.MachineReport{}
	for wait.SleepUnlessDone(d.ctx, reportPollInterval) {
		report := d.getRecentReport()
		retimed := proto.CloneOf(written)
		retimed.TimeMs = report.GetTimeMs()
		if report == nil || proto.Equal(retimed, report) && (time.Duration(report.TimeMs-written.TimeMs)*time.Millisecond).Abs() < reportWriteInterval {
			continue
		}
		content, err := protojson.Marshal(report)
		if err == nil {
			err = atomicfile.Write(d.getPath(config.MachineReportFileName), content)
		}
		if written = report; err != nil {
			d.Logger.Warn("cannot write the controller's report", "error", err)
		}
	}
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
