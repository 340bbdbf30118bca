package ledger

import (
	"fmt"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// addSubmissionRecord puts record in memory, and returns its first attempt.
// It leaves the queues, timers and counts of open legs to the caller.
func (l *Ledger) addSubmissionRecord(record *pb.SubmissionRecord) (*swapState, error) {
	if err := swap.ValidateID("submission_id", record.SubmissionId); err != nil {
		return nil, err
	}
	added := l.swaps.addSubmission(record.SubmissionId, compact.HashString(record.SubmissionId))
	added.owner.refusal = record.Refusal
	for _, swapRecord := range record.Swaps {
		terms, err := wire.ParseTerms(swapRecord.Terms)
		if err != nil {
			return nil, err
		}
		state := l.swaps.addSwap(added, &terms)
		state.isCancelled = swapRecord.Cancelled
		state.lockedLegs, state.hasAllLockReports = uint8(swapRecord.LockedLegs), swapRecord.HasAllLockReports
		for _, legRecord := range swapRecord.Legs {
			if err := l.addLegRecord(state, legRecord); err != nil {
				return nil, fmt.Errorf("leg_index=%d: %w", legRecord.Status.GetLegIndex(), err)
			}
		}
	}
	return added, nil
}

func (l *Ledger) addLegRecord(state *swapState, record *pb.LegRecord) error {
	source, status := record.Leg, record.Status
	var allocations []namedAllocation
	encoded := wire.AppendAllocationMessages(nil, source.GetAllocations())
	if err := parseLeg(&allocations, source.GetPayer(), source.GetPayee(), encoded, state.amount); err != nil {
		return err
	}
	if status.GetLegIndex() >= uint32(state.hopCount) || status.GetState() < pb.LegQueued ||
		status.State > pb.LegRefused {
		return fmt.Errorf("status={%v} does not suit a cycle of %d legs", status, state.hopCount)
	}
	added := l.swaps.addLeg(state, uint8(status.LegIndex))
	state.moveLeg(added, status.State)
	added.reason, added.awaitsPayer = uint8(status.Reason), status.AwaitsPayer
	added.markSuspendedParties(status.PayerSuspended, status.PayeeSuspended)
	added.lockedAtMS, added.releasedAtMS = status.LockedAtMs, status.ReleasedAtMs
	added.awaitedLedgers = wire.NewLedgerSet(status.AwaitedLedgers...)
	added.isSetOff, added.isPairLeg, added.locksOnGrant = source.SetOff, record.IsPairLeg, record.LockOnGrant
	added.waitUntilMS, added.queueSequence = record.WaitUntilMs, record.QueueSequence
	l.setParties(added, source.Payer, source.Payee, &unresolvedParties)
	isResolved := added.payer != compact.None && !added.isGranted()
	if len(allocations) > 0 {
		isResolved = l.resolveAllocations(added, allocations)
	}
	// Before machine.VersionMarkerBarsQueue, this marker has let any leg with accounts wait.
	mayBeUnresolved := status.State == pb.LegQueued && added.payer != compact.None &&
		l.swaps.getSubmission(state).refusal == pb.RefusalReason_REFUSAL_REASON_CONTENTION
	if swap.IsOpen(status.State) && !isResolved && !mayBeUnresolved {
		return fmt.Errorf("state=%s, but payer=%q has no such open obligation", status.State, source.Payer)
	}
	added.pair = l.getDebts(added.payer).pairs.findIndex(added.payer, added.payee)
	return nil
}
