package bench

import (
	"context"
	"log"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/cases"
	"github.com/cervane/cervane/internal/lab/memberload"
	"github.com/cervane/cervane/internal/operator/cluster"
	_ "github.com/cervane/cervane/internal/operator/cluster/clustertest" // Runs nodes from the test binary.
	"github.com/cervane/cervane/test/longtest"
)

// TestMain lets the test binary be a worker of the members case.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != memberload.WorkerCommand {
		m.Run()
	} else if err := memberload.RunWorker(context.Background(), os.Stdin, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func TestEveryBenchmarkHasValidParameters(t *testing.T) {
	for _, benchmark := range List(1) {
		if err := benchmark.Load.Validate(); err != nil {
			t.Errorf("%s: %v", benchmark.Name, err)
		}
	}
}

func TestBenchmarksReportTheirFiguresOnASmallCluster(t *testing.T) {
	longtest.SkipIfShort(t)
	expectedFigures := map[string]string{
		"reads": "obligation: p99", "dense-import": "unrelated pair: longest", "history": "many readers: events",
		"members":    "failover: every stream has caught up after",
		"open-debts": "hold: p99", "value-date": "netted after", "month": "day 2: backup",
	}
	for _, benchmark := range List(1) {
		expectedFigure, isTested := expectedFigures[benchmark.Name]
		if !isTested {
			continue
		}
		t.Run(benchmark.Name, func(t *testing.T) {
			t.Parallel()
			load := &benchmark.Load
			load.ParticipantCount, load.Rate, load.Duration = 40, 200, 5*time.Second
			if benchmark.Name == "members" {
				load.Rate, load.Duration = 20, 8*time.Second
			}
			load.InvoiceCount, load.DayCount = 200, 2
			load.Market.DealerCount, load.Market.BrokerShare = 5, 0.2
			result, err := benchmark.BuildCase().Run(t.Context(), cases.Options{
				Cluster: cluster.Options{
					Directory: t.TempDir(), Overrides: []string{"ledger_count=2", "replica_count=1"},
				},
			})
			if err != nil {
				t.Fatal(err)
			}
			if !slices.ContainsFunc(result.Figures,
				func(figure cases.Figure) bool { return figure.Name == expectedFigure }) {
				t.Errorf("figures=%v, expected one named %q", result.Figures, expectedFigure)
			}
		})
	}
}
