package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/evm/ethereum/anvil"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	demoTimeout  = 3 * time.Minute
	demoInterval = 200 * time.Millisecond
)

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{Use: "demo", Short: "Show a deposit, a cycle and a payout on a local chain and cluster", Args: cobra.NoArgs}
	anvilPath := command.Flags().String("anvil", cmp.Or(os.Getenv("CERVANE_ANVIL"), "anvil"), "Anvil's `executable`")
	cervanePath := command.Flags().String("cervane", "cervane", "Cervane's `executable`")
	command.RunE = func(command *cobra.Command, _ []string) error {
		directory, err := os.MkdirTemp("", "cervane-evm-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		ctx, cancel := context.WithTimeout(command.Context(), demoTimeout)
		d := &demo{session: session{ctx: ctx}, output: command.OutOrStdout()}
		if d.chain, err = anvil.Start(ctx, *anvilPath, filepath.Join(directory, "chain")); err != nil {
			cancel()
			return err
		}
		defer d.chain.Stop()
		defer d.tasks.Wait()
		defer cancel()
		if err := d.startCluster(*cervanePath, filepath.Join(directory, "cluster")); err != nil {
			return err
		}
		defer d.access.Close()
		defer d.api.Close()
		if err := d.startAttestors(); err != nil {
			return err
		}
		return d.showPayments()
	}
	return command
}

// demo has an operator's session for ledger 1. Its tasks end with the session's context.
type demo struct {
	session
	chain  *anvil.Chain
	access *cluster.Access
	tasks  sync.WaitGroup
	output io.Writer
}

// waitUntil polls check, and mines a block each time.
func (d *demo) waitUntil(description string, check func() bool) error {
	for !check() {
		if err := cmp.Or(wait.SleepFor(d.ctx, demoInterval), d.chain.MineBlocks(d.ctx, 1)); err != nil {
			return fmt.Errorf("wait until %s: %w", description, err)
		}
	}
	return nil
}

func (d *demo) startCluster(executable, directory string) (err error) {
	process := exec.CommandContext(d.ctx, executable, "cluster", "up", directory, "--set", "ledger_count=2", "--set", "replica_count=1")
	process.Cancel, process.Stderr = func() error { return process.Process.Signal(os.Interrupt) }, os.Stderr
	output, err := process.StdoutPipe()
	if err := errors.Join(err, process.Start()); err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	// The command's first output says that every node is ready.
	_, err = output.Read(make([]byte, 1))
	d.tasks.Go(func() { _, _ = io.Copy(io.Discard, output); _ = process.Wait() })
	if err != nil {
		return fmt.Errorf("the cluster has not started: %w", err)
	}
	if d.access, err = cluster.Open(directory); err != nil {
		return err
	}
	config, err := d.access.NewClientConfig()
	if err != nil {
		return err
	}
	if d.api, err = client.New(config); err != nil {
		return err
	}
	network, err := d.api.GetNetwork(d.ctx, &pb.GetNetworkRequest{})
	if err == nil {
		d.node, d.ledger = d.chain.Node, network.Ledgers[0]
	}
	return err
}

func (d *demo) startAttestors() error {
	names := []string{"attestor-1", "attestor-2", "attestor-3"}
	if err := d.bindVault(d.chain.Vault, names, false); err != nil {
		return err
	}
	for index, name := range names {
		token, _, tokenError := d.access.IssueToken(auth.ScopeAuditor, name, demoTimeout)
		vault, err := d.chain.OpenAdapter(d.ctx, d.chain.Address, d.chain.Attestors[index])
		if err := cmp.Or(tokenError, err); err != nil {
			return err
		}
		own := d.session
		own.api = d.api.WithToken(token)
		service, err := own.newAttestor(vault.Signer)
		if err != nil {
			return err
		}
		d.tasks.Go(func() { _ = service.Run(d.ctx, demoInterval, func(error) {}) })
	}
	fmt.Fprintf(d.output, "Ledger 1 is backed by %s, with the attestors %s.\n", d.chain.Vault.DescribeVault().Id, strings.Join(names, ", "))
	return nil
}

func (d *demo) showPayments() error {
	const deposit, debt = 100_00, 75_00
	ctx, api, vault, recipient := d.ctx, d.api, d.chain.Vault, common.HexToAddress("0xb0b")
	hasBalance := func(participant string, expected int64) func() bool {
		return func() bool {
			account, _ := api.GetAccount(ctx, &pb.GetAccountRequest{Ledger: 1, Participant: participant})
			return account.GetBalance() == expected
		}
	}
	if _, err := api.AddMembers(ctx, &pb.AddMembersRequest{Participants: []string{"alice", "bob"}}); err != nil {
		return err
	}
	if err := vault.DepositTokens(ctx, d.chain.Depositor, "alice", deposit); err != nil {
		return err
	}
	if err := d.waitUntil("the deposit is credited", hasBalance("alice", deposit)); err != nil {
		return err
	}
	fmt.Fprintf(d.output, "Alice has deposited %s in the vault. Its block is final, and the ledger has credited it.\n", d.formatAmount(deposit))

	_, depositError := api.Deposit(ctx, &pb.FundsRequest{Ledger: 2, Participant: "bob", Amount: debt, RequestId: "wire"})
	_, postError := api.PostObligations(ctx, &pb.PostObligationsRequest{Obligations: []*pb.PostObligationRequest{
		{Ledger: 1, Debtor: "alice", Creditor: "bob", Id: "invoice", Amount: debt},
		{Ledger: 2, Debtor: "bob", Creditor: "alice", Id: "invoice", Amount: debt},
	}})
	if err := cmp.Or(depositError, postError); err != nil {
		return err
	}
	if err := d.waitUntil("the cycle has settled", hasBalance("bob", debt)); err != nil {
		return err
	}
	fmt.Fprintf(d.output, "A cycle has settled her debt of %s to Bob on ledger 1, and his to her on ledger 2.\n", d.formatAmount(debt))

	request := &pb.WithdrawalRequest{Ledger: 1, Participant: "bob", Amount: debt, RequestId: "payout", Beneficiary: recipient.Hex()}
	if _, err := api.RequestWithdrawal(ctx, request); err != nil {
		return err
	}
	err := d.waitUntil("the withdrawal is confirmed", func() bool {
		withdrawal, _ := api.GetWithdrawal(ctx, &pb.GetWithdrawalRequest{Ledger: 1, Participant: "bob", Id: request.RequestId})
		return withdrawal.GetState() == pb.WithdrawalConfirmed
	})
	balance, balanceError := vault.ReadBalance(&bind.CallOpts{Context: ctx}, recipient)
	if err := cmp.Or(err, balanceError); err != nil {
		return err
	}
	fmt.Fprintf(d.output, "Bob has withdrawn it. Two attestors have signed, and %s now holds %s.\n\n", recipient, d.formatAmount(balance))
	return d.auditBacking(d.output)
}
