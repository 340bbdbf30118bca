package gateway_test

import (
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestFinishedCycleIsKeptUntilItsDayIsClosed(t *testing.T) {
	f := startFixture(t, append([]string{"replica_count=1"}, shortHistory...)...)
	f.closeDay(t, "2020-01-01", false)
	cycle := f.submitAndExpect(t, f.prepareCycle(t, "open-day", 10, 1, 2), pb.CycleStatus_CYCLE_STATUS_SETTLED)
	time.Sleep(7 * time.Second) // shortHistory has history_retention=5s.
	listed, err := f.operator.ListCycles(newTestContext(t), &pb.ListCyclesRequest{})
	requireNoError(t, err)
	if len(listed.Cycles) != 1 || listed.Cycles[0].CycleId != cycle.CycleId {
		t.Fatalf("cycles=%v after history_retention, expected the one of the open day", listed.Cycles)
	}
	f.closeDay(t, "2020-01-02", false)
	// The last closed day is retained for the audit.
	f.closeDay(t, "2020-01-03", false)
	f.waitForExpiry(t, "open-day")
}
