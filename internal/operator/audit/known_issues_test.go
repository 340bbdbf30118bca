package audit

import (
	"errors"
	"strconv"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// The ledgers refund every leg in time, from which a gateway answers the client. The shard returns after the bound.
func TestKnownIssueAuditPassesAnOutcomeThatAGatewayGaveInTime(t *testing.T) {
	history := newTestHistory()
	history.config.Detached = true
	cycle := history.prepareCycle("c", 1, 2, 3)
	history.moveAllLegs(cycle, locked)
	history.nowMS = getFinalTimeoutMS(cycle.terms)
	history.moveAllLegs(cycle, refunded)
	history.nowMS += releaseBoundMS + 1
	history.addOutcome(cycle, pb.CycleStatus_CYCLE_STATUS_REFUNDED)
	knownissue.ExpectFailure(t, "outcome_bound", history.runAudit(false).GetError())
}

func TestKnownIssueAuditNoticesADuplicateAfterManyWrites(t *testing.T) {
	var matcher writeMatcher
	matcher.applied.capacity = recentWriteCapacity
	for index := range 3 * recentWriteCapacity {
		matcher.observeEvent(write{kind: writeTransfer, id: strconv.Itoa(index)})
	}
	var err error
	if !matcher.observeEvent(write{kind: writeTransfer, id: "0"}) {
		err = errors.New("the repeated transfer was not noticed")
	}
	knownissue.ExpectFailure(t, "not noticed", err)
}
