package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"math/big"
	"os"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/evm/ethereum"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func newCreateKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use: "create-key FILE", Short: "Write a new private key, and print its address", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := crypto.GenerateKey()
			if err != nil {
				return err
			}
			file, err := os.OpenFile(arguments[0], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(file, "%x\n", crypto.FromECDSA(key))
			if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), crypto.PubkeyToAddress(key.PublicKey))
			return err
		},
	}
}

// splitList removes the spaces around each item of text.
func splitList(text string) (items []string) {
	for item := range strings.SplitSeq(text, ",") {
		items = append(items, strings.TrimSpace(item))
	}
	return items
}

func newDeployCommand() *cobra.Command {
	var tokenText, attestorList, minDepositText *string
	command := newSessionCommand("deploy", "Deploy a vault, in which one token is one unit of the ledger's currency, and print its address",
		"the `file` with the key that pays the gas", func(s *session, command *cobra.Command) error {
			token, err := parseAddress("token", *tokenText)
			minDeposit, amountError := s.parseAmount("min-deposit", *minDepositText)
			var attestors []common.Address
			for _, text := range splitList(*attestorList) {
				address, addressError := parseAddress("attestors", text)
				attestors, err = append(attestors, address), cmp.Or(err, addressError)
			}
			if err := cmp.Or(err, amountError); err != nil {
				return err
			}
			if len(attestors) != 3 {
				return fmt.Errorf("--attestors has %d addresses, expected 3", len(attestors))
			}
			vault, err := ethereum.DeployVault(s.ctx, s.node, s.key, token, s.ledger.DecimalPlaces, uint64(minDeposit), [3]common.Address(attestors))
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), vault.Address)
			return err
		})
	tokenText = addRequiredFlag(command, "token", "the `address` of an ERC-20 token that neither rebases nor takes a fee")
	attestorList = addRequiredFlag(command, "attestors", "the three attestors' `addresses`, separated by commas")
	minDepositText = addRequiredFlag(command, "min-deposit", "the least deposit and withdrawal, as a `decimal`; it should exceed a payout's gas")
	return command
}

func newBindCommand() *cobra.Command {
	var vaultText, nameList *string
	var isTakeover bool
	command := newSessionCommand("bind", "Make a vault the only source of a ledger's funds, for good (operators only)", "",
		func(s *session, command *cobra.Command) error {
			address, err := parseAddress("vault", *vaultText)
			if err != nil {
				return err
			}
			vault, err := ethereum.OpenVault(s.ctx, s.node, address)
			if err != nil {
				return err
			}
			if !isTakeover {
				if err := s.checkVaultUnused(vault); err != nil {
					return err
				}
			}
			if err := s.bindVault(vault, splitList(*nameList), isTakeover); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Ledger %d is backed by %s.\n", s.ledger.Ledger, vault.DescribeVault().Id)
			return err
		})
	vaultText = addRequiredFlag(command, "vault", "the vault's `address`")
	nameList = addRequiredFlag(command, "attestors", "the `names` in the three attestors' tokens, separated by commas")
	command.Flags().BoolVar(&isTakeover, "take-over", false, "bind a vault that has backed another cluster, which must never run again")
	return command
}

// checkVaultUnused refuses a vault whose attestors have served another ledger, because both would credit its deposits.
// A ledger that is suspended after a restore or an accepted loss may be that ledger.
func (s *session) checkVaultUnused(vault *ethereum.Vault) error {
	incarnationID, err := ethereum.CallMethod[uint64](vault.Contract, &bind.CallOpts{Context: s.ctx}, "incarnationId")
	if err != nil || incarnationID == 0 {
		return err
	}
	if backing, _ := s.api.GetBacking(s.ctx, &pb.GetBackingRequest{Ledger: s.ledger.Ledger}); backing != nil {
		return nil
	}
	status, err := s.api.GetClusterStatus(s.ctx, &pb.GetClusterStatusRequest{WaitForSlowGroups: true})
	if err != nil || status.Ledgers[s.ledger.Ledger-1].Status.GetPaymentsSuspended() {
		return err
	}
	return fmt.Errorf("vault=%s already backs a ledger with incarnation_id=%d; pass --take-over only if that ledger is lost for good",
		vault.Address, incarnationID)
}

func (s *session) bindVault(vault *ethereum.Vault, attestors []string, isTakeover bool) error {
	scale, scaleError := ethereum.ReadScale(s.ctx, vault.Token, s.ledger.DecimalPlaces)
	minDeposit, err := ethereum.CallMethod[uint64](vault.Contract, &bind.CallOpts{Context: s.ctx}, "MIN_DEPOSIT")
	if err := cmp.Or(scaleError, err); err != nil {
		return err
	}
	if scale.Cmp(vault.Scale) != 0 {
		return fmt.Errorf("the vault has scale=%s, expected %s for a ledger with %d decimal places", vault.Scale, scale, s.ledger.DecimalPlaces)
	}
	request, description := &pb.GetBackingRequest{Ledger: s.ledger.Ledger}, vault.DescribeVault()
	description.Attestors, description.MinPayout = attestors, int64(minDeposit)
	// An approved binding needs no second approval.
	if backing, _ := s.api.GetBacking(s.ctx, request); proto.Equal(backing.GetVault(), description) && (!isTakeover || backing.FirstIncarnationId == 0) {
		return nil
	}
	_, err = s.api.BindVault(s.ctx, &pb.BindVaultRequest{Ledger: request.Ledger, Vault: description, RequestId: rand.Text(), IsTakeover: isTakeover})
	return err
}

func newDepositCommand() *cobra.Command {
	var amountText, participant *string
	command := newSessionCommand("deposit", "Deposit tokens in a ledger's vault for a member", "the `file` with the key that holds the tokens",
		func(s *session, command *cobra.Command) error {
			amount, amountError := s.parseAmount("amount", *amountText)
			vault, err := s.openVault()
			if err := cmp.Or(amountError, err); err != nil {
				return err
			}
			if err := vault.DepositTokens(s.ctx, s.key, *participant, amount); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Deposited %s. It is credited once its block is final.\n", s.formatAmount(amount))
			return err
		})
	amountText = addRequiredFlag(command, "amount", "the amount, as a `decimal`")
	participant = addRequiredFlag(command, "participant", "the member's `ID`; a deposit for any other name is returned")
	return command
}

func newReplaceAttestorCommand() *cobra.Command {
	var oldText, newText *string
	command := newSessionCommand("replace-attestor", "Vote to replace an attestor's key; the second vote does it",
		"the `file` with an attestor's key, whose process is stopped", func(s *session, command *cobra.Command) error {
			oldAddress, oldError := parseAddress("old", *oldText)
			newAddress, newError := parseAddress("new", *newText)
			vault, err := s.openVault()
			if err := cmp.Or(oldError, newError, err); err != nil {
				return err
			}
			options := &bind.CallOpts{Context: s.ctx}
			for index := range int64(3) {
				address, err := ethereum.CallMethod[common.Address](vault.Contract, options, "attestors", big.NewInt(index))
				if err != nil {
					return err
				} else if address != oldAddress {
					continue
				}
				if err := vault.ExecuteTransaction(s.ctx, s.key, "replaceAttestor", big.NewInt(index), newAddress); err != nil {
					return err
				}
				isReplaced, err := ethereum.CallMethod[bool](vault.Contract, options, "isAttestor", newAddress)
				fmt.Fprintf(command.OutOrStdout(), "Voted; is_replaced=%t\n", isReplaced)
				return err
			}
			return fmt.Errorf("--old %s is no attestor of the vault", oldAddress)
		})
	oldText, newText = addRequiredFlag(command, "old", "the attestor's `address`"), addRequiredFlag(command, "new", "its successor's `address`")
	return command
}
