package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A backed ledger that has lost data may have ordered payouts that it no longer knows, and a new binding may repeat a lost one.
// So at both it takes a new incarnation ID, and moves no money until its vault has fenced the earlier ones, and their payouts
// are repeated. See journal/decisions/vault.md.

// bindingBits are equal in the IDs that a new binding takes before any has started. They tell the incarnation of another restore
// of the same copy from that of another cluster.
const bindingBits uint64 = 1<<64 - 1<<32

// replaceIncarnation derives the ID from the current entry, which no lost history has had. A counter would be lost with the data.
func (l *Ledger) replaceIncarnation(entryTimeMS int64) {
	digest := sha256.Sum256(fmt.Append(nil, l.config.ID, l.cursor, entryTimeMS))
	l.backing = proto.CloneOf(l.backing)
	l.backing.IncarnationId, l.backing.IsIncarnationStarted = binary.BigEndian.Uint64(digest[:])|1, false
	l.backing.ResumesAtStart = false
	if firstID := l.backing.FirstIncarnationId; firstID != 0 {
		l.backing.IncarnationId = firstID&bindingBits | l.backing.IncarnationId&^bindingBits
	}
}

// checkVaultUnused refuses events which show that another cluster has started its incarnation first. Two clusters share
// only the vault, so its order of events decides which of their bindings holds.
func (l *Ledger) checkVaultUnused(events []*pb.ChainEvent) *pb.LedgerResult {
	index := slices.IndexFunc(events, func(event *pb.ChainEvent) bool { return event.IncarnationId != 0 })
	firstID := l.backing.FirstIncarnationId
	if firstID == 0 || index < 0 || events[index].IncarnationId&bindingBits == firstID&bindingBits {
		return nil
	}
	return newRejection(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
		"vault=%q backs another cluster's ledger, with incarnation_id=%d; repeat the binding as a takeover only if that ledger is lost for good",
		l.backing.Vault.Id, events[index].IncarnationId)
}

// updateVaultSuspension follows the vault's events, which alone fund the ledger, in the same command. It modifies l.backing.
func (l *Ledger) updateVaultSuspension() {
	knowsPayouts := l.checkPayoutsKnown() == nil
	if !knowsPayouts && !l.paymentsSuspended {
		l.backing.ResumesAtStart = !l.paused && !l.awaitsCompletion
		l.suspendPayments()
		l.emitPaused()
	}
	if l.backing.ResumesAtStart && knowsPayouts {
		l.paymentsSuspended = false
		l.setPaused(false, 0)
	}
	if knowsPayouts || len(l.backing.Overpayments) > 0 {
		l.backing.ResumesAtStart = false
	}
}

// keepVaultSuspension leaves the end of the suspension, if any, to an operator.
func (l *Ledger) keepVaultSuspension() {
	if l.backing.GetResumesAtStart() {
		l.backing = proto.CloneOf(l.backing)
		l.backing.ResumesAtStart = false
	}
}

// checkPayoutsKnown returns an error while the vault has made, or may yet make, a payout that the ledger has not ordered.
func (l *Ledger) checkPayoutsKnown() *pb.Error {
	const code = pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED
	switch {
	case l.backing == nil:
	case !l.backing.IsIncarnationStarted:
		return pb.NewError(code, "ledger=%d awaits the final block in which two attestors start its incarnation_id=%d in the vault",
			l.config.ID, l.backing.IncarnationId)
	case len(l.backing.Overpayments) > 0:
		first := l.backing.Overpayments[0]
		return pb.NewError(code, "ledger=%d awaits the repetition of lost withdrawals that its vault has paid, such as amount=%d to address=%s",
			l.config.ID, first.PaidTotal-first.OrderedTotal, first.Address)
	}
	return nil
}

// isOperatorRecoveringPayouts reports whether the current actor may move funds between members despite the suspension. A
// lost payout may have been funded by lost payments, and the ledger cannot resume before it is repeated.
func (l *Ledger) isOperatorRecoveringPayouts() bool {
	return l.backing.GetIsIncarnationStarted() && len(l.backing.Overpayments) > 0 && l.actor.IsOperator()
}

// isStatedAsPaid reports whether an operator has sent command as the repetition of a withdrawal that was paid out.
func (l *Ledger) isStatedAsPaid(command *pb.TransferCommand) bool {
	return command.IsAlreadyPaid && l.version >= machine.VersionStatedPayouts && l.actor.IsOperator() && command.Payee == swap.Issuer
}

// isRepeatedPayout reports whether command is a withdrawal that was already paid out. An address and an amount do not
// tell a lost request from a new one, so from machine.VersionStatedPayouts on only an operator's statement does.
func (l *Ledger) isRepeatedPayout(command *pb.TransferCommand) bool {
	isCovered := command.Payee == swap.Issuer && command.Amount <= l.getOverpaidAmount(strings.ToLower(command.Beneficiary))
	if l.version < machine.VersionStatedPayouts {
		return isCovered
	}
	return l.isStatedAsPaid(command) && (isCovered || l.backing == nil)
}

// rejectUnpaidWithdrawal is retryable while the ledger may yet learn of a payment, so that the member's ID stays unused.
func (l *Ledger) rejectUnpaidWithdrawal(command *pb.TransferCommand) *pb.LedgerResult {
	code := pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	if l.paymentsSuspended {
		code = pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED
	}
	return newRejection(code, "is_already_paid is set for amount=%d, but the vault of ledger=%d has paid beneficiary=%q only %d for lost withdrawals",
		command.Amount, l.config.ID, command.Beneficiary, l.getOverpaidAmount(strings.ToLower(command.Beneficiary)))
}

// observeIncarnation takes the vault's start of an incarnation. A vault starts no ID twice, so a ledger whose own
// incarnation another cluster has fenced needs a new one. That cluster may have moved money, so an operator must resume it.
func (l *Ledger) observeIncarnation(id uint64) {
	isFenced := l.backing.IsIncarnationStarted && id != l.backing.IncarnationId
	l.backing.IsIncarnationStarted, l.backing.FirstIncarnationId = id == l.backing.IncarnationId, 0
	if isFenced && l.version >= machine.VersionFencedIncarnations {
		l.replaceIncarnation(l.timeMS)
		l.suspendPayments()
		l.emitPaused()
	}
}
