package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var withdrawalTable = messageTable[*pb.Withdrawal]{
	columns: []tableColumn{
		{"LEDGER", 0}, {"PARTICIPANT", 0}, {"ID", 0}, {"CURRENCY", 0}, {"AMOUNT", 0}, {"STATE", 0}, {"REQUESTED", 0},
		{"BENEFICIARY", 0}, {"REFERENCE", 0}, {"OPERATOR", 0}, {"NOTE", 0},
	},
	getCells: func(s *session, w *pb.Withdrawal) []any {
		return []any{
			w.Ledger, w.Participant, w.Id, s.getCurrency(w.Ledger), s.formatAmount(w.Ledger, w.Amount),
			formatEnum(w.State, "WITHDRAWAL_STATE_"), formatTime(w.RequestedAtMs), w.Beneficiary, cmp.Or(w.Reference, "-"),
			cmp.Or(w.Operator, "-"), cmp.Or(w.Note, "-"),
		}
	},
}

func newWithdrawalCommand() *cobra.Command {
	group := newGroupCommand("withdrawal", "Request payouts, and confirm or void them")
	group.Long = group.Short + ".\n\nA request takes the funds out of the account at once. An operator pays them to the beneficiary, " +
		"and then\nconfirms the withdrawal. Voiding it instead returns the funds."
	connection := addConnectionFlags(group)
	group.AddCommand(
		newWithdrawalRequestCommand(connection),
		newWithdrawalListCommand(connection),
		newWithdrawalIDCommand(connection, "get", "Show one withdrawal", func(s *session, key *pb.GetWithdrawalRequest) error {
			withdrawal, err := s.api.GetWithdrawal(s.ctx, key)
			if err != nil {
				return err
			}
			return withdrawalTable.printOne(s, withdrawal)
		}),
		newWithdrawalDecisionCommand(connection, "confirm", "Record that the payout was made (operators only)", pb.WithdrawalConfirmed),
		newWithdrawalDecisionCommand(connection, "void", "Return the funds of a failed payout (operators only)", pb.WithdrawalVoided),
	)
	return group
}

func newWithdrawalRequestCommand(connection *connectionFlags) *cobra.Command {
	var amountText string
	var requestID *requestIDFlag
	request := &pb.WithdrawalRequest{}
	command := newAccountKeyCommand(connection, "request", "Take free funds out of an account for a payout",
		func(s *session, key *pb.GetAccountRequest) (err error) {
			if request.IsAlreadyPaid && requestID.value == "" {
				return errors.New("--already-paid needs the lost withdrawal's --request-id, or the member's repetition would be paid again")
			}
			request.Ledger, request.Participant, request.RequestId = key.Ledger, key.Participant, requestID.getValue()
			if request.Amount, err = s.parseAmount(key.Ledger, amountText); err != nil {
				return err
			}
			if err := checkAlreadyPaidSupported(s, request); err != nil {
				return err
			}
			result, err := s.api.RequestWithdrawal(s.ctx, request)
			if err == nil && request.IsAlreadyPaid && result.Withdrawal.GetState() == pb.WithdrawalPending {
				// The result is that of the member's own repetition, which came first.
				present, readError := s.api.GetWithdrawal(s.ctx, &pb.GetWithdrawalRequest{Ledger: key.Ledger, Participant: key.Participant, Id: request.RequestId})
				if readError != nil || present.State == pb.WithdrawalPending {
					return errors.Join(readError, fmt.Errorf(`id=%q was already repeated, and is still pending; do not pay it again, `+
						`but run "cervane withdrawal confirm"`, request.RequestId))
				}
			}
			return reportWithdrawalWrite(s, requestID, result, err, requestID.classifyDuplicate)
		})
	command.Use += " --amount DECIMAL --beneficiary ACCOUNT"
	addAmountFlag(command, &amountText, "the amount")
	command.Flags().StringVar(&request.Beneficiary, "beneficiary", "", "the `account` to pay, such as an IBAN")
	command.Flags().StringVar(&request.Reference, "reference", "", "`text` for the payout")
	command.Flags().BoolVar(&request.IsAlreadyPaid, "already-paid", false,
		"as an operator, repeat a withdrawal that was paid out before the ledger lost it")
	markFlagsRequired(command, "beneficiary")
	requestID = addRequestIDFlag(command, "request-id")
	return command
}

// checkAlreadyPaidSupported keeps a gateway of release 0.5.0, which ignores is_already_paid, from ordering a second payout.
func checkAlreadyPaidSupported(s *session, request *pb.WithdrawalRequest) error {
	if !request.IsAlreadyPaid {
		return nil
	}
	cluster, err := s.api.GetClusterStatus(s.ctx, &pb.GetClusterStatusRequest{WaitForSlowGroups: true})
	if err == nil && !slices.ContainsFunc(cluster.Ledgers, func(info *pb.LedgerInfo) bool {
		return info.Status.GetLedger() == request.Ledger && info.Status.GetFirstVersion8Cursor() != 0
	}) {
		return fmt.Errorf(`--already-paid needs ledger=%d to answer, and to have finished the upgrade with "cervane cluster finish-upgrade"`, request.Ledger)
	}
	return err
}

func newWithdrawalListCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "list [PARTICIPANT]", Short: "List the pending withdrawals, oldest first on each ledger", Args: cobra.MaximumNArgs(1),
	}
	var ledger, limit uint32
	addLedgerFlag(command, &ledger)
	addLimitFlag(command, &limit)
	command.RunE = connection.withSession(func(s *session) error {
		request := &pb.ListWithdrawalsRequest{Ledger: ledger, Participant: s.getArgument(0), Limit: getPageLimit(limit)}
		// A mistyped name would otherwise look like a firm that awaits no payout.
		if request.Participant != "" {
			if err := requireParticipant(s, request.Participant); err != nil {
				return err
			}
		}
		return withdrawalTable.printList(s, s.api.IterateWithdrawals(s.ctx, request), limit)
	})
	return command
}

// newWithdrawalIDCommand returns a command that acts on one withdrawal.
func newWithdrawalIDCommand(
	connection *connectionFlags, name, summary string, run func(*session, *pb.GetWithdrawalRequest) error,
) *cobra.Command {
	command := &cobra.Command{Use: name + " ID --ledger N [--participant ID]", Short: summary, Args: cobra.ExactArgs(1)}
	key := &pb.GetWithdrawalRequest{}
	addLedgerFlag(command, &key.Ledger)
	markFlagsRequired(command, "ledger")
	command.Flags().StringVar(&key.Participant, "participant", "", "the member's `ID` (default: the token's participant)")
	command.RunE = connection.withSession(func(s *session) error {
		key.Id = s.arguments[0]
		return run(s, key)
	})
	return command
}

func newWithdrawalDecisionCommand(connection *connectionFlags, name, summary string, state pb.WithdrawalState) *cobra.Command {
	var note string
	var requestID *requestIDFlag
	command := newWithdrawalIDCommand(connection, name, summary, func(s *session, key *pb.GetWithdrawalRequest) error {
		result, err := s.api.DecideWithdrawal(s.ctx, &pb.DecideWithdrawalRequest{
			Ledger: key.Ledger, Participant: key.Participant, Id: key.Id, State: state, Note: note, RequestId: requestID.getValue(),
		})
		// A decision with a new request ID can be a duplicate too.
		return reportWithdrawalWrite(s, requestID, result, err, classifyDuplicate)
	})
	markFlagsRequired(command, "participant")
	command.Flags().StringVar(&note, "note", "", "`text` that the member sees, such as the bank's reference or the failure's cause")
	requestID = addRequestIDFlag(command, "request-id")
	return command
}

// reportWithdrawalWrite prints the withdrawal of result, in its present state if the write is a duplicate.
func reportWithdrawalWrite(
	s *session, requestID *requestIDFlag, result *pb.WriteResult, err error, classify func(isDuplicate, isResent bool) duplicateKind,
) error {
	if err != nil {
		return requestID.explainError(err)
	}
	return reportAppliedWrite(requestID.getCondition(), func() (err error) {
		kind, withdrawal := classify(result.Duplicate, result.Resent), result.Withdrawal
		if kind == notDuplicate {
			return withdrawalTable.printOne(s, withdrawal)
		} else if withdrawal == nil {
			// It has expired from history.
			return printFundsResult(s, result, kind)
		}
		key := &pb.GetWithdrawalRequest{Ledger: withdrawal.Ledger, Participant: withdrawal.Participant, Id: withdrawal.Id}
		if withdrawal, err = s.api.GetWithdrawal(s.ctx, key); err != nil {
			return err
		}
		return printDuplicate(s, withdrawal, kind, func(writer io.Writer) { withdrawalTable.writeRows(s, writer, withdrawal) })
	})
}
