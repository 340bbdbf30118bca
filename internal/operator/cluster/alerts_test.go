package cluster_test

import (
	"errors"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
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
