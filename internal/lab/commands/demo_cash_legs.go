package commands

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/operator/cluster"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// exchangeProfile is a cluster of its own, because the demo's day needs one currency on every ledger.
var exchangeProfile = []string{"ledger_count=3", "ledger.3.currency=EUR", "replica_count=1", "finder_count=0"}

const (
	exchangeTimeout, exchangePollInterval = time.Minute, 50 * time.Millisecond
	// These are in cents.
	demoFunds, demoDollars, demoEuros = 1_000_00, 108_50, 100_00
)

// showMoveAndTrade moves alice's dollars from ledger 1 to ledger 2, and trades them there for bob's euros on ledger 3.
func showMoveAndTrade(ctx context.Context, output io.Writer) error {
	return replay.WithLocalCluster(ctx, cluster.Options{Overrides: exchangeProfile}, func(local *cluster.Local) error {
		config, err := local.NewClientConfig()
		if err != nil {
			return err
		}
		api, err := client.New(config)
		if err != nil {
			return err
		}
		defer api.Close()
		ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
		defer cancel()
		fmt.Fprintln(output, "\nA move and a trade, on a small cluster with USD on ledgers 1 and 2 and EUR on ledger 3:")
		for _, step := range []struct {
			title string
			run   func(context.Context, *client.Client) error
		}{
			{"Deposits, and the bank's limit as a provider", fundDemoMembers},
			{"alice moves 108.50 USD from ledger 1 to 2, through the bank", moveDemoFunds},
			{"alice and bob trade 108.50 USD for 100.00 EUR, as one swap", tradeDemoFunds},
		} {
			fmt.Fprintf(output, "  %s\n", step.title)
			if err := errors.Join(step.run(ctx, api), printDemoBalances(ctx, api, output)); err != nil {
				return fmt.Errorf("%s: %w", step.title, err)
			}
		}
		return nil
	})
}

func applyDemoWrites(ctx context.Context, api *client.Client, writes ...*pb.Write) error {
	response, err := api.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: writes})
	for _, result := range response.GetResults() {
		if result.Error != nil {
			return result.Error
		}
	}
	return err
}

func fundDemoMembers(ctx context.Context, api *client.Client) error {
	var writes []*pb.Write
	for index, name := range []string{"alice", "bank", "bob"} {
		deposit := &pb.FundsRequest{Ledger: uint32(index + 1), Participant: name, Amount: demoFunds, RequestId: name}
		writes = append(writes, &pb.Write{Kind: &pb.Write_Deposit{Deposit: deposit}})
	}
	for ledger := range uint32(2) {
		writes = append(writes, &pb.Write{Kind: &pb.Write_Settings{Settings: &pb.UpdateAccountSettingsRequest{
			Ledger: ledger + 1, Participant: "bank", RequestId: "limit", Settings: &pb.AccountSettings{ProviderLimit: new(int64(demoFunds))},
		}}})
	}
	return applyDemoWrites(ctx, api, writes...)
}

func moveDemoFunds(ctx context.Context, api *client.Client) error {
	cycle, err := api.MoveFunds(ctx, &pb.MoveFundsRequest{Participant: "alice", FromLedger: 1, ToLedger: 2, Amount: demoDollars, RequestId: "move"})
	if err == nil && cycle.Status != pb.CycleStatus_CYCLE_STATUS_SETTLED {
		return fmt.Errorf("status=%s and reason=%s, expected SETTLED", cycle.Status, cycle.Reason)
	}
	return err
}

func tradeDemoFunds(ctx context.Context, api *client.Client) error {
	var writes []*pb.Write
	for _, post := range []*pb.PostTradeRequest{
		{Id: "fx-1", Party: "alice", Counterparty: "bob", PayLedger: 2, PayAmount: demoDollars, ReceiveLedger: 3, ReceiveAmount: demoEuros},
		{Id: "fx-1", Party: "bob", Counterparty: "alice", PayLedger: 3, PayAmount: demoEuros, ReceiveLedger: 2, ReceiveAmount: demoDollars},
	} {
		writes = append(writes, &pb.Write{Kind: &pb.Write_PostTrade{PostTrade: post}})
	}
	// The move is the first settled swap.
	err, settled := applyDemoWrites(ctx, api, writes...), &pb.ListCyclesResponse{}
	for err == nil && len(settled.Cycles) < 2 {
		if err = wait.SleepFor(ctx, exchangePollInterval); err == nil {
			settled, err = api.ListCycles(ctx, &pb.ListCyclesRequest{Participant: "alice", Status: pb.CycleStatus_CYCLE_STATUS_SETTLED})
		}
	}
	return err
}

func printDemoBalances(ctx context.Context, api *client.Client, output io.Writer) error {
	for _, name := range []string{"alice", "bank", "bob"} {
		var balances [3]int64
		for account, err := range api.IterateAccounts(ctx, &pb.ListAccountsRequest{Participant: name}) {
			if err != nil {
				return err
			}
			balances[account.Ledger-1] = account.Balance
		}
		fmt.Fprintf(output, "    %-6s %9s USD %9s USD %9s EUR\n", name, money.Format(balances[0], 2), money.Format(balances[1], 2), money.Format(balances[2], 2))
	}
	return nil
}
