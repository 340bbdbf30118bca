package closing_test

import (
	"context"
	"fmt"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

func formatDeposit(requestID string, firm, amount int) string {
	return fmt.Sprintf(`transfer {request_id: %q payer: "$issuer" payee: "firm-%d" amount: %d}`, requestID, firm, amount)
}

func (f *fixture) depositFunds(firm, amount int) {
	f.applyText(1, formatDeposit(fmt.Sprint("deposit-", f.index), firm, amount))
}

// postDebt returns the ID of a new debt on ledger 1.
func (f *fixture) postDebt(debtor, creditor, amount int) string {
	id := fmt.Sprint("debt-", f.index)
	f.applyText(1,
		fmt.Sprintf(`post {debtor: "firm-%d" id: %q creditor: "firm-%d" amount: %d}`, debtor, id, creditor, amount))
	return id
}

// checkNoDebtIsFunded fails if the debtor of an open debt on ledger 1 has funds.
func (f *fixture) checkNoDebtIsFunded() error {
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_OpenState{OpenState: &pb.OpenStateQuery{}}}
	state, _ := f.QueryLedger(f.t.Context(), 1, query)
	balances := map[string]int64{}
	for _, account := range state.Accounts {
		balances[account.Participant] = account.Balance
	}
	for _, debt := range state.Obligations {
		if balance := balances[debt.Debtor]; balance > 0 {
			return fmt.Errorf("id=%s is unpaid although debtor=%s has balance=%d", debt.Id, debt.Debtor, balance)
		}
	}
	return nil
}

func TestClosePaysLongChainInReversePostingOrder(t *testing.T) {
	const debtCount = 200
	for _, fundedCount := range []int{1, debtCount} {
		t.Run(fmt.Sprint("fundedCount=", fundedCount), func(t *testing.T) {
			f := newFixture(t)
			for firm := debtCount; firm > 0; firm-- {
				f.postDebt(firm-1, firm, 1000)
			}
			for firm := range fundedCount {
				f.depositFunds(firm, 1000/fundedCount)
			}
			f.closeDayWithPayments(monday)
			require.NoError(t, f.checkNoDebtIsFunded())
		})
	}
}

func TestClosePaysManyDebtsWithCirculatingFunds(t *testing.T) {
	f := newFixture(t)
	for firm := range 3 {
		for range 100 {
			f.postDebt(firm, (firm+1)%3, 100)
		}
		f.postDebt(firm, (firm+1)%3, 10_000)
	}
	f.depositFunds(0, 70)
	f.closeDayWithPayments(monday)
	require.NoError(t, f.checkNoDebtIsFunded())
	f.requireOpenDebts(1)
}

// accountReadEnvironment calls beforeRead between all reads of the open debts and of the accounts of ledger 1.
type accountReadEnvironment struct {
	*fixture
	beforeRead func()
}

func (e accountReadEnvironment) QueryLedger(
	ctx context.Context, number uint32, query *pb.LedgerQuery,
) (*pb.LedgerQueryResult, *pb.Error) {
	if number == 1 && query.GetAccounts() != nil {
		e.beforeRead()
	}
	return e.fixture.QueryLedger(ctx, number, query)
}

func TestClosePaysAllFundedDebtsIfAnotherGatewayOutdatesEveryPlan(t *testing.T) {
	f := newFixture(t)
	f.postDebt(1, 2, 2560)
	var unpaidIDs []string
	for range 256 {
		unpaidIDs = append(unpaidIDs, f.postDebt(0, 1, 10))
	}
	olderID, newerID := f.postDebt(0, 3, 10), f.postDebt(0, 2, 10)
	f.depositFunds(0, 2561)
	payOlderHalf := func() {
		for _, id := range unpaidIDs[:len(unpaidIDs)/2] {
			f.applyText(1, fmt.Sprintf(`day {pay_due {date: 20822 debts {debtor: "firm-0" obligation_id: %q}}}`, id))
		}
		unpaidIDs = unpaidIDs[len(unpaidIDs)/2:]
	}
	f.closer = closing.NewCloser(accountReadEnvironment{f, payOlderHalf}, "gateway-1")
	f.closeDayWithPayments(monday)
	f.requireOpenDebts(1, olderID+"=9", newerID+"=10")
}

func TestCloseEndsUnderContinuousTraffic(t *testing.T) {
	f := newFixture(t)
	f.postDebt(0, 1, 1_000_000_000)
	f.closer = closing.NewCloser(accountReadEnvironment{f, func() { f.depositFunds(0, 1) }}, "gateway-1")
	f.closeDayWithPayments(monday)
	if date := f.closer.GetClosedDate(); date != monday {
		t.Errorf("closed date = %d, expected %d", date, monday)
	}
}

// See journal/bugs/close/pay-due-pass-limit.md.
func TestKnownIssueClosePaysLargeCircularDebtsWithSmallFunds(t *testing.T) {
	const firmCount = 9
	f := newFixture(t)
	for firm := range firmCount {
		f.postDebt(firm, (firm+1)%firmCount, 10_000)
	}
	f.depositFunds(0, 1)
	f.closeDayWithPayments(monday)
	knownissue.ExpectFailure(t, "is unpaid although", f.checkNoDebtIsFunded())
}

// runBeforeCutOff calls step between the last plan and the cut-off of ledger 1.
func (f *fixture) runBeforeCutOff(step func()) {
	intercept := func(number uint32, command *pb.DayCommand) *pb.Error {
		if number == 1 && command.GetAdvance().GetPhase() == pb.DayCutOff {
			step()
		}
		return nil
	}
	f.closer = closing.NewCloser(interceptingEnvironment{f, intercept}, "gateway-1")
}

func TestCloseSpendsDepositJustBeforeCutOff(t *testing.T) {
	f := newFixture(t)
	f.postDebt(0, 1, 100)
	f.runBeforeCutOff(func() { f.depositFunds(0, 100) })
	f.closeDayWithPayments(monday)
	require.NoError(t, f.checkNoDebtIsFunded())
}

func TestCutOffPaysDuringABackupsPause(t *testing.T) {
	f := newFixture(t)
	f.applyText(1, holdOldestDebt)
	f.runBeforeCutOff(func() {
		f.applyText(1, releaseOldestDebt, `set_paused {request_id: "x" paused: true lease_ms: 60000 for_backup: true}`)
	})
	f.closeDayWithPayments(monday)
	f.requireStatements("0 +100 -100rent 0", "0 +100 100")
}

func TestCutOffWaitsUntilEveryDebtIsMarkedDue(t *testing.T) {
	f := newFixture(t)
	f.postSmallDebts(20_001, monday+1)
	f.depositFunds(0, 1)
	f.applyText(1, `day {advance {date: 20823 pay_due: true pays_at_cut_off: true ledger_count: 2}}`)
	f.timeMS += swap.DayMS
	cutOff := pb.NewAdvanceCommand(&pb.LedgerDay{Date: monday + 1, Phase: pb.DayCutOff, PayDue: true, LedgerCount: 2})
	f.applyCommand(2, cutOff)
	if err := f.applyCommand(1, cutOff).Error; !err.GetRetryable() {
		t.Errorf("cut-off has error=%v, expected a retryable one", err)
	}
	f.advanceCloses()
	require.NoError(t, f.checkNoDebtIsFunded())
	if date := f.closer.GetClosedDate(); date != monday+1 {
		t.Errorf("closed date=%d, expected %d", date, monday+1)
	}
}

func TestPaymentAtTheCutOffIsInItsStatement(t *testing.T) {
	f := newFixture(t)
	f.applyText(1, holdOldestDebt)
	f.runBeforeCutOff(func() {
		f.applyText(1, releaseOldestDebt)
		f.restartLedger(1)
	})
	f.closeDayWithPayments(monday)
	f.requireStatements("0 +100 -100rent 0", "0 +100 100")
}

func TestCutOffPaysNoExcludedDebt(t *testing.T) {
	for _, exclusion := range []string{
		`hold_obligation {request_id: "x" debtor: "alice" id: "debt" party: "bob" held: true}`,
		`amend {request_id: "x" debtor: "alice" id: "debt" value_date: 20822}`,
		`configure_account {request_id: "x" participant: "alice" suspended: true}`,
		`configure_account {request_id: "x" participant: "alice" self_locking: true}`,
		`configure_account {request_id: "x" participant: "bob" suspended: true}`,
		`set_paused {request_id: "x" paused: true}`,
		`set_paused {request_id: "x" paused: true lease_ms: 60000}`,
		`day {advance {date: 20821 phase: DAY_PHASE_CUT_OFF pay_due: true ledger_count: 2 is_reapplied: true}}`,
	} {
		t.Run(exclusion, func(t *testing.T) {
			f := newFixture(t)
			f.applyText(1, holdOldestDebt)
			f.runBeforeCutOff(func() { f.applyText(1, releaseOldestDebt, exclusion) })
			f.closeDayWithPayments(monday - 1)
			f.requireOpenDebts(1, "debt=100")
		})
	}
}

// Ledger 2 may have accepted cycles of the next day, whose funds must pay nothing in this one.
func TestLedgerThatBeginsAfterAnotherCutOffPaysNothing(t *testing.T) {
	f := newFixture(t)
	f.applyText(1, `day {advance {date: 20822 phase: DAY_PHASE_CUT_OFF pay_due: true ledger_count: 2}}`)
	f.advanceCloses()
	f.requireOpenDebts(2, "debt=100")
}

func TestVersion5PaysOnlyListedDebts(t *testing.T) {
	f := newFixtureWithVersion(t, 5)
	f.applyText(1, postNewerDebt, `amend {request_id: "postpone" debtor: "alice" id: "debt" value_date: 20900}`,
		`day {advance {date: 20822 pay_due: true pays_at_cut_off: true ledger_count: 2}}`,
		`amend {request_id: "advance" debtor: "alice" id: "debt" value_date: 20822}`,
		`day {pay_due {date: 20822 debts {debtor: "alice" obligation_id: "newer"}}}`,
		`transfer {request_id: "late" payer: "$issuer" payee: "alice" amount: 100}`,
		`day {advance {date: 20822 phase: DAY_PHASE_CUT_OFF}}`)
	f.requireOpenDebts(1, "debt=100")
}

// See journal/bugs/close/pay-due-pass-limit.md.
func TestKnownIssueCutOffPaysEveryFundedDebt(t *testing.T) {
	t.Run("over 10,000 payments", func(t *testing.T) {
		f := newFixture(t)
		f.postSmallDebts(10_001, 0)
		f.runBeforeCutOff(func() { f.depositFunds(0, 10_001) })
		f.closeDayWithPayments(monday)
		knownissue.ExpectFailure(t, "is unpaid although", f.checkNoDebtIsFunded())
	})
	t.Run("deposit later in the cut-off's entry", func(t *testing.T) {
		f, request := newFixture(t), &pb.LedgerRequest{}
		f.postDebt(0, 1, 100)
		text := `commands {day {advance {date: 20822 phase: DAY_PHASE_CUT_OFF}}} commands {%s}`
		require.NoError(t, prototext.Unmarshal(fmt.Appendf(nil, text, formatDeposit("late", 0, 100)), request))
		f.runBeforeCutOff(func() { f.applyPayload(1, machine.RoleGateway, pb.Encode(request)) })
		f.closeDayWithPayments(monday)
		knownissue.ExpectFailure(t, "is unpaid although", f.checkNoDebtIsFunded())
	})
}
