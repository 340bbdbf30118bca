package closing_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/settlement/archive"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// interceptingEnvironment calls intercept before each command, and returns its error instead of the ledger's result.
type interceptingEnvironment struct {
	*fixture
	intercept func(number uint32, command *pb.DayCommand) *pb.Error
}

func (e interceptingEnvironment) ExecuteOnLedger(
	ctx context.Context, number uint32, command *pb.LedgerCommand,
) (*pb.LedgerResult, *pb.Error) {
	if err := e.intercept(number, command.GetDay()); err != nil {
		return nil, err
	}
	return e.fixture.ExecuteOnLedger(ctx, number, command)
}

// applyBeforeFirstPayment makes texts the writes on ledger 1 that precede the close's first round of payments.
func (f *fixture) applyBeforeFirstPayment(texts ...string) {
	intercept := func(number uint32, command *pb.DayCommand) *pb.Error {
		if number == 1 && command.GetPayDue() != nil {
			f.applyText(1, texts...)
			texts = nil
		}
		return nil
	}
	f.closer = closing.NewCloser(interceptingEnvironment{f, intercept}, "gateway-1")
}

func (f *fixture) closeDayWithPayments(date uint32) {
	f.t.Helper()
	if _, err := closing.BeginClose(f.t.Context(), f, &pb.LedgerDay{Date: date, PayDue: true}); err != nil {
		f.t.Fatal(err)
	}
	f.advanceCloses()
}

// requireOpenDebts compares the open debts of a ledger with expected, each as "ID=REMAINDER".
func (f *fixture) requireOpenDebts(number uint32, expected ...string) {
	f.t.Helper()
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_OpenState{OpenState: &pb.OpenStateQuery{}}}
	state, _ := f.QueryLedger(f.t.Context(), number, query)
	var actual []string
	for _, debt := range state.Obligations {
		actual = append(actual, fmt.Sprintf("%s=%d", debt.Id, debt.Amount-debt.Settled))
	}
	if !slices.Equal(actual, expected) {
		f.t.Errorf("open debts of ledger=%d = %q, expected %q", number, actual, expected)
	}
}

// postDebtsAroundReceipt gives carol two debts of 50 on ledger 1, and a claim on dave that was posted between them.
func (f *fixture) postDebtsAroundReceipt() {
	f.applyText(1, `transfer {request_id: "dave" payer: "$issuer" payee: "dave" amount: 50}`,
		`post {debtor: "carol" id: "older" creditor: "erin" amount: 50}`,
		`post {debtor: "dave" id: "receipt" creditor: "carol" amount: 50}`,
		`post {debtor: "carol" id: "newer" creditor: "frank" amount: 50}`)
}

func TestCloseSpendsReceiptOnOldestDebt(t *testing.T) {
	f := newFixture(t)
	f.postDebtsAroundReceipt()
	f.closeDayWithPayments(monday)
	f.requireOpenDebts(1, "newer=50")
}

func TestClosePaysOldestDebtAfterConcurrentWithdrawal(t *testing.T) {
	f := newFixture(t)
	f.postDebtsAroundReceipt()
	f.applyText(1, `transfer {request_id: "carol" payer: "$issuer" payee: "carol" amount: 50}`)
	f.applyBeforeFirstPayment(`transfer {request_id: "withdrawal" payer: "carol" payee: "$issuer" amount: 50}`)
	f.closeDayWithPayments(monday)
	f.requireOpenDebts(1, "newer=50")
}

func TestCloseOfPastDateLeavesOutLaterValueDates(t *testing.T) {
	f := newFixture(t)
	f.applyText(1, `cancel_obligation {request_id: "cancel" debtor: "alice" id: "debt"}`,
		`post {debtor: "alice" id: "due" creditor: "bob" amount: 1 value_date: 20821}`,
		`post {debtor: "alice" id: "later" creditor: "bob" amount: 2 value_date: 20822}`,
		`post {debtor: "alice" id: "postponed" creditor: "bob" amount: 3 value_date: 20821}`)
	f.applyBeforeFirstPayment(`amend {request_id: "postpone" debtor: "alice" id: "postponed" value_date: 20822}`)
	f.closeDayWithPayments(monday - 1)
	f.requireOpenDebts(1, "later=2", "postponed=3")
	f.requireStatements("0 +100 -1 99", "0 +100 100")
}

func TestCloseSkipsLedgerWithOperatorLease(t *testing.T) {
	f := newFixture(t)
	f.applyText(2, `set_paused {request_id: "incident" paused: true lease_ms: 3600000}`)
	f.closeDayWithPayments(monday)
	f.requireOpenDebts(1)
	f.requireOpenDebts(2, "debt=100")
	if date := f.closer.GetClosedDate(); date != monday {
		t.Errorf("closed date = %q, expected %s", swap.FormatDate(date), swap.FormatDate(monday))
	}
}

func TestCloseWaitsForBackupLease(t *testing.T) {
	f := newFixture(t)
	f.applyText(2, `set_paused {request_id: "backup" paused: true lease_ms: 30000 for_backup: true}`,
		`day {advance {date: 20822 pay_due: true ledger_count: 2}}`)
	if _, err := f.closer.AdvanceCloses(t.Context()); !err.GetRetryable() {
		t.Fatalf("AdvanceCloses returned %v during the backup, expected a retryable error", err)
	}
	f.timeMS += 30_000
	f.advanceCloses()
	f.requireOpenDebts(2)
}

func TestStatementNamesCloseAsOperator(t *testing.T) {
	f := newFixture(t)
	f.closeDayWithPayments(monday)
	// A statement ends before the ledger's time.
	f.timeMS++
	f.applyText(1, `day {advance {}}`)
	query := &pb.LedgerQuery_Statement{Statement: &pb.StatementQuery{Participant: "alice", UntilMs: f.timeMS}}
	result, _ := f.QueryLedger(t.Context(), 1, &pb.LedgerQuery{Kind: query})
	if entries := result.GetStatement().GetEntries(); len(entries) != 2 || entries[1].Operator != swap.CloseOperator {
		t.Errorf("result = {%v}, expected a deposit, and a payment with operator=%q", result, swap.CloseOperator)
	}
}

func TestCloseSkipsRestoredLedger(t *testing.T) {
	f := newFixture(t)
	f.index++
	f.histories[1].Apply(f.ledgers[1],
		&machine.Entry{Index: f.index, Version: machine.NewestVersion, TimeMS: f.timeMS, FollowsRestore: true})
	f.closeDayWithPayments(monday)
	f.requireStatements("0 +100 -100rent 0", "0 0 unpaid=100")
}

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

func TestCloseEndsUnderContinuousTraffic(t *testing.T) {
	f := newFixture(t)
	f.postDebt(0, 1, 1_000_000_000)
	intercept := func(uint32, *pb.DayCommand) *pb.Error {
		f.depositFunds(0, 1)
		return nil
	}
	f.closer = closing.NewCloser(interceptingEnvironment{f, intercept}, "gateway-1")
	f.closeDayWithPayments(monday)
	if date := f.closer.GetClosedDate(); date != monday {
		t.Errorf("closed date = %d, expected %d", date, monday)
	}
}

// runBeforeCutOff calls step before the first command for the cut-off of ledger 1.
func (f *fixture) runBeforeCutOff(step func()) {
	intercept := func(number uint32, command *pb.DayCommand) *pb.Error {
		if number == 1 && command.GetAdvance().GetPhase() == pb.DayCutOff && step != nil {
			step()
			step = nil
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
	// The entry of the cut-off releases 24,000.
	f.postSmallDebts(24_001, monday+1)
	f.depositFunds(0, 1)
	f.applyText(1, `day {advance {date: 20823 pay_due: true pays_at_cut_off: true ledger_count: 2}}`)
	f.timeMS += swap.DayMS
	cutOff := pb.NewAdvanceCommand(&pb.LedgerDay{Date: monday + 1, Phase: pb.DayCutOff, PayDue: true, LedgerCount: 2})
	f.applyCommand(2, cutOff)
	f.applyCommand(1, cutOff)
	if phase := f.readCalendar().States[0].GetLastDay().Phase; phase != pb.DayBegun {
		t.Errorf("phase=%s, expected %s", phase, pb.DayBegun)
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

func TestCutOffPaysEveryFundedDebt(t *testing.T) {
	t.Run("several rounds", func(t *testing.T) {
		f := newFixture(t)
		f.postSmallDebts(45_000, 0)
		f.runBeforeCutOff(func() { f.depositFunds(0, 45_000) })
		f.closeDayWithPayments(monday)
		require.NoError(t, f.checkNoDebtIsFunded())
	})
	t.Run("deposit later in the cut-off's entry", func(t *testing.T) {
		f, request := newFixture(t), &pb.LedgerRequest{}
		f.postDebt(0, 1, 100)
		text := `commands {day {advance {date: 20822 phase: DAY_PHASE_CUT_OFF}}} commands {%s}`
		require.NoError(t, prototext.Unmarshal(fmt.Appendf(nil, text, formatDeposit("late", 0, 100)), request))
		f.runBeforeCutOff(func() { f.applyPayload(1, machine.RoleGateway, pb.Encode(request)) })
		f.closeDayWithPayments(monday)
		require.NoError(t, f.checkNoDebtIsFunded())
	})
}

const (
	holdOldestDebt    = `hold_obligation {request_id: "hold" debtor: "alice" id: "debt" party: "alice" held: true}`
	releaseOldestDebt = `hold_obligation {request_id: "release" debtor: "alice" id: "debt" party: "alice"}`
	postNewerDebt     = `post {debtor: "alice" id: "newer" creditor: "carol" amount: 100}`
)

func TestClosePaysOlderDebtThatIsReleasedAfterItBegins(t *testing.T) {
	for name, commands := range map[string][2]string{
		"hold": {holdOldestDebt, releaseOldestDebt},
		"suspended creditor": {
			`configure_account {request_id: "suspend" participant: "bob" suspended: true}`,
			`configure_account {request_id: "resume" participant: "bob" suspended: false}`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.applyText(1, postNewerDebt, commands[0])
			f.applyBeforeFirstPayment(commands[1])
			f.closeDayWithPayments(monday)
			f.requireOpenDebts(1, "newer=100")
		})
		t.Run(name+" without a release", func(t *testing.T) {
			f := newFixture(t)
			f.applyText(1, postNewerDebt, commands[0])
			f.closeDayWithPayments(monday)
			f.requireOpenDebts(1, "debt=100")
		})
	}
}

// postSmallDebts posts debtCount debts of 1 from firm-0 to firm-1 in one entry of ledger 1.
func (f *fixture) postSmallDebts(debtCount int, valueDate uint32) {
	request := &pb.LedgerRequest{}
	for index := range debtCount {
		request.Commands = append(request.Commands, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: &pb.PostCommand{
			Debtor: "firm-0", Id: fmt.Sprint("small-", index), Creditor: "firm-1", Amount: 1, ValueDate: valueDate,
		}}})
	}
	f.applyPayload(1, machine.RoleGateway, pb.Encode(request))
}

func TestClosePaysOlderDebtWhoseValueDateIsAdvancedAfterItBegins(t *testing.T) {
	f := newFixture(t)
	f.applyText(1, postNewerDebt, `amend {request_id: "postpone" debtor: "alice" id: "debt" value_date: 20900}`)
	f.applyBeforeFirstPayment(`amend {request_id: "advance" debtor: "alice" id: "debt" value_date: 20822}`)
	f.closeDayWithPayments(monday)
	f.requireOpenDebts(1, "newer=100")
}

func TestClosePaysMoreReleasedDebtsThanOneRoundHolds(t *testing.T) {
	const debtCount = 22_001
	f := newFixture(t)
	f.postSmallDebts(debtCount, 0)
	newerID := f.postDebt(0, 2, debtCount)
	f.depositFunds(0, debtCount+1)
	f.applyText(1, `configure_account {request_id: "suspend" participant: "firm-1" suspended: true}`)
	f.applyBeforeFirstPayment(`configure_account {request_id: "resume" participant: "firm-1" suspended: false}`)
	f.closeDayWithPayments(monday)
	f.requireOpenDebts(1, fmt.Sprint(newerID, "=", debtCount-1))
}

func TestPaymentWaitsUntilEveryOlderDebtIsMarkedDue(t *testing.T) {
	f := newFixture(t)
	f.postSmallDebts(20_001, monday+1)
	f.depositFunds(0, 20_001)
	f.applyText(1, postNewerDebt, `amend {request_id: "postpone" debtor: "alice" id: "debt" value_date: 20824}`,
		`day {advance {date: 20824 pay_due: true ledger_count: 2}}`)
	f.timeMS += 2 * swap.DayMS
	f.applyText(1, `day {pay_due {date: 20824}}`)
	f.advanceCloses()
	f.requireOpenDebts(1, "newer=100")
}

func TestClosePaysOlderDebtWhoseReservationEndsBeforeTheCutOff(t *testing.T) {
	for _, pendingAmount := range []int64{40, 100} {
		t.Run(fmt.Sprint("pendingAmount=", pendingAmount), func(t *testing.T) {
			f := newFixture(t)
			f.applyText(1, postNewerDebt, `transfer {request_id: "extra" payer: "$issuer" payee: "alice" amount: 1}`)
			reserve := buildReserve(1, "cycle", monday, pendingAmount)
			reserve.Lock = false
			f.applySwapCommand(1, reserve)
			f.runBeforeCutOff(func() { f.timeMS = reserve.Terms.LeaseUntilMS + 1 })
			f.closeDayWithPayments(monday)
			f.requireOpenDebts(1, "newer=99")
		})
	}
}

func TestCloseSetsOffCycleWithAnyFunds(t *testing.T) {
	const firmCount, amount = 9, 10_000
	for _, funds := range []int{0, 1, amount} {
		f := newFixture(t)
		for firm := range firmCount {
			f.postDebt(firm, (firm+1)%firmCount, amount)
		}
		if funds > 0 {
			f.depositFunds(0, funds)
		}
		f.closeDayWithPayments(monday)
		f.requireOpenDebts(1)
		f.requireStatements("0 +100 -100rent 0", "0 +100 100")
		totals := f.readCalendar().ListDays()[0].Ledgers[0].Totals
		if totals.PaidCount != firmCount+1 || totals.SetOffAmount != firmCount*amount {
			t.Errorf("funds=%d: totals={%v}, expected alice's payment and %d set-offs", funds, totals, firmCount)
		}
	}
}

func TestStatementHasSetOffOfTheClose(t *testing.T) {
	f := newFixture(t)
	f.applyText(1, `post {debtor: "bob" id: "back" creditor: "alice" amount: 30}`)
	f.closeDayWithPayments(monday)
	var actual []string
	for part, err := range archive.Source(f.readArchive).IterateStatements(t.Context(), []string{"2027-01-04"}, "alice") {
		require.NoError(t, err)
		for _, entry := range part.Entries {
			actual = append(actual, fmt.Sprintf("%s %d %d %s", entry.Kind, entry.BalanceChange, entry.Balance, entry.Operator))
		}
	}
	expected := []string{
		"ENTRY_KIND_DEPOSIT 100 100 ", "ENTRY_KIND_SET_OFF_RECEIVED 30 130 $close", "ENTRY_KIND_SET_OFF_PAID -30 100 $close",
		"ENTRY_KIND_PAYMENT -70 30 $close", "ENTRY_KIND_PAYMENT 100 100 $close",
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("entries=%q, expected %q", actual, expected)
	}
}

func TestCloseWithPaymentsWaitsForTheEndOfAnUpgrade(t *testing.T) {
	f := newFixtureWithVersion(t, machine.VersionClosePaymentRounds-1)
	_, err := closing.BeginClose(t.Context(), f, &pb.LedgerDay{Date: monday, PayDue: true})
	if !strings.Contains(err.GetMessage(), "finish-upgrade") || len(f.readCalendar().ListDays()) > 0 {
		t.Fatalf("BeginClose returned %v, expected a refusal that names finish-upgrade", err)
	}
	// A gateway of the previous release begins the close, and stops.
	f.applyText(1, `day {advance {date: 20822 pay_due: true pays_at_cut_off: true ledger_count: 2}}`)
	if _, err := f.closer.AdvanceCloses(t.Context()); !strings.Contains(err.GetMessage(), "finish-upgrade") {
		t.Fatalf("AdvanceCloses returned %v, expected an error that names finish-upgrade", err)
	}
	f.version = machine.NewestVersion
	f.applyText(1, `day {advance {}}`)
	f.applyText(2, `day {advance {}}`)
	f.advanceCloses()
	f.requireStatements("0 +100 -100rent 0", "0 +100 100")
}

func TestRunningBalanceOfLargeSetOffsStaysInRange(t *testing.T) {
	const firmCount, amount = 12, int(swap.MaxAmount)
	f := newFixture(t)
	// The round first touches every claim of firm 0, and only then its large debts.
	for firm := 1; firm <= firmCount; firm++ {
		f.postDebt(firm, 0, amount)
		f.postDebt(0, firm, 1)
	}
	for firm := 1; firm <= firmCount; firm++ {
		f.postDebt(0, firm, amount-1)
	}
	f.closeDayWithPayments(monday)
	f.requireOpenDebts(1)
	for part, err := range archive.Source(f.readArchive).IterateStatements(t.Context(), []string{"2027-01-04"}, "firm-0") {
		require.NoError(t, err)
		for _, entry := range part.Entries {
			if max(entry.Balance, -entry.Balance) > swap.MaxAmount {
				t.Errorf("entry={%v}, expected a balance within one debt of 0", entry)
			}
		}
	}
}

func TestClosePaysDebtorThatHasUsedItsRequestIDs(t *testing.T) {
	t.Parallel()
	const idCount = 40
	f := newFixture(t)
	firstCursor := f.index + idCount
	for cursor := firstCursor; cursor < firstCursor+idCount; cursor++ {
		f.applyText(1, fmt.Sprintf(`configure_account {request_id: "close-1-%d-0" participant: "alice"}`, cursor))
	}
	f.closeDayWithPayments(monday)
	f.requireOpenDebts(1)
}

func TestTotalsOmitIntradaySetOffs(t *testing.T) {
	f := newFixture(t)
	f.applyText(1, `post {debtor: "carol" id: "urgent" creditor: "dave" amount: 70 urgent: true}`,
		`post {debtor: "dave" id: "urgent" creditor: "carol" amount: 70 urgent: true}`,
		`post {debtor: "carol" id: "routine" creditor: "dave" amount: 3}`,
		`post {debtor: "dave" id: "routine" creditor: "carol" amount: 3}`)
	f.closeDayWithPayments(monday)
	if totals := f.readCalendar().ListDays()[0].Ledgers[0].Totals; totals.PaidAmount != 106 || totals.SetOffAmount != 6 {
		t.Errorf("totals={%v}, expected paid_amount=106 and set_off_amount=6", totals)
	}
	f.requireStatements("0 +100 -100rent 0", "0 +100 100")
}

func TestScheduledCloseWithPaymentsRunsDuringAnUpgrade(t *testing.T) {
	f := newFixtureWithVersion(t, machine.PreviousVersion)
	f.applyText(1, `day {set_schedule {request_id: "daily" schedule {time: "17:00" pay_due: true}}}`)
	f.runUntil(startTimeMS + 17*hourMS)
	if _, closeErr := f.closer.AdvanceCloses(t.Context()); len(f.readCalendar().ListDays()) == 0 {
		t.Errorf("no close has begun at its scheduled time: %s", closeErr.GetMessage())
	}
}

func TestDisputedDebtStaysInCloseOfItsValueDate(t *testing.T) {
	for version, expected := range map[uint8]pb.ErrorCode{
		machine.VersionBegunDatePostponement - 1: pb.ErrorCode_ERROR_CODE_UNSPECIFIED,
		machine.VersionBegunDatePostponement:     pb.ErrorCode_ERROR_CODE_DISPUTED,
	} {
		f := newFixtureWithVersion(t, version)
		f.applyText(1, `post {debtor: "alice" id: "old" creditor: "bob" amount: 1 value_date: 20821}`,
			`hold_obligation {request_id: "hold" debtor: "alice" id: "old" party: "bob" held: true}`,
			`amend {request_id: "earlier" debtor: "alice" id: "old" value_date: 20820}`)
		amend := &pb.AmendCommand{RequestId: "later", Debtor: "alice", Id: "old", ValueDate: monday}
		if err := f.applyCommand(1, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Amend{Amend: amend}}).Error; err.GetCode() != expected {
			t.Errorf("version=%d gives error=%v, expected code=%s", version, err, expected)
		}
	}
}

func TestUnpaidDebtThatCloseCouldNotPayIsExcluded(t *testing.T) {
	f := newFixture(t)
	f.applyText(1, `transfer {request_id: "more" payer: "$issuer" payee: "alice" amount: 50}`,
		`post {debtor: "alice" id: "held" creditor: "bob" amount: 1}`,
		`post {debtor: "alice" id: "released" creditor: "bob" amount: 2}`,
		`post {debtor: "alice" id: "to-suspended" creditor: "carol" amount: 3}`,
		`post {debtor: "alice" id: "to-resumed" creditor: "dave" amount: 4}`,
		`post {debtor: "alice" id: "advanced" creditor: "bob" amount: 5 value_date: 20823}`,
		`post {debtor: "erin" id: "unfunded" creditor: "alice" amount: 6}`,
		`hold_obligation {request_id: "hold-1" debtor: "alice" id: "held" party: "alice" held: true}`,
		`hold_obligation {request_id: "hold-2" debtor: "alice" id: "released" party: "alice" held: true}`,
		`configure_account {request_id: "suspend" participant: "carol" suspended: true}`,
		`configure_account {request_id: "suspend" participant: "dave" suspended: true}`,
		`day {advance {date: 20822 pay_due: true ledger_count: 2}}`)
	if _, err := f.closer.AdvanceCutOffs(t.Context()); err != nil {
		t.Fatal(err)
	}
	f.applyText(1, `hold_obligation {request_id: "release" debtor: "alice" id: "released" party: "alice"}`,
		`configure_account {request_id: "resume" participant: "dave" suspended: false}`,
		`amend {request_id: "advance" debtor: "alice" id: "advanced" value_date: 20822}`)
	f.advanceCloses()
	f.requireStatements("0 +100 +50 -100rent 50 unpaid=1 unpaid=2 unpaid=3 unpaid=4 unpaid=5 unpaid=6", "0 +100 100")
	for part, err := range archive.Source(f.readArchive).IterateStatements(t.Context(), []string{swap.FormatDate(monday)}, "alice") {
		require.NoError(t, err)
		for _, debt := range part.Unpaid {
			if debt.IsExcluded != (debt.Debtor == "alice") {
				t.Errorf("debt={%v}, expected is_excluded only for those of alice", debt)
			}
		}
	}
}

// After an accepted loss, a ledger can complete a leg of the next day before its own cut-off.
func TestDayVerifiesAfterLaterCycleHasPaidItsDebt(t *testing.T) {
	f := newFixture(t)
	for _, step := range []func(number uint32){
		func(number uint32) { f.lockLeg(number, "later", monday+1, 30) }, func(number uint32) { f.claimLeg(number, "later") },
	} {
		step(1)
		step(2)
	}
	f.closeDayWithPayments(monday)
	f.requireStatements("0 +100 -70rent 30 unpaid=30rent", "0 +70 70 unpaid=30")
}
