package ledger

import (
	"bytes"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// evidenceBasis is the state on which one answer to a pb.HeldSwapsQuery rests, besides the records.
type evidenceBasis struct {
	ledger uint32
	timeMS int64
	// watermarksMS and lossTimesMS are indexed by ledger ID.
	watermarksMS, lossTimesMS [wire.MaxLedgers + 1]int64
	maxLeadMS                 int64
	// completeFromMS is the earliest first timeout of a swap of which nothing has been lost.
	completeFromMS int64
	// lossAcceptedBeforeMS is this ledger's loss time, which lossTimesMS has only after a relay.
	lossAcceptedBeforeMS int64
}

// readSwapEvidence answers a pb.HeldSwapsQuery. It discloses only the secrets of claimed legs (S4).
func (l *Ledger) readSwapEvidence(query *pb.HeldSwapsQuery, result *pb.LedgerQueryResult) (historyStep, *pb.Error) {
	submissions, stored := &pb.SubmissionsQuery{}, &pb.LedgerQueryResult{}
	isFenced := make([]bool, len(query.Swaps))
	for index, held := range query.Swaps {
		if len(held.Hashlock) != swap.SecretSize {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
				"hashlock has %d bytes, expected %d", len(held.Hashlock), swap.SecretSize)
		}
		submissions.SubmissionIds = append(submissions.SubmissionIds, held.SubmissionId)
		// No leg is locked from the first timeout on.
		state := l.swaps.FindSwap((*wire.Hash)(held.Hashlock))
		isFenced[index] = l.timeMS >= held.FirstTimeoutMs &&
			(state == nil || state.LegsByState[pb.LegLocked] == 0 || l.isFenced(state))
	}
	readRecords, view := l.getSubmissions(submissions, stored), l.captureView("")
	// A ledger that has lost its data has lost its maxLeadMS too.
	basis := &evidenceBasis{
		ledger: l.config.ID, timeMS: l.timeMS, maxLeadMS: l.retention.maxLeadMS,
		completeFromMS:       l.lossAcceptedBeforeMS + max(l.retention.maxLeadMS, query.MaxLeadMs),
		lossAcceptedBeforeMS: l.lossAcceptedBeforeMS,
	}
	for ledger := range l.peers {
		basis.watermarksMS[ledger], basis.lossTimesMS[ledger] = l.peers[ledger].watermarkMS, l.peers[ledger].lossMS
	}
	return func(history machine.HistoryReader) error {
		if err := readRecords(history); err != nil {
			return err
		}
		answer, claimTimesMS := &pb.HeldSwapsAnswer{Ledger: basis.ledger}, map[wire.Hash]int64{}
		for index, held := range query.Swaps {
			evidence, record := &pb.SwapEvidence{}, stored.Submissions[index]
			if claimed := findLegRecords(record, held.Hashlock, pb.LegClaimed); len(claimed) > 0 {
				claimTimesMS[wire.Hash(held.Hashlock)] = claimed[0].Status.ReleasedAtMs
			} else if held.FirstTimeoutMs >= stored.CompleteFromMs && !record.Expired && !hasOtherCycle(record, held) {
				evidence.ExcludedLedgers = uint64(basis.selectExcludedLedgers(held, record))
				evidence.IsFenced = isFenced[index]
				evidence.Locks = &pb.LockEvidence{LockedLegs: findSwapRecord(record, held.Hashlock).GetLockedLegs()}
				if evidence.ExcludedLedgers != 0 && basis.hasMissingReport(held, record) {
					evidence.Locks.HasMissingReport, evidence.Locks.Refusal = true, record.Refusal
				}
			}
			answer.Evidence = append(answer.Evidence, evidence)
		}
		view.SetHistory(history)
		secrets, err := view.FindSecrets(claimTimesMS)
		for index, held := range query.Swaps {
			answer.Evidence[index].Secret = secrets[wire.Hash(held.Hashlock)]
		}
		result.HeldSwaps = answer
		return err
	}, nil
}

// selectExcludedLedgers returns the ledgers that cannot be the first to claim held, of which record has no claim.
func (b *evidenceBasis) selectExcludedLedgers(held *pb.HeldSwap, record *pb.SubmissionRecord) wire.LedgerSet {
	cycleLedgers, excluded := wire.LedgerSet(held.Ledgers), wire.NewLedgerSet(b.ledger)
	if cycleLedgers&excluded == 0 || b.timeMS < held.FirstTimeoutMs || held.FirstTimeoutMs < b.completeFromMS {
		return 0
	}
	if record.Refusal != noRefusal || !b.hasEveryLegLocked(record, held.Hashlock) {
		// A claim anywhere needs every leg locked, and keeps each so until it is claimed. No leg is locked from now on.
		return cycleLedgers
	}
	// The legs would have been claimed before the watermark of the first claim's ledger passed it (S5).
	for _, ledger := range cycleLedgers.ListLedgers() {
		if b.watermarksMS[ledger] >= held.FirstTimeoutMs &&
			!mayHaveLostSwap(held.FirstTimeoutMs, b.maxLeadMS, b.lossTimesMS[ledger]) {
			excluded |= wire.NewLedgerSet(ledger)
		}
	}
	return excluded
}

// hasMissingReport requires a swap for which selectExcludedLedgers returns a ledger. A report that may be lost
// is not missing, because swap.DeriveCycle counts a lost leg as locked.
func (b *evidenceBasis) hasMissingReport(held *pb.HeldSwap, record *pb.SubmissionRecord) bool {
	if mayHaveLostSwap(held.FirstTimeoutMs, b.completeFromMS-b.lossAcceptedBeforeMS, b.lossAcceptedBeforeMS) {
		return false
	}
	cycle := swap.DeriveCycle(held.SubmissionId, map[uint32]swap.LedgerView{b.ledger: {TimeMS: b.timeMS, Record: record}})
	if cycle == nil || cycle.Status == pb.CycleStatus_CYCLE_STATUS_REFUSED {
		return true
	}
	if !b.hasEveryLegLocked(record, held.Hashlock) {
		// A swap that has ended may have dropped a report ahead of a watermark.
		return false
	}
	attempt, isMissing := findSwapRecord(record, held.Hashlock), false
	for legIndex, ledger := range attempt.Terms.Ledgers {
		if mayHaveLostSwap(held.FirstTimeoutMs, b.maxLeadMS, b.lossTimesMS[ledger]) {
			return false
		}
		isMissing = isMissing || b.watermarksMS[ledger] >= held.FirstTimeoutMs && attempt.LockedLegs&(1<<legIndex) == 0
	}
	return isMissing
}

// hasOtherCycle reports whether record has an attempt of another cycle with the ID of held, as after a shard's loss of
// data. Its marker says nothing about held, and its record may hide a claim of held.
func hasOtherCycle(record *pb.SubmissionRecord, held *pb.HeldSwap) bool {
	return slices.ContainsFunc(record.Swaps,
		func(attempt *pb.SwapRecord) bool { return attempt.Terms.FirstTimeoutMs != held.FirstTimeoutMs })
}

func (b *evidenceBasis) hasEveryLegLocked(record *pb.SubmissionRecord, hashlock []byte) bool {
	lockedCount, legCount := len(findLegRecords(record, hashlock, pb.LegLocked)), 0
	for _, ledger := range findSwapRecord(record, hashlock).GetTerms().GetLedgers() {
		if ledger == b.ledger {
			legCount++
		}
	}
	return lockedCount > 0 && lockedCount == legCount
}

// findSwapRecord returns the attempt of record that has hashlock, or nil.
func findSwapRecord(record *pb.SubmissionRecord, hashlock []byte) *pb.SwapRecord {
	for _, attempt := range record.Swaps {
		if bytes.Equal(attempt.Terms.Hashlock, hashlock) {
			return attempt
		}
	}
	return nil
}

func findLegRecords(record *pb.SubmissionRecord, hashlock []byte, state pb.LegState) (found []*pb.LegRecord) {
	for _, candidate := range findSwapRecord(record, hashlock).GetLegs() {
		if candidate.Status.State == state {
			found = append(found, candidate)
		}
	}
	return found
}
