package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var approvalTable = messageTable[*pb.Approval]{
	columns: []tableColumn{
		{"LEDGER", 0}, {"ID", 0}, {"STATE", 0}, {"REQUESTED", 0}, {"OPERATOR", 0}, {"ACTION", 0}, {"PARTICIPANT", 0},
		{"COUNTERPARTY", 0}, {"AMOUNT", 0}, {"DETAILS", 0},
	},
	getCells: func(s *session, a *pb.Approval) []any {
		details := a.WriteId + " " + a.Details
		if a.AmendedAmount != 0 {
			details += " total=" + s.formatAmount(a.Ledger, a.AmendedAmount)
		}
		return []any{
			a.Ledger, a.Id, formatEnum(a.State, "APPROVAL_STATE_"), formatTime(a.RequestedAtMs), a.Requester.GetSubject(),
			formatEnum(a.Kind, "ACTION_KIND_"), cmp.Or(a.Participant, "-"), cmp.Or(a.Counterparty, "-"),
			s.formatAmount(a.Ledger, a.Amount) + " " + s.getCurrency(a.Ledger), strings.TrimSpace(details),
		}
	},
}

var thresholdTable = messageTable[*pb.LedgerStatus]{
	columns: []tableColumn{{"LEDGER", 0}, {"CURRENCY", 0}, {"THRESHOLD", 0}, {"PENDING APPROVALS", 0}},
	getCells: func(s *session, status *pb.LedgerStatus) []any {
		threshold := "none"
		if status.ApprovalThreshold != 0 {
			threshold = s.formatAmount(status.Ledger, status.ApprovalThreshold)
		}
		return []any{status.Ledger, s.getCurrency(status.Ledger), threshold, status.PendingApprovalCount}
	},
}

func newApprovalCommand() *cobra.Command {
	group := newGroupCommand("approval", "Require a second operator for large writes, and approve or reject them")
	group.Long = group.Short + `.

Above its ledger's threshold, an operator's post, amendment, cancellation, payment, transfer, deposit, withdrawal or voiding
waits until another operator approves it, and so does a trade, or a release, consent or setting that frees such an amount.
Both need a token from "cervane token issue --operator" with the cluster's files.`
	connection := addConnectionFlags(group)
	group.AddCommand(
		newApprovalListCommand(connection),
		newApprovalDecisionCommand(connection, "approve", "Execute another operator's write", pb.ApprovalApproved),
		newApprovalDecisionCommand(connection, "reject", "Refuse a write for good", pb.ApprovalRejected),
		newThresholdListCommand(connection),
		newThresholdSetCommand(connection),
	)
	return group
}

func newApprovalListCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the writes that await a second operator", Args: cobra.NoArgs}
	var ledger, limit uint32
	addLedgerFlag(command, &ledger)
	addLimitFlag(command, &limit)
	command.RunE = connection.withSession(func(s *session) error {
		request := &pb.ListApprovalsRequest{Ledger: ledger, Limit: getPageLimit(limit)}
		return approvalTable.printList(s, s.api.IterateApprovals(s.ctx, request), limit)
	})
	return command
}

func newApprovalDecisionCommand(connection *connectionFlags, name, summary string, state pb.ApprovalState) *cobra.Command {
	command := &cobra.Command{Use: name + " ID --ledger N", Short: summary, Args: cobra.ExactArgs(1)}
	request := &pb.DecideApprovalRequest{State: state}
	addLedgerFlag(command, &request.Ledger)
	markFlagsRequired(command, "ledger")
	requestID := addRequestIDFlag(command, "request-id")
	command.RunE = connection.withSession(func(s *session) error {
		request.Id, request.RequestId = s.arguments[0], requestID.getValue()
		result, err := s.api.DecideApproval(s.ctx, request)
		if err != nil {
			return requestID.explainError(err)
		}
		approval := result.Approval
		if approval == nil {
			return printDuplicate(s, result, classifyDuplicate(true, result.Resent), func(writer io.Writer) {
				fmt.Fprintln(writer, "Its record has expired from history; a repetition of the decided write gets that write's result.")
			})
		}
		err = reportAppliedWrite(requestID.getCondition(), func() error {
			if kind := classifyDuplicate(result.Duplicate, result.Resent); kind != notDuplicate {
				return printDuplicate(s, approval, kind, func(writer io.Writer) { approvalTable.writeRows(s, writer, approval) })
			}
			return approvalTable.printOne(s, approval)
		})
		return cmp.Or(err, explainDecidedWrite(approval))
	})
	return command
}

// explainDecidedWrite returns an error if the write's result is not the one that its decision suggests.
func explainDecidedWrite(approval *pb.Approval) error {
	switch {
	case approval.State == pb.ApprovalApproved && approval.Error != nil:
		return fmt.Errorf("the write is approved, but has failed: %w", approval.Error)
	case approval.State == pb.ApprovalRejected && approval.Error == nil:
		return errors.New("the write had already applied, because its member has sent it too")
	}
	return nil
}

func newThresholdListCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{Use: "thresholds", Short: "Show each ledger's threshold", Args: cobra.NoArgs}
	command.RunE = connection.withSession(func(s *session) error {
		cluster, err := s.api.GetClusterStatus(s.ctx, &pb.GetClusterStatusRequest{WaitForSlowGroups: true})
		if err != nil {
			return err
		}
		var statuses []*pb.LedgerStatus
		for _, info := range cluster.Ledgers {
			if info.Status == nil {
				err = errors.Join(err, fmt.Errorf("ledger=%d did not answer", info.Description.Ledger))
			} else {
				statuses = append(statuses, info.Status)
			}
		}
		return errors.Join(thresholdTable.printAll(s, statuses), err)
	})
	return command
}

func newThresholdSetCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "set-threshold --ledger N {--amount DECIMAL | --none}", Short: "Set a ledger's threshold; raising it needs an approval",
		Args: cobra.NoArgs,
	}
	request := &pb.SetApprovalThresholdRequest{}
	var amountText string
	addLedgerFlag(command, &request.Ledger)
	markFlagsRequired(command, "ledger")
	addOptionalAmountFlag(command, &amountText, "the greatest amount that needs no approval")
	isRemoval := command.Flags().Bool("none", false, "remove the threshold")
	command.MarkFlagsOneRequired("amount", "none")
	command.MarkFlagsMutuallyExclusive("amount", "none")
	requestID := addRequestIDFlag(command, "request-id")
	command.RunE = connection.withSession(func(s *session) (err error) {
		if !*isRemoval {
			if request.Amount, err = s.parseAmount(request.Ledger, amountText); err != nil {
				return err
			} else if request.Amount == 0 {
				return errors.New("--amount is 0, expected a positive amount, or --none")
			}
		}
		request.RequestId = requestID.getValue()
		result, err := s.api.SetApprovalThreshold(s.ctx, request)
		if err != nil {
			return requestID.explainError(err)
		}
		return reportAppliedWrite(requestID.getCondition(), func() error {
			return printResult(command, result, func(writer io.Writer) {
				if kind := requestID.classifyDuplicate(result.Duplicate, result.Resent); kind != notDuplicate {
					fmt.Fprintln(writer, kind.getNotice())
				} else {
					fmt.Fprintf(writer, "Changed the threshold of ledger %d.\n", request.Ledger)
				}
			})
		})
	})
	return command
}
