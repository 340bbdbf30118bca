package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/operator/dayfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestLossReportHasTheTimeoutOfASetOffLeg(t *testing.T) {
	directory := t.TempDir()
	legsFile, err := dayfile.Format{DecimalPlaces: []int{0, 0}}.CreateLegFile(directory)
	if err != nil {
		t.Fatal(err)
	}
	cycle := &pb.Cycle{Amount: 5, FirstTimeoutMs: 1000, StaggerMs: 100, FinishedAtMs: 900, Legs: []*pb.Leg{
		{Ledger: 1}, {Ledger: 1, SetOff: true}, {Ledger: 2},
	}}
	visitLegs(cycle, []byte{1}, true, func(event *pb.LegEvent) { writeClaimedLeg(legsFile, event) })
	if err := legsFile.Close(); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(filepath.Join(directory, dayfile.LegsFile))
	if count := strings.Count(string(content), "CLAIMED,1200,1200,900"); err != nil || count != 2 {
		t.Errorf("content=%q and error=%v, expected timeout_ms=1200 for two legs", content, err)
	}
}
