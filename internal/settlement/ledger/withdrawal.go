package ledger

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/pending"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A withdrawal with a beneficiary moves its funds to the issuer at once, like any other. The issuer keeps them apart until
// an operator confirms the payout, or voids it and so returns them. See journal/decisions/pending-withdrawals.md.

const (
	// These bound a ledger's memory (S10), and one member's share of it.
	maxPendingWithdrawals          = 200_000
	maxPendingWithdrawalsPerMember = 1000

	// keyWithdrawal, participant, ID: a pb.Withdrawal that is confirmed or voided.
	keyWithdrawal = 'W'
)

// withdrawalTable holds the pending withdrawals.
type withdrawalTable struct {
	pending.Table[pb.Withdrawal]
	total int64
	// counts is keyed by participant, and has no zero.
	counts map[string]int
}

func joinWithdrawalID(participant, id string) string { return participant + "\x00" + id }

func (t *withdrawalTable) addWithdrawal(withdrawal *pb.Withdrawal) {
	if t.counts == nil {
		t.counts = map[string]int{}
	}
	t.AddItem(joinWithdrawalID(withdrawal.Participant, withdrawal.Id), withdrawal.RequestedAtMs, withdrawal)
	t.total += withdrawal.Amount
	t.counts[withdrawal.Participant]++
}

func (t *withdrawalTable) removeWithdrawal(withdrawal *pb.Withdrawal) {
	t.RemoveItem(joinWithdrawalID(withdrawal.Participant, withdrawal.Id))
	t.total -= withdrawal.Amount
	if t.counts[withdrawal.Participant]--; t.counts[withdrawal.Participant] == 0 {
		delete(t.counts, withdrawal.Participant)
	}
}

// getFreeSupply returns what deposits may take. The rest of the issuer's balance covers the pending withdrawals.
func (l *Ledger) getFreeSupply() int64 {
	return l.accounts.GetAccount(l.accounts.FindNumber(swap.Issuer)).GetFreeFunds() - l.withdrawals.total
}

// checkFundingRules returns the rejection of a deposit, a withdrawal or a decision that the ledger's vault or its table of
// withdrawals does not allow.
func (l *Ledger) checkFundingRules(command *pb.LedgerCommand) *pb.LedgerResult {
	switch transfer, decision := command.GetTransfer(), command.GetDecideWithdrawal(); {
	case transfer != nil:
		return cmp.Or(l.checkBackedTransfer(transfer), l.checkWithdrawalFits(transfer))
	case decision == nil:
	case decision.State != pb.WithdrawalConfirmed && decision.State != pb.WithdrawalVoided:
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "state=%s, expected %s or %s",
			decision.State, pb.WithdrawalConfirmed, pb.WithdrawalVoided)
	case l.backing != nil:
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"ledger=%d has a vault, which may pay a withdrawal at any time, so no operator decides it", l.config.ID)
	}
	return nil
}

func (l *Ledger) isPendingWithdrawal(command *pb.TransferCommand) bool {
	return command.Beneficiary != "" && command.Payee == swap.Issuer && l.version >= machine.VersionPendingWithdrawals
}

func (l *Ledger) checkWithdrawalFits(command *pb.TransferCommand) *pb.LedgerResult {
	switch count := l.withdrawals.counts[command.Payer]; {
	case !l.isPendingWithdrawal(command):
	case l.withdrawals.FindItem(joinWithdrawalID(command.Payer, command.RequestId)) != nil:
		// The withdrawal has outlasted id_retention.
		return rejectConflict(l.config.ID, command.Payer, command.RequestId)
	case count >= maxPendingWithdrawalsPerMember || l.withdrawals.GetCount() >= maxPendingWithdrawals:
		code := pb.ErrorCode_ERROR_CODE_LIMIT_REACHED
		if l.version < machine.VersionGuardTable {
			code = pb.ErrorCode_ERROR_CODE_OVERLOADED
		}
		return newRejection(code, "participant=%q has %d of at most %d pending withdrawals on ledger=%d, which has %d of at most %d",
			command.Payer, count, maxPendingWithdrawalsPerMember, l.config.ID, l.withdrawals.GetCount(), maxPendingWithdrawals)
	}
	return nil
}

// applyTransfer is transferFunds, after which a withdrawal with a beneficiary is pending.
func (l *Ledger) applyTransfer(command *pb.TransferCommand) *pb.LedgerResult {
	result := l.transferFunds(command)
	if result.Error == nil && l.isPendingWithdrawal(command) {
		result.Withdrawal = &pb.Withdrawal{
			Ledger: l.config.ID, Participant: command.Payer, Id: command.RequestId, Amount: command.Amount,
			Beneficiary: command.Beneficiary, Reference: command.Reference, State: pb.WithdrawalPending, RequestedAtMs: l.timeMS,
		}
		if l.backing != nil {
			l.orderWithdrawalPayout(result.Withdrawal, l.isStatedAsPaid(command))
		}
		l.withdrawals.addWithdrawal(result.Withdrawal)
		l.emitWithdrawal(result.Withdrawal)
		if l.isStatedAsPaid(command) {
			result.Withdrawal = l.endWithdrawal(result.Withdrawal, pb.WithdrawalConfirmed, l.describeActor().Subject, "")
		} else if l.isPaidOut(result.Withdrawal) {
			result.Withdrawal = l.endWithdrawal(result.Withdrawal, pb.WithdrawalConfirmed, "", "")
		}
	}
	return result
}

func (l *Ledger) decideWithdrawal(command *pb.DecideWithdrawalRequest) *pb.LedgerResult {
	withdrawal := l.findWithdrawal(command.Participant, command.Id)
	switch withdrawal.GetState() {
	case pb.WithdrawalPending:
	case command.State:
		return &pb.LedgerResult{Withdrawal: withdrawal, Duplicate: true}
	case pb.WithdrawalState_WITHDRAWAL_STATE_UNSPECIFIED:
		return &pb.LedgerResult{Error: newUnknownWithdrawalError(l.config.ID, command.Participant, command.Id)}
	default:
		return newRejection(pb.ErrorCode_ERROR_CODE_ALREADY_DECIDED, "operator=%q has set state=%s for id=%q of participant=%q",
			withdrawal.Operator, withdrawal.State, command.Id, command.Participant)
	}
	decided := l.endWithdrawal(withdrawal, command.State, l.describeActor().Subject, command.Note)
	return &pb.LedgerResult{Withdrawal: decided, Account: l.describeAccount(l.accounts.FindNumber(decided.Participant))}
}

// endWithdrawal confirms or voids a pending withdrawal, and returns its new state.
func (l *Ledger) endWithdrawal(withdrawal *pb.Withdrawal, state pb.WithdrawalState, operator, note string) *pb.Withdrawal {
	l.withdrawals.removeWithdrawal(withdrawal)
	decided, member := proto.CloneOf(withdrawal), l.accounts.FindNumber(withdrawal.Participant)
	decided.State, decided.DecidedAtMs, decided.Note = state, l.timeMS, note
	decided.Operator = operator
	if state == pb.WithdrawalVoided {
		l.moveFunds(transfer{
			requestID: decided.Id, payer: l.accounts.FindNumber(swap.Issuer), payee: member, amount: decided.Amount, isReturn: true,
		})
	}
	l.storeMessage(l.buildKey(keyWithdrawal, decided.Participant, decided.Id), decided)
	l.emitWithdrawal(decided)
	return decided
}

// findWithdrawal returns nil unless the withdrawal is pending or retained.
func (l *Ledger) findWithdrawal(participant, id string) *pb.Withdrawal {
	if withdrawal := l.withdrawals.FindItem(joinWithdrawalID(participant, id)); withdrawal != nil {
		return withdrawal
	}
	return loadMessage[pb.Withdrawal](l, l.buildKey(keyWithdrawal, participant, id))
}

func newUnknownWithdrawalError(ledger uint32, participant, id string) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND,
		"participant=%q has no pending or retained withdrawal with id=%q on ledger=%d", participant, id, ledger)
}

func (l *Ledger) emitWithdrawal(withdrawal *pb.Withdrawal) {
	member := l.accounts.FindNumber(withdrawal.Participant)
	l.emitEvent(member, member, &pb.LedgerEvent{Kind: &pb.LedgerEvent_Withdrawal{Withdrawal: withdrawal}})
}
