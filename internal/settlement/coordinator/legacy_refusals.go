package coordinator

import (
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Before machine.VersionShardOnlyRefusals, a shard made the ledgers and the gateways agree on each refusal's reason
// and cycle ID. These rules replay the entries of those versions.

const (
	// maxDeferredMarkerBytes bounds the records that stay for their markers, to about 100,000.
	maxDeferredMarkerBytes = 128 << 20
	// recordOverheadBytes is what a record counts in addition to its submission.
	recordOverheadBytes = 1 << 10
)

// HasDeferredMarkers reports whether an unadmitted cycle has its outcome, and stays until the Driver retires it.
func (r *Record) HasDeferredMarkers() bool { return r.IsUnadmitted && r.Phase == PhaseCancelling }

// canDeferMarkers reports whether another record may stay for its markers.
func (m *Machine) canDeferMarkers() bool {
	return m.entry.Version >= machine.VersionDeferredMarkers && m.entry.Version < machine.VersionShardOnlyRefusals &&
		m.load.deferredMarkerBytes < maxDeferredMarkerBytes
}

// adoptRefusal applies the refusal that a gateway has reported for submission to an unadmitted cycle with its ID.
func (m *Machine) adoptRefusal(submission *wire.Submission, refusal *pb.DerivedRefusal) {
	if m.entry.Version >= machine.VersionShardOnlyRefusals {
		return
	}
	record := m.records.findBySubmissionID(submission.ID)
	if record == nil || !record.IsUnadmitted || refusal.Unmarked && m.entry.Version >= machine.VersionDeferredMarkers {
		return
	}
	record = m.records.findBySequence(record.Sequence) // Only this result may be modified.
	if digest := submission.ComputeMarkerDigest(); m.mayBeWithdrawn(record) && digest != record.computeMarkerDigest() {
		m.withdrawCycle(record, digest)
		return
	}
	record.Reason = swap.MergeRefusals(record.Reason, refusal.Reason)
	m.publishChange(record)
}

// selectReportedAttempt makes hashlock, if it is a superseded one, the cycle ID of outcome, and the current one superseded.
func selectReportedAttempt(outcome *wire.Outcome, hashlock []byte) {
	superseded := outcome.SupersededHashlocks
	for start := 0; start < len(superseded); start += swap.SecretSize {
		if end := start + swap.SecretSize; slices.Equal(superseded[start:end], hashlock) {
			outcome.SupersededHashlocks = slices.Concat(superseded[:start], superseded[end:], outcome.Hashlock[:])
			outcome.Hashlock, outcome.BlockingLeg = wire.Hash(hashlock), wire.NoLeg
			return
		}
	}
}

// copyEarlierTerms applies pb.OutcomeDecision.earlier_outcome, and returns false if that is malformed.
// It keeps the times of outcome, which order the shard's lists.
func copyEarlierTerms(outcome *wire.Outcome, encoded []byte) bool {
	var earlier wire.Outcome
	if reader := wire.NewOutcomeReader(encoded); !reader.ReadOutcome(&earlier) {
		return false
	}
	earlier.SubmittedAtMS, earlier.FinishedAtMS, earlier.NoWait = outcome.SubmittedAtMS, outcome.FinishedAtMS, outcome.NoWait
	*outcome = earlier
	return true
}
