package coordinator

import (
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// arenaBytes is the size of a block of submissions. A block is garbage once its last cycle has retired.
	arenaBytes = 16 << 10
	// arenaMarginBytes is the free space below which a block is replaced. A larger submission may get its own.
	arenaMarginBytes = 512
)

// inspectBatch rejects a malformed batch before any of it is applied, and sets idHashes and a gateway's idKeys.
func (m *Machine) inspectBatch(batch []byte, caller machine.Role) *pb.Error {
	m.idKeys, m.idHashes = m.idKeys[:0], m.idHashes[:0]
	reader, submissionCount := wire.NewSubmissionReader(batch), 0
	for ; reader.ReadSubmission(&m.submission); submissionCount++ {
		if submissionCount == MaxSubmissions {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE,
				"submission_batch has more than %d submissions", MaxSubmissions)
		}
		m.idHashes = append(m.idHashes, hashSubmissionID(m.submission.ID))
		if caller != machine.RoleFinder {
			m.idKeys = append(m.idKeys, getIDKey(m.submission.ID))
		}
	}
	if err := reader.GetError(); err != nil {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "decode submission_batch: %v", err)
	}
	return nil
}

// applyBatch follows inspectBatch.
func (m *Machine) applyBatch(batch []byte, caller machine.Role) (results []*pb.SubmissionResult) {
	reader := wire.NewSubmissionReader(batch)
	for index := 0; reader.ReadSubmission(&m.submission); index++ {
		if index == 0 {
			m.prefetchSubmissions(0, 0)
		}
		if index%prefetchCount == 0 {
			m.prefetchSubmissions(index, prefetchCount)
		}
		var idKey *machine.IDKey
		if caller != machine.RoleFinder {
			idKey = &m.idKeys[index]
		} else if index == 0 && m.policy != nil && !m.registerFinderBatch(m.submission.ID) {
			return nil
		}
		if result := m.applySubmission(&m.submission, idKey, nil); result != nil {
			result.Index = uint32(index)
			results = append(results, result)
		}
	}
	return results
}

// prefetchSubmissions loads the memory of the group that starts distance submissions after the one at index.
func (m *Machine) prefetchSubmissions(index, distance int) {
	first, end := index+distance, min(index+distance+prefetchCount, len(m.idHashes))
	if first >= end {
		return
	}
	m.records.prefetchNew(m.idHashes[first:end], m.submittedCount+uint64(distance))
	if len(m.idKeys) > 0 {
		m.history.PrefetchIDs(m.idKeys[first:end])
	}
}

// applyRefusal logs a refusal that a gateway has reported without the shard, so that
// it outlives the ledgers' markers. A cycle in flight finds those markers itself.
func (m *Machine) applyRefusal(refusal *pb.DerivedRefusal, caller machine.Role, response *pb.CoordinatorResponse) {
	message := refusal.Submission
	if caller != machine.RoleGateway || message == nil || len(message.Legs) > swap.MaxHops ||
		refusal.Reason == reasonNone {
		return
	}
	m.submission.SetMessage(message, nil)
	m.adoptRefusal(&m.submission, refusal)
	switch result := m.applySubmission(&m.submission, new(getIDKey(message.SubmissionId)), refusal); {
	case result.GetWrongShard():
		response.WrongShardRefusalIds = append(response.WrongShardRefusalIds, message.SubmissionId)
	case result.GetProvisional() || result.GetError() == errOverloaded || result.GetError() == errAdmissionHeld:
		response.DeferredRefusalIds = append(response.DeferredRefusalIds, message.SubmissionId)
	}
}

// applySubmission returns nil if it starts a new cycle. idKey is nil for a finder's
// submission. A new submission is refused with the reason of refusal, unless that is nil.
func (m *Machine) applySubmission(
	submission *wire.Submission, idKey *machine.IDKey, refusal *pb.DerivedRefusal,
) *pb.SubmissionResult {
	if err := m.validateSubmission(submission, idKey == nil); err != nil {
		return &pb.SubmissionResult{Error: err}
	}
	if record := m.records.findBySubmissionID(submission.ID); record != nil {
		return m.answerRepetitionInFlight(submission, record)
	}
	if idKey == nil {
		return m.startCycle(submission, nil)
	}
	m.flushIDs()
	shards := swap.Shards{Count: max(int(m.policy.ShardCount), 1), AddedCount: int(m.policy.AddedShardCount)}
	switch used, isUsed := m.history.GetID(*idKey); {
	case isUsed && used.Verdict != verdictReserved:
		return m.answerFinishedRepetition(submission, used)
	case isUsed:
		if conflict := checkReservedID(submission, used); conflict != nil {
			// Only the ledgers can tell whether submission repeats a cycle that the shard has lost.
			return &pb.SubmissionResult{Error: conflict, Provisional: wire.IsLostCycleDigest(used.Digest) && refusal == nil}
		}
		refusal = &pb.DerivedRefusal{Reason: swap.ReasonAbandoned}
	case shards.GetLast(submission.ID) != m.shard:
		return &pb.SubmissionResult{WrongShard: true}
	}
	return m.startCycle(submission, refusal)
}

// startCycle is applySubmission for an ID without an outcome or a cycle in flight.
func (m *Machine) startCycle(submission *wire.Submission, refusal *pb.DerivedRefusal) *pb.SubmissionResult {
	var record Record
	timing, reason := m.beginCycle(submission, &record), refusal.GetReason()
	if reason == reasonNone {
		reason = m.checkAdmission(&record, timing)
	}
	isReported := refusal != nil && (!refusal.Unmarked || m.entry.Version < machine.VersionDeferredMarkers)
	switch {
	case isReported || swap.IsFinderID(submission.ID):
	case m.isAdmissionHeld():
		m.submittedCount--
		return &pb.SubmissionResult{Error: errAdmissionHeld}
	case reason == reasonNone || !m.canStoreUnadmitted(timing):
	case m.load.unadmittedCount < m.getUnadmittedLimit(reason):
		record.Phase, record.Reason, record.IsUnadmitted = PhaseAborted, reason, true
		record.HasDistantClocks = timing.clockSpreadMS > m.getMaxClockSpreadMS()
	case m.entry.Version >= machine.VersionDeferredMarkers:
		m.submittedCount--
		return &pb.SubmissionResult{Error: errOverloaded}
	}
	if reason == reasonNone || record.IsUnadmitted {
		m.storeRecord(&record)
		return nil
	}
	// A reserved ID has had its one record (S7).
	defersMarkers := isReported && m.canDeferMarkers() && !m.hasUsedID(submission.ID)
	m.reportOutcome(&record, pb.CycleStatus_CYCLE_STATUS_REFUSED, reason, nil)
	if defersMarkers {
		record.Phase, record.Reason, record.IsUnadmitted = PhaseCancelling, reason, true
		m.storeRecord(&record)
	}
	if !m.entry.NeedsResponses {
		return nil
	}
	return &pb.SubmissionResult{Cycle: m.renderer.BuildCycle(&m.outcome)}
}

func (m *Machine) storeRecord(record *Record) {
	stored := m.records.addRecord(record)
	m.countRecord(stored, 1)
	m.publishChange(stored)
}

// validateSubmission checks what the shard itself depends on. The gateway has
// checked the names and allocations, and each ledger checks them again.
func (m *Machine) validateSubmission(submission *wire.Submission, isFromFinder bool) *pb.Error {
	const codeInvalid = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	switch {
	case m.policy == nil:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "shard=%d has not logged its policy yet", m.shard)
	case swap.IsFinderID(submission.ID) != isFromFinder:
		return pb.NewError(codeInvalid, "submission_id=%q: the prefix %q is for the finder's IDs, and for no other",
			submission.ID, swap.FinderPrefix)
	}
	var ledgers [swap.MaxHops]uint8
	for index := range submission.HopCount {
		ledgers[index] = submission.Legs[index].Ledger
	}
	err := swap.ValidateCycle(submission.ID, submission.Amount, ledgers[:submission.HopCount], m.policy.Currencies)
	if err.GetCode() == pb.ErrorCode_ERROR_CODE_CURRENCY_MISMATCH && submission.IsTrade() && m.entry.Version >= machine.VersionCashLegs {
		return swap.ValidateAmount("amount", submission.Amount)
	}
	return err
}

// beginCycle rotates the legs of submission, and fills record with the first attempt.
func (m *Machine) beginCycle(submission *wire.Submission, record *Record) timing {
	terms, legs := &record.Terms, submission.GetLegs()
	terms.HopCount = submission.HopCount
	for index := range legs {
		terms.Ledgers[index] = legs[index].Ledger
	}
	firstIndex, setOffLegs := swap.PlanRotation(terms.GetLedgers(), m.conditions.commitDelaysMS[:])
	unrotated := submission.Legs
	copy(legs[copy(legs, unrotated[firstIndex:len(legs)]):], unrotated[:firstIndex])
	for index := range legs {
		terms.Ledgers[index] = legs[index].Ledger
	}
	if m.policy.SetOff {
		record.SetOffLegs = wire.LegSet(setOffLegs)
	}

	timing := m.measureTiming(terms.GetLedgers())
	terms.Amount, terms.RefundGuard = submission.Amount, m.policy.RefundGuard
	terms.BusinessDate = m.getBusinessDate(terms.GetLedgers())
	terms.FirstTimeoutMS = timing.latestClockMS + m.policy.FirstTimeoutMs
	terms.StaggerMS, terms.LeaseUntilMS = m.clampStaggerMS(timing.requiredStaggerMS), terms.FirstTimeoutMS
	if submission.DeadlineMS != 0 {
		terms.LeaseUntilMS, submission.DeadlineMS = min(terms.LeaseUntilMS, submission.DeadlineMS), 0
	}
	m.submittedCount++
	record.Sequence, record.Phase, record.SubmittedAtMS = m.submittedCount, PhaseUndecided, m.timeMS
	record.blockingLeg, record.ContendedLeg = wire.NoLeg, wire.NoLeg
	record.IsOrdered = m.policy.Reservation != pb.ReservationStrategy_RESERVATION_STRATEGY_OPTIMISTIC
	if cap(m.arena) < arenaMarginBytes {
		m.arena = slices.Grow([]byte(nil), arenaBytes)
	}
	used := record.setSubmission(submission, m.arena)
	m.arena = used[len(used):]
	m.drawSecret(record)
	return timing
}
