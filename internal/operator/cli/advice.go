package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func newAdviceCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "advice [PARTICIPANT]", Short: "Show which deposits would clear a member's debts",
		Args: cobra.MaximumNArgs(1),
	}
	command.RunE = addConnectionFlags(command).withSession(func(s *session) error {
		request := &pb.GetFundingAdviceRequest{Participant: s.getArgument(0)}
		if request.Participant != "" {
			if err := requireParticipant(s, request.Participant); err != nil {
				return err
			}
		}
		advice, err := s.api.GetFundingAdvice(s.ctx, request)
		if err != nil {
			return err
		}
		return printResult(s.command, advice, func(writer io.Writer) { writeAdvice(s, writer, advice) })
	})
	return command
}

func writeAdvice(s *session, writer io.Writer, advice *pb.FundingAdvice) {
	if len(advice.UnreachableLedgers) > 0 {
		fmt.Fprintf(writer, "Incomplete: ledgers %v do not answer, so the cycles through them are left out.\n",
			advice.UnreachableLedgers)
	}
	if len(advice.Options) > 0 {
		writeCells(writer, "LEDGER", "CURRENCY", "DEPOSIT", "CLEARS AT LEAST", "ESTIMATE")
	} else if len(advice.UnreachableLedgers) == 0 {
		fmt.Fprintln(writer, "No deposit was found that lets a cycle clear more debts.")
	}
	for _, option := range advice.Options {
		writeCells(writer, option.Ledger, s.getCurrency(option.Ledger), s.formatAmount(option.Ledger, option.Deposit),
			s.formatAmount(option.Ledger, option.Cleared), s.formatAmount(option.Ledger, option.EstimatedCleared))
	}
	if len(advice.Options) > 1 {
		fmt.Fprintln(writer, "\nThe rows are alternatives. Ask again after a deposit.")
	}
	if len(advice.DueDeposits) > 0 {
		fmt.Fprintln(writer, "\nThese deposits together pay everything that is due, without any receipt:")
		writeCells(writer, "LEDGER", "CURRENCY", "DUE", "DEPOSIT", "AFTER AUTOMATIC MOVES")
	}
	for _, needed := range advice.DueDeposits {
		writeCells(writer, needed.Ledger, s.getCurrency(needed.Ledger), s.formatAmount(needed.Ledger, needed.Due),
			s.formatAmount(needed.Ledger, needed.Deposit), s.formatAmount(needed.Ledger, needed.Deposit-needed.Movable))
	}
	for _, needed := range advice.DueDeposits {
		if needed.Trades > 0 {
			fmt.Fprintf(writer, "On ledger %d, the deposit also covers %s of matched trades, which may take it first.\n",
				needed.Ledger, s.formatAmount(needed.Ledger, needed.Trades))
		}
	}
	if ageSeconds := advice.AgeMs / 1000; ageSeconds > 0 {
		fmt.Fprintf(writer, "\nThis reflects the debts of %d s ago.\n", ageSeconds)
	}
	if advice.Truncated {
		fmt.Fprintln(writer, "\nThe search reached its work limit, so deposits may clear more than this shows.")
	}
}
