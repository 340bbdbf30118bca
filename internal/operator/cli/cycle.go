package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var cycleTable = messageTable[*pb.Cycle]{
	columns: []tableColumn{
		{"SUBMISSION", 32}, {"STATUS", 8}, {"REASON", 16}, {"AMOUNT", 16}, {"HOPS", 0},
		{"SUBMITTED", 24}, {"DURATION", 0},
	},
	getCells: func(s *session, c *pb.Cycle) []any {
		duration := "-"
		if c.SubmittedAtMs != 0 && c.FinishedAtMs != 0 {
			duration = fmt.Sprintf("%d ms", c.FinishedAtMs-c.SubmittedAtMs)
		}
		return []any{
			c.SubmissionId, formatEnum(c.Status, "CYCLE_STATUS_"), formatEnum(c.Reason, "REFUSAL_REASON_"),
			formatCycleAmount(s, c), c.HopCount, formatTime(c.SubmittedAtMs), duration,
		}
	},
}

// formatCycleAmount returns "-" if no leg is known, because the legs give the currency.
func formatCycleAmount(s *session, cycle *pb.Cycle) string {
	for _, leg := range cycle.Legs {
		if leg.Ledger != 0 {
			return s.formatAmount(leg.Ledger, swap.GetLegAmount(leg, cycle.Amount)) + " " + s.getCurrency(leg.Ledger)
		}
	}
	return "-"
}

func newCycleCommand() *cobra.Command {
	group := newGroupCommand("cycle", "Submit and look up cycles")
	connection := addConnectionFlags(group)
	group.AddCommand(newCycleSubmitCommand(connection), newCycleGetCommand(connection), newCycleListCommand(connection),
		newCycleWatchCommand(connection))
	return group
}

// findCycle looks id up as a submission ID and, if it has that form, as a cycle ID.
func findCycle(s *session, id string) (*pb.Cycle, error) {
	cycle, err := s.api.GetCycle(s.ctx, &pb.GetCycleRequest{SubmissionId: id})
	if _, formError := swap.ParseCycleID(id); formError == nil && err != nil {
		byCycleID, err := s.api.GetCycle(s.ctx, &pb.GetCycleRequest{CycleId: id})
		if client.GetError(err).GetCode() != pb.ErrorCode_ERROR_CODE_NOT_FOUND {
			return byCycleID, err
		}
	}
	return cycle, err
}

func newCycleGetCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "get {SUBMISSION_ID | CYCLE_ID}",
		Short: "Show a cycle and the states of its legs",
		Args:  cobra.ExactArgs(1),
		RunE: connection.withSession(func(s *session) error {
			cycle, err := findCycle(s, s.arguments[0])
			if err != nil {
				return err
			}
			return printResult(s.command, cycle, func(writer io.Writer) { writeCycle(s, writer, cycle) })
		}),
	}
}

func writeCycle(s *session, writer io.Writer, cycle *pb.Cycle) {
	for index, cell := range cycleTable.getCells(s, cycle) {
		if cell != "-" {
			writeCells(writer, cycleTable.columns[index].title, cell)
		}
	}
	writeCells(writer, "CYCLE ID", cmp.Or(cycle.CycleId, "-"))
	if cycle.IsDerived {
		writeCells(writer, "DERIVED", "from the ledgers; only the coordinator gives a refusal's reason and cycle ID")
	}
	if actor := cycle.Actor; actor != nil {
		writeCells(writer, "SUBMITTED BY", actor.Subject+", token "+actor.TokenId)
	}
	if cycle.BlockingLegIndex != nil {
		writeCells(writer, "BLOCKING LEG", *cycle.BlockingLegIndex)
	}
	if len(cycle.AwaitedLedgers) > 0 {
		writeCells(writer, "AWAITED LEDGERS", cycle.AwaitedLedgers)
	}
	if len(cycle.UnconfirmedLedgers) > 0 {
		writeCells(writer, "MAY BE IN ESCROW ON", cycle.UnconfirmedLedgers)
	}
	if len(cycle.UnreadLedgers) > 0 {
		writeCells(writer, "UNREAD LEDGERS", cycle.UnreadLedgers)
	}
	writeLegs(s, writer, cycle)
	if len(cycle.CandidateDebts) > 0 {
		fmt.Fprintln(writer, "\nThe legs that reserved nothing were for these debts:")
		obligationTable.writeRows(s, writer, cycle.CandidateDebts...)
	}
}

// writeLegs skips the legs that are unknown or that the token may not see.
func writeLegs(s *session, writer io.Writer, cycle *pb.Cycle) {
	timeoutsMS := cycle.LegTimeoutsMs
	if len(timeoutsMS) == 0 {
		// The answer to a submission has every leg instead.
		timeoutsMS = swap.ListClaimTimeoutsMS(cycle, s.network.GetRefundGuard(), false)
	}
	states := map[int]string{}
	for _, status := range cycle.LegStatuses {
		states[int(status.LegIndex)] = formatEnum(status.State, "LEG_STATE_")
		if len(status.AwaitedLedgers) > 0 {
			states[int(status.LegIndex)] += fmt.Sprintf(", OVERDUE, awaits ledgers %v", status.AwaitedLedgers)
		}
		if status.PayerSuspended {
			states[int(status.LegIndex)] += ", payer suspended"
		}
		if status.PayeeSuspended {
			states[int(status.LegIndex)] += ", payee suspended"
		}
	}
	writeCells(writer, "\nLEG", "LEDGER", "PAYER", "PAYEE", "OBLIGATIONS", "FUNDING", "TIMEOUT", "STATE")
	for index, leg := range cycle.Legs {
		if leg.Payer == "" {
			continue
		}
		funding, timeoutMS := "cash", int64(0)
		if index < len(timeoutsMS) {
			timeoutMS = timeoutsMS[index]
		}
		if leg.SetOff {
			funding = "set-off"
		}
		writeCells(writer, index, leg.Ledger, leg.Payer, leg.Payee, formatLegDebts(s, cycle, leg),
			funding, formatTime(timeoutMS), cmp.Or(states[index], "-"))
	}
}

// formatLegDebts returns the OBLIGATIONS cell of a leg of cycle.
func formatLegDebts(s *session, cycle *pb.Cycle, leg *pb.Leg) string {
	if purpose := leg.GetPurpose(); purpose != nil {
		return fmt.Sprintf("%s: %s %s", swap.FormatPurpose(purpose), s.formatAmount(leg.Ledger, leg.Allocations[0].Amount), s.getCurrency(leg.Ledger))
	}
	if slices.ContainsFunc(cycle.CandidateDebts, func(debt *pb.Obligation) bool {
		return debt.Ledger == leg.Ledger && debt.Debtor == leg.Payer && debt.Creditor == leg.Payee
	}) {
		return "see below"
	}
	var obligationIDs []string
	for _, allocation := range leg.Allocations {
		obligationIDs = append(obligationIDs, allocation.ObligationId)
	}
	return cmp.Or(strings.Join(obligationIDs, ","), "unknown")
}

func newCycleListCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "list", Short: "List cycles in flight, then finished ones, shard by shard", Args: cobra.NoArgs,
	}
	request := &pb.ListCyclesRequest{}
	var statusName, selectionName string
	var limit uint32
	addLimitFlag(command, &limit)
	command.Flags().StringVar(&request.Participant, "participant", "", "only cycles of this participant `ID`")
	command.Flags().StringVar(&statusName, "status", "",
		"only cycles with this `status`: pending, in_doubt, settled, refused, refunded or partial")
	command.Flags().StringVar(&selectionName, "select", "",
		"only this `selection`: in_flight, finished (oldest first), "+
			"recent (newest first) or unconfirmed (may be in escrow)")
	command.RunE = connection.withSession(func(s *session) error {
		status, err := parseEnumFlag("status", statusName, "CYCLE_STATUS_", pb.CycleStatus_value)
		if err != nil {
			return err
		}
		selection, err := parseEnumFlag("select", selectionName, "CYCLE_SELECTION_", pb.CycleSelection_value)
		if err != nil {
			return err
		}
		request.Status = pb.CycleStatus(status)
		request.Selection = pb.CycleSelection(selection)
		// RECENT has only one page.
		if request.Selection == pb.CycleSelection_CYCLE_SELECTION_RECENT {
			request.Selection = pb.CycleSelection_CYCLE_SELECTION_NEWEST_FIRST
		}
		request.Limit = getPageLimit(limit)
		return cycleTable.printList(s, s.api.IterateCycles(s.ctx, request), limit)
	})
	return command
}

func newCycleWatchCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "watch [SUBMISSION_ID | CYCLE_ID]",
		Short: "Print a cycle's changes until its outcome; without an ID, every new outcome (operators and auditors)",
		Args:  cobra.MaximumNArgs(1),
		RunE: connection.withSession(func(s *session) error {
			if len(s.arguments) == 0 {
				return printNewOutcomes(s)
			}
			id := s.arguments[0]
			request := &pb.GetCycleRequest{SubmissionId: id}
			// Only an ID with the form of a cycle ID needs a look-up, which can be UNAVAILABLE while a watch waits.
			if _, formError := swap.ParseCycleID(id); formError == nil {
				cycle, err := findCycle(s, id)
				if err != nil {
					return err
				}
				request.SubmissionId = cycle.SubmissionId
			}
			return printWatch(s, cycleTable, func() (*connect.ServerStreamForClient[pb.Cycle], error) {
				return s.api.WatchCycle(s.ctx, request)
			})
		}),
	}
}

func printNewOutcomes(s *session) error {
	if err := s.startRenewals(s.newLogger()); err != nil {
		return err
	}
	printMessage := cycleTable.newStreamPrinter(s)
	return s.ignoreInterrupt(s.api.FollowAllCyclesSince(s.ctx, s.startedAt, func(batch *pb.StreamCyclesResponse) error {
		for _, cycle := range batch.Cycles {
			if err := printMessage(cycle); err != nil {
				return err
			}
		}
		return nil
	}))
}
