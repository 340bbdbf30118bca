package closing_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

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

// applyBeforeFirstPayment makes texts the writes on ledger 1 between the close's plan and its first payment.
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

func TestClosePaysDebtorThatHasUsedItsRequestIDs(t *testing.T) {
	f := newFixture(t)
	const idCount = 20
	firstCursor := f.index + 2*idCount
	for cursor := firstCursor; cursor < firstCursor+idCount; cursor++ {
		for _, suffix := range []string{"", "-1"} {
			f.applyText(1, fmt.Sprintf(`configure_account {request_id: "close-1-%d-1-0%s" participant: "alice"}`,
				cursor, suffix))
		}
	}
	f.closeDayWithPayments(monday)
	f.requireOpenDebts(1)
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
