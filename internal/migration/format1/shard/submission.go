package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/migration/format1/swap"
	"github.com/cervane/cervane/internal/replication/machine"
)

func (a *applyContext) applySubmission(submission *pb.CycleSubmission, caller machine.Role) {
	if a.validateSubmission(submission, caller) != nil {
		return
	}
	a.key = appendSubmissionKey(a.key[:0], submission.SubmissionId)
	if _, isInFlight := a.sequences[submission.SubmissionId]; isInFlight || a.history.Get(a.key) != nil {
		return
	}
	record := a.beginCycle(submission)
	if reason := a.checkAdmission(record); reason != reasonNone {
		a.reportOutcome(record, pb.CycleStatus_CYCLE_STATUS_REFUSED, reason)
		return
	}
	a.sequences[submission.SubmissionId] = record.Sequence
	a.storeRecord(nil, record)
}

func (m *Machine) validateSubmission(submission *pb.CycleSubmission, caller machine.Role) *pb.Error {
	if m.policy == nil {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "shard=%d has not logged its policy yet", m.shard)
	}
	if err := swap.ValidateSubmission(submission, m.policy.Currencies); err != nil {
		return err
	}
	submissionID := submission.SubmissionId
	if caller != machine.RoleFinder && strings.HasPrefix(submissionID, swap.FinderPrefix) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"submission_id=%q has the prefix %q, which is reserved for the finder", submissionID, swap.FinderPrefix)
	}
	if shard := swap.GetShard(submissionID, m.shardCount); shard != m.shard {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"submission_id=%q belongs to shard %d, not to shard %d", submissionID, shard, m.shard)
	}
	return nil
}

// beginCycle returns the record of the first attempt, which is not yet stored.
func (a *applyContext) beginCycle(submission *pb.CycleSubmission) *pb.CycleRecord {
	a.submittedCount++
	legs := swap.ArrangeLegs(submission.Legs, a.getCommitDelayMS, a.policy.SetOff)
	ledgers := make([]uint32, len(legs))
	for index, leg := range legs {
		ledgers[index] = leg.Ledger
	}
	timing := a.measureTiming(ledgers)
	terms := &pb.SwapTerms{
		SubmissionId:   submission.SubmissionId,
		Amount:         submission.Amount,
		Ledgers:        ledgers,
		FirstTimeoutMs: timing.latestClockMS + a.policy.FirstTimeoutMs,
		StaggerMs:      a.clampStaggerMS(timing.requiredStaggerMS),
		RefundGuard:    a.policy.RefundGuard,
	}
	terms.LeaseUntilMs = terms.FirstTimeoutMs
	if submission.DeadlineMs != 0 {
		terms.LeaseUntilMs = min(terms.LeaseUntilMs, submission.DeadlineMs)
	}
	record := &pb.CycleRecord{
		Sequence:      a.submittedCount,
		Phase:         pb.CyclePhase_CYCLE_PHASE_UNDECIDED,
		Terms:         terms,
		Legs:          legs,
		Reservation:   a.policy.Reservation,
		NoWait:        submission.NoWait,
		SubmittedAtMs: a.timeMS,
	}
	a.drawSecret(record)
	return record
}

// drawSecret sets the secret and the hashlock of record's current attempt.
// The entry's entropy is confidential and each (sequence, attempt) is used
// once, so a revealed secret says nothing about another.
func (a *applyContext) drawSecret(record *pb.CycleRecord) {
	var seed [len(a.entry.Entropy) + 12]byte
	position := seed[copy(seed[:], a.entry.Entropy[:]):]
	binary.BigEndian.PutUint64(position, record.Sequence)
	binary.BigEndian.PutUint32(position[8:], record.Terms.Attempt)
	digests := new([2][swap.SecretSize]byte)
	digests[0] = sha256.Sum256(seed[:])
	digests[1] = sha256.Sum256(digests[0][:])
	record.Secret, record.Terms.Hashlock = digests[0][:], digests[1][:]
}
