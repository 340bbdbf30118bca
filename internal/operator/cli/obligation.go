package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var obligationTable = messageTable[*pb.Obligation]{
	columns: []tableColumn{
		{"LEDGER", 0}, {"ID", 16}, {"DEBTOR", 12}, {"CREDITOR", 12}, {"CURRENCY", 0},
		{"AMOUNT", 12}, {"PENDING", 12}, {"SETTLED", 12}, {"STATE", 0},
	},
	getCells: func(s *session, o *pb.Obligation) []any {
		state := formatEnum(o.State, "OBLIGATION_STATE_")
		if o.CancelRequested && o.State == pb.ObligationState_OBLIGATION_STATE_OPEN {
			state += " (cancelling)"
		}
		if o.State == pb.ObligationState_OBLIGATION_STATE_OPEN {
			state += describeIneligibility(o)
		}
		state += describeUrgency(o) + describeConfirmation(s, o)
		if o.Cancelled > 0 {
			state += " (" + s.formatAmount(o.Ledger, o.Cancelled) + " written off)"
		}
		return []any{
			o.Ledger, o.Id, o.Debtor, o.Creditor, s.getCurrency(o.Ledger),
			s.formatAmount(o.Ledger, o.Amount), s.formatAmount(o.Ledger, o.Pending),
			s.formatAmount(o.Ledger, o.Settled), state,
		}
	},
}

// describeIneligibility names the holds and the value date of an open obligation.
func describeIneligibility(o *pb.Obligation) (description string) {
	if o.HeldByDebtor {
		description += " (held by " + o.Debtor + ")"
	}
	if o.HeldByCreditor {
		description += " (held by " + o.Creditor + ")"
	}
	if o.DueAtMs > time.Now().UnixMilli() {
		description += " (not due until " + o.ValueDate + ")"
	} else if o.ValueDate != "" {
		description += " (due " + o.ValueDate + ")"
	}
	return description
}

func describeUrgency(o *pb.Obligation) (description string) {
	if o.Urgent {
		description = " (urgent)"
	}
	if o.DeadlineMissed {
		return description + " (missed deadline " + formatTime(o.DeadlineMs) + ")"
	} else if o.DeadlineMs != 0 {
		return description + " (deadline " + formatTime(o.DeadlineMs) + ")"
	}
	return description
}

func newObligationCommand() *cobra.Command {
	group := newGroupCommand("obligation", "Post, change and look up debts")
	connection := addConnectionFlags(group)
	group.AddCommand(
		newObligationPostCommand(connection), newObligationAmendCommand(connection),
		newObligationCancelCommand(connection), newObligationConfirmCommand(connection),
		newObligationGetCommand(connection), newObligationListCommand(connection),
		newObligationWatchCommand(connection),
		newObligationPayCommand(connection), newObligationPaymentsCommand(connection),
		newObligationHoldCommand(connection, "hold ID", "Keep a disputed debt out of new cycles", false),
		newObligationHoldCommand(connection, "release ID", "End the party's own hold of a debt", true),
		newObligationExplainCommand(connection), newObligationImportCommand(connection),
	)
	return group
}

// newObligationIDCommand returns a command whose argument is an obligation's ID. It passes run a complete key.
func newObligationIDCommand(
	connection *connectionFlags, use, summary string, run func(*session, *pb.GetObligationRequest) error,
) *cobra.Command {
	return newObligationKeyCommand(connection, use, summary, func(s *session, key *pb.GetObligationRequest) error {
		if _, err := completeObligationKey(s, key); err != nil {
			return err
		}
		return run(s, key)
	})
}

// newObligationKeyCommand passes run the key as the user gave it.
// An ID is unique only for one debtor on one ledger, so flags can narrow it.
func newObligationKeyCommand(
	connection *connectionFlags, use, summary string, run func(*session, *pb.GetObligationRequest) error,
) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: cobra.ExactArgs(1)}
	key := &pb.GetObligationRequest{}
	command.Flags().Var((*decimalFlag)(&key.Ledger), "ledger", "the ledger's `number`, if the ID is ambiguous")
	command.Flags().StringVar(&key.Debtor, "debtor", "", "the debtor's `ID`, if the ID is ambiguous")
	command.RunE = connection.withSession(func(s *session) error {
		key.Id = s.arguments[0]
		return run(s, key)
	})
	return command
}

// completeObligationKey returns the obligation that has completed key, or nil if key was complete.
func completeObligationKey(s *session, key *pb.GetObligationRequest) (*pb.Obligation, error) {
	if key.Id == "" {
		return nil, errors.New("the obligation's ID is empty")
	}
	if key.Ledger != 0 && key.Debtor != "" {
		return nil, nil
	}
	var found *pb.Obligation
	for match, err := range s.api.IterateObligations(s.ctx,
		&pb.ListObligationsRequest{Ledger: key.Ledger, Debtor: key.Debtor, Id: key.Id}) {
		if key.Ledger == 0 && client.GetError(err).GetRetryable() {
			return nil, fmt.Errorf("%w; with --ledger, only that ledger is asked", err)
		} else if err != nil {
			return nil, err
		}
		if found != nil {
			return nil, fmt.Errorf("id=%q is ambiguous: add --ledger %d --debtor %q, or --ledger %d --debtor %q",
				key.Id, found.Ledger, found.Debtor, match.Ledger, match.Debtor)
		}
		found = match
	}
	if found == nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "no obligation has id=%q; "+
			"to repeat a write whose debt has expired from history, add --ledger and --debtor", key.Id)
	}
	key.Ledger, key.Debtor = found.Ledger, found.Debtor
	return found, nil
}

func newObligationPostCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "post ID --ledger N --creditor ID --amount DECIMAL",
		Short:   "Record a debt; repeating it changes nothing",
		Example: "  cervane obligation post invoice-17 --ledger 2 --debtor alice --creditor bob --amount 1250.50",
		Args:    cobra.ExactArgs(1),
	}
	request := &pb.PostObligationRequest{}
	var amount string
	var deadline time.Time
	addLedgerFlag(command, &request.Ledger)
	addAmountFlag(command, &amount, "the debt")
	command.Flags().StringVar(&request.Debtor, "debtor", "", "the debtor's `ID` (default: the token's participant)")
	command.Flags().StringVar(&request.Creditor, "creditor", "", "the creditor's `ID`")
	command.Flags().StringVar(&request.ValueDate, "value-date", "", "the first day of netting, as `YYYY-MM-DD` in the calendar's time zone")
	command.Flags().StringVar(&request.Reference, "reference", "", "free `text` for the creditor")
	command.Flags().StringVar(&request.CounterpartyId, "counterparty-id", "", "the creditor's own `ID` of the debt")
	command.Flags().BoolVar(&request.Urgent, "urgent", false, "pay it as soon as it is due, from any free funds and before other debts")
	command.Flags().TimeVar(&deadline, "deadline", time.Time{}, []string{time.RFC3339, "2006-01-02T15:04Z07:00"},
		"report the debt if it is open at this `time`, such as 2027-01-29T14:00Z")
	markFlagsRequired(command, "ledger", "creditor")
	command.RunE = connection.withSession(func(s *session) (err error) {
		request.Id = s.arguments[0]
		if !deadline.IsZero() {
			request.DeadlineMs = deadline.UnixMilli()
		}
		request.Amount, err = s.parseAmount(request.Ledger, amount)
		if err != nil {
			return err
		}
		result, err := s.api.PostObligation(s.ctx, request)
		if attempt := client.NewPostAttempt(request, client.GetError(err)); attempt != nil {
			// The rejection may be that of an earlier run.
			result, err = s.api.PostObligation(s.ctx, attempt)
		}
		if err != nil {
			return explainWriteError(err, ", whose ID makes that safe")
		}
		return reportAppliedWrite(" with the ID "+request.Id, func() error {
			return printPostResult(s, request, result)
		})
	})
	return command
}

// printPostResult adds the present state to the result of a repeated post, unless the debt has expired from history.
func printPostResult(s *session, request *pb.PostObligationRequest, result *pb.WriteResult) (err error) {
	if result.Duplicate {
		result.Obligation, err = s.api.GetObligation(s.ctx,
			&pb.GetObligationRequest{Ledger: request.Ledger, Debtor: request.Debtor, Id: request.Id})
		if err != nil && client.GetError(err).Code != pb.ErrorCode_ERROR_CODE_NOT_FOUND {
			return err
		}
	}
	return printResult(s.command, result, func(writer io.Writer) {
		verb := "Posted"
		if classifyDuplicate(result.Duplicate, result.Resent) == certainDuplicate {
			verb = "Already posted"
		}
		fmt.Fprintf(writer, "%s %s: %s %s to %s on ledger %d.\n", verb, request.Id,
			s.formatAmount(request.Ledger, request.Amount), s.getCurrency(request.Ledger),
			request.Creditor, request.Ledger)
		if result.Obligation != nil {
			obligationTable.writeRows(s, writer, result.Obligation)
		} else if result.Duplicate {
			writeCells(writer, "STATE", formatEnum(result.ObligationState, "OBLIGATION_STATE_"))
		}
	})
}

func newObligationCancelCommand(connection *connectionFlags) *cobra.Command {
	return newObligationWriteCommand(connection, "cancel ID",
		"Cancel the part of a debt that is neither pending nor settled", false,
		func(s *session, key *pb.GetObligationRequest, requestID string) (*pb.WriteResult, error) {
			return s.api.CancelObligation(s.ctx, &pb.CancelObligationRequest{
				Ledger: key.Ledger, Debtor: key.Debtor, Id: key.Id, RequestId: requestID,
			})
		})
}

func newObligationGetCommand(connection *connectionFlags) *cobra.Command {
	return newObligationIDCommand(connection, "get ID", "Show one debt",
		func(s *session, key *pb.GetObligationRequest) error {
			obligation, err := s.api.GetObligation(s.ctx, key)
			if err != nil {
				return err
			}
			return printResult(s.command, obligation, func(writer io.Writer) { writeObligation(s, writer, obligation) })
		})
}

func writeObligation(s *session, writer io.Writer, obligation *pb.Obligation) {
	obligationTable.writeRows(s, writer, obligation)
	if obligation.Reference != "" || obligation.CounterpartyId != "" {
		writeCells(writer, "\nReference:", cmp.Or(obligation.Reference, "-"))
		writeCells(writer, "Counterparty ID:", cmp.Or(obligation.CounterpartyId, "-"))
	}
}

func newObligationWatchCommand(connection *connectionFlags) *cobra.Command {
	return newObligationIDCommand(connection, "watch ID", "Print a debt's changes until it is settled or cancelled",
		func(s *session, key *pb.GetObligationRequest) error {
			return printWatch(s, obligationTable, func() (*connect.ServerStreamForClient[pb.Obligation], error) {
				return s.api.WatchObligation(s.ctx, key)
			})
		})
}

func newObligationListCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List debts, ledger by ledger", Args: cobra.NoArgs}
	request := &pb.ListObligationsRequest{}
	var stateName, eligibilityName string
	var limit uint32
	addLedgerFlag(command, &request.Ledger)
	addLimitFlag(command, &limit)
	command.Flags().StringVar(&request.Debtor, "debtor", "", "only debts of this debtor `ID`")
	command.Flags().StringVar(&request.Participant, "participant", "", "only debts with this debtor or creditor `ID`")
	command.Flags().StringVar(&request.Counterparty, "counterparty", "", "only debts that also have this party `ID`")
	command.Flags().StringVar(&request.CounterpartyId, "counterparty-id", "",
		"only debts with this `ID` of the creditor's own")
	command.Flags().StringVar(&eligibilityName, "eligibility", "",
		"only open debts of this `kind`: due, not_due or held")
	command.Flags().StringVar(&stateName, "state", "", "only debts in this `state`: open, settled or cancelled")
	command.RunE = connection.withSession(func(s *session) error {
		state, err := parseEnumFlag("state", stateName, "OBLIGATION_STATE_", pb.ObligationState_value)
		eligibility, eligibilityError := parseEnumFlag("eligibility", eligibilityName,
			"OBLIGATION_ELIGIBILITY_", pb.ObligationEligibility_value)
		if err := cmp.Or(err, eligibilityError); err != nil {
			return err
		}
		request.Eligibility = pb.ObligationEligibility(eligibility)
		request.State, request.Limit = pb.ObligationState(state), getPageLimit(limit)
		return obligationTable.printList(s, s.api.IterateObligations(s.ctx, request), limit)
	})
	return command
}

func newObligationExplainCommand(connection *connectionFlags) *cobra.Command {
	return newObligationIDCommand(connection, "explain ID", "Say why a debt is still open",
		func(s *session, key *pb.GetObligationRequest) error {
			response, err := s.api.ExplainObligation(s.ctx, key)
			if err != nil {
				return err
			}
			return printResult(s.command, response, func(writer io.Writer) {
				writeObligation(s, writer, response.Obligation)
				writeExplanation(s, writer, response.Explanation)
			})
		})
}

func writeExplanation(s *session, writer io.Writer, explanation *pb.ObligationExplanation) {
	if explanation == nil {
		fmt.Fprintln(writer, "\nThe obligation is closed.")
		return
	}
	fmt.Fprintf(writer, "\n%s\n",
		strings.TrimSuffix(formatEnum(explanation.Cause, "OPEN_CAUSE_")+": "+explanation.Message, ": "))
	for _, blocker := range explanation.Blockers {
		if blocker.ObligationId == "" {
			fmt.Fprintf(writer, "- %s\n", blocker.Message)
		} else {
			fmt.Fprintf(writer, "- %s Its ID is %q.\n", blocker.Message, blocker.ObligationId)
		}
	}
	if len(explanation.Cycle) == 0 {
		return
	}
	writeCells(writer, "\nLEDGER", "PAYER", "PAYEE", "OWED", "AVAILABLE FUNDS")
	for _, hop := range explanation.Cycle {
		writeCells(writer, hop.Ledger, hop.Payer, hop.Payee, s.formatAmount(hop.Ledger, hop.Remainder),
			s.formatAmount(hop.Ledger, hop.AvailableFunds))
	}
}
