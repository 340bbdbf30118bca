package cli

import (
	"context"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var accountTable = messageTable[*pb.Account]{
	columns: []tableColumn{
		{"LEDGER", 0}, {"PARTICIPANT", 12}, {"CURRENCY", 0}, {"BALANCE", 14}, {"RESERVED", 12}, {"ESCROWED", 12},
		{"CAP", 12}, {"MANDATE", 0}, {"STATE", 0},
	},
	getCells: func(s *session, a *pb.Account) []any {
		escrowCap, mandate, state := "-", "yes", "active"
		if a.EscrowCap != 0 {
			escrowCap = s.formatAmount(a.Ledger, a.EscrowCap)
		}
		if a.SelfLocking {
			mandate = "no"
		}
		if a.Suspended {
			state = "suspended"
		}
		return []any{
			a.Ledger, a.Participant, s.getCurrency(a.Ledger), s.formatAmount(a.Ledger, a.Balance),
			s.formatAmount(a.Ledger, a.Reserved), s.formatAmount(a.Ledger, a.Escrowed), escrowCap, mandate, state,
		}
	},
}

func newAccountCommand() *cobra.Command {
	group := newGroupCommand("account", "Look up accounts and move funds")
	group.Long = group.Short + ".\n\nWith a participant's token, PARTICIPANT may be omitted."
	connection := addConnectionFlags(group)
	group.AddCommand(
		newAccountKeyCommand(connection, "get", "Show one account", func(s *session, key *pb.GetAccountRequest) error {
			account, err := s.api.GetAccount(s.ctx, key)
			if err != nil {
				return err
			}
			return accountTable.printOne(s, account)
		}),
		newAccountKeyCommand(connection, "watch", "Print an account's changes until interrupted",
			func(s *session, key *pb.GetAccountRequest) error {
				return s.ignoreInterrupt(printWatch(s, accountTable,
					func() (*connect.ServerStreamForClient[pb.Account], error) {
						return s.api.WatchAccount(s.ctx, key)
					}))
			}),
		newAccountListCommand(connection),
		newFundsCommand(connection, "deposit", "Credit an account from the issuer (operators only)",
			(*client.Client).Deposit),
		newFundsCommand(connection, "withdraw", `Return free funds to the issuer, finally; see also "cervane withdrawal"`, (*client.Client).Withdraw),
		newAccountTransferCommand(connection),
		newAccountImportCommand(connection),
		newAccountSettingsCommand(connection),
		newAccountMoveCommand(connection),
		newAccountLiquidityCommand(connection),
	)
	return group
}

// newAccountKeyCommand returns a command that acts on one account.
func newAccountKeyCommand(
	connection *connectionFlags, name, summary string, run func(*session, *pb.GetAccountRequest) error,
) *cobra.Command {
	command := &cobra.Command{Use: name + " [PARTICIPANT] --ledger N", Short: summary, Args: cobra.MaximumNArgs(1)}
	key := &pb.GetAccountRequest{}
	addLedgerFlag(command, &key.Ledger)
	markFlagsRequired(command, "ledger")
	command.RunE = connection.withSession(func(s *session) error {
		key.Participant = s.getArgument(0)
		return run(s, key)
	})
	return command
}

func newAccountListCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "list [PARTICIPANT]", Short: "List accounts, ledger by ledger", Args: cobra.MaximumNArgs(1),
	}
	var ledger, limit uint32
	addLedgerFlag(command, &ledger)
	addLimitFlag(command, &limit)
	command.RunE = connection.withSession(func(s *session) error {
		request := &pb.ListAccountsRequest{Ledger: ledger, Participant: s.getArgument(0), Limit: getPageLimit(limit)}
		return accountTable.printList(s, s.api.IterateAccounts(s.ctx, request), limit)
	})
	return command
}

// moveFunds is a call that debits or credits the account that request names.
type moveFunds func(api *client.Client, ctx context.Context, request *pb.FundsRequest) (*pb.WriteResult, error)

func newFundsCommand(connection *connectionFlags, name, summary string, move moveFunds) *cobra.Command {
	var amountText string
	var requestID *requestIDFlag
	command := newAccountKeyCommand(connection, name, summary, func(s *session, key *pb.GetAccountRequest) error {
		amount, err := s.parseAmount(key.Ledger, amountText)
		if err != nil {
			return err
		}
		result, err := move(s.api, s.ctx, &pb.FundsRequest{
			Ledger: key.Ledger, Participant: key.Participant, Amount: amount, RequestId: requestID.getValue(),
		})
		if err != nil {
			return requestID.explainError(err)
		}
		return reportAppliedWrite(requestID.getCondition(), func() error {
			return printFundsResult(s, result, requestID.classifyDuplicate(result.Duplicate, result.Resent))
		})
	})
	command.Use += " --amount DECIMAL"
	addAmountFlag(command, &amountText, "the amount")
	requestID = addRequestIDFlag(command, "request-id")
	return command
}

func newAccountTransferCommand(connection *connectionFlags) *cobra.Command {
	var payee string
	command := newFundsCommand(connection, "transfer", "Pay another participant on the same ledger, outside any cycle",
		func(api *client.Client, ctx context.Context, request *pb.FundsRequest) (*pb.WriteResult, error) {
			return api.Transfer(ctx, &pb.TransferRequest{
				Ledger: request.Ledger, Payer: request.Participant, Payee: payee, Amount: request.Amount,
				RequestId: request.RequestId,
			})
		})
	command.Use += " --payee ID"
	command.Flags().StringVar(&payee, "payee", "", "the payee's `ID`")
	markFlagsRequired(command, "payee")
	return command
}
