package ledger

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var obligationActionKinds = map[pb.ObligationAction]pb.ActionKind{
	pb.ObligationAction_OBLIGATION_ACTION_POSTED:    pb.ActionKind_ACTION_KIND_POST,
	pb.ObligationAction_OBLIGATION_ACTION_AMENDED:   pb.ActionKind_ACTION_KIND_AMEND,
	pb.ObligationAction_OBLIGATION_ACTION_CANCELLED: pb.ActionKind_ACTION_KIND_CANCEL,
	pb.ObligationAction_OBLIGATION_ACTION_PAID:      pb.ActionKind_ACTION_KIND_PAY,
	pb.ObligationAction_OBLIGATION_ACTION_HELD:      pb.ActionKind_ACTION_KIND_HOLD,
	pb.ObligationAction_OBLIGATION_ACTION_RELEASED:  pb.ActionKind_ACTION_KIND_RELEASE,
	pb.ObligationAction_OBLIGATION_ACTION_CONFIRMED: pb.ActionKind_ACTION_KIND_CONFIRM,
}

var legActionKinds = map[pb.LegState]pb.ActionKind{
	pb.LegLocked: pb.ActionKind_ACTION_KIND_LOCK, pb.LegClaimed: pb.ActionKind_ACTION_KIND_CLAIM,
}

// withdrawalActionKinds omits a request, for which its transfer stands.
var withdrawalActionKinds = map[pb.WithdrawalState]pb.ActionKind{
	pb.WithdrawalConfirmed: pb.ActionKind_ACTION_KIND_CONFIRM_WITHDRAWAL, pb.WithdrawalVoided: pb.ActionKind_ACTION_KIND_VOID_WITHDRAWAL,
}

var approvalActionKinds = map[pb.ApprovalState]pb.ActionKind{
	pb.ApprovalPending: pb.ActionKind_ACTION_KIND_REQUEST_APPROVAL, pb.ApprovalApproved: pb.ActionKind_ACTION_KIND_APPROVE,
	pb.ApprovalRejected: pb.ActionKind_ACTION_KIND_REJECT,
}

// listOperatorActions returns one page. Its token is a journal.Position.
func (l *Ledger) listOperatorActions(
	query *pb.OperatorActionsQuery, result *pb.LedgerQueryResult,
) (historyStep, *pb.Error) {
	var position journal.Position
	if _, err := decodePageToken(query.PageToken, &position.Cursor, &position.SkippedCount); err != nil {
		return nil, err
	}
	filter := query.Filter
	party := l.accounts.FindNumber(filter.GetParticipant())
	if filter == nil || filter.Participant != "" && party == compact.None {
		return nil, nil
	}
	view, budget, start := l.journal.CaptureOperatorView(uint32(party)), pb.NewPageBudget(filter.Limit), position
	hasRoom := func() bool {
		if budget.IsSpent() || view.IsBudgetSpent() && position != start {
			result.NextPageToken = encodePageToken(&position.Cursor, &position.SkippedCount)
		}
		return result.NextPageToken == nil
	}
	ledger, retiredAtMS := l.config.ID, l.retiredAtMS
	return func(history machine.HistoryReader) error {
		view.SetHistory(history)
		afterCursor, err := view.FindCursor(filter.FromMs, filter.UntilMs)
		if err != nil {
			return err
		}
		if position.Cursor <= afterCursor {
			position = journal.Position{Cursor: afterCursor + 1}
		}
		return view.VisitEvents(&position, hasRoom, func(event *pb.LedgerEvent) bool {
			if filter.UntilMs != 0 && event.TimeMs >= filter.UntilMs {
				return false
			}
			if action := buildOperatorAction(ledger, retiredAtMS, event); filter.MatchesAction(action) {
				result.OperatorActions = append(result.OperatorActions, action)
				budget.ChargeItem(action)
			}
			return true
		})
	}, nil
}

// buildOperatorAction leaves the kind unspecified if event is no action of its own.
func buildOperatorAction(ledger uint32, retiredAtMS int64, event *pb.LedgerEvent) *pb.OperatorAction {
	action := &pb.OperatorAction{Ledger: ledger, TimeMs: event.TimeMs, Actor: event.Actor}
	action.Participant, action.Counterparty = event.GetParties()
	switch kind := event.Kind.(type) {
	case *pb.LedgerEvent_Obligation:
		change := kind.Obligation
		action.Kind, action.Obligation = obligationActionKinds[change.Action], change.Obligation
		action.Amount = cmp.Or(change.Paid, change.Obligation.Amount)
	case *pb.LedgerEvent_Transfer:
		describeTransferAction(action, kind.Transfer)
	case *pb.LedgerEvent_Trade:
		action.Kind, action.Amount = pb.ActionKind_ACTION_KIND_TRADE, kind.Trade.First.Amount
		action.Details = fmt.Sprintf("id=%q state=%s", kind.Trade.Id, kind.Trade.State)
	case *pb.LedgerEvent_Leg:
		terms := kind.Leg.Terms
		action.Kind, action.Amount = legActionKinds[kind.Leg.Status.GetState()], terms.Amount
		action.CycleId = swap.FormatCycleID(terms.Hashlock)
	case *pb.LedgerEvent_Account:
		action.Kind, action.Account = pb.ActionKind_ACTION_KIND_CONFIGURE, kind.Account
	case *pb.LedgerEvent_Withdrawal:
		withdrawal := kind.Withdrawal
		action.Kind, action.Amount, action.RequestId = withdrawalActionKinds[withdrawal.State], withdrawal.Amount, withdrawal.Id
	case *pb.LedgerEvent_Approval:
		approval := kind.Approval
		action.Kind, action.Amount = approvalActionKinds[approval.State], approval.Amount
		action.Details = fmt.Sprintf("approval_id=%s kind=%s participant=%q id=%q",
			approval.Id, strings.TrimPrefix(approval.Kind.String(), "ACTION_KIND_"), approval.Participant, approval.WriteId)
	case *pb.LedgerEvent_VaultId:
		action.Kind, action.Details = pb.ActionKind_ACTION_KIND_BIND_VAULT, kind.VaultId
	case *pb.LedgerEvent_ApprovalThreshold:
		action.Kind, action.Amount = pb.ActionKind_ACTION_KIND_SET_APPROVAL_THRESHOLD, kind.ApprovalThreshold
	case *pb.LedgerEvent_Paused:
		action.Kind = pb.ActionKind_ACTION_KIND_RESUME
		if kind.Paused && event.TimeMs == retiredAtMS {
			action.Kind = pb.ActionKind_ACTION_KIND_RETIRE
		} else if kind.Paused {
			action.Kind = pb.ActionKind_ACTION_KIND_PAUSE
		}
	}
	return action
}

func describeTransferAction(action *pb.OperatorAction, transfer *pb.TransferEvent) {
	action.Amount, action.RequestId = transfer.Amount, transfer.RequestId
	switch {
	case transfer.ObligationId != "" || transfer.IsReturn:
		// The event of the obligation or the withdrawal stands for it.
	case transfer.Payer == swap.Issuer:
		action.Kind, action.Participant, action.Counterparty = pb.ActionKind_ACTION_KIND_DEPOSIT, transfer.Payee, ""
	case transfer.Payee == swap.Issuer:
		action.Kind, action.Counterparty = pb.ActionKind_ACTION_KIND_WITHDRAW, ""
	default:
		action.Kind = pb.ActionKind_ACTION_KIND_TRANSFER
	}
}
