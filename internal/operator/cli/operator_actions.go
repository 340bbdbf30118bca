package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var operatorActionTable = messageTable[*pb.OperatorAction]{
	columns: []tableColumn{
		{"LEDGER", 0}, {"TIME", 0}, {"OPERATOR", 0}, {"TOKEN", 0}, {"ACTION", 0},
		{"PARTICIPANT", 0}, {"COUNTERPARTY", 0}, {"AMOUNT", 0}, {"DETAILS", 0},
	},
	getCells: func(s *session, action *pb.OperatorAction) []any {
		ledger, amount := "-", "-"
		if action.Ledger != 0 {
			ledger = fmt.Sprint(action.Ledger)
		}
		if changed := getChangedAmount(action); changed != 0 {
			amount = s.formatAmount(action.Ledger, changed) + " " + s.getCurrency(action.Ledger)
		}
		return []any{
			ledger, formatTime(action.TimeMs), action.Actor.GetSubject(), cmp.Or(action.Actor.GetTokenId(), "-"),
			formatEnum(action.Kind, "ACTION_KIND_"), cmp.Or(action.Participant, "-"), cmp.Or(action.Counterparty, "-"),
			amount, describeAction(s, action),
		}
	},
}

// getChangedAmount returns what action has posted, moved or written off, or 0. For a change of an obligation,
// action.Amount is the total that remains.
func getChangedAmount(action *pb.OperatorAction) int64 {
	switch action.Kind {
	case pb.ActionKind_ACTION_KIND_CANCEL:
		return action.Obligation.GetCancelled()
	case pb.ActionKind_ACTION_KIND_AMEND, pb.ActionKind_ACTION_KIND_HOLD, pb.ActionKind_ACTION_KIND_RELEASE,
		pb.ActionKind_ACTION_KIND_CONFIRM, pb.ActionKind_ACTION_KIND_TRADE:
		return 0
	}
	return action.Amount
}

// describeAction names what the action has changed, in its state after the action.
func describeAction(s *session, action *pb.OperatorAction) string {
	if obligation := action.Obligation; obligation != nil {
		description := obligation.Id
		switch action.Kind {
		case pb.ActionKind_ACTION_KIND_AMEND:
			description += " (total " + s.formatAmount(action.Ledger, obligation.Amount) + ")"
		case pb.ActionKind_ACTION_KIND_CANCEL:
			description += " (its whole write-off so far)"
		}
		return description + describeIneligibility(obligation) + describeConfirmation(s, obligation)
	}
	if account := action.Account; account != nil {
		return fmt.Sprintf("suspended=%t cap=%s mandate=%t",
			account.Suspended, s.formatAmount(action.Ledger, account.EscrowCap), !account.SelfLocking) + describeSettings(s, account)
	}
	return cmp.Or(action.RequestId, action.CycleId, action.Details, "-")
}

func newActionsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "actions [PARTICIPANT]",
		Short: "List what operators have done, ledger by ledger, and then to tokens, members and days",
		Long:  "A participant's token lists the actions on its own accounts and debts. A date means midnight UTC.",
		Args:  cobra.MaximumNArgs(1),
	}
	request := &pb.ListOperatorActionsRequest{}
	var kindName, from, until string
	var limit uint32
	addLedgerFlag(command, &request.Ledger)
	addLimitFlag(command, &limit)
	command.Flags().StringVar(&request.Operator, "operator", "", "only actions of the operator with this `name`")
	command.Flags().StringVar(&kindName, "kind", "", "only actions of this `kind`, such as pay or issue_token")
	command.Flags().StringVar(&from, "from", "", "the start, as a `date` or an RFC 3339 time")
	command.Flags().StringVar(&until, "until", "", "the end, as a `date` or an RFC 3339 time")
	command.RunE = addConnectionFlags(command).withSession(func(s *session) error {
		kind, kindError := parseEnumFlag("kind", kindName, "ACTION_KIND_", pb.ActionKind_value)
		fromMS, fromError := parseTimeFlag("from", from)
		untilMS, untilError := parseTimeFlag("until", until)
		if err := cmp.Or(kindError, fromError, untilError); err != nil {
			return err
		}
		request.Kind, request.FromMs, request.UntilMs = pb.ActionKind(kind), fromMS, untilMS
		request.Participant, request.Limit = s.getArgument(0), getPageLimit(limit)
		// A mistyped name would otherwise look like a firm for which no operator has acted.
		if request.Participant != "" {
			if err := requireParticipant(s, request.Participant); err != nil {
				return err
			}
		}
		return operatorActionTable.printList(s, s.api.IterateOperatorActions(s.ctx, request), limit)
	})
	return command
}
