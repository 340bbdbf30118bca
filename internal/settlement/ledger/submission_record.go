package ledger

import (
	"fmt"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// addSubmissionRecord puts record in memory, and returns its first attempt.
// It leaves the queues, timers and counts of open legs to the caller.
func (l *Ledger) addSubmissionRecord(record *pb.SubmissionRecord) (*swaps.Swap, error) {
	if err := swap.ValidateID("submission_id", record.SubmissionId); err != nil {
		return nil, err
	}
	added := l.swaps.AddSubmission(record.SubmissionId, compact.HashString(record.SubmissionId))
	added.Owner.Refusal = record.Refusal
	for _, swapRecord := range record.Swaps {
		terms, err := wire.ParseTerms(swapRecord.Terms)
		if err != nil {
			return nil, err
		}
		state := l.swaps.AddSwap(added, &terms)
		state.IsCancelled = swapRecord.Cancelled
		state.LockedLegs, state.HasAllLockReports = uint8(swapRecord.LockedLegs), swapRecord.HasAllLockReports
		for _, legRecord := range swapRecord.Legs {
			if err := l.addLegRecord(state, legRecord); err != nil {
				return nil, fmt.Errorf("leg_index=%d: %w", legRecord.Status.GetLegIndex(), err)
			}
		}
	}
	return added, nil
}

func (l *Ledger) addLegRecord(state *swaps.Swap, record *pb.LegRecord) error {
	source, status := record.Leg, record.Status
	encoded, allocations, err := parseStoredLeg(source, state.Amount)
	if err != nil {
		return err
	}
	if status.GetLegIndex() >= uint32(state.HopCount) || status.GetState() < pb.LegQueued ||
		status.State > pb.LegRefused {
		return fmt.Errorf("status={%v} does not suit a cycle of %d legs", status, state.HopCount)
	}
	added := l.swaps.AddLeg(state, uint8(status.LegIndex))
	state.MoveLeg(added, status.State)
	added.Reason, added.AwaitsPayer = uint8(status.Reason), status.AwaitsPayer
	added.MarkSuspendedParties(status.PayerSuspended, status.PayeeSuspended)
	added.LockedAtMS, added.ReleasedAtMS = status.LockedAtMs, status.ReleasedAtMs
	added.AwaitedLedgers = wire.NewLedgerSet(status.AwaitedLedgers...)
	added.IsSetOff, added.IsPairLeg, added.LocksOnGrant = source.SetOff, record.IsPairLeg, record.LockOnGrant
	added.WaitUntilMS, added.QueueSequence = record.WaitUntilMs, record.QueueSequence
	l.setParties(added, source.Payer, source.Payee, &unresolvedParties)
	if encoded.IsCashLeg() {
		l.storeCashLeg(added, encoded)
		return nil
	}
	isResolved := added.Payer != compact.None && !added.IsGranted()
	if len(allocations) > 0 {
		isResolved = l.resolveAllocations(added, allocations)
	}
	// Before machine.VersionMarkerBarsQueue, this marker has let any leg with accounts wait.
	mayBeUnresolved := status.State == pb.LegQueued && added.Payer != compact.None &&
		l.swaps.GetSubmission(state).Refusal == pb.RefusalReason_REFUSAL_REASON_CONTENTION
	if swap.IsOpen(status.State) && !isResolved && !mayBeUnresolved {
		return fmt.Errorf("state=%s, but payer=%q has no such open obligation", status.State, source.Payer)
	}
	added.Pair = l.getDebts(added.Payer).FindPair(added.Payer, added.Payee)
	return nil
}
