package audit

import (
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
