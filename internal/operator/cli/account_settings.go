package cli

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// accountSetting is one field of pb.AccountSettings: a flag of "account settings", and a column of its output.
type accountSetting struct {
	flag, usage, column string
	// parse sets the field in change to text, a value for ledger.
	parse  func(s *session, ledger uint32, text string, change *pb.AccountSettings) error
	format func(s *session, account *pb.Account) string
}

var accountSettings = []accountSetting{
	{
		flag: "intraday-payments", usage: "pay due debts during the day, oldest first: `on|off`", column: "INTRADAY PAYMENTS",
		parse: func(_ *session, _ uint32, text string, change *pb.AccountSettings) error {
			if text != "on" && text != "off" {
				return errors.New("expected on or off")
			}
			change.IntradayPayments = new(text == "on")
			return nil
		},
		format: func(_ *session, account *pb.Account) string {
			return map[bool]string{true: "on", false: "off"}[account.Settings.GetIntradayPayments()]
		},
	},
	{
		flag: "cash-reserve", column: "CASH RESERVE",
		usage: "the funds that cycles and intraday payments leave for urgent debts, as a `decimal`",
		parse: func(s *session, ledger uint32, text string, change *pb.AccountSettings) error {
			amount, err := s.parseDecimal(ledger, text)
			change.CashReserve = &amount
			return err
		},
		format: func(s *session, account *pb.Account) string {
			return s.formatAmount(account.Ledger, account.Settings.GetCashReserve())
		},
	},
	automaticMovesSetting, providerLimitSetting,
}

func buildSettingsTable() messageTable[*pb.Account] {
	table := messageTable[*pb.Account]{
		columns: []tableColumn{{"LEDGER", 0}, {"PARTICIPANT", 0}, {"CURRENCY", 0}},
		getCells: func(s *session, account *pb.Account) []any {
			cells := []any{account.Ledger, account.Participant, s.getCurrency(account.Ledger)}
			for _, setting := range accountSettings {
				cells = append(cells, setting.format(s, account))
			}
			return cells
		},
	}
	for _, setting := range accountSettings {
		table.columns = append(table.columns, tableColumn{title: setting.column})
	}
	return table
}

// describeSettings returns "" for an account that has never had settings.
func describeSettings(s *session, account *pb.Account) (description string) {
	for _, setting := range accountSettings {
		if account.Settings != nil {
			description += " " + setting.flag + "=" + setting.format(s, account)
		}
	}
	return description
}

func newAccountSettingsCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "settings [PARTICIPANT]", Short: "Show or change a member's own settings of its accounts",
		Long: "Show a member's own settings, or change those that have a flag. Without --ledger, a change applies to " +
			"each present ledger that is not retired.",
		Args: cobra.MaximumNArgs(1),
	}
	var ledger uint32
	addLedgerFlag(command, &ledger)
	command.Flags().String("currency", "", "select only the ledgers of this currency `code`")
	for _, setting := range accountSettings {
		command.Flags().String(setting.flag, "", setting.usage)
	}
	requestID := addRequestIDFlag(command, "request-id")
	command.RunE = connection.withSession(func(s *session) error {
		requests, err := buildSettingsRequests(s, ledger, requestID.getValue())
		if err != nil {
			return err
		}
		list := s.api.IterateAccounts(s.ctx, &pb.ListAccountsRequest{Ledger: ledger, Participant: s.getArgument(0)})
		if len(requests) == 0 {
			return buildSettingsTable().printList(s, list, 0)
		}
		applied, err := applySettings(s, requests, ledger == 0)
		if err != nil {
			return requestID.explainError(err)
		}
		kind := requestID.classifyDuplicate(len(applied.DuplicateLedgers) > 0, applied.Resent)
		return reportAppliedWrite(requestID.getCondition(), func() error { return printSettings(s, list, applied, kind) })
	})
	return command
}

// printSettings prints the accounts of list, because a repeated request returns the settings of its first execution. For
// a token that cannot read, it prints those of a first execution.
func printSettings(s *session, list iter.Seq2[*pb.Account, error], applied *pb.ConfigureParticipantResponse, kind duplicateKind) error {
	var accounts []*pb.Account
	for account, err := range list {
		if client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED && kind == notDuplicate {
			accounts = applied.Accounts
			break
		} else if err != nil {
			return reportUnreadState(s, kind, err)
		}
		accounts = append(accounts, account)
	}
	return printAccounts(s, buildSettingsTable(), accounts, applied.DuplicateLedgers, kind)
}

// buildSettingsRequests returns one request for each selected ledger, or none if no setting has a flag.
func buildSettingsRequests(s *session, onlyLedger uint32, requestID string) (requests []*pb.UpdateAccountSettingsRequest, err error) {
	currency, ledgers := s.command.Flag("currency").Value.String(), []uint32{onlyLedger}
	if onlyLedger == 0 {
		if ledgers = s.listCurrencyLedgers(currency); len(ledgers) == 0 {
			return nil, fmt.Errorf("--currency %q: no ledger has that currency", currency)
		}
	}
	for _, ledger := range ledgers {
		change := &pb.AccountSettings{}
		for _, setting := range accountSettings {
			if flag := s.command.Flag(setting.flag); flag.Changed {
				if err := setting.parse(s, ledger, flag.Value.String(), change); err != nil {
					return nil, fmt.Errorf("--%s %q: %w", setting.flag, flag.Value, err)
				}
			}
		}
		if proto.Size(change) == 0 {
			return nil, nil
		}
		requests = append(requests, &pb.UpdateAccountSettingsRequest{
			Ledger: ledger, Participant: s.getArgument(0), Settings: change, RequestId: requestID, Currency: currency,
		})
	}
	if change := requests[0].Settings; change.GetCashReserve() != 0 || change.GetProviderLimit() != 0 {
		_, err = findCommonCurrencyLedger(s, ledgers)
	}
	return requests, err
}

// applySettings sends requests as one batch, and returns their results or the first rejection.
func applySettings(s *session, requests []*pb.UpdateAccountSettingsRequest, skipsRetired bool) (*pb.ConfigureParticipantResponse, error) {
	batch, applied := &pb.WriteBatchRequest{}, &pb.ConfigureParticipantResponse{}
	for _, request := range requests {
		batch.Writes = append(batch.Writes, &pb.Write{Kind: &pb.Write_Settings{Settings: request}})
	}
	response, err := s.api.WriteBatch(s.ctx, batch)
	for index, result := range response.GetResults() {
		if result.Error != nil && (!skipsRetired || result.Error.Code != pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER) {
			return nil, fmt.Errorf("ledger %d: %w", requests[index].Ledger, result.Error)
		}
		if result.Account != nil {
			applied.Accounts = append(applied.Accounts, result.Account)
		}
		if result.Duplicate && result.Error == nil {
			applied.DuplicateLedgers = append(applied.DuplicateLedgers, requests[index].Ledger)
			applied.Resent = applied.Resent || result.Resent
		}
	}
	return applied, err
}

// listCurrencyLedgers returns the ledgers of currency, or all if that is empty.
func (s *session) listCurrencyLedgers(currency string) []uint32 {
	return slices.DeleteFunc(s.listLedgers(), func(ledger uint32) bool {
		return swap.ValidateCurrency(currency, ledger, s.getCurrency(ledger)) != nil
	})
}

// parseDecimal is parseAmount for another flag than --amount, whose name the caller adds to the error.
func (s *session) parseDecimal(ledger uint32, text string) (int64, error) {
	description, err := s.getLedger(ledger)
	if err != nil {
		return 0, err
	}
	return money.Parse(text, int(description.DecimalPlaces))
}
