package closing_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/settlement/closing"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

const (
	holdOldestDebt    = `hold_obligation {request_id: "hold" debtor: "alice" id: "debt" party: "alice" held: true}`
	releaseOldestDebt = `hold_obligation {request_id: "release" debtor: "alice" id: "debt" party: "alice"}`
	postNewerDebt     = `post {debtor: "alice" id: "newer" creditor: "carol" amount: 100}`
)

// runBeforePayments calls steps[index] before the PayDueCommand with that index on ledger 1.
func (f *fixture) runBeforePayments(steps ...func()) {
	intercept := func(number uint32, command *pb.DayCommand) *pb.Error {
		if number == 1 && command.GetPayDue() != nil && len(steps) > 0 {
			steps[0]()
			steps = steps[1:]
		}
		return nil
	}
	f.closer = closing.NewCloser(interceptingEnvironment{f, intercept}, "gateway-1")
}

func TestClosePaysOlderDebtThatIsReleasedAfterThePlan(t *testing.T) {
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

// fillPaymentCommand posts as many funded debts of alice as one PayDueCommand pays.
func (f *fixture) fillPaymentCommand() {
	const debtCount = 2000
	f.applyText(1, fmt.Sprintf(`transfer {request_id: "fill" payer: "$issuer" payee: "alice" amount: %d}`, debtCount))
	for index := range debtCount {
		f.applyText(1, fmt.Sprintf(`post {debtor: "alice" id: "small-%d" creditor: "carol" amount: 1}`, index))
	}
}

func TestClosePaysOlderDebtWhoseReservationEndsBetweenTwoCommands(t *testing.T) {
	for _, pendingAmount := range []int64{40, 100} {
		t.Run(fmt.Sprint("pendingAmount=", pendingAmount), func(t *testing.T) {
			f := newFixture(t)
			f.fillPaymentCommand()
			f.applyText(1, postNewerDebt, `transfer {request_id: "extra" payer: "$issuer" payee: "alice" amount: 1}`)
			reserve := buildReserve(1, "cycle", monday, pendingAmount)
			reserve.Lock = false
			f.applySwapCommand(1, reserve)
			f.runBeforePayments(func() {}, func() {
				f.timeMS = reserve.Terms.LeaseUntilMS + 1
				f.applyText(1, `day {advance {}}`)
			})
			f.closeDayWithPayments(monday)
			f.requireOpenDebts(1, "newer=99")
		})
	}
}

// See journal/bug-pay-due-released-debt.md.
func TestKnownIssueClosePaysOlderDebtThatIsHeldAndReleasedDuringAPlan(t *testing.T) {
	f := newFixture(t)
	f.fillPaymentCommand()
	f.applyText(1, postNewerDebt, `transfer {request_id: "extra" payer: "$issuer" payee: "alice" amount: 1}`)
	f.runBeforePayments(func() { f.applyText(1, holdOldestDebt) }, func() { f.applyText(1, releaseOldestDebt) })
	f.closeDayWithPayments(monday)
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_OpenState{OpenState: &pb.OpenStateQuery{}}}
	state, _ := f.QueryLedger(t.Context(), 1, query)
	var err error
	if id := state.Obligations[0].Id; id != "newer" {
		err = fmt.Errorf("id=%s is unpaid, expected id=newer", id)
	}
	knownissue.ExpectFailure(t, "id=debt is unpaid", err)
}
