package moves_test

import (
	"fmt"
	"math/rand/v2"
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

// allowMoves gives the participants mode on three ledgers.
func allowMoves(t *testing.T, f *apitest.Fixture, mode pb.AutomaticMoves, participants ...string) {
	t.Helper()
	var writes []*pb.Write
	for _, participant := range participants {
		for ledger := range uint32(3) {
			writes = append(writes, apitest.NewSettings(ledger+1, participant, &pb.AccountSettings{AutomaticMoves: &mode}))
		}
	}
	f.ApplyWrites(t, writes...)
}

// addProvider gives "bank" funds and limit on each of ledgers.
func addProvider(t *testing.T, f *apitest.Fixture, funds, limit int64, ledgers ...uint32) {
	t.Helper()
	for _, ledger := range ledgers {
		f.ApplyWrites(t, apitest.NewDeposit(ledger, "bank", "bank", funds), apitest.NewSettings(ledger, "bank", &pb.AccountSettings{ProviderLimit: &limit}))
	}
}

func TestRequestedMove(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "finder_count=0", "ledger.3.currency=EUR")
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "alice", 900))
	f.WithdrawMandate(t, "alice")
	alice, ctx := f.NewParticipantClient("alice"), apitest.NewTestContext(t)
	requireOutcome := func(requestID string, amount int64, expectedReason pb.RefusalReason) {
		t.Helper()
		cycle, err := alice.MoveFunds(ctx, &pb.MoveFundsRequest{FromLedger: 1, ToLedger: 2, Amount: amount, RequestId: requestID})
		require.NoError(t, err)
		if cycle.Reason != expectedReason || (cycle.Status == pb.CycleStatus_CYCLE_STATUS_SETTLED) != (expectedReason == 0) {
			t.Fatalf("request_id=%q has cycle={%v}, expected reason=%s", requestID, cycle, expectedReason)
		}
	}
	const noLiquidity = pb.RefusalReason_REFUSAL_REASON_NO_LIQUIDITY
	requireOutcome("early", 100, noLiquidity)
	addProvider(t, f, 5000, 1000, 1, 2)
	requireOutcome("first", 100, 0)
	requireOutcome("unfunded", 801, pb.RefusalReason_REFUSAL_REASON_STALE_BALANCE)
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "more", 200))
	requireOutcome("beyond the limit", 901, noLiquidity)

	for _, target := range []string{"ledger/2/leader", "coordinator/leader"} {
		f.KillNodes(target)
	}
	f.KillNodes("gateway")()
	requireOutcome("early", 100, noLiquidity)
	requireOutcome("first", 100, 0)
	f.WaitForBalances(t, "alice", 1000, 100, 0)
	f.WaitForBalances(t, "bank", 5100, 4900)

	apitest.ExpectError(t, apitest.GetError(alice.MoveFunds(ctx, &pb.MoveFundsRequest{FromLedger: 2, ToLedger: 1, Amount: 100, RequestId: "first"})),
		apierror.IDConflict, `"first"`)
	apitest.ExpectError(t, apitest.GetError(alice.MoveFunds(ctx, &pb.MoveFundsRequest{FromLedger: 1, ToLedger: 3, Amount: 1, RequestId: "euro"})),
		pb.ErrorCode_ERROR_CODE_CURRENCY_MISMATCH, "EUR")
	apitest.ExpectError(t, apitest.GetError(alice.MoveFunds(ctx,
		&pb.MoveFundsRequest{Participant: "bank", FromLedger: 1, ToLedger: 2, Amount: 1, RequestId: "theft"})), apierror.PermissionDenied)
	apitest.ExpectError(t, apitest.GetError(f.Operator.MoveFunds(ctx,
		&pb.MoveFundsRequest{Participant: "Alice", FromLedger: 1, ToLedger: 2, Amount: 1, RequestId: "typo"})), apierror.InvalidArgument, "look-alike")
	liquidity, err := alice.GetLiquidity(ctx, &pb.GetLiquidityRequest{Ledger: 2})
	if err != nil || liquidity.Ledgers[0].Available != 890 || len(liquidity.Ledgers[0].Providers) > 0 {
		t.Fatalf("GetLiquidity = {%v}, %v; expected the rounded available=890 and no provider's name", liquidity, err)
	}
	if liquidity, err = f.Operator.GetLiquidity(ctx, &pb.GetLiquidityRequest{Ledger: 2}); err != nil || liquidity.Ledgers[0].Available != 900 {
		t.Fatalf("the operator's GetLiquidity = {%v}, %v; expected available=900", liquidity, err)
	}
	statement, err := alice.GetStatement(ctx, &pb.GetStatementRequest{Ledger: 2})
	if entries := statement.GetStatement().GetEntries(); len(entries) != 1 || entries[0].Reference != "move" || entries[0].ObligationId != "" {
		t.Fatalf("GetStatement = {%v}, %v; expected the receipt of one move", statement, err)
	}
	if counts := f.RequireAudit(t); counts.CashLegs != 2 || counts.ValueCleared != 0 {
		t.Fatalf("the audit has counts=%+v, expected 2 cash legs and no cleared value", counts)
	}
}

func TestAutomaticMoveFundsCycle(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "replica_count=1")
	// Each has its cash on the ledger on which the other owes.
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "alice", 900), apitest.NewDeposit(2, "bob", "bob", 100),
		apitest.NewPost(2, "alice", "x", "bob", 100), apitest.NewPost(1, "bob", "y", "alice", 100))
	allowMoves(t, f, pb.AutomaticMoves_AUTOMATIC_MOVES_ALWAYS, "alice", "bob")
	clustertest.WaitUntil(t, func() error {
		debt, err := f.Operator.GetObligation(t.Context(), &pb.GetObligationRequest{Ledger: 2, Debtor: "alice", Id: "x"})
		if debt.GetSettled() != 100 {
			return fmt.Errorf("obligation={%v} and error=%w, expected settled=100", debt, err)
		}
		return nil
	})
	f.WaitForBalances(t, "alice", 900, 0, 0)
	f.WaitForBalances(t, "bob", 0, 100, 0)
	f.RequireAudit(t)
}

func TestCloseMovesCashAlongChain(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "replica_count=1", "gateway_count=2")
	// Only the first member of the chain has cash, and each debt is on another ledger than its debtor's receipt.
	chain := []string{"a", "b", "c", "d", "e"}
	f.ApplyWrites(t, apitest.NewDeposit(3, "a", "a", 100), apitest.NewDeposit(1, "passive", "passive", 50), apitest.NewPost(2, "passive", "x", "e", 50))
	for index, debtor := range chain[:len(chain)-1] {
		f.ApplyWrites(t, apitest.NewPost(uint32(index%3+1), debtor, "x", chain[index+1], 100))
	}
	allowMoves(t, f, pb.AutomaticMoves_AUTOMATIC_MOVES_AT_CLOSE, chain...)
	addProvider(t, f, 100, 100, 1, 2, 3)

	expectPreview := func(withoutParticipant, expected string) {
		t.Helper()
		preview, err := f.Operator.GetClosePreview(t.Context(), &pb.GetClosePreviewRequest{WithoutParticipant: withoutParticipant})
		var actual []string
		for _, ledger := range preview.GetLedgers() {
			actual = append(actual, fmt.Sprintf("paid=%d moved=%d unpaid=%d", ledger.CashAmount, ledger.MovedAmount, ledger.UnpaidAmount))
			for _, shortfall := range ledger.Shortfalls {
				actual = append(actual, shortfall.Participant)
			}
		}
		if fmt.Sprint(actual) != expected {
			t.Errorf("without_participant=%q gives preview=%v and error=%v, expected %s", withoutParticipant, actual, err, expected)
		}
	}
	expectPreview("", "[paid=200 moved=300 unpaid=0 paid=100 moved=200 unpaid=50 passive paid=100 moved=300 unpaid=0]")
	expectPreview("bank", "[paid=0 moved=0 unpaid=200 a d paid=0 moved=0 unpaid=150 b passive paid=0 moved=0 unpaid=100 c]")
	day := f.CloseDay(t, time.Now().UTC().Format(time.DateOnly), true)
	var unpaidCounts []uint64
	for _, ledger := range day.Ledgers {
		unpaidCounts = append(unpaidCounts, ledger.Totals.GetUnpaidCount())
	}
	if !slices.Equal(unpaidCounts, []uint64{0, 1, 0}) {
		t.Fatalf("the ledgers have unpaid_counts=%v, expected only the debt of the member that has not opted in", unpaidCounts)
	}
	f.WaitForBalances(t, "e", 100, 0, 0)
	f.WaitForBalances(t, "passive", 50, 0, 0)
	f.WaitForBalances(t, "bank", 0, 100, 200)
	var references []string
	for account, err := range f.Operator.IterateDayStatement(t.Context(), &pb.GetDayStatementRequest{Participant: "b"}) {
		require.NoError(t, err)
		for _, entry := range account.Entries {
			references = append(references, fmt.Sprint(account.Ledger, " ", entry.Reference, entry.ObligationId, " ", entry.BalanceChange))
		}
	}
	if expected := []string{"1 x 100", "1 move -100", "2 move 100", "2 x -100"}; !slices.Equal(references, expected) {
		t.Fatalf("the day's statement has entries=%q, expected %q", references, expected)
	}
	f.RequireAudit(t)
}

func TestPreviewEqualsACloseWithMoves(t *testing.T) {
	t.Parallel()
	const memberCount, debtCount = 30, 600
	f, random := apitest.StartFixture(t, apitest.SingleProcessGroups...), rand.New(rand.NewPCG(1, 2))
	var names []string
	var writes []*pb.Write
	for index := range memberCount {
		names = append(names, fmt.Sprint("member-", index))
		writes = append(writes, apitest.NewDeposit(1+random.Uint32N(3), names[index], names[index], 1+random.Int64N(2000)))
	}
	for index := range debtCount {
		debtor := random.IntN(memberCount)
		creditor := (debtor + 1 + random.IntN(memberCount-1)) % memberCount
		writes = append(writes, apitest.NewPost(1+random.Uint32N(3), names[debtor], fmt.Sprint(index), names[creditor], 1+random.Int64N(500)))
	}
	for ledger := range uint32(3) {
		writes = append(writes, apitest.NewSettings(ledger+1, names[0], &pb.AccountSettings{CashReserve: new(int64(300))}))
	}
	f.ApplyWrites(t, writes...)
	allowMoves(t, f, pb.AutomaticMoves_AUTOMATIC_MOVES_AT_CLOSE, names[:memberCount-5]...)
	addProvider(t, f, 900, 600, 1, 2, 3)
	preview, err := f.Operator.GetClosePreview(t.Context(), &pb.GetClosePreviewRequest{})
	require.NoError(t, err)
	for index, closed := range f.CloseDay(t, time.Now().UTC().Format(time.DateOnly), true).Ledgers {
		if expected := preview.Ledgers[index]; expected.MovedAmount == 0 || closed.Totals.UnpaidCount != expected.UnpaidCount ||
			closed.Totals.UnpaidAmount != expected.UnpaidAmount {
			t.Errorf("the close has totals={%v}, expected moves and those of preview={%v}", closed.Totals, expected)
		}
	}
}

func TestAdviceCountsTheCashThatMovesWouldBring(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "replica_count=1", "ledger.3.currency=EUR")
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "alice", 130), apitest.NewDeposit(3, "alice", "alice", 1000),
		apitest.NewPost(1, "alice", "x", "bob", 40), apitest.NewPost(2, "alice", "x", "bob", 200))
	expectMovable := func(expected int64) {
		t.Helper()
		var advice *pb.FundingAdvice
		clustertest.WaitUntil(t, func() (err error) {
			advice, err = f.Operator.GetFundingAdvice(t.Context(), &pb.GetFundingAdviceRequest{Participant: "alice"})
			return err
		})
		if deposits := advice.DueDeposits; len(deposits) != 1 || deposits[0].Deposit != 200 || deposits[0].Movable != expected {
			t.Errorf("due_deposits=%v, expected deposit=200 with movable=%d", deposits, expected)
		}
	}
	addProvider(t, f, 1000, 60, 1, 2, 3)
	expectMovable(0)
	allowMoves(t, f, pb.AutomaticMoves_AUTOMATIC_MOVES_AT_CLOSE, "alice")
	expectMovable(60)
	raisedLimit := apitest.NewSettings(2, "bank", &pb.AccountSettings{ProviderLimit: new(int64(1000))})
	f.ApplyWrites(t, raisedLimit)
	expectMovable(90)
}

func TestOperatorsMoveIsListedAndRepeatsItsVerdictAfterExpiry(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append([]string{"replica_count=1"}, apitest.ShortHistory...)...)
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "alice", 900))
	addProvider(t, f, 100, 100, 1, 2)
	request := &pb.MoveFundsRequest{Participant: "alice", FromLedger: 1, ToLedger: 2, Amount: 100, RequestId: "move"}
	first, err := f.Operator.MoveFunds(t.Context(), request)
	require.NoError(t, err)
	listed, err := f.NewParticipantClient("alice").ListOperatorActions(t.Context(), &pb.ListOperatorActionsRequest{Kind: pb.ActionKind_ACTION_KIND_MOVE})
	if len(listed.GetActions()) != 1 {
		t.Fatalf("ListOperatorActions = {%v}, %v; expected the move", listed, err)
	}
	statement, err := f.Operator.GetStatement(t.Context(), &pb.GetStatementRequest{Participant: "alice", Ledger: 2})
	if entries := statement.GetStatement().GetEntries(); len(entries) != 1 || entries[0].Operator != listed.Actions[0].Actor.Subject {
		t.Fatalf("GetStatement = {%v}, %v; expected one entry with the operator", statement, err)
	}
	// The repetition finds no provider.
	f.ApplyWrites(t, apitest.NewSettings(2, "bank", &pb.AccountSettings{ProviderLimit: new(int64(0))}))
	clustertest.WaitUntil(t, func() error {
		if _, err := f.Operator.GetCycle(t.Context(), &pb.GetCycleRequest{SubmissionId: first.SubmissionId}); client.GetError(err).GetCode() != apierror.NotFound {
			return fmt.Errorf("GetCycle has error=%w, expected NOT_FOUND", err)
		}
		return nil
	})
	if repeated, err := f.Operator.MoveFunds(t.Context(), request); repeated.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
		t.Fatalf("the repetition has cycle={%v} and error=%v, expected SETTLED", repeated, err)
	}
	request.Amount--
	apitest.ExpectError(t, apitest.GetError(f.Operator.MoveFunds(t.Context(), request)), apierror.IDConflict, `"move"`)
	f.WaitForBalances(t, "alice", 800, 100)
}

func TestCloseAndPreviewLeaveTheCashOfDebtsWithoutAMandate(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "alice", 130), apitest.NewPost(1, "alice", "x", "bob", 100), apitest.NewPost(2, "alice", "x", "bob", 100))
	require.NoError(t, apitest.GetError(f.Operator.ConfigureParticipant(t.Context(),
		&pb.ConfigureParticipantRequest{Participant: "alice", Ledgers: []uint32{1}, SelfLocking: new(true), RequestId: "mandate"})))
	allowMoves(t, f, pb.AutomaticMoves_AUTOMATIC_MOVES_AT_CLOSE, "alice")
	addProvider(t, f, 1000, 1000, 1, 2)
	preview, err := f.Operator.GetClosePreview(t.Context(), &pb.GetClosePreviewRequest{})
	require.NoError(t, err)
	if unpaidAmount := preview.Ledgers[1].UnpaidAmount; unpaidAmount != 70 {
		t.Errorf("the preview of ledger 2 has unpaid_amount=%d, expected 70", unpaidAmount)
	}
	f.CloseDay(t, time.Now().UTC().Format(time.DateOnly), true)
	f.WaitForBalances(t, "alice", 100, 0, 0)
}
