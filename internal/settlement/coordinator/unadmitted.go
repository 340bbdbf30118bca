package coordinator

import (
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A client's cycle that is refused at admission starts as an aborted one, which reserves nothing. Its marker on one
// reachable ledger then precedes its outcome, so that the refusal outlasts an outage or a loss of the shard.

const (
	// maxUnadmittedCycles bounds the work that refusals add to an overload (S10).
	maxUnadmittedCycles = 1_000
)

// errOverloaded is never modified.
var errOverloaded = pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
	"the shard has its maximum of cycles that are being refused; submission_id stays unused")

// canStoreUnadmitted reports whether a client's cycle that is refused at admission can become an unadmitted one.
func (m *Machine) canStoreUnadmitted(timing timing) bool {
	return m.entry.Version >= machine.VersionDeferredMarkers ||
		m.entry.Version >= machine.VersionUnadmittedCycles && timing.clockSpreadMS <= m.getMaxClockSpreadMS()
}

// getUnadmittedLimit returns the number of unadmitted cycles below which another may start with reason.
// Each costs less than the admitted cycle that it would be without that reason, unless that is an overload.
func (m *Machine) getUnadmittedLimit(reason pb.RefusalReason) int {
	if m.entry.Version < machine.VersionDeferredMarkers || reason == pb.RefusalReason_REFUSAL_REASON_OVERLOAD {
		return maxUnadmittedCycles
	}
	return max(maxUnadmittedCycles, int(m.policy.MaxInFlight))
}
