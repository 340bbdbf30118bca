package coordinator

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A withdrawn cycle has no outcome. Its ID is reserved, so that the shard starts no other cycle with it. The reserved
// digest is wire.LostCycleDigest, or in the logs of release 0.4.0 that of a refusal that a gateway has reported.

const verdictReserved = 0

// mayBeWithdrawn reports whether record, of a client's cycle without an outcome, may yet lose its ID.
func (m *Machine) mayBeWithdrawn(record *Record) bool {
	return m.entry.Version >= machine.VersionCycleWithdrawals && record.Phase != PhaseRevealed
}

// withdrawCycle ends an aborted cycle, and reserves its ID for the submission with markerDigest.
func (m *Machine) withdrawCycle(record *Record, markerDigest uint64) {
	m.putID(m.history, getIDKey(record.Terms.SubmissionID),
		machine.IDRecord{Digest: markerDigest, Verdict: verdictReserved})
	m.records.releaseSubmissionID(record)
	if record.IsUnadmitted {
		m.endPhase(record, PhaseRetired)
	} else {
		m.endPhase(record, PhaseCancelling)
	}
}

// checkReservedID reports a conflict unless submission is the one for which used reserves its ID.
func checkReservedID(submission *wire.Submission, used machine.IDRecord) *pb.Error {
	if submission.ComputeMarkerDigest() == used.Digest {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_ID_CONFLICT, "submission_id=%q was used with other fields", submission.ID)
}

func (r *Record) computeMarkerDigest() uint64 {
	var submission wire.Submission
	r.DecodeSubmission(&submission)
	return submission.ComputeMarkerDigest()
}
