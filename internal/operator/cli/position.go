package cli

import (
	"cmp"

	"github.com/spf13/cobra"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var positionTable = messageTable[*pb.Position]{
	columns: []tableColumn{
		{"LEDGER", 0}, {"CURRENCY", 0}, {"COUNTERPARTY", 0},
		{"PAYABLE DUE", 0}, {"PAYABLE LATER", 0}, {"RECEIVABLE DUE", 0}, {"RECEIVABLE LATER", 0}, {"NET", 0},
	},
	getCells: func(s *session, p *pb.Position) []any {
		cells := []any{p.Ledger, s.getCurrency(p.Ledger), cmp.Or(p.Counterparty, "(all)")}
		for _, totals := range []*pb.DebtTotals{p.Payable, p.Receivable} {
			cells = append(cells, s.formatAmount(p.Ledger, totals.GetDue()), s.formatAmount(p.Ledger, totals.GetNotDue()))
		}
		if p.IsCapped {
			return append(cells, "too large")
		}
		return append(cells, s.formatAmount(p.Ledger, p.Net))
	},
}

func newPositionCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "position [PARTICIPANT]", Short: "Show what a member owes and is owed", Args: cobra.MaximumNArgs(1),
	}
	request := &pb.ListPositionsRequest{}
	command.Flags().Uint32Var(&request.Ledger, "ledger", 0, "the ledger's `number` (default all)")
	command.Flags().BoolVar(&request.ByCounterparty, "by-counterparty", false, "show a row for each counterparty")
	command.RunE = addConnectionFlags(command).withSession(func(s *session) error {
		// A mistyped name would otherwise look like a firm without debts.
		if request.Participant, request.Limit = s.getArgument(0), getPageLimit(0); request.Participant != "" {
			if err := requireParticipant(s, request.Participant); err != nil {
				return err
			}
		}
		return positionTable.printList(s, s.api.IteratePositions(s.ctx, request), 0)
	})
	return command
}
