package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var automaticMovesNames = []string{
	pb.AutomaticMoves_AUTOMATIC_MOVES_UNSPECIFIED: "off",
	pb.AutomaticMoves_AUTOMATIC_MOVES_AT_CLOSE:    "close",
	pb.AutomaticMoves_AUTOMATIC_MOVES_ALWAYS:      "always",
}

var automaticMovesSetting = accountSetting{
	flag: "automatic-moves", column: "AUTOMATIC MOVES",
	usage: "move spare cash to the ledgers on which due debts lack it: `off|close|always`",
	parse: func(_ *session, _ uint32, text string, change *pb.AccountSettings) error {
		for mode, name := range automaticMovesNames {
			if name == text {
				change.AutomaticMoves = new(pb.AutomaticMoves(mode))
				return nil
			}
		}
		return errors.New("expected off, close or always")
	},
	format: func(_ *session, account *pb.Account) string {
		return automaticMovesNames[account.Settings.GetAutomaticMoves()]
	},
}

var providerLimitSetting = accountSetting{
	flag: "provider-limit", column: "PROVIDER LIMIT",
	usage: "the most that other members' moves may take from the account, net, as a `decimal`",
	parse: func(s *session, ledger uint32, text string, change *pb.AccountSettings) error {
		limit, err := s.parseDecimal(ledger, text)
		change.ProviderLimit = &limit
		return err
	},
	format: func(s *session, account *pb.Account) string {
		return s.formatAmount(account.Ledger, account.Settings.GetProviderLimit())
	},
}

func newAccountMoveCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "move [PARTICIPANT] --from N --to N --amount DECIMAL", Short: "Move free funds to another ledger of the same currency",
		Long: "Move free funds to another ledger of the same currency, as one swap with a liquidity provider.\n" +
			"The exit status is 0 only if that swap is SETTLED.",
		Args: cobra.MaximumNArgs(1),
	}
	var amountText string
	request := &pb.MoveFundsRequest{}
	command.Flags().Var((*decimalFlag)(&request.FromLedger), "from", "the `number` of the ledger that has the funds")
	command.Flags().Var((*decimalFlag)(&request.ToLedger), "to", "the `number` of the ledger that gets them")
	addAmountFlag(command, &amountText, "the amount")
	markFlagsRequired(command, "from", "to")
	requestID := addRequestIDFlag(command, "request-id")
	command.RunE = connection.withSession(func(s *session) (err error) {
		if request.Amount, err = s.parseAmount(request.FromLedger, amountText); err != nil {
			return err
		}
		request.Participant, request.RequestId = s.getArgument(0), requestID.getValue()
		cycle, err := s.api.MoveFunds(s.ctx, request)
		if err != nil {
			return requestID.explainError(err)
		}
		kind := requestID.classifyDuplicate(cycle.GetDuplicate(), cycle.GetResent())
		cycle.Duplicate, cycle.Resent = nil, nil
		printCycle := func() error {
			writeText := func(writer io.Writer) { writeCycle(s, writer, cycle) }
			if kind != notDuplicate && cycle.Status == pb.CycleStatus_CYCLE_STATUS_SETTLED {
				return printDuplicate(s, cycle, kind, writeText)
			}
			return printResult(command, cycle, writeText)
		}
		status := formatEnum(cycle.Status, "CYCLE_STATUS_")
		switch {
		case cycle.Status == pb.CycleStatus_CYCLE_STATUS_SETTLED:
			return reportAppliedWrite(requestID.getCondition(), printCycle)
		case !cycle.Status.IsFinal():
			err = fmt.Errorf("the move is %s and may yet settle; to learn its outcome, repeat the command%s", status, requestID.getCondition())
		case cycle.Reason == pb.RefusalReason_REFUSAL_REASON_NO_LIQUIDITY:
			err = errors.New(`the move is REFUSED, because no provider offers that much on both ledgers; see "cervane account liquidity"`)
		default:
			err = fmt.Errorf("the move is %s", status)
		}
		return errors.Join(printCycle(), err)
	})
	return command
}

func newAccountLiquidityCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{Use: "liquidity", Short: "Show what the liquidity providers offer on each ledger", Args: cobra.NoArgs}
	request := &pb.GetLiquidityRequest{}
	addLedgerFlag(command, &request.Ledger)
	command.RunE = connection.withSession(func(s *session) error {
		response, err := s.api.GetLiquidity(s.ctx, request)
		if err != nil {
			return err
		}
		if len(response.UnreachableLedgers) > 0 {
			err = fmt.Errorf("the list is incomplete: ledgers %v did not answer", response.UnreachableLedgers)
		}
		return errors.Join(printResult(command, response, func(writer io.Writer) { writeLiquidity(s, writer, response.Ledgers) }), err)
	})
	return command
}

func writeLiquidity(s *session, writer io.Writer, ledgers []*pb.LedgerLiquidity) {
	writeCells(writer, "LEDGER", "CURRENCY", "PROVIDER", "AVAILABLE", "LARGEST MOVE", "FROM", "LIMIT", "PROVIDED")
	for _, source := range ledgers {
		format := func(amount int64) string { return s.formatAmount(source.Ledger, amount) }
		currency := s.getCurrency(source.Ledger)
		writeCells(writer, source.Ledger, currency, "(all)", format(source.Available), format(source.LargestAvailable), source.LargestFromLedgers, "-", "-")
		for _, provider := range source.Providers {
			writeCells(writer, source.Ledger, currency, provider.Participant, format(provider.Available), "-", "-",
				format(provider.Limit), format(provider.Provided))
		}
	}
}
