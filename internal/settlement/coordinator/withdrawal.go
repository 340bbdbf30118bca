package coordinator

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A gateway may report the refusal of a submission before the shard has logged it, and the shard may meanwhile admit
// another submission with that ID. The ledgers' markers keep that cycle from settling. The shard then withdraws it: the
// cycle has no outcome, and the ID is reserved for the content that the markers name.

// verdictReserved is that of a used ID without an outcome. Its digest is a marker's.
const verdictReserved = 0

// mayBeWithdrawn reports whether record, of a client's cycle without an outcome, may yet lose its ID.
func (m *Machine) mayBeWithdrawn(record *Record) bool {
	return m.entry.Version >= machine.VersionCycleWithdrawals && record.phase != phaseRevealed
}

// withdrawCycle ends an aborted cycle, and reserves its ID for the submission with markerDigest.
func (m *Machine) withdrawCycle(record *Record, markerDigest uint64) {
	m.putID(m.history, getIDKey(record.terms.SubmissionID),
		machine.IDRecord{Digest: markerDigest, Verdict: verdictReserved})
	m.records.releaseSubmissionID(record)
	if record.isUnadmitted {
		m.endPhase(record, phaseRetired)
	} else {
		m.endPhase(record, phaseCancelling)
	}
}

// checkReservedID reports a conflict unless submission is the one for which used reserves its ID.
func checkReservedID(submission *wire.Submission, used machine.IDRecord) *pb.Error {
	if submission.ComputeMarkerDigest() == used.Digest {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_ID_CONFLICT, "submission_id=%q was used with other fields", submission.ID)
}

// markerDigests is what the answers to queries have shown of the gateways' markers on a cycle's ledgers.
type markerDigests struct {
	// isRequested is true once the queries that follow the discovery of such a marker have been started.
	isRequested bool
	hasOwn      bool
	// rival is the digest of a marker with other content, or 0.
	rival uint64
}

// getRivalDigest returns 0 if both submissions have markers: no gateway has reported either, and this one keeps the ID.
func (m markerDigests) getRivalDigest() uint64 {
	if m.hasOwn {
		return 0
	}
	return m.rival
}

func (c *cycle) observeMarkerDigest(digest uint64) {
	if digest == 0 {
		return
	}
	if digest == c.record.computeMarkerDigest() {
		c.markers.hasOwn = true
	} else {
		c.markers.rival = digest
	}
}

func (r *Record) computeMarkerDigest() uint64 {
	var submission wire.Submission
	r.decodeSubmission(&submission)
	return submission.ComputeMarkerDigest()
}

// endAbandonedCycle reads the markers of a cycle on its reachable ledgers, and then refuses or withdraws it.
func (d *Driver) endAbandonedCycle(c *cycle) {
	reachable := c.allLegs &^ d.selectUnavailableLegs(c)
	if !c.markers.isRequested {
		// An earlier query may precede the marker.
		if c.selectUnansweredLegs(taskQuery)&reachable != 0 {
			return
		}
		c.requested[taskQuery] &^= c.answered[taskQuery]
		c.answered[taskQuery], c.markers.isRequested = 0, true
		if c.views == nil && c.attempt > 0 {
			c.views = map[uint32]swap.LedgerView{}
		}
	}
	d.requestOnLedgers(c, taskQuery, reachable)
	if reachable&^c.answered[taskQuery] != 0 {
		return
	}
	d.proposeDerivedOutcome(c, pb.CycleStatus_CYCLE_STATUS_REFUSED, swap.ReasonAbandoned)
}

// proposeDerivedOutcome is proposeOutcome after a read of the markers, but withdraws a cycle that has met only a rival's.
func (d *Driver) proposeDerivedOutcome(c *cycle, status pb.CycleStatus, reason pb.RefusalReason) {
	decision := proposal{kind: proposalOutcome, status: status, reason: reason, rivalDigest: c.markers.getRivalDigest()}
	if reason == swap.ReasonAbandoned && c.attempt > 0 {
		// A gateway may have reported the refusal before the current attempt reached a ledger.
		derived := swap.DeriveCycle(c.record.terms.SubmissionID, c.views)
		decision.reportedHashlock, _ = swap.ParseCycleID(derived.GetCycleId())
	}
	d.proposeDecision(c, decision)
}
