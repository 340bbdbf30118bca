package ledger

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// describeLargeWrite returns the ID and the description of a write that needs an approval, or nil.
func (l *Ledger) describeLargeWrite(command *pb.LedgerCommand) *pb.Approval {
	var approval *pb.Approval
	// These two are the scope and the value of the write's ID.
	owner, requestID := swap.Issuer, ""
	switch kind := command.Kind.(type) {
	case *pb.LedgerCommand_Post:
		post := kind.Post
		owner, requestID = post.Debtor, post.Id+"\x00"+strconv.Itoa(int(post.Attempt))
		approval = &pb.Approval{
			Kind: pb.ActionKind_ACTION_KIND_POST, Participant: post.Debtor, Counterparty: post.Creditor, Amount: post.Amount,
			WriteId: post.Id, Details: describeValueDate(post.ValueDate),
		}
		if post.Urgent {
			approval.Details = strings.TrimSpace("urgent=true " + approval.Details)
		}
	case *pb.LedgerCommand_Amend:
		owner, requestID = kind.Amend.Debtor, kind.Amend.RequestId
		approval = l.describeDebtChange(pb.ActionKind_ACTION_KIND_AMEND, owner, kind.Amend.Id)
		approval.Amount, approval.AmendedAmount = max(approval.Amount, kind.Amend.Amount), kind.Amend.Amount
		approval.Details = describeValueDate(kind.Amend.ValueDate)
	case *pb.LedgerCommand_CancelObligation:
		owner, requestID = kind.CancelObligation.Debtor, kind.CancelObligation.RequestId
		approval = l.describeDebtChange(pb.ActionKind_ACTION_KIND_CANCEL, owner, kind.CancelObligation.Id)
	case *pb.LedgerCommand_PayObligation:
		owner, requestID = kind.PayObligation.Debtor, kind.PayObligation.RequestId
		approval = l.describeDebtChange(pb.ActionKind_ACTION_KIND_PAY, owner, kind.PayObligation.Id)
		approval.Amount = cmp.Or(kind.PayObligation.Amount, approval.Amount)
	case *pb.LedgerCommand_Transfer:
		source, action := kind.Transfer, &pb.OperatorAction{Participant: kind.Transfer.Payer, Counterparty: kind.Transfer.Payee}
		describeTransferAction(action, &pb.TransferEvent{Payer: source.Payer, Payee: source.Payee})
		owner, requestID = source.Payer, source.RequestId
		approval = &pb.Approval{
			Kind: action.Kind, Participant: action.Participant, Counterparty: action.Counterparty, Amount: source.Amount,
			WriteId: requestID, Details: describePayout(source.Beneficiary, source.Reference),
		}
	case *pb.LedgerCommand_PostTrade:
		post := kind.PostTrade
		owner, requestID = post.Party, post.Counterparty+"\x00\x00"+post.Id
		approval = &pb.Approval{
			Kind: pb.ActionKind_ACTION_KIND_TRADE, Participant: post.Party, Counterparty: post.Counterparty, WriteId: post.Id,
		}
		if trade, err := swap.BuildTrade(post); err == nil {
			approval.Amount, approval.Details = trade.First.Amount, formatTerms(trade, post.Party)
		}
	case *pb.LedgerCommand_DecideWithdrawal:
		decision := kind.DecideWithdrawal
		withdrawal := l.withdrawals.FindItem(joinWithdrawalID(decision.Participant, decision.Id))
		if requestID = decision.RequestId; withdrawal != nil && decision.State == pb.WithdrawalVoided {
			approval = &pb.Approval{
				Kind: pb.ActionKind_ACTION_KIND_VOID_WITHDRAWAL, Participant: decision.Participant, Amount: withdrawal.Amount,
				WriteId: decision.Id, Details: decision.Note,
			}
		}
	case *pb.LedgerCommand_BindVault:
		vault := kind.BindVault.Vault
		requestID = kind.BindVault.RequestId
		approval = &pb.Approval{
			Kind: pb.ActionKind_ACTION_KIND_BIND_VAULT, WriteId: requestID,
			Details: fmt.Sprintf("vault=%.128q attestors=%.128q", vault.GetId(), strings.Join(vault.GetAttestors(), ",")),
		}
	case *pb.LedgerCommand_SetApprovalThreshold:
		change := kind.SetApprovalThreshold
		requestID = change.RequestId
		approval = &pb.Approval{Kind: pb.ActionKind_ACTION_KIND_SET_APPROVAL_THRESHOLD, Amount: change.Amount, WriteId: requestID}
		if change.Amount == 0 {
			approval.Details = "removes the threshold"
		}
	}
	isRemoval := approval.GetKind() == pb.ActionKind_ACTION_KIND_SET_APPROVAL_THRESHOLD && approval.Amount == 0
	// This ledger cannot value the second side of a trade, or what attestors can issue, so those count as large.
	isUnvalued := approval.GetKind() == pb.ActionKind_ACTION_KIND_TRADE || approval.GetKind() == pb.ActionKind_ACTION_KIND_BIND_VAULT
	if approval.GetAmount() <= l.approvalThreshold && !isRemoval && !isUnvalued {
		return nil
	}
	key := machine.NewIDKey(idRequest, owner, requestID)
	approval.Id = hex.EncodeToString(key[:approvalIDBytes])
	return approval
}

// describeDebtChange has the amount that is unsettled, which is 0 unless the obligation is open.
func (l *Ledger) describeDebtChange(kind pb.ActionKind, debtor, id string) *pb.Approval {
	approval := &pb.Approval{Kind: kind, Participant: debtor, WriteId: id}
	if debt, state := l.findObligation(debtor, id); state == pb.ObligationState_OBLIGATION_STATE_OPEN {
		approval.Counterparty, approval.Amount = debt.Creditor, debt.Amount-debt.Settled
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
