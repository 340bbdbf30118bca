package cli

import (
	"cmp"
	"iter"
	"math/big"
	"slices"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/base/money"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var positionTable = messageTable[*pb.Position]{
	columns: []tableColumn{
		{"LEDGER", 0}, {"CURRENCY", 0}, {"COUNTERPARTY", 0},
		{"PAYABLE DUE", 0}, {"PAYABLE LATER", 0}, {"PAYABLE HELD", 0},
		{"RECEIVABLE DUE", 0}, {"RECEIVABLE LATER", 0}, {"RECEIVABLE HELD", 0}, {"NET", 0},
	},
	getCells: func(s *session, p *pb.Position) []any {
		sums := slices.Concat(splitDebts(p.Payable, p.Exact.GetPayable()),
			splitDebts(p.Receivable, p.Exact.GetReceivable()))
		cells := []any{p.Ledger, s.getCurrency(p.Ledger), cmp.Or(p.Counterparty, "(all)")}
		for _, sum := range append(sums, selectSum(p.Net, p.Exact.GetNet())) {
			cells = append(cells, money.FormatInteger(sum.String(), int(s.describeLedger(p.Ledger).DecimalPlaces)))
		}
		return cells
	},
}

// selectSum returns exact, or capped if that is empty.
func selectSum(capped int64, exact string) *big.Int {
	if sum, isValid := new(big.Int).SetString(exact, 10); isValid {
		return sum
	}
	return big.NewInt(capped)
}

// splitDebts returns three sums that count each debt once: due, not yet due, and held. exact may be nil.
func splitDebts(totals *pb.DebtTotals, exact *pb.ExactDebtTotals) []*big.Int {
	due, notDue := selectSum(totals.Due, exact.GetDue()), selectSum(totals.NotDue, exact.GetNotDue())
	held, heldDue := selectSum(totals.Held, exact.GetHeld()), selectSum(totals.HeldDue, exact.GetHeldDue())
	return []*big.Int{due.Sub(due, heldDue), notDue.Add(notDue, heldDue).Sub(notDue, held), held}
}

func newPositionCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "position [PARTICIPANT]", Short: "Show what a member owes and is owed", Args: cobra.MaximumNArgs(1),
	}
	request := &pb.ListPositionsRequest{}
	command.Flags().Var((*decimalFlag)(&request.Ledger), "ledger", "the ledger's `number` (default all)")
	command.Flags().BoolVar(&request.ByCounterparty, "by-counterparty", false, "show a row for each counterparty")
	command.RunE = addConnectionFlags(command).withSession(func(s *session) error {
		// A mistyped name would otherwise look like a firm without debts.
		request.Participant, request.Limit = s.getArgument(0), getPageLimit(0)
		if request.Participant != "" {
			if err := requireParticipant(s, request.Participant); err != nil {
				return err
			}
		}
		if request.Ledger != 0 {
			return positionTable.printList(s, s.api.IteratePositions(s.ctx, request), 0)
		}
		downLedgers, err := findDownLedgers(s, request.Participant)
		if err != nil {
			return err
		}
		return cmp.Or(positionTable.printList(s, iteratePositions(s, request, downLedgers), 0), newPartialError(downLedgers))
	})
	return command
}

// iteratePositions covers every ledger but downLedgers.
func iteratePositions(s *session, request *pb.ListPositionsRequest, downLedgers []uint32) iter.Seq2[*pb.Position, error] {
	if len(downLedgers) > 0 {
		return func(yield func(*pb.Position, error) bool) {
			for _, request.Ledger = range s.listLedgers() {
				if slices.Contains(downLedgers, request.Ledger) {
					continue
				}
				for position, err := range s.api.IteratePositions(s.ctx, request) {
					if !yield(position, err) || err != nil {
						return
					}
				}
			}
		}
	}
	if !request.ByCounterparty {
		return s.api.IteratePositions(s.ctx, request)
	}
	return func(yield func(*pb.Position, error) bool) {
		positions, err := s.api.ListCounterpartyPositions(s.ctx, request.Participant)
		if err != nil {
			yield(nil, err)
		}
		for _, position := range positions {
			if !yield(position, nil) {
				return
			}
		}
	}
}
