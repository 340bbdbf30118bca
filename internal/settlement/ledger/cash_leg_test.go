package ledger_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
	"github.com/cervane/cervane/test/longtest"
)

const (
	roleRequester = pb.MoveRole_MOVE_ROLE_REQUESTER
	roleAutomatic = pb.MoveRole_MOVE_ROLE_AUTOMATIC
	roleProvider  = pb.MoveRole_MOVE_ROLE_PROVIDER

	noLiquidity = pb.RefusalReason_REFUSAL_REASON_NO_LIQUIDITY
	staleTrade  = pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION
)

// buildCashLeg locks the leg with the first timeout, in a swap with ledger 2.
func buildCashLeg(submissionID, payer, payee string, amount int64, purpose *pb.LegPurpose) *reserveCommand {
	return &reserveCommand{
		Terms: buildTerms(submissionID, amount, 2, 1), LegIndex: 1, Lock: true, Leg: swap.NewCashLeg(1, payer, payee, amount, purpose),
	}
}

// expectReason sends reserve, and checks that the leg is locked unless it is refused with the expected reason.
func (f *fixture) expectReason(reserve *reserveCommand, expected pb.RefusalReason) {
	f.t.Helper()
	status := f.requireAccepted(reserve).Legs[0]
	if status.Reason != expected || (status.State == pb.LegLocked) != (expected == unrefused) {
		f.t.Fatalf("submission_id=%q has status={%v}, expected reason=%s", reserve.Terms.SubmissionId, status, expected)
	}
}

func (f *fixture) changeMoveSettings(participant string, settings *pb.AccountSettings) {
	f.t.Helper()
	command := &pb.UpdateSettingsCommand{RequestId: f.newRequestID(), Participant: participant, Settings: settings}
	f.requireAccepted(&pb.LedgerCommand{Kind: &pb.LedgerCommand_UpdateSettings{UpdateSettings: command}})
}

func (f *fixture) readLiquidity(query *pb.LiquidityQuery) *pb.LiquidityResult {
	return f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Liquidity{Liquidity: query}}).Liquidity
}

// requireStableSnapshot restarts the ledger, which must not change its snapshot.
func (f *fixture) requireStableSnapshot() {
	f.t.Helper()
	before := f.takeSnapshot()
	if f.restartLedger(); !bytes.Equal(before, f.takeSnapshot()) {
		f.t.Fatalf("the snapshot has changed with a restart")
	}
}

func TestProviderStaysWithinItsLimit(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.depositFunds("bank", 1000)
	buildPayment := func(id string, amount int64) *reserveCommand {
		return buildCashLeg(id, "bank", "carol", amount, &pb.LegPurpose{PayerRole: roleProvider, PayeeRole: roleRequester})
	}
	f.expectReason(buildPayment("without consent", 1), noLiquidity)
	f.changeMoveSettings("bank", &pb.AccountSettings{ProviderLimit: new(int64(100))})
	f.expectReason(buildPayment("beyond the limit", 101), noLiquidity)
	f.expectReason(buildPayment("cancelled", 60), unrefused)
	f.requireStableSnapshot()
	f.expectReason(buildPayment("beside the first", 41), pb.RefusalReason_REFUSAL_REASON_CONTENTION)
	f.requireAccepted(buildCancel(buildPayment("cancelled", 60)))
	f.expectReason(buildPayment("claimed", 100), unrefused)
	f.requireAccepted(buildClaim("claimed"))
	f.requireAccepted(buildPayment("claimed", 100))
	f.requireStableSnapshot()
	f.expectFunds("carol", 100, 0, 0)
	f.expectReason(buildPayment("after the limit", 1), noLiquidity)

	f.expectReason(buildCashLeg("receipt", "alice", "bank", 30, &pb.LegPurpose{PayerRole: roleRequester, PayeeRole: roleProvider}), unrefused)
	f.requireAccepted(buildClaim("receipt"))
	if provider := f.readLiquidity(&pb.LiquidityQuery{}).Providers[0]; provider.Provided != 70 || provider.Available != 30 {
		t.Fatalf("provider={%v}, expected provided=70 and available=30", provider)
	}
	f.changeMoveSettings("bank", &pb.AccountSettings{ProviderLimit: new(int64(100))})
	f.expectReason(buildPayment("after a new limit", 100), unrefused)
	if debt := f.getObligation("alice", "x"); debt.Settled+debt.Pending != 0 {
		t.Fatalf("obligation={%v}, expected no move to touch it", debt)
	}
}

func TestAutomaticMoveNeedsBothPartiesConsent(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	buildMove := func(id string) *reserveCommand {
		return buildCashLeg(id, "alice", "bob", 10, &pb.LegPurpose{PayerRole: roleAutomatic, PayeeRole: roleAutomatic})
	}
	f.changeMoveSettings("alice", &pb.AccountSettings{AutomaticMoves: new(pb.AutomaticMoves_AUTOMATIC_MOVES_ALWAYS)})
	f.expectReason(buildMove("without the payee"), noLiquidity)
	f.changeMoveSettings("bob", &pb.AccountSettings{AutomaticMoves: new(pb.AutomaticMoves_AUTOMATIC_MOVES_AT_CLOSE)})
	f.expectReason(buildMove("before the close"), noLiquidity)
	f.requireAccepted(buildAdvance(1, pb.DayBegun))
	f.expectReason(buildMove("during the close"), unrefused)
	f.requireStableSnapshot()
	if liquidity := f.readLiquidity(&pb.LiquidityQuery{}); liquidity.AlwaysAccountCount != 1 || liquidity.AutomaticAccountCount != 2 {
		t.Fatalf("liquidity={%v}, expected one account of each mode", liquidity)
	}
	f.changeMoveSettings("alice", &pb.AccountSettings{AutomaticMoves: new(pb.AutomaticMoves_AUTOMATIC_MOVES_UNSPECIFIED)})
	f.expectReason(buildMove("without the payer"), noLiquidity)
}

func TestPositionsCountOnlyPayableDebts(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.changeMoveSettings("alice", &pb.AccountSettings{AutomaticMoves: new(pb.AutomaticMoves_AUTOMATIC_MOVES_ALWAYS), CashReserve: new(int64(25))})
	f.requireAccepted(&pb.HoldObligationCommand{RequestId: "hold", Debtor: "alice", Id: "y", Party: "bob", Held: true})
	f.requireAccepted(&pb.PostCommand{Debtor: "bob", Id: "z", Creditor: "alice", Amount: 7})
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "later", Creditor: "bob", Amount: 1000, ValueDate: 90_000})
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "new", Creditor: "bob", Amount: 2})
	for maxSequence, expected := range map[uint64]string{0: "alice 75 102 7", 4: "alice 75 100 7"} {
		var actual string
		for _, position := range f.readLiquidity(&pb.LiquidityQuery{ListsPositions: true, MaxSequence: maxSequence}).Positions {
			actual += fmt.Sprint(position.Participant, " ", position.Funds, position.Payable, position.Receivable)
		}
		if actual != expected {
			t.Errorf("max_sequence=%d gives positions=%q, expected %q", maxSequence, actual, expected)
		}
	}
}

func TestPositionHasTheSpareCashOrTheShortfall(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		funds, reserve, escrowCap int64
		isForClose, isSelfLocking bool
		expectedSurplus           int64
	}{
		"cap below the debts":         {funds: 500, escrowCap: 10, expectedSurplus: 10},
		"cap and a shortfall":         {funds: 70, escrowCap: 10, expectedSurplus: -30},
		"unfilled reserve":            {funds: 70, reserve: 1000, expectedSurplus: -1030},
		"reserve that a close spends": {funds: 70, reserve: 1000, isForClose: true, expectedSurplus: -30},
		"funded without a mandate":    {funds: 130, isForClose: true, isSelfLocking: true, expectedSurplus: 30},
		"unfunded without a mandate":  {funds: 70, isForClose: true, isSelfLocking: true},
	} {
		f := newFixture(t)
		f.depositFunds("alice", test.funds)
		f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "x", Creditor: "bob", Amount: 100})
		f.changeMoveSettings("alice", &pb.AccountSettings{AutomaticMoves: new(pb.AutomaticMoves_AUTOMATIC_MOVES_ALWAYS), CashReserve: &test.reserve})
		f.requireAccepted(&pb.ConfigureAccountCommand{RequestId: "controls", Participant: "alice", EscrowCap: &test.escrowCap, SelfLocking: &test.isSelfLocking})
		query, surplus := &pb.LiquidityQuery{ListsPositions: true}, int64(0)
		if test.isForClose {
			query.CloseDate = 1
		}
		for _, position := range f.readLiquidity(query).Positions {
			surplus += position.Funds - position.Payable
		}
		if surplus != test.expectedSurplus {
			t.Errorf("%s: funds - payable = %d, expected %d", name, surplus, test.expectedSurplus)
		}
	}
}

func TestVersion6HasNoCashLegs(t *testing.T) {
	t.Parallel()
	f := newFundedFixtureInVersion(t, machine.VersionCashLegs-1)
	f.expectCode(buildCashLeg("s", "alice", "bob", 1, &pb.LegPurpose{PayerRole: roleRequester, PayeeRole: roleRequester}),
		pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
	f.expectCode(buildTradePost("alice"), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
}

// buildTradePost returns party's instruction for "fx": alice pays 100 on ledger 1 and bob 31 on ledger 2, in 3 slices.
func buildTradePost(party string) *pb.LedgerCommand {
	post := &pb.PostTradeRequest{
		Id: "fx", Party: "alice", Counterparty: "bob", PayLedger: 1, PayAmount: 100, ReceiveLedger: 2, ReceiveAmount: 31, SliceCount: 3,
	}
	if party == "bob" {
		post.Party, post.Counterparty, post.PayLedger, post.PayAmount, post.ReceiveLedger, post.ReceiveAmount = "bob", "alice", 2, 31, 1, 100
	}
	return &pb.LedgerCommand{Kind: &pb.LedgerCommand_PostTrade{PostTrade: post}}
}

func (f *fixture) buildTradeCancellation(party, counterparty string, revokes bool) *pb.LedgerCommand {
	key := &pb.TradeKey{Ledger: 1, Party: party, Counterparty: counterparty, Id: "fx"}
	return &pb.LedgerCommand{Kind: &pb.LedgerCommand_CancelTrade{CancelTrade: &pb.CancelTradeRequest{Key: key, RequestId: f.newRequestID(), Revoke: revokes}}}
}

func buildSlices(submissionID string, fromSlice, toSlice uint32, amount, counterAmount int64) *reserveCommand {
	return buildCashLeg(submissionID, "alice", "bob", amount,
		&pb.LegPurpose{TradeId: "fx", FromSlice: fromSlice, ToSlice: toSlice, CounterAmount: counterAmount})
}

func (f *fixture) expectTrade(state pb.TradeState, settledSliceCount uint32) {
	f.t.Helper()
	query := &pb.TradesQuery{Key: &pb.TradeKey{Party: "bob", Counterparty: "alice", Id: "fx"}}
	trade := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Trades{Trades: query}}).Trades[0]
	if trade.State != state || trade.SettledSliceCount != settledSliceCount {
		f.t.Fatalf("trade={%v}, expected state=%s and settled_slice_count=%d", trade, state, settledSliceCount)
	}
}

func newMatchedFixture(t *testing.T) *fixture {
	f := newFundedFixture(t)
	f.requireAccepted(buildTradePost("alice"))
	f.requireAccepted(buildTradePost("bob"))
	return f
}

func buildTradeConfirmation(submissionID string) *pb.LedgerCommand {
	key := &pb.TradeKey{Party: "bob", Counterparty: "alice", Id: "fx"}
	return &pb.LedgerCommand{Kind: &pb.LedgerCommand_ConfirmTrade{ConfirmTrade: &pb.ConfirmTradeCommand{Key: key, SubmissionId: submissionID}}}
}

func (f *fixture) settleTradeSwap(submissionID string) {
	f.t.Helper()
	f.requireAccepted(buildClaim(submissionID))
	f.requireAccepted(buildTradeConfirmation(submissionID))
}

func TestTradeIsSettledOnlyAfterItsSecondLedgerHasPaid(t *testing.T) {
	t.Parallel()
	f := newMatchedFixture(t)
	f.expectReason(buildSlices("first", 0, 1, 33, 10), unrefused)
	f.requireAccepted(buildTradeConfirmation("first"))
	f.requireAccepted(buildClaim("first"))
	if trade := f.requireAccepted(buildTradePost("bob")).Trade; trade.Second.Paid != 0 {
		t.Fatalf("the second side has paid=%d without a claim on its ledger", trade.Second.Paid)
	}
	f.expectFunds("bob", 33, 0, 0)
	f.requireStableSnapshot()
	f.expectReason(buildSlices("again", 0, 1, 33, 10), pb.RefusalReason_REFUSAL_REASON_CONTENTION)
	f.requireAccepted(f.buildTradeCancellation("alice", "bob", false))
	f.requireAccepted(f.buildTradeCancellation("bob", "alice", false))
	f.requireAccepted(buildTradeConfirmation("again"))
	f.expectTrade(pb.TradeMatched, 0)
	for range 2 {
		f.requireAccepted(buildTradeConfirmation("first"))
		f.expectTrade(pb.TradeCancelled, 1)
	}
}

func TestVersion7SettlesATradeAtItsFirstClaim(t *testing.T) {
	t.Parallel()
	f := newFundedFixtureInVersion(t, machine.VersionTradeConfirmations-1)
	f.requireAccepted(buildTradePost("alice"))
	f.requireAccepted(buildTradePost("bob"))
	f.expectReason(buildSlices("all", 0, 3, 100, 31), unrefused)
	f.requireAccepted(buildClaim("all"))
	f.expectTrade(pb.TradeSettled, 3)
	f.expectCode(buildTradeConfirmation("all"), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
}

func TestTradeGrantsOnlyItsNextAgreedSlices(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.requireAccepted(buildTradePost("alice"))
	f.expectReason(buildSlices("unmatched", 0, 1, 33, 10), staleTrade)
	mismatch := buildTradePost("bob")
	mismatch.GetPostTrade().PayAmount--
	f.expectCode(mismatch, pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
	f.requireAccepted(buildTradePost("bob"))

	otherLedger, reversed := buildSlices("other ledger", 0, 1, 33, 10), buildSlices("reversed", 0, 1, 33, 10)
	otherLedger.Terms.Ledgers[0], reversed.Leg.Payer, reversed.Leg.Payee = 3, "bob", "alice"
	for _, reserve := range []*reserveCommand{
		otherLedger, reversed, buildSlices("amount", 0, 1, 34, 10), buildSlices("counter amount", 0, 1, 33, 9),
		buildSlices("skipped slice", 1, 2, 33, 10), buildSlices("extra slice", 0, 4, 133, 41),
	} {
		f.expectReason(reserve, staleTrade)
	}
	f.expectReason(buildSlices("refunded", 0, 2, 66, 20), unrefused)
	f.requireStableSnapshot()
	f.expectReason(buildSlices("concurrent", 0, 1, 33, 10), pb.RefusalReason_REFUSAL_REASON_CONTENTION)
	f.requireAccepted(buildCancel(buildSlices("refunded", 0, 2, 66, 20)))
	f.expectReason(buildSlices("first", 0, 1, 33, 10), unrefused)
	f.settleTradeSwap("first")
	f.expectReason(buildSlices("repeated slice", 0, 1, 33, 10), staleTrade)
	f.expectReason(buildSlices("rest", 1, 3, 67, 21), unrefused)
	f.settleTradeSwap("rest")
	f.requireStableSnapshot()
	f.expectTrade(pb.TradeSettled, 3)
	f.expectFunds("bob", 100, 0, 0)
	if result := f.requireAccepted(buildTradePost("alice")); !result.Duplicate || result.Trade.State != pb.TradeSettled {
		t.Fatalf("the repeated post has result={%v}, expected a duplicate of the settled trade", result)
	}
}

func TestMatchedTradeNeedsBothCancellations(t *testing.T) {
	t.Parallel()
	f := newMatchedFixture(t)
	f.requireAccepted(f.buildTradeCancellation("bob", "alice", false))
	f.requireAccepted(f.buildTradeCancellation("bob", "alice", true))
	f.requireAccepted(f.buildTradeCancellation("alice", "bob", false))
	f.expectTrade(pb.TradeMatched, 0)
	f.expectReason(buildSlices("in flight", 0, 1, 33, 10), unrefused)
	f.requireAccepted(f.buildTradeCancellation("bob", "alice", false))
	f.expectCode(f.buildTradeCancellation("alice", "bob", true), pb.ErrorCode_ERROR_CODE_OBLIGATION_CLOSED)
	f.expectTrade(pb.TradeMatched, 0)
	f.settleTradeSwap("in flight")
	f.expectTrade(pb.TradeCancelled, 1)
	f.expectReason(buildSlices("late", 1, 2, 33, 10), staleTrade)
	f.expectFunds("alice", 67, 0, 0)
}

func TestCancelledInstructionIsNeverMatched(t *testing.T) {
	t.Parallel()
	for party, counterparty := range map[string]string{"alice": "bob", "bob": "alice"} {
		f := newFundedFixture(t)
		f.requireAccepted(buildTradePost("alice"))
		f.requireAccepted(f.buildTradeCancellation(party, counterparty, false))
		f.expectCode(buildTradePost("bob"), pb.ErrorCode_ERROR_CODE_OBLIGATION_CLOSED)
		f.requireAccepted(buildTradePost("alice"))
		f.expectTrade(pb.TradeCancelled, 0)
	}
}

func TestPostOfACancelledTradeIsRejectedAfterExpiry(t *testing.T) {
	t.Parallel()
	for version, expected := range map[uint8]pb.ErrorCode{
		machine.VersionTradePosters - 1: codeSuccess, machine.VersionTradePosters: pb.ErrorCode_ERROR_CODE_OBLIGATION_CLOSED,
	} {
		for poster, other := range map[string]string{"alice": "bob", "bob": "alice"} {
			f := newFundedFixtureInVersion(t, version)
			f.requireAccepted(buildTradePost(poster))
			f.requireAccepted(f.buildTradeCancellation(poster, other, false))
			f.expireAllHistory()
			f.expectCode(buildTradePost(other), expected)
			if result := f.requireAccepted(buildTradePost(poster)); !result.Duplicate || result.Trade.State != pb.TradeCancelled {
				t.Errorf("version=%d gives result={%v}, expected a duplicate of the cancelled trade", version, result)
			}
		}
	}
}

func TestKnownIssueTradeThatExpiredBeforeTheUpgradeRefusesTheOtherPartysPost(t *testing.T) {
	t.Parallel()
	f := newFundedFixtureInVersion(t, machine.VersionTradePosters-1)
	f.requireAccepted(buildTradePost("alice"))
	f.requireAccepted(f.buildTradeCancellation("alice", "bob", false))
	f.expireAllHistory()
	f.version = machine.VersionTradePosters
	var err error
	if result := f.executeCommand(buildTradePost("bob")); result.Error == nil {
		err = fmt.Errorf("duplicate=%t, expected OBLIGATION_CLOSED", result.Duplicate)
	}
	knownissue.ExpectFailure(t, "duplicate=true", err)
}

func TestHeldProviderIsLeftToItsMove(t *testing.T) {
	t.Parallel()
	buildHold := func(id string, amount int64) *pb.LedgerCommand {
		hold := &pb.HoldProviderCommand{SubmissionId: id, Amount: amount, Candidates: []string{"unknown", "alice", "bank"}}
		return &pb.LedgerCommand{Kind: &pb.LedgerCommand_HoldProvider{HoldProvider: hold}}
	}
	newFundedFixtureInVersion(t, machine.VersionProviderHolds-1).expectCode(buildHold("first", 1), codeInvalid)
	f := newFundedFixture(t)
	f.depositFunds("bank", 1000)
	f.changeMoveSettings("bank", &pb.AccountSettings{ProviderLimit: new(int64(100))})
	expectHold := func(id string, amount int64, expectedProvider string, expectedAvailable int64) {
		t.Helper()
		provider := f.requireAccepted(buildHold(id, amount)).Provider
		if available := f.readLiquidity(&pb.LiquidityQuery{}).Providers[0].Available; provider != expectedProvider || available != expectedAvailable {
			t.Fatalf("id=%q has provider=%q and leaves available=%d, expected %q and %d", id, provider, available, expectedProvider, expectedAvailable)
		}
		f.requireStableSnapshot()
	}
	expectHold("first", 60, "bank", 40)
	expectHold("first", 60, "bank", 40)
	expectHold("second", 41, "", 40)
	f.expectReason(buildCashLeg("first", "bank", "carol", 60, &pb.LegPurpose{PayerRole: roleProvider, PayeeRole: roleRequester}), unrefused)
	expectHold("released", 40, "bank", 0)
	expectHold("released", 0, "", 40)
	expectHold("expired", 40, "bank", 0)
	f.advanceTo(f.timeMS + swap.JobLeaseMS)
	expectHold("last", 30, "bank", 10)
}

func TestFullTradeTableTakesMatchesAndOtherParties(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	const partyCount, postedCount, overloaded = 4, 250_000, pb.ErrorCode_ERROR_CODE_OVERLOADED
	buildPost := func(party string, index int) *pb.LedgerCommand {
		post := buildTradePost("alice")
		post.GetPostTrade().Party, post.GetPostTrade().Id = party, fmt.Sprint(index)
		return post
	}
	f := newFundedFixtureInVersion(t, machine.VersionTradeShare-1)
	f.requireAccepted(buildTradePost("alice"))
	for index := range partyCount*postedCount - 1 {
		f.requireAccepted(buildPost(fmt.Sprint("filler-", index%partyCount), index))
	}
	f.expectCode(buildTradePost("bob"), overloaded)
	f.expectCode(buildPost("carol", 0), overloaded)
	f.version = machine.VersionTradeShare
	f.requireAccepted(buildTradePost("bob"))
	f.requireAccepted(buildPost("carol", 0))
	f.expectCode(buildPost(fmt.Sprint("filler-", partyCount-1), -1), overloaded)
}

func TestRejectedTradeStaysRejected(t *testing.T) {
	t.Parallel()
	f, rejected := newFundedFixture(t), buildTradePost("alice")
	rejected.Rejection = pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "bob is no member")
	f.expectCode(rejected, pb.ErrorCode_ERROR_CODE_NOT_FOUND)
	f.expectCode(buildTradePost("alice"), pb.ErrorCode_ERROR_CODE_NOT_FOUND)
	f.requireAccepted(buildTradePost("bob"))
	f.requireAccepted(f.buildTradeCancellation("bob", "alice", false))
	f.expectCode(buildTradePost("alice"), pb.ErrorCode_ERROR_CODE_NOT_FOUND)
}

func TestLostTradeLegIsNotPaidAgain(t *testing.T) {
	t.Parallel()
	for keptPostCount := range 3 {
		f := newFundedFixture(t)
		posts := []*pb.LedgerCommand{buildTradePost("alice"), buildTradePost("bob")}
		for _, post := range posts[:keptPostCount] {
			f.requireAccepted(post)
		}
		f.acceptLoss(firstTimeoutMS)
		f.expectCode(f.buildTradeCancellation("alice", "bob", false), pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED)
		for _, lost := range []*reserveCommand{buildSlices("second", 1, 2, 33, 10), buildSlices("first", 0, 1, 33, 10)} {
			f.expectCompletion(buildLostLegs(lost), unrefused, false)
			f.expectCompletion(buildLostLegs(lost), unrefused, true)
		}
		f.requireAccepted(&pb.CompletionCommand{Kind: &pb.CompletionCommand_Finish{Finish: true}})
		f.requireStableSnapshot()
		for _, post := range posts {
			f.requireAccepted(post)
		}
		f.expectTrade(pb.TradeMatched, 2)
		f.expectFunds("bob", 66, 0, 0)
	}
}

func TestMissingTradeLegHoldsItsSlices(t *testing.T) {
	t.Parallel()
	for keptPostCount := range 3 {
		f := newFundedFixture(t)
		posts := []*pb.LedgerCommand{buildTradePost("alice"), buildTradePost("bob")}
		for _, post := range posts[:keptPostCount] {
			f.requireAccepted(post)
		}
		f.acceptLoss(firstTimeoutMS)
		// The second leg exceeds alice's funds, and the completion of the first must not release its slice.
		f.expectCompletion(buildLostLegs(buildSlices("second", 1, 2, 1_000_000, 10)), pb.RefusalReason_REFUSAL_REASON_STALE_BALANCE, false)
		f.expectCompletion(buildLostLegs(buildSlices("first", 0, 1, 33, 10)), unrefused, false)
		f.requireAccepted(&pb.CompletionCommand{Kind: &pb.CompletionCommand_Finish{Finish: true}})
		f.requireStableSnapshot()
		for _, post := range posts {
			f.requireAccepted(post)
		}
		f.expectTrade(pb.TradeMatched, 1)
		again := buildSlices("again", 1, 2, 33, 10)
		again.Terms.FirstTimeoutMs, again.Terms.LeaseUntilMs = again.Terms.FirstTimeoutMs+firstTimeoutMS, again.Terms.LeaseUntilMs+firstTimeoutMS
		if status := f.requireAccepted(again).Legs[0]; status.State != pb.LegQueued && status.Reason != pb.RefusalReason_REFUSAL_REASON_CONTENTION {
			t.Fatalf("a new swap of the held slice has status={%v}, expected contention", status)
		}
		f.expectCompletion(buildLostLegs(buildSlices("second", 1, 2, 33, 10)), unrefused, false)
		f.expectTrade(pb.TradeMatched, 2)
		f.expectFunds("bob", 66, 0, 0)
	}
}

// See journal/bugs/moves/trade-settled-before-second-leg.md.
func TestTradeCountsALegThatWasCompletedOutOfOrder(t *testing.T) {
	t.Parallel()
	f := newMatchedFixture(t)
	f.acceptLoss(firstTimeoutMS)
	f.expectCompletion(buildLostLegs(buildSlices("first", 0, 1, 1_000_000, 10)), pb.RefusalReason_REFUSAL_REASON_STALE_BALANCE, false)
	f.expectCompletion(buildLostLegs(buildSlices("second", 1, 2, 33, 10)), unrefused, false)
	f.requireAccepted(finishCompletion)
	f.expectFunds("bob", 33, 0, 0)
	query := &pb.TradesQuery{Key: &pb.TradeKey{Party: "bob", Counterparty: "alice", Id: "fx"}}
	if trade := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Trades{Trades: query}}).Trades[0]; trade.SettledSliceCount != 1 {
		t.Errorf("settled_slice_count=%d, expected the one paid slice of trade={%v}", trade.SettledSliceCount, trade)
	}
}

func (f *fixture) expectPaidSides(firstPaid, secondPaid int64, pendingSliceCount uint32) {
	f.t.Helper()
	query := &pb.TradesQuery{Key: &pb.TradeKey{Party: "bob", Counterparty: "alice", Id: "fx"}}
	trade := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Trades{Trades: query}}).Trades[0]
	if trade.First.Paid != firstPaid || trade.Second.Paid != secondPaid || trade.PendingSliceCount != pendingSliceCount {
		f.t.Fatalf("trade={%v}, expected paid=%d and %d, and pending_slice_count=%d", trade, firstPaid, secondPaid, pendingSliceCount)
	}
}

// The three slices pay 33, 33 and 34 against 10, 10 and 11.
func TestTradeHasThePaidAmountsOfItsLegsInEveryOrderOfCompletion(t *testing.T) {
	t.Parallel()
	amounts, counterAmounts := []int64{33, 33, 34}, []int64{10, 10, 11}
	for _, order := range [][]uint32{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		for completedBeforePosts := range 3 {
			f := newFundedFixture(t)
			f.acceptLoss(firstTimeoutMS)
			var firstPaid, secondPaid int64
			var endSlice uint32
			for index, slice := range order {
				if index == completedBeforePosts {
					f.requireAccepted(finishCompletion)
					f.requireAccepted(buildTradePost("alice"))
					f.requireAccepted(buildTradePost("bob"))
					f.expectPaidSides(firstPaid, secondPaid, endSlice-uint32(index))
				}
				f.expectCompletion(buildLostLegs(buildSlices(fmt.Sprint("slice-", slice), slice, slice+1, amounts[slice], counterAmounts[slice])), unrefused, false)
				firstPaid, secondPaid, endSlice = firstPaid+amounts[slice], secondPaid+counterAmounts[slice], max(endSlice, slice+1)
				if f.restartLedger(); index >= completedBeforePosts {
					f.expectPaidSides(firstPaid, secondPaid, endSlice-uint32(index+1))
				}
			}
			f.expectTrade(pb.TradeSettled, 3)
		}
	}
}

func TestCompletedLegSettlesNoEarlierSliceWhoseLegWaits(t *testing.T) {
	t.Parallel()
	for keptPostCount := range 3 {
		f := newFundedFixture(t)
		posts := []*pb.LedgerCommand{buildTradePost("alice"), buildTradePost("bob")}
		for _, post := range posts[:keptPostCount] {
			f.requireAccepted(post)
		}
		f.acceptLoss(firstTimeoutMS)
		f.expectCompletion(buildLostLegs(buildSlices("first", 0, 1, 1_000_000, 10)), pb.RefusalReason_REFUSAL_REASON_STALE_BALANCE, false)
		f.expectCompletion(buildLostLegs(buildSlices("second", 1, 2, 33, 10)), unrefused, false)
		f.requireAccepted(&pb.CompletionCommand{Kind: &pb.CompletionCommand_Finish{Finish: true}})
		for _, post := range posts {
			f.requireAccepted(post)
		}
		f.expectTrade(pb.TradeMatched, 1)
		f.expectPaidSides(33, 10, 1)
		f.restartLedger()
		f.expectCompletion(buildLostLegs(buildSlices("first", 0, 1, 33, 10)), unrefused, false)
		f.expectTrade(pb.TradeMatched, 2)
		f.expectFunds("bob", 66, 0, 0)
	}
}

func TestLostMoveLegNeedsNoConsent(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.acceptLoss(firstTimeoutMS)
	lost := buildCashLeg("s", "alice", "carol", 30, &pb.LegPurpose{PayerRole: roleProvider, PayeeRole: roleAutomatic})
	f.expectCompletion(buildLostLegs(lost), unrefused, false)
	f.expectFunds("carol", 30, 0, 0)
}

func TestJobLeaseHasOneHolder(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	requireHeld := func(holder string, expected bool) {
		t.Helper()
		command := &pb.LedgerCommand{Kind: &pb.LedgerCommand_LeaseJob{LeaseJob: &pb.JobLease{Job: "moves", Holder: holder}}}
		if isHeld := !f.requireAccepted(command).Duplicate; isHeld != expected {
			t.Fatalf("holder=%q has isHeld=%t, expected %t", holder, isHeld, expected)
		}
	}
	requireHeld("first", true)
	f.requireStableSnapshot()
	requireHeld("second", false)
	requireHeld("first", true)
	f.advanceTo(startMS + swap.JobLeaseMS)
	requireHeld("second", true)
}

func TestOnlyTheHolderReleasesAJobLease(t *testing.T) {
	t.Parallel()
	for _, version := range []uint8{machine.VersionLeaseRelease - 1, machine.VersionLeaseRelease} {
		f := newFundedFixtureInVersion(t, version)
		isAccepted := func(holder string, releases bool) bool {
			lease := &pb.JobLease{Job: "moves", Holder: holder, Releases: releases}
			return !f.requireAccepted(&pb.LedgerCommand{Kind: &pb.LedgerCommand_LeaseJob{LeaseJob: lease}}).Duplicate
		}
		actual := [...]bool{isAccepted("first", false), isAccepted("second", true), isAccepted("second", false), isAccepted("first", true), isAccepted("second", false)}
		if expected := [...]bool{true, false, false, true, version == machine.VersionLeaseRelease}; actual != expected {
			t.Errorf("version=%d accepts %v, expected %v", version, actual, expected)
		}
	}
}

func TestOperatorsTradeAwaitsApproval(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	threshold := &pb.SetApprovalThresholdRequest{RequestId: "threshold", Amount: 1000}
	f.asOperator("olga").expectWrite(&pb.LedgerCommand{Kind: &pb.LedgerCommand_SetApprovalThreshold{SetApprovalThreshold: threshold}}, codeSuccess)
	f.asMember("alice").expectWrite(buildTradePost("alice"), codeSuccess)
	approval := f.asOperator("olga").expectWrite(buildTradePost("bob"), codeApprovalPending).Approval
	f.expectTrade(pb.TradeUnmatched, 0)
	f.asOperator("omar").decideApproval(approval.Id, pb.ApprovalApproved, codeSuccess)
	f.expectTrade(pb.TradeMatched, 0)
	f.asOperator("olga").expectWrite(buildTradePost("bob"), codeSuccess)
}

func TestNotedRetirementEndsAndRefusesTrades(t *testing.T) {
	t.Parallel()
	buildNote := func(ledger uint32) *pb.LedgerCommand {
		return &pb.LedgerCommand{Kind: &pb.LedgerCommand_NoteRetirement{NoteRetirement: ledger}}
	}
	f := newMatchedFixture(t)
	f.expectCode(buildNote(1), codeInvalid)
	f.requireAccepted(buildNote(3))
	f.expectTrade(pb.TradeMatched, 0)
	f.expectReason(buildSlices("in flight", 0, 1, 33, 10), unrefused)
	f.requireAccepted(buildNote(2))
	f.expectTrade(pb.TradeMatched, 0)
	f.settleTradeSwap("in flight")
	f.expectTrade(pb.TradeCancelled, 1)
	f.requireStableSnapshot()
	f.requireAccepted(buildTradePost("alice"))
	later := buildTradePost("alice")
	later.GetPostTrade().Id = "later"
	f.expectCode(later, pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER)

	// A lost leg may have settled the trade.
	f = newMatchedFixture(t)
	f.acceptLoss(firstTimeoutMS)
	f.requireAccepted(buildNote(2))
	f.expectTrade(pb.TradeMatched, 0)
	f.requireAccepted(&pb.CompletionCommand{Kind: &pb.CompletionCommand_Finish{Finish: true}})
	f.requireAccepted(buildNote(2))
	f.expectTrade(pb.TradeCancelled, 0)
}
