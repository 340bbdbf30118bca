package audit

import (
	"strconv"
	"strings"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestAuditNoticesADuplicateAfterManyWrites(t *testing.T) {
	history := newTestHistory()
	for index := range 2*recentWriteCapacity + 1 {
		history.addTransfer(1, strconv.Itoa(index), issuer, "alice", 1)
	}
	history.addTransfer(1, "0", issuer, "alice", 1)
	if err := history.runAudit(false).GetError(); err == nil || !strings.Contains(err.Error(), "acknowledged_write") {
		t.Errorf("error=%v, expected a failure of acknowledged_write", err)
	}
}

func TestAuditNoticesAChangedOutcomeAfterManyCycles(t *testing.T) {
	history := newTestHistory()
	history.addRecord(func(a *Auditor) {
		for index, count := 0, 0; count <= 2*recentVerdictCapacity; index++ {
			// Each shard of the auditor would have its own window.
			if id := strconv.Itoa(index); hashText(id)%cycleShardCount == hashText("0")%cycleShardCount {
				a.ObserveOutcome(&pb.Cycle{SubmissionId: id, Status: pb.CycleStatus_CYCLE_STATUS_REFUSED}, testStartMS)
				count++
			}
		}
		a.ObserveOutcome(&pb.Cycle{SubmissionId: "0", Status: pb.CycleStatus_CYCLE_STATUS_REFUNDED}, testStartMS)
	})
	if err := history.runAudit(false).GetError(); err == nil || !strings.Contains(err.Error(), "outcome_stable") {
		t.Errorf("error=%v, expected a failure of outcome_stable", err)
	}
}
