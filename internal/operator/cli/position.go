package cli

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/base/money"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var positionTable = messageTable[*pb.Position]{
	columns: []tableColumn{
		{"LEDGER", 0}, {"CURRENCY", 0}, {"COUNTERPARTY", 0},
		{"PAYABLE DUE", 0}, {"PAYABLE LATER", 0}, {"RECEIVABLE DUE", 0}, {"RECEIVABLE LATER", 0}, {"NET", 0},
	},
	getCells: func(s *session, p *pb.Position) []any {
		cells := []any{p.Ledger, s.getCurrency(p.Ledger), cmp.Or(p.Counterparty, "(all)")}
		if exact := p.Exact; exact != nil {
			for _, sum := range []string{
				exact.Payable.Due, exact.Payable.NotDue, exact.Receivable.Due, exact.Receivable.NotDue, exact.Net,
			} {
				cells = append(cells, money.FormatInteger(sum, int(s.describeLedger(p.Ledger).DecimalPlaces)))
			}
			return cells
		}
		for _, sum := range []int64{p.Payable.Due, p.Payable.NotDue, p.Receivable.Due, p.Receivable.NotDue, p.Net} {
			cells = append(cells, s.formatAmount(p.Ledger, sum))
		}
		return cells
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
