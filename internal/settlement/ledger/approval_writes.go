package ledger

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// getApprovalID returns a hash of the ID of command, which the decision uses up.
func (l *Ledger) getApprovalID(command *pb.LedgerCommand) string {
	owner, requestID := getRequestID(command)
	switch post, trade := command.GetPost(), command.GetPostTrade(); {
	case post != nil:
		return l.getPostApprovalID(post.Debtor, post.Id, post.Attempt)
	case command.GetTransfer() != nil && l.version >= machine.VersionStatedPayouts && l.approvals.FindItem(formatApprovalID(owner, requestID)) == nil:
		// A second operator may have reviewed the withdrawal without is_already_paid.
		if paidID := formatApprovalID(owner, requestID+"\x00\x00\x00paid"); l.hasPaidFlag(command) || l.approvals.FindItem(paidID) != nil {
			return paidID
		}
	case trade != nil:
		owner, requestID = trade.Party, trade.Counterparty+"\x00\x00"+trade.Id
		// A rejection uses up only these terms, so others must not get the ID that a second operator has reviewed.
		// A post that was stored under an earlier version keeps its ID.
		isStored := l.approvals.FindItem(formatApprovalID(owner, requestID)) != nil
		if built, err := swap.BuildTrade(trade); err == nil && l.version >= machine.VersionGuardTable && !isStored {
			requestID = fmt.Sprint(requestID, "\x00", computeTradeDigest(built))
		}
	}
	return formatApprovalID(owner, requestID)
}

// hasPaidFlag reports whether command is a withdrawal with is_already_paid.
func (l *Ledger) hasPaidFlag(command *pb.LedgerCommand) bool {
	return command.GetTransfer().GetIsAlreadyPaid() && l.version >= machine.VersionStatedPayouts
}

// getPostApprovalID returns the ID of a pending approval of the post, whatever its attempt, or else that of a new one.
func (l *Ledger) getPostApprovalID(debtor, id string, attempt uint32) string {
	attempts := l.pendingAttempts[[2]string{debtor, id}]
	if len(attempts) > 0 && !slices.Contains(attempts, attempt) && l.version >= machine.VersionPendingIDs {
		attempt = slices.Max(attempts)
	}
	return formatApprovalID(debtor, id+"\x00"+strconv.Itoa(int(attempt)))
}

func formatApprovalID(owner, requestID string) string {
	key := machine.NewIDKey(idRequest, owner, requestID)
	return hex.EncodeToString(key[:approvalIDBytes])
}

// isAwaitingApproval reports whether a stored write has the ID of command. Its amount or the threshold may have changed since.
func (l *Ledger) isAwaitingApproval(command *pb.LedgerCommand) bool {
	return l.approvals.GetCount() > 0 && l.version >= machine.VersionGuardTable && l.approvals.FindItem(l.getApprovalID(command)) != nil
}

// needsApproval reports whether an operator's command with an unused ID would not execute at once.
func (l *Ledger) needsApproval(command *pb.LedgerCommand) bool {
	return l.describeLargeWrite(command) != nil || l.isAwaitingApproval(command)
}

// needsPostApproval is needsApproval for a post, without building its command.
func (l *Ledger) needsPostApproval(post *wire.Post) bool {
	return l.approvalThreshold != 0 && post.Amount > l.approvalThreshold || l.isPostAwaitingApproval(post)
}

// isPostAwaitingApproval is isAwaitingApproval for a post, without building its command.
func (l *Ledger) isPostAwaitingApproval(post *wire.Post) bool {
	return l.approvals.GetCount() > 0 && l.version >= machine.VersionGuardTable && len(l.pendingAttempts[[2]string{post.Debtor, post.ID}]) > 0
}

// describeLargeWrite returns the description of a write that needs an approval, or nil.
func (l *Ledger) describeLargeWrite(command *pb.LedgerCommand) *pb.Approval {
	if l.approvalThreshold == 0 && !l.isMarkedForApproval(command) || getGuards(command).approval != guarded {
		return nil
	}
	return l.describeIfAboveThreshold(command)
}

func (l *Ledger) isMarkedForApproval(command *pb.LedgerCommand) bool {
	return command.NeedsApproval && l.version >= machine.VersionGuardTable
}

// describeIfAboveThreshold takes a missing threshold for one of 0.
func (l *Ledger) describeIfAboveThreshold(command *pb.LedgerCommand) *pb.Approval {
	approval, isUnvalued := l.describeWrite(command)
	if approval == nil && l.version >= machine.VersionGuardTable {
		approval, isUnvalued = l.describeIndirectWrite(command)
	}
	if approval.GetAmount() <= l.approvalThreshold && !isUnvalued && !l.isMarkedForApproval(command) {
		return nil
	}
	return approval
}

// describeWrite returns nil unless command moves or writes off an amount by itself. A write is unvalued if this ledger cannot
// bound its effect, as for the second side of a trade, or what attestors can issue.
func (l *Ledger) describeWrite(command *pb.LedgerCommand) (approval *pb.Approval, isUnvalued bool) {
	owner, requestID := getRequestID(command)
	switch kind := command.Kind.(type) {
	case *pb.LedgerCommand_Post:
		post := kind.Post
		approval = &pb.Approval{
			Kind: pb.ActionKind_ACTION_KIND_POST, Participant: post.Debtor, Counterparty: post.Creditor, Amount: post.Amount,
			WriteId: post.Id, Details: describeValueDate(post.ValueDate),
		}
		if post.Urgent {
			approval.Details = strings.TrimSpace("urgent=true " + approval.Details)
		}
	case *pb.LedgerCommand_Amend:
		approval = l.describeDebtChange(pb.ActionKind_ACTION_KIND_AMEND, owner, kind.Amend.Id)
		approval.Amount, approval.AmendedAmount = max(approval.Amount, kind.Amend.Amount), kind.Amend.Amount
		approval.Details = describeValueDate(kind.Amend.ValueDate)
	case *pb.LedgerCommand_CancelObligation:
		approval = l.describeDebtChange(pb.ActionKind_ACTION_KIND_CANCEL, owner, kind.CancelObligation.Id)
	case *pb.LedgerCommand_PayObligation:
		approval = l.describeDebtChange(pb.ActionKind_ACTION_KIND_PAY, owner, kind.PayObligation.Id)
		approval.Amount = cmp.Or(kind.PayObligation.Amount, approval.Amount)
		if kind.PayObligation.Amount == 0 && l.version >= machine.VersionActionDetails {
			approval.Details = "in_full=true"
		}
	case *pb.LedgerCommand_Transfer:
		source, action := kind.Transfer, &pb.OperatorAction{Participant: kind.Transfer.Payer, Counterparty: kind.Transfer.Payee}
		describeTransferAction(action, &pb.TransferEvent{Payer: source.Payer, Payee: source.Payee})
		approval = &pb.Approval{
			Kind: action.Kind, Participant: action.Participant, Counterparty: action.Counterparty, Amount: source.Amount,
			WriteId: requestID, Details: describePayout(source.Beneficiary, source.Reference),
		}
		if l.hasPaidFlag(command) {
			approval.Details += " already_paid=true"
		}
	case *pb.LedgerCommand_PostTrade:
		post := kind.PostTrade
		isUnvalued = true
		approval = &pb.Approval{
			Kind: pb.ActionKind_ACTION_KIND_TRADE, Participant: post.Party, Counterparty: post.Counterparty, WriteId: post.Id,
		}
		if trade, err := swap.BuildTrade(post); err == nil {
			approval.Amount, approval.Details = trade.First.Amount, formatTerms(trade, post.Party)
		}
	case *pb.LedgerCommand_DecideWithdrawal:
		decision := kind.DecideWithdrawal
		withdrawal := l.withdrawals.FindItem(joinWithdrawalID(decision.Participant, decision.Id))
		if withdrawal != nil && decision.State == pb.WithdrawalVoided {
			approval = &pb.Approval{
				Kind: pb.ActionKind_ACTION_KIND_VOID_WITHDRAWAL, Participant: decision.Participant, Amount: withdrawal.Amount,
				WriteId: decision.Id, Details: decision.Note,
			}
		}
	case *pb.LedgerCommand_BindVault:
		vault := kind.BindVault.Vault
		isUnvalued = true
		approval = &pb.Approval{
			Kind: pb.ActionKind_ACTION_KIND_BIND_VAULT, WriteId: requestID,
			Details: fmt.Sprintf("%s attestors=%.128q", swap.DescribeVaultID(vault.GetId()), strings.Join(vault.GetAttestors(), ",")),
		}
		if kind.BindVault.IsTakeover {
			approval.Details += " takeover=true"
		}
	case *pb.LedgerCommand_SetApprovalThreshold:
		change := kind.SetApprovalThreshold
		approval = &pb.Approval{Kind: pb.ActionKind_ACTION_KIND_SET_APPROVAL_THRESHOLD, Amount: change.Amount, WriteId: requestID}
		if change.Amount == 0 {
			approval.Details, isUnvalued = "removes the threshold", true
		}
	}
	return approval, isUnvalued
}

// describeIndirectWrite is describeWrite for a command after which the ledger or a member can move or write off an amount.
func (l *Ledger) describeIndirectWrite(command *pb.LedgerCommand) (approval *pb.Approval, isUnvalued bool) {
	switch kind := command.Kind.(type) {
	case *pb.LedgerCommand_HoldObligation:
		if hold := kind.HoldObligation; !hold.Held {
			approval = l.describeDebtChange(pb.ActionKind_ACTION_KIND_RELEASE, hold.Debtor, hold.Id)
			approval.Details = "party=" + strconv.Quote(hold.Party)
		}
	case *pb.LedgerCommand_ConfirmObligation:
		if change := kind.ConfirmObligation; l.widensConfirmation(change) {
			approval = l.describeDebtChange(pb.ActionKind_ACTION_KIND_CONFIRM, change.Debtor, change.Id)
			approval.Details = fmt.Sprintf("min_amount=%d latest_value_date=%q", change.MinAmount, swap.FormatDate(change.LatestValueDate))
		}
	case *pb.LedgerCommand_UpdateSettings:
		return l.describeSettingsChange(kind.UpdateSettings)
	case *pb.LedgerCommand_CancelTrade:
		key := kind.CancelTrade.Key
		return &pb.Approval{
			Kind: pb.ActionKind_ACTION_KIND_TRADE, Participant: key.GetParty(), Counterparty: key.GetCounterparty(), WriteId: key.GetId(),
			Amount: l.findRetainedTrade(key).GetFirst().GetAmount(), Details: fmt.Sprintf("cancel=%t", !kind.CancelTrade.Revoke),
		}, true
	}
	return approval, false
}

// describeSettingsChange has the funds that command releases for intraday payments. A move keeps them with their member.
func (l *Ledger) describeSettingsChange(command *pb.UpdateSettingsCommand) (approval *pb.Approval, isUnvalued bool) {
	var present *pb.AccountSettings
	if number := l.accounts.FindNumber(command.Participant); number != compact.None {
		present = l.accounts.GetSettings(number)
	}
	change := cmp.Or(command.Settings, &pb.AccountSettings{})
	approval = &pb.Approval{Kind: pb.ActionKind_ACTION_KIND_CONFIGURE, Participant: command.Participant, WriteId: command.RequestId}
	if change.CashReserve != nil {
		approval.Details = fmt.Sprint("cash_reserve=", change.GetCashReserve())
	}
	switch {
	case change.GetIntradayPayments() && !present.GetIntradayPayments():
		approval.Details, isUnvalued = strings.TrimSpace("intraday_payments=true "+approval.Details), true
	case change.CashReserve != nil && present.GetIntradayPayments():
		approval.Amount = max(present.GetCashReserve()-change.GetCashReserve(), 0)
	}
	return approval, isUnvalued
}

// describeDebtChange has the amount that is unsettled, which is 0 unless the obligation is open.
func (l *Ledger) describeDebtChange(kind pb.ActionKind, debtor, id string) *pb.Approval {
	approval := &pb.Approval{Kind: kind, Participant: debtor, WriteId: id}
	for _, part := range l.listDebtParts(debtor, id) {
		if debt, state := l.findObligation(debtor, part.id); state == pb.ObligationState_OBLIGATION_STATE_OPEN {
			approval.Counterparty, approval.Amount = debt.Creditor, approval.Amount+debt.Amount-debt.Settled
		}
	}
	return approval
}

func describeValueDate(date uint32) string {
	if date == 0 {
		return ""
	}
	return "value_date=" + swap.FormatDate(date)
}

func describePayout(beneficiary, reference string) string {
	if beneficiary == "" {
		return ""
	}
	return "beneficiary=" + strconv.Quote(beneficiary) + " reference=" + strconv.Quote(reference)
}
