package node

import (
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/cervane/cervane/internal/base/version"
)

const monitoringHeaderTimeout = 5 * time.Second

// serveMonitoring serves metrics, health and readiness until the very end of the shutdown.
func (e *Environment) serveMonitoring(listener net.Listener) {
	e.registerProcessMetrics()
	e.registerDiskMetrics()
	e.registerSiteMetrics()
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(e.Metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if err := e.getReadiness(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ready")
	})
	if e.options.EnablePprof {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	server := &http.Server{Handler: mux, ReadHeaderTimeout: monitoringHeaderTimeout}
	e.OnShutdown(server.Close)
	go func() { e.cancel(fmt.Errorf("serve metrics on %s: %w", listener.Addr(), server.Serve(listener))) }()
}

func (e *Environment) registerProcessMetrics() {
	e.Metrics.MustRegister(
		stageCollector{e},
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name:        "cervane_node_ready",
			Help:        "1 if the node can do its job, as /readyz reports.",
			ConstLabels: prometheus.Labels{"version": version.Get()},
		}, func() float64 {
			if e.getReadiness() != nil {
				return 0
			}
			return 1
		}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "cervane_certificate_expiry_timestamp_seconds",
			Help: "When the node's certificate or its authority expires, whichever is first.",
		}, func() float64 { return float64(e.Credentials.GetExpiry().Unix()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "cervane_authority_expiry_timestamp_seconds",
			Help: "When the authority that signed the node's certificate expires.",
		}, func() float64 { return float64(e.Credentials.GetAuthorityExpiry().Unix()) }),
	)
}
