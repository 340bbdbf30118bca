package coordinator

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A client's cycle that is refused at admission starts as an aborted one, so that its markers precede its outcome.
// A gateway without the shard then finds that reason on the ledgers, and the shard finds a gateway's.

const (
	// maxUnadmittedCycles bounds the work that refusals add to an overload (S10).
	maxUnadmittedCycles = 1_000
	// unreachableWaitMS lets a shard that was itself cut off hear of a gateway's refusal, from a ledger or a gateway.
	unreachableWaitMS = 2_000
)

// errOverloaded is never modified.
var errOverloaded = pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
	"the shard has its maximum of cycles that are being refused; submission_id stays unused")

// canWriteMarkers reports whether a client's cycle that is refused at admission can become an unadmitted one.
func (m *Machine) canWriteMarkers(timing timing) bool {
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

// adoptRefusal applies the refusal that a gateway has reported for submission to an unadmitted cycle with its ID,
// which may reach no marker.
func (m *Machine) adoptRefusal(submission *wire.Submission, refusal *pb.DerivedRefusal) {
	record := m.records.findBySubmissionID(submission.ID)
	if record == nil || !record.isUnadmitted || refusal.Unmarked && m.entry.Version >= machine.VersionDeferredMarkers {
		return
	}
	record = m.records.findBySequence(record.sequence) // Only this result may be modified.
	if digest := submission.ComputeMarkerDigest(); m.mayBeWithdrawn(record) && digest != record.computeMarkerDigest() {
		m.withdrawCycle(record, digest)
		return
	}
	record.reason = swap.MergeRefusals(record.reason, refusal.Reason)
	m.publishChange(record)
}

// endUnreachableRefusal handles an unadmitted cycle of which no ledger can be asked. It holds nothing there.
// After a loss of the shard's data it waits, because an earlier cycle with its ID may have settled.
func (d *Driver) endUnreachableRefusal(c *cycle) (isHandled bool) {
	if !c.record.isUnadmitted || c.answered[taskCancel] != 0 || d.selectUnavailableLegs(c) != c.allLegs {
		return false
	}
	if d.mayHaveLostUsedIDs() {
		d.flagIfOverdue(c, c.allLegs)
	} else if c.unreachableDeadline.hasPassed(d.nowMS, unreachableWaitMS) && d.markOtherLedgers(c) {
		d.proposeOutcome(c, pb.CycleStatus_CYCLE_STATUS_REFUSED, c.record.reason)
	}
	return true
}
