package ledger

import (
	"bytes"
	"crypto/sha256"
	"strings"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ListHeldSwaps returns, in no fixed order, the swaps that the refund guard holds at least minAgeMS after their first
// timeout. It returns none while the ledger's version could not release them.
func (l *Ledger) ListHeldSwaps(minAgeMS int64) *pb.HeldSwapsQuery {
	query := &pb.HeldSwapsQuery{MaxLeadMs: l.retention.maxLeadMS}
	if l.version < machine.VersionHeldRelease {
		return query
	}
	for index := range l.heldSwaps {
		if state := l.swaps.GetSwap(index); state.RefundGuard && l.timeMS >= state.FirstTimeoutMS+minAgeMS {
			query.Swaps = append(query.Swaps, &pb.HeldSwap{
				Hashlock: bytes.Clone(state.Hashlock[:]), SubmissionId: strings.Clone(l.swaps.GetSubmissionID(state)),
				FirstTimeoutMs: state.FirstTimeoutMS, Ledgers: uint64(wire.NewLedgerSet(state.GetLedgers()...)),
			})
		}
	}
	return query
}

// releaseHeldSwaps ignores a swap that has ended since the watcher listed it.
func (l *Ledger) releaseHeldSwaps(command *pb.ReleaseHeldCommand) *pb.LedgerResult {
	if l.version < machine.VersionHeldRelease {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"version=%d releases no held swaps, expected at least %d", l.version, machine.VersionHeldRelease)
	}
	for _, secret := range command.Secrets {
		hashlock := sha256.Sum256(secret)
		if state := l.findHeldSwap(hashlock[:]); state != nil && len(secret) == swap.SecretSize {
			// Every claim follows one that preceded the first timeout (S3).
			l.claimLegs(state, (*wire.Hash)(secret), state.FirstTimeoutMS-1, pb.ReleaseCause_RELEASE_CAUSE_RELAY)
			l.finishBatch()
		}
	}
	for index, hashlock := range command.UnclaimableHashlocks {
		if state := l.findHeldSwap(hashlock); state != nil && state.LegsByState[pb.LegClaimed] == 0 {
			if index < len(command.Locks) {
				l.storeLockEvidence(state, command.Locks[index])
			}
			for target := range l.swaps.ListLegs(state) {
				l.releaseLeg(state, target, noRefusal, pb.ReleaseCause_RELEASE_CAUSE_TIMEOUT)
			}
			l.indexHashlock(state)
			l.finishBatch()
		}
	}
	return accepted
}

// storeLockEvidence lets this ledger alone prove the status and the reason that the asked ledgers prove.
func (l *Ledger) storeLockEvidence(state *swaps.Swap, locks *pb.LockEvidence) {
	state.LockedLegs |= uint8(locks.LockedLegs)
	state.HasAllLockReports = state.HasAllLockReports || locks.HasMissingReport
	if locks.Refusal != noRefusal {
		l.abandonSubmission(&pb.AbandonCommand{
			SubmissionId: l.swaps.GetSubmissionID(state), Reason: locks.Refusal, FirstTimeoutMs: state.FirstTimeoutMS,
		})
	}
}

// findHeldSwap returns nil unless hashlock is that of a guarded swap with an escrow past its first timeout.
func (l *Ledger) findHeldSwap(hashlock []byte) *swaps.Swap {
	if len(hashlock) != swap.SecretSize {
		return nil
	}
	if state := l.swaps.FindSwap((*wire.Hash)(hashlock)); state != nil && state.RefundGuard && state.IsHeld {
		return state
	}
	return nil
}
