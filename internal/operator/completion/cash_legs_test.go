package completion_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/completion"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestLostLegsOfMovesAndTradesAreCompleted(t *testing.T) {
	t.Parallel()
	// Ledger 1 keeps the trade, and ledger 2 does not know it.
	t.Run("first ledger", func(t *testing.T) { checkLostCashLegs(t, 1, "ledger-1") })
	t.Run("first ledger and shard", func(t *testing.T) { checkLostCashLegs(t, 1, "ledger-1", "coordinator-1") })
	t.Run("second ledger and shard", func(t *testing.T) { checkLostCashLegs(t, 2, "ledger-2", "coordinator-1") })
}

func checkLostCashLegs(t *testing.T, ledger uint32, groups ...string) {
	t.Parallel()
	api := apitest.StartFixture(t, "ledger_count=2", "finder_count=0", "first_timeout=5s")
	f := &fixture{Cluster: api.Cluster, t: t, api: api.Operator}
	limit := &pb.AccountSettings{ProviderLimit: new(int64(500))}
	api.ApplyWrites(t, apitest.NewDeposit(1, "alice", "alice", 1000), apitest.NewDeposit(2, "bob", "bob", 1000),
		apitest.NewSettings(1, "bob", limit), apitest.NewSettings(2, "bob", limit))
	var posts []*pb.Write
	for _, post := range []*pb.PostTradeRequest{
		{Id: "fx", Party: "alice", Counterparty: "bob", PayLedger: 1, PayAmount: 108, ReceiveLedger: 2, ReceiveAmount: 100},
		{Id: "fx", Party: "bob", Counterparty: "alice", PayLedger: 2, PayAmount: 100, ReceiveLedger: 1, ReceiveAmount: 108},
	} {
		posts = append(posts, &pb.Write{Kind: &pb.Write_PostTrade{PostTrade: post}})
	}
	f.loseWrites(groups, func() {
		api.ApplyWrites(t, posts...)
		api.WaitForBalances(t, "alice", 892, 100)
		attemptCount := 0
		clustertest.WaitUntil(t, func() error {
			attemptCount++
			request := &pb.MoveFundsRequest{Participant: "alice", FromLedger: 1, ToLedger: 2, Amount: 7, RequestId: fmt.Sprint(attemptCount)}
			cycle, err := f.api.MoveFunds(t.Context(), request)
			require.NoError(t, err)
			if cycle.Status != pb.CycleStatus_CYCLE_STATUS_SETTLED {
				return fmt.Errorf("cycle={%v}, expected SETTLED", cycle)
			}
			return nil
		})
		api.WaitForBalances(t, "bob", 115, 893)
	})
	for _, expectedCount := range []int{2, 0} {
		report, err := completion.CompleteLegs(t.Context(), f.Access, ledger)
		if err != nil || report.CompletedLegCount != expectedCount || len(report.MissingLegs)+len(report.RestoredDebts) > 0 {
			t.Fatalf("report=%+v and err=%v, expected only completed_leg_count=%d", report, err, expectedCount)
		}
	}
	api.LoadWrites(t, posts...)
	trade, err := f.api.GetTrade(t.Context(), &pb.TradeKey{Ledger: 1, Party: "alice", Counterparty: "bob", Id: "fx"})
	if trade.GetState() != pb.TradeSettled {
		t.Fatalf("the repeated trade={%v} has err=%v, expected SETTLED at once", trade, err)
	}
	api.WaitForBalances(t, "alice", 885, 107)
	api.WaitForBalances(t, "bob", 115, 893)
	if _, violations := f.runAudit(); len(violations) > 0 {
		t.Errorf("violations=%q, expected none", violations)
	}
}

// The state also follows the failure of a gateway between a retirement and its notes, or posts between its check and them.
func TestTradeThatARetirementHasMissedIsCancelled(t *testing.T) {
	t.Parallel()
	for name, isMatched := range map[string]bool{"by the sweep": true, "by a repeated retirement": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			started := clustertest.Start(t, "ledger_count=2", "finder_count=0", "first_timeout=5s")
			f := &fixture{Cluster: started, t: t, api: started.NewOperatorClient()}
			retireLedger := func() {
				require.NoError(t, apitest.GetError(f.api.RetireLedger(t.Context(), &pb.RetireLedgerRequest{Ledger: 2})))
			}
			postTrade := func(party, counterparty string, payLedger, receiveLedger uint32) {
				require.NoError(t, apitest.GetError(f.api.PostTrade(t.Context(), &pb.PostTradeRequest{
					Id: "fx", Party: party, Counterparty: counterparty, PayLedger: payLedger, PayAmount: 1, ReceiveLedger: receiveLedger, ReceiveAmount: 1,
				})))
			}
			f.depositFunds(1, "alice", amount)
			f.depositFunds(1, "bob", amount)
			f.loseWrites([]string{"ledger-1"}, retireLedger)
			require.NoError(t, apitest.GetError(completion.CompleteLegs(t.Context(), f.Access, 1)))
			if postTrade("alice", "bob", 1, 2); isMatched {
				postTrade("bob", "alice", 2, 1)
			} else {
				retireLedger()
			}
			clustertest.WaitUntil(t, func() error {
				trade, err := f.api.GetTrade(t.Context(), &pb.TradeKey{Ledger: 1, Party: "alice", Counterparty: "bob", Id: "fx"})
				if trade.GetState() != pb.TradeCancelled {
					return fmt.Errorf("trade={%v} and error=%w, expected it to be cancelled", trade, err)
				}
				return nil
			})
			if _, violations := f.runAudit(); len(violations) > 0 {
				t.Errorf("violations=%q, expected none", violations)
			}
		})
	}
}
