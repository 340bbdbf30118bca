package cluster_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestAlertsUseExportedMetricsAndHaveRunbooks(t *testing.T) {
	t.Parallel()
	rules, rulesErr := os.ReadFile("../../../deploy/alerts.yml")
	runbook, runbookErr := os.ReadFile("../../../deploy/runbook.md")
	if err := errors.Join(rulesErr, runbookErr); err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(rules), -1) {
		name := match[1]
		if !strings.Contains(string(runbook), "\n## "+name+"\n") ||
			!strings.Contains(string(rules), "runbook.md#"+strings.ToLower(name)+"\n") {
			t.Errorf("alert %s has no runbook section, or does not link to it", name)
		}
	}

	separate, _ := startDeployment(t, "1", "", "", "replica_count=1", "ledger_count=1")
	machine := config.Node{MetricsAddress: separate.GetHost("1:7401")}
	if _, targets := getMonitoringPage(t, machine, "/targets"); !strings.Contains(targets, separate.Config.Nodes[0].MetricsAddress) {
		t.Errorf("/targets = %s, expected the metrics_address of %s", targets, separate.Config.Nodes[0].ID)
	}
	started := clustertest.Start(t, "replica_count=1")
	// An outcome creates the series that counts outcomes.
	if _, err := started.NewOperatorClient().SubmitCycle(t.Context(),
		&pb.CycleSubmission{SubmissionId: "unfunded", Amount: 1, Legs: buildRing(0)}); err != nil {
		t.Fatal(err)
	}
	clustertest.WaitUntil(t, func() error {
		var exported strings.Builder
		for _, node := range append(started.Config.Clone().Nodes, machine) {
			_, page := getMonitoringPage(t, node, "/metrics")
			exported.WriteString(page)
		}
		for _, name := range regexp.MustCompile(`cervane_\w+`).FindAllString(string(rules), -1) {
			if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(exported.String()) {
				return errors.New("no node exports " + name)
			}
		}
		return nil
	})
}

// startPrometheus returns the address of a server that scrapes the targets of started.
func startPrometheus(t *testing.T, executable string, started *clustertest.Cluster) (address string) {
	directory := t.TempDir()
	targets, err := (&machines.State{ClusterState: &pb.ClusterState{}, Cluster: started.Config}).EncodeScrapeTargets()
	requireNoError(t, err)
	configuration := fmt.Sprintf(`{scrape_configs: [{job_name: cervane, scrape_interval: 1s, static_configs: %s}]}`, targets)
	logFile, err := os.Create(filepath.Join(directory, "log"))
	requireNoError(t, err)
	defer logFile.Close()
	requireNoError(t, os.WriteFile(filepath.Join(directory, "prometheus.yml"), []byte(configuration), 0o600))
	server := exec.CommandContext(t.Context(), executable,
		"--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:0")
	server.Dir, server.Stderr = directory, logFile
	requireNoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	clustertest.WaitUntil(t, func() error {
		output, _ := os.ReadFile(logFile.Name())
		match := regexp.MustCompile(`"Listening on" address=(\S+)`).FindSubmatch(output)
		if match == nil {
			return fmt.Errorf("the log has no address: %s", output)
		}
		address = string(match[1])
		return nil
	})
	return address
}

// checkQuery requires that expression has a series, and that each has the labels that legend names.
func checkQuery(address, expression, legend string) error {
	query := url.Values{"query": {strings.ReplaceAll(expression, "$__rate_interval", "1m")}}
	response, err := http.PostForm("http://"+address+"/api/v1/query", query)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct {
			Result []struct{ Metric map[string]string }
		}
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil || len(answer.Data.Result) == 0 {
		return fmt.Errorf("expr=%q has no series: status=%d %s", expression, response.StatusCode, answer.Error)
	}
	for _, series := range answer.Data.Result {
		if label, isLabel := strings.CutPrefix(legend, "{{"); isLabel && series.Metric[strings.TrimSuffix(label, "}}")] == "" {
			return fmt.Errorf("expr=%q has a series with labels=%v, expected %s", expression, series.Metric, legend)
		}
	}
	return nil
}

func TestEveryQueryOfTheDashboardHasData(t *testing.T) {
	t.Parallel()
	executable := os.Getenv("CERVANE_PROMETHEUS")
	if executable == "" {
		t.Skip("CERVANE_PROMETHEUS does not name a Prometheus server's executable")
	}
	var dashboard struct {
		Panels []struct {
			Type, Title string
			Targets     []struct{ Expr, LegendFormat string }
		}
	}
	content, err := os.ReadFile("../../../deploy/dashboard.json")
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(content, &dashboard))
	started := clustertest.Start(t, "replica_count=1", "ledger_count=3")
	// An outcome creates the series that counts outcomes.
	requireNoError(t, dropResult(started.NewOperatorClient().SubmitCycle(t.Context(),
		&pb.CycleSubmission{SubmissionId: "unfunded", Amount: 1, Legs: buildRing(0)})))
	address := startPrometheus(t, executable, started)
	for _, panel := range dashboard.Panels {
		if len(panel.Targets) == 0 && panel.Type != "row" {
			t.Errorf("panel=%q has no query", panel.Title)
		}
		for _, target := range panel.Targets {
			clustertest.WaitUntil(t, func() error { return checkQuery(address, target.Expr, target.LegendFormat) })
		}
	}
}
