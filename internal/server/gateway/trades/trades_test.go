package trades_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// market has alice, who sells USD on ledger 1, and bob, who sells EUR on ledger 2.
type market struct {
	*apitest.Fixture
	t          *testing.T
	alice, bob *client.Client
}

func startMarket(t *testing.T, overrides ...string) *market {
	f := apitest.StartFixture(t, append(overrides, "ledger_count=2", "ledger.2.currency=EUR")...)
	f.AddMembers(t, "alice", "bob", "carol")
	return &market{f, t, f.NewParticipantClient("alice"), f.NewParticipantClient("bob")}
}

// postTrade posts both instructions, and returns the second result.
func (m *market) postTrade(id string, dollars, euros int64, sliceCount uint32) *pb.WriteResult {
	m.t.Helper()
	require.NoError(m.t, apitest.GetError(m.alice.PostTrade(m.t.Context(), &pb.PostTradeRequest{
		Id: id, Counterparty: "bob", PayLedger: 1, PayAmount: dollars, ReceiveLedger: 2, ReceiveAmount: euros, SliceCount: sliceCount,
	})))
	result, err := m.bob.PostTrade(m.t.Context(), &pb.PostTradeRequest{
		Id: id, Counterparty: "alice", PayLedger: 2, PayAmount: euros, ReceiveLedger: 1, ReceiveAmount: dollars, SliceCount: sliceCount,
	})
	require.NoError(m.t, err)
	return result
}

func (m *market) cancelTrade(api *client.Client, counterparty, id string) *pb.Trade {
	m.t.Helper()
	result, err := api.CancelTrade(m.t.Context(), &pb.CancelTradeRequest{Key: &pb.TradeKey{Ledger: 1, Counterparty: counterparty, Id: id}, RequestId: id})
	require.NoError(m.t, err)
	return result.Trade
}

func (m *market) waitForTrade(id string, state pb.TradeState, settledSliceCount uint32) {
	m.t.Helper()
	clustertest.WaitUntil(m.t, func() error {
		trade, err := m.bob.GetTrade(m.t.Context(), &pb.TradeKey{Ledger: 1, Counterparty: "alice", Id: id})
		if trade.GetState() != state || trade.SettledSliceCount != settledSliceCount {
			return fmt.Errorf("trade={%v} and error=%w, expected state=%s and %d settled slices", trade, err, state, settledSliceCount)
		}
		return nil
	})
}

func TestCloseAndCancellationLeaveSidesTogether(t *testing.T) {
	t.Parallel()
	m := startMarket(t, "replica_count=1")
	m.ApplyWrites(t, apitest.NewDeposit(1, "alice", "alice", 1085))
	m.postTrade("fx", 1085, 1000, 0)
	m.CloseDay(t, time.Now().UTC().AddDate(0, 0, -1).Format(time.DateOnly), true)
	if trade := m.cancelTrade(m.bob, "alice", "fx"); trade.State != pb.TradeMatched {
		t.Fatalf("one party's request has left trade={%v}, expected it to stay matched", trade)
	}
	m.WaitForBalances(t, "alice", 1085, 0)
	apitest.ExpectError(t, apitest.GetError(m.Operator.RemoveMember(t.Context(), &pb.RemoveMemberRequest{Participant: "bob"})),
		apierror.InvalidArgument, `open trade id="fx"`)
	apitest.ExpectError(t, apitest.GetError(m.Operator.RetireLedger(t.Context(), &pb.RetireLedgerRequest{Ledger: 2})),
		apierror.InvalidArgument, `open trade id="fx"`)
	apitest.ExpectError(t, apitest.GetError(m.NewParticipantClient("carol").GetTrade(t.Context(),
		&pb.TradeKey{Ledger: 1, Party: "bob", Counterparty: "alice", Id: "fx"})), apierror.PermissionDenied)

	m.ApplyWrites(t, apitest.NewDeposit(2, "bob", "bob", 1000))
	m.waitForTrade("fx", pb.TradeSettled, 1)
	m.WaitForBalances(t, "alice", 0, 1000)
	m.WaitForBalances(t, "bob", 1085, 0)
	m.CloseDay(t, time.Now().UTC().Format(time.DateOnly), true)
	var entries []string
	for account, err := range m.alice.IterateDayStatement(t.Context(), &pb.GetDayStatementRequest{}) {
		require.NoError(t, err)
		for _, entry := range account.Entries {
			entries = append(entries, fmt.Sprint(account.Currency, " ", entry.BalanceChange, " ", entry.Reference, " ", entry.TradeId, " ", entry.CounterAmount))
		}
	}
	if expected := []string{"USD -1085 trade fx fx 1000", "EUR 1000 trade fx fx 1085"}; !slices.Equal(entries, expected) {
		t.Fatalf("the day's statement has entries=%q, expected %q", entries, expected)
	}
	m.RequireAudit(t)
}

func TestSlicesSurviveFailover(t *testing.T) {
	t.Parallel()
	m := startMarket(t, "finder_count=0")
	m.ApplyWrites(t, apitest.NewDeposit(1, "alice", "alice", 2000), apitest.NewDeposit(2, "bob", "bob", 450))
	m.postTrade("fx", 1085, 1000, 10)
	m.waitForTrade("fx", pb.TradeMatched, 4)
	m.WaitForBalances(t, "alice", 2000-434, 400)

	for _, target := range []string{"ledger/1/leader", "coordinator/leader"} {
		m.KillNodes(target)
	}
	m.KillNodes("gateway")()
	if result := m.postTrade("fx", 1085, 1000, 10); !result.Duplicate {
		t.Fatalf("the repeated post has result={%v}, expected a duplicate", result)
	}
	m.ApplyWrites(t, apitest.NewDeposit(2, "bob", "more", 250))
	m.waitForTrade("fx", pb.TradeMatched, 7)
	var openIDs []string
	for trade, err := range m.alice.IterateTrades(t.Context(), &pb.ListTradesRequest{}) {
		require.NoError(t, err)
		openIDs = append(openIDs, trade.Id)
	}
	if !slices.Equal(openIDs, []string{"fx"}) {
		t.Fatalf("ListTrades has ids=%q, expected only fx", openIDs)
	}
	m.cancelTrade(m.alice, "bob", "fx")
	m.cancelTrade(m.bob, "alice", "fx")
	m.waitForTrade("fx", pb.TradeCancelled, 7)
	m.WaitForBalances(t, "alice", 2000-759, 700)
	m.WaitForBalances(t, "bob", 759, 0)
	m.RequireAudit(t)
}

func TestTradeWithARetiredLedgerIsRefused(t *testing.T) {
	t.Parallel()
	m := startMarket(t, apitest.SingleProcessGroups...)
	require.NoError(t, apitest.GetError(m.Operator.RetireLedger(t.Context(), &pb.RetireLedgerRequest{Ledger: 2})))
	_, err := m.alice.PostTrade(t.Context(), &pb.PostTradeRequest{
		Id: "fx", Counterparty: "bob", PayLedger: 1, PayAmount: 1, ReceiveLedger: 2, ReceiveAmount: 1,
	})
	apitest.ExpectError(t, err, pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER, "ledger=2 is retired")
}

func TestTradeNeedsThePermissionsToPostAndToPay(t *testing.T) {
	t.Parallel()
	m := startMarket(t, apitest.SingleProcessGroups...)
	post := &pb.PostTradeRequest{Id: "fx", Counterparty: "bob", PayLedger: 1, PayAmount: 1000, ReceiveLedger: 2, ReceiveAmount: 1}
	batch := &pb.WriteBatchRequest{Writes: []*pb.Write{{Kind: &pb.Write_PostTrade{PostTrade: post}}}}
	newClient := func(permissions ...string) *client.Client {
		request := &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "alice", Permissions: permissions}
		return m.Operator.WithToken(m.IssueThroughGateway(t, request).Token)
	}
	for permission, missing := range map[string]string{"post": "funds", "funds": "post"} {
		apitest.ExpectError(t, apitest.GetError(newClient(permission).PostTrade(t.Context(), post)), apierror.PermissionDenied, "permissions="+missing)
		apitest.ExpectError(t, apitest.GetError(newClient(permission).WriteBatch(t.Context(), batch)), apierror.PermissionDenied, "permissions="+missing)
	}
	require.NoError(t, apitest.GetError(newClient("post", "funds").PostTrade(t.Context(), post)))
	if trade := m.cancelTrade(newClient("post"), "bob", "fx"); trade.State != pb.TradeCancelled {
		t.Fatalf("trade={%v}, expected the permission post to cancel it", trade)
	}
}

func TestDueDepositCoversAWaitingTrade(t *testing.T) {
	t.Parallel()
	m := startMarket(t, "replica_count=1")
	m.ApplyWrites(t, apitest.NewPost(2, "bob", "x", "carol", 70))
	m.postTrade("fx", 1085, 1000, 0)
	var advice *pb.FundingAdvice
	clustertest.WaitUntil(t, func() (err error) {
		advice, err = m.bob.GetFundingAdvice(t.Context(), &pb.GetFundingAdviceRequest{})
		return err
	})
	if deposits := advice.DueDeposits; len(deposits) != 1 || deposits[0].Due != 70 || deposits[0].Deposit != 1070 {
		t.Fatalf("due_deposits=%v, expected due=70 and deposit=1070", deposits)
	}
}

func TestSettledTradeHasPaidItsSecondSide(t *testing.T) {
	t.Parallel()
	m := startMarket(t, "replica_count=1", "finder_count=0", "ledger.1.commit_delay=2ms", "ledger.2.commit_delay=200ms")
	m.ApplyWrites(t, apitest.NewDeposit(1, "alice", "alice", 300), apitest.NewDeposit(2, "bob", "bob", 300))
	for index := range int64(3) {
		key := &pb.TradeKey{Ledger: 1, Counterparty: "bob", Id: fmt.Sprint("fx-", index)}
		for trade := m.postTrade(key.Id, 100, 100, 0).Trade; trade.State != pb.TradeSettled; {
			var err error
			trade, err = m.alice.GetTrade(t.Context(), key)
			require.NoError(t, err)
		}
		if account, err := m.alice.GetAccount(t.Context(), &pb.GetAccountRequest{Ledger: 2}); account.GetBalance() != 100*(index+1) {
			t.Fatalf("after %d SETTLED trades, account={%v} and error=%v, expected 100 for each", index+1, account, err)
		}
	}
	m.RequireAudit(t)
}
