package coordinator

import (
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A client's cycle that is refused at admission starts as an aborted one, so that its markers precede its outcome.
// A gateway without the shard then finds that reason on the ledgers, and the shard finds a gateway's.

const (
	// unadmittedVersion is the first version with such cycles.
	unadmittedVersion = 4
	// maxUnadmittedCycles bounds the work that refusals add to an overload (S10). Further ones write no marker.
	maxUnadmittedCycles = 1_000
	// unreachableWaitMS lets a shard that was itself cut off hear of a gateway's refusal, from a ledger or a gateway.
	unreachableWaitMS = 2_000
)

// canWriteMarkers reports whether a client's cycle that checkAdmission has refused becomes an unadmitted one.
// The timeouts of a cycle whose clocks are far apart would make its ledgers retain their history for longer.
func (m *Machine) canWriteMarkers(timing timing) bool {
	return m.entry.Version >= unadmittedVersion && m.load.unadmittedCount < maxUnadmittedCycles &&
		timing.clockSpreadMS <= m.getMaxClockSpreadMS()
}

// adoptRefusal gives the reason that a gateway has reported to an unadmitted cycle, which may reach no marker.
func (m *Machine) adoptRefusal(submissionID string, reason pb.RefusalReason) {
	if record := m.records.findBySubmissionID(submissionID); record != nil && record.isUnadmitted {
		record = m.records.findBySequence(record.sequence) // Only this result may be modified.
		record.reason = swap.MergeRefusals(record.reason, reason)
		m.publishChange(record)
	}
}

// endUnreachableRefusal handles an unadmitted cycle of which no ledger can be asked. It holds nothing there.
func (d *Driver) endUnreachableRefusal(c *cycle) (isHandled bool) {
	if !c.record.isUnadmitted || c.answered[taskCancel] != 0 || d.selectUnavailableLegs(c) != c.allLegs {
		return false
	}
	if c.unreachableDeadline.hasPassed(d.nowMS, unreachableWaitMS) {
		d.proposeOutcome(c, pb.CycleStatus_CYCLE_STATUS_REFUSED, c.record.reason)
	}
	return true
}
