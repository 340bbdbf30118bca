package main

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/spf13/cobra"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/evm/ethereum"
	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// session is one run of a command, for one ledger.
type session struct {
	ctx    context.Context
	api    *client.Client
	node   *ethereum.Node
	ledger *pb.LedgerDescription
	// key is nil unless the command has --key-file.
	key *ecdsa.PrivateKey
}

// addRequiredFlag returns the flag's value.
func addRequiredFlag(command *cobra.Command, name, usage string) *string {
	value := command.Flags().String(name, "", usage)
	// Marking fails only for an unknown flag.
	_ = command.MarkFlagRequired(name)
	return value
}

// newSessionCommand returns a command with --ledger, and with --key-file unless keyUsage is empty.
func newSessionCommand(use, summary, keyUsage string, run func(*session, *cobra.Command) error) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: cobra.NoArgs}
	ledger, keyPath := command.Flags().Uint32("ledger", 0, "the ledger's `number`"), new("")
	_ = command.MarkFlagRequired("ledger")
	if keyUsage != "" {
		keyPath = addRequiredFlag(command, "key-file", keyUsage)
	}
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		s := &session{ctx: command.Context()}
		if keyUsage != "" {
			if s.key, err = crypto.LoadECDSA(*keyPath); err != nil {
				return fmt.Errorf("--key-file %q: %w", *keyPath, err)
			}
		}
		addresses, chainAddress := os.Getenv("CERVANE_ADDRESS"), os.Getenv("CERVANE_RPC_URL")
		if addresses == "" || chainAddress == "" {
			return errors.New("$CERVANE_ADDRESS or $CERVANE_RPC_URL is empty")
		}
		s.api, err = client.New(client.Config{
			Addresses: strings.Split(addresses, ","), Token: os.Getenv("CERVANE_TOKEN"), CAFile: os.Getenv("CERVANE_CA_FILE"),
		})
		if err != nil {
			return err
		}
		defer s.api.Close()
		network, err := s.api.GetNetwork(s.ctx, &pb.GetNetworkRequest{})
		if err != nil {
			return err
		}
		if err := swap.ValidateLedger(*ledger, len(network.Ledgers)); err != nil {
			return err
		}
		s.ledger = network.Ledgers[*ledger-1]
		if s.node, err = ethereum.Dial(s.ctx, chainAddress); err != nil {
			return err
		}
		defer s.node.Close()
		return run(s, command)
	}
	return command
}

// openVault returns the ledger's vault.
func (s *session) openVault() (*ethereum.Vault, error) {
	backing, err := s.api.GetBacking(s.ctx, &pb.GetBackingRequest{Ledger: s.ledger.Ledger})
	if err != nil {
		return nil, err
	}
	vault, err := ethereum.OpenVault(s.ctx, s.node, ethereum.ParseVaultID(backing.Vault.Id))
	if err != nil || vault.DescribeVault().Id != backing.Vault.Id {
		return nil, errors.Join(fmt.Errorf("the chain at $CERVANE_RPC_URL lacks the ledger's vault=%s", backing.Vault.Id), err)
	}
	return vault, nil
}

func (s *session) parseAmount(flagName, text string) (int64, error) {
	amount, err := money.Parse(text, int(s.ledger.DecimalPlaces))
	if err != nil || amount <= 0 {
		return 0, errors.Join(fmt.Errorf("--%s %q: expected a positive amount of %s", flagName, text, s.ledger.Currency), err)
	}
	return amount, nil
}

func (s *session) formatAmount(amount int64) string {
	return money.Format(amount, int(s.ledger.DecimalPlaces)) + " " + s.ledger.Currency
}

func parseAddress(flagName, text string) (common.Address, error) {
	if !common.IsHexAddress(text) {
		return common.Address{}, fmt.Errorf("--%s %q: expected 0x and 40 hexadecimal digits", flagName, text)
	}
	return common.HexToAddress(text), nil
}
