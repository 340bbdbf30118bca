package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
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
	// An approval is stored without its parties, which need no account.
	seeksApprovals := query.IncludesApprovals && filter.GetParticipant() != "" && mayMatchApproval(filter.Kind)
	if filter == nil || filter.Participant != "" && party == compact.None && !seeksApprovals {
		return nil, nil
	}
	view, budget, start := l.journal.CaptureOperatorView(uint32(party)), pb.NewPageBudget(filter.Limit), position
	hasRoom := func() bool {
		if budget.IsSpent() || view.IsBudgetSpent() && position != start {
			result.NextPageToken = encodePageToken(&position.Cursor, &position.SkippedCount)
		}
		return result.NextPageToken == nil
	}
	ledger, retiredAtMS, hasPendingApprovals := l.config.ID, l.retiredAtMS, l.approvals.GetCount() > 0
	view.HasLedgerEvents = seeksApprovals
	return func(history machine.HistoryReader) error {
		view.SetHistory(history)
		if seeksApprovals {
			switch hasDecisions, err := hasDecidedApprovals(history); {
			case err != nil:
				return err
			case hasDecisions || hasPendingApprovals:
				view.SkipAccountIndex()
			case party == compact.None:
				return nil
			}
		}
		afterCursor, err := view.FindCursor(filter.FromMs, filter.UntilMs)
		if err != nil {
			return err
		}
		if position.Cursor <= afterCursor {
			position = journal.Position{Cursor: afterCursor + 1}
		}
		return view.VisitEvents(&position, hasRoom, func(event *pb.LedgerEvent, firstParty string) bool {
			if filter.UntilMs != 0 && event.TimeMs >= filter.UntilMs {
				return false
			}
			action := buildOperatorAction(ledger, retiredAtMS, event, firstParty)
			payer, payee := event.GetParties()
			if filter.MatchesAction(action) && slices.Contains([]string{"", payer, payee, action.Participant, action.Counterparty}, filter.Participant) {
				result.OperatorActions = append(result.OperatorActions, action)
				budget.ChargeItem(action)
			}
			return true
		})
	}, nil
}

func mayMatchApproval(kind pb.ActionKind) bool {
	return kind == pb.ActionKind_ACTION_KIND_UNSPECIFIED || slices.Contains(slices.Collect(maps.Values(approvalActionKinds)), kind)
}

func hasDecidedApprovals(history machine.HistoryReader) (isFound bool, err error) {
	err = history.Scan([]byte{keyApproval}, []byte{keyApproval + 1}, func(_, _ []byte) bool {
		isFound = true
		return false
	})
	return isFound, err
}

// buildOperatorAction leaves the kind unspecified if event is no action of its own.
func buildOperatorAction(ledger uint32, retiredAtMS int64, event *pb.LedgerEvent, firstParty string) *pb.OperatorAction {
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
		describeTradeAction(action, kind.Trade, firstParty)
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
		describeApprovalAction(action, kind.Approval)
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

func describeTradeAction(action *pb.OperatorAction, trade *pb.Trade, party string) {
	// Before machine.VersionActionDetails, party is always the payer of the first side.
	if trade.State == pb.TradeUnmatched && !trade.First.IsPosted {
		party = trade.Second.Payer
	}
	if party == trade.Second.Payer {
		action.Participant, action.Counterparty = action.Counterparty, action.Participant
	}
	action.Kind, action.Amount = pb.ActionKind_ACTION_KIND_TRADE, trade.First.Amount
	action.Details = fmt.Sprintf("id=%q state=%s", trade.Id, trade.State)
}

// describeApprovalAction starts the details with the error of an approved write that has failed.
func describeApprovalAction(action *pb.OperatorAction, approval *pb.Approval) {
	action.Kind, action.Amount = approvalActionKinds[approval.State], approval.Amount
	action.Participant, action.Counterparty = approval.Participant, approval.Counterparty
	action.Details = strings.TrimSpace(fmt.Sprintf("approval_id=%s kind=%s participant=%q id=%q %s", approval.Id,
		strings.TrimPrefix(approval.Kind.String(), "ACTION_KIND_"), approval.Participant, approval.WriteId, approval.Details))
	if approval.State == pb.ApprovalApproved && approval.Error != nil {
		action.Details = fmt.Sprintf("error=%s %s", formatCode(approval.Error.Code), action.Details)
	}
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
