package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var tradeTable = messageTable[*pb.Trade]{
	columns: []tableColumn{
		{"LEDGER", 0}, {"ID", 16}, {"STATE", 9}, {"FIRST SIDE", 40}, {"SECOND SIDE", 40}, {"SLICES", 0}, {"VALUE DATE", 0}, {"NOTE", 0},
	},
	getCells: func(s *session, trade *pb.Trade) []any {
		return []any{
			trade.First.Ledger, trade.Id, formatEnum(trade.State, "TRADE_STATE_"), formatTradeSide(s, trade.First), formatTradeSide(s, trade.Second),
			fmt.Sprintf("%d/%d", trade.SettledSliceCount, trade.SliceCount), cmp.Or(trade.ValueDate, "-"), formatTradeNote(trade),
		}
	},
}

func formatTradeSide(s *session, side *pb.TradeSide) string {
	return fmt.Sprintf("%s pays %s %s on %d", side.Payer, s.formatAmount(side.Ledger, side.Amount), s.getCurrency(side.Ledger), side.Ledger)
}

func formatTradeNote(trade *pb.Trade) string {
	var notes []string
	for _, side := range []*pb.TradeSide{trade.First, trade.Second} {
		if side.CancelRequested {
			notes = append(notes, side.Payer+" has asked to cancel")
		} else if !side.IsPosted && trade.State == pb.TradeUnmatched {
			notes = append(notes, side.Payer+" has yet to post")
		}
	}
	if trade.UnconfirmedSwap != nil {
		notes = append(notes, fmt.Sprintf("awaits the payment on ledger %d", trade.Second.Ledger))
	}
	return cmp.Or(strings.Join(notes, "; "), "-")
}

func newTradeCommand() *cobra.Command {
	group := newGroupCommand("trade", "Post and look up trades, whose two sides are paid together")
	connection := addConnectionFlags(group)
	group.AddCommand(newTradePostCommand(connection), newTradeCancelCommand(connection), newTradeListCommand(connection),
		newTradeKeyCommand(connection, "get", "Show a trade", func(s *session, key *pb.TradeKey) error {
			trade, err := s.api.GetTrade(s.ctx, key)
			if err != nil {
				return err
			}
			return tradeTable.printOne(s, trade)
		}))
	return group
}

func addTradePartyFlags(command *cobra.Command, party, counterparty *string) {
	command.Flags().StringVar(party, "party", "", "the `ID` of the party that acts (default: the token's participant)")
	command.Flags().StringVar(counterparty, "counterparty", "", "the other party's `ID`")
	markFlagsRequired(command, "counterparty")
}

func newTradeKeyCommand(connection *connectionFlags, name, summary string, run func(*session, *pb.TradeKey) error) *cobra.Command {
	command := &cobra.Command{Use: name + " ID --counterparty ID --ledger N", Short: summary, Args: cobra.ExactArgs(1)}
	key := &pb.TradeKey{}
	addTradePartyFlags(command, &key.Party, &key.Counterparty)
	command.Flags().Var((*decimalFlag)(&key.Ledger), "ledger", "the lower `number` of the trade's two ledgers")
	markFlagsRequired(command, "ledger")
	command.RunE = connection.withSession(func(s *session) error {
		key.Id = s.arguments[0]
		return run(s, key)
	})
	return command
}

// printTradeResult prints the present state after a duplicate, unless the trade has expired from history.
func printTradeResult(s *session, key *pb.TradeKey, result *pb.WriteResult, kind duplicateKind) error {
	if kind == notDuplicate {
		return tradeTable.printOne(s, result.Trade)
	}
	trade, _ := s.api.GetTrade(s.ctx, key)
	if trade = cmp.Or(trade, result.Trade); trade == nil {
		// The trade has expired from history, or the token may not read it.
		return printDuplicate(s, result, kind, func(io.Writer) {})
	}
	return printDuplicate(s, trade, kind, func(writer io.Writer) { tradeTable.writeRows(s, writer, trade) })
}

func newTradePostCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "post ID --counterparty ID --pay DECIMAL --pay-ledger N --receive DECIMAL --receive-ledger N",
		Short:   "Post one party's side of a trade",
		Long:    "The trade settles once the counterparty has posted the opposite side with the same ID, and both sides are funded.",
		Example: "  cervane trade post fx-1 --counterparty bob --pay 108.50 --pay-ledger 1 --receive 100 --receive-ledger 2",
		Args:    cobra.ExactArgs(1),
	}
	var payText, receiveText string
	request, flags := &pb.PostTradeRequest{}, command.Flags()
	addTradePartyFlags(command, &request.Party, &request.Counterparty)
	flags.StringVar(&payText, "pay", "", "what the party pays, as a `decimal`")
	flags.Var((*decimalFlag)(&request.PayLedger), "pay-ledger", "the `number` of the ledger on which it pays")
	flags.StringVar(&request.PayCurrency, "pay-currency", "", "refuse the trade unless that ledger has this currency `code`")
	flags.StringVar(&receiveText, "receive", "", "what the party receives, as a `decimal`")
	flags.Var((*decimalFlag)(&request.ReceiveLedger), "receive-ledger", "the `number` of the ledger on which it receives")
	flags.StringVar(&request.ReceiveCurrency, "receive-currency", "", "refuse the trade unless that ledger has this currency `code`")
	flags.StringVar(&request.ValueDate, "value-date", "", "settle from this `date` on, as YYYY-MM-DD (default: now)")
	flags.Var((*decimalFlag)(&request.SliceCount), "slices", "the `number` of equal parts that may settle separately (default 1)")
	markFlagsRequired(command, "pay", "pay-ledger", "receive", "receive-ledger")
	command.RunE = connection.withSession(func(s *session) (err error) {
		request.Id = s.arguments[0]
		if request.PayAmount, err = s.parseDecimal(request.PayLedger, payText); err != nil {
			return fmt.Errorf("--pay %q: %w", payText, err)
		}
		if request.ReceiveAmount, err = s.parseDecimal(request.ReceiveLedger, receiveText); err != nil {
			return fmt.Errorf("--receive %q: %w", receiveText, err)
		}
		result, err := s.api.PostTrade(s.ctx, request)
		if err != nil {
			return explainWriteError(err, sameArguments)
		}
		return reportAppliedWrite(sameArguments, func() error {
			return printTradeResult(s, swap.GetTradeKey(request), result, classifyDuplicate(result.Duplicate, result.Resent))
		})
	})
	return command
}

func newTradeCancelCommand(connection *connectionFlags) *cobra.Command {
	var requestID *requestIDFlag
	var revokes bool
	command := newTradeKeyCommand(connection, "cancel", "Cancel an unmatched trade, or ask to cancel a matched one",
		func(s *session, key *pb.TradeKey) error {
			result, err := s.api.CancelTrade(s.ctx, &pb.CancelTradeRequest{Key: key, RequestId: requestID.getValue(), Revoke: revokes})
			if err != nil {
				return requestID.explainError(err)
			}
			return reportAppliedWrite(requestID.getCondition(), func() error {
				return printTradeResult(s, key, result, requestID.classifyDuplicate(result.Duplicate, result.Resent))
			})
		})
	command.Long = "A matched trade continues to settle until both parties have asked to cancel it. An operator can ask for each."
	command.Flags().BoolVar(&revokes, "revoke", false, "take the party's earlier request back")
	requestID = addRequestIDFlag(command, "request-id")
	return command
}

func newTradeListCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{Use: "list [PARTICIPANT]", Short: "List open trades, ledger by ledger", Args: cobra.MaximumNArgs(1)}
	var stateName string
	var limit uint32
	request := &pb.ListTradesRequest{}
	addLedgerFlag(command, &request.Ledger)
	addLimitFlag(command, &limit)
	command.Flags().StringVar(&stateName, "state", "", "only trades in this `state`: unmatched or matched")
	command.RunE = connection.withSession(func(s *session) error {
		state, err := parseEnumFlag("state", stateName, "TRADE_STATE_", pb.TradeState_value)
		if err != nil {
			return err
		}
		request.Participant, request.State, request.Limit = s.getArgument(0), pb.TradeState(state), getPageLimit(limit)
		return tradeTable.printList(s, s.api.IterateTrades(s.ctx, request), limit)
	})
	return command
}
