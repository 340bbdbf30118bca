package cli

import (
	"context"
	"fmt"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// session is one run of a command against the public API. It knows each
// ledger's currency, so that amounts can be read and printed as decimals.
type session struct {
	ctx        context.Context
	command    *cobra.Command
	arguments  []string
	connection *connectionFlags
	api        *client.Client
	network    *pb.Network
	// startedAt precedes the first call.
	startedAt time.Time
}

// withSession turns run into a cobra RunE function.
func (f *connectionFlags) withSession(run func(s *session) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		startedAt := time.Now()
		api, err := f.connectClient()
		if err != nil {
			return err
		}
		defer api.Close()
		network, err := api.GetNetwork(command.Context(), &pb.GetNetworkRequest{})
		if err != nil {
			return err
		}
		ctx := command.Context()
		// A lost terminal ends the command like an interrupt, so that an uncertain write still names its ID.
		if !signal.Ignored(syscall.SIGHUP) {
			var stopSignal context.CancelFunc
			ctx, stopSignal = signal.NotifyContext(ctx, syscall.SIGHUP)
			defer stopSignal()
		}
		err = run(&session{ctx: ctx, command: command, arguments: arguments, connection: f, api: api, network: network, startedAt: startedAt})
		switch client.GetError(err).GetCode() {
		case pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS, pb.ErrorCode_ERROR_CODE_AMOUNT_COMMITTED:
			// The user typed a decimal, and the ledger quotes its own integers.
			return fmt.Errorf("%w (amounts are in minor units)", err)
		}
		return err
	}
}

// getArgument returns the positional argument at index, or "" if it was omitted.
func (s *session) getArgument(index int) string {
	if index < len(s.arguments) {
		return s.arguments[index]
	}
	return ""
}

func (s *session) getLedger(ledger uint32) (*pb.LedgerDescription, error) {
	if err := swap.ValidateLedger(ledger, len(s.network.Ledgers)); err != nil {
		return nil, err
	}
	return s.network.Ledgers[ledger-1], nil
}

func (s *session) listLedgers() (ledgers []uint32) {
	for _, description := range s.network.Ledgers {
		ledgers = append(ledgers, description.Ledger)
	}
	return ledgers
}

func (s *session) getFileFormat() dayfile.Format {
	var format dayfile.Format
	for _, ledger := range s.network.Ledgers {
		format.AddLedger(ledger.Currency, int(ledger.DecimalPlaces))
	}
	return format
}

// parseAmount returns the minor units of --amount in the currency of ledger.
func (s *session) parseAmount(ledger uint32, text string) (int64, error) {
	description, err := s.getLedger(ledger)
	if err != nil {
		return 0, err
	}
	currency := s.command.Flag("currency").Value.String()
	if err := swap.ValidateCurrency(currency, ledger, description.Currency); err != nil {
		return 0, err
	}
	amount, err := money.Parse(text, int(description.DecimalPlaces))
	if err != nil {
		return 0, fmt.Errorf("--amount %q (%s, %d decimal places): %w",
			text, description.Currency, description.DecimalPlaces, err)
	}
	return amount, nil
}

// describeLedger is for a ledger that the API has named, which may have been added since the session began.
func (s *session) describeLedger(ledger uint32) *pb.LedgerDescription {
	if int(ledger) > len(s.network.Ledgers) {
		network, _ := s.api.GetNetwork(s.ctx, &pb.GetNetworkRequest{})
		if int(ledger) > len(network.GetLedgers()) {
			return &pb.LedgerDescription{Ledger: ledger, Currency: "minor units"}
		}
		s.network = network
	}
	return s.network.Ledgers[ledger-1]
}

// formatAmount returns minor units of ledger as a decimal.
func (s *session) formatAmount(ledger uint32, amount int64) string {
	return money.Format(amount, int(s.describeLedger(ledger).DecimalPlaces))
}

func (s *session) getCurrency(ledger uint32) string {
	return s.describeLedger(ledger).Currency
}

// ignoreInterrupt returns nil for a command that runs until the user stops it.
func (s *session) ignoreInterrupt(err error) error {
	select {
	case <-s.ctx.Done():
		return nil
	default:
		return err
	}
}
