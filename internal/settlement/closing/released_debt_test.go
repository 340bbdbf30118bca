package closing_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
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

func TestClosePaysOlderDebtThatIsHeldAndReleasedDuringAPlan(t *testing.T) {
	f := newFixture(t)
	f.fillPaymentCommand()
	f.applyText(1, postNewerDebt, `transfer {request_id: "extra" payer: "$issuer" payee: "alice" amount: 1}`)
	f.runBeforePayments(func() { f.applyText(1, holdOldestDebt) }, func() { f.applyText(1, releaseOldestDebt) })
	f.closeDayWithPayments(monday)
	f.requireOpenDebts(1, "newer=99")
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

func TestClosePaysOlderDebtWhoseValueDateIsAdvancedDuringAPlan(t *testing.T) {
	f := newFixture(t)
	f.applyText(1, postNewerDebt, `amend {request_id: "postpone" debtor: "alice" id: "debt" value_date: 20900}`)
	f.applyBeforeFirstPayment(`amend {request_id: "advance" debtor: "alice" id: "debt" value_date: 20822}`)
	f.closeDayWithPayments(monday)
	f.requireOpenDebts(1, "newer=100")
}

func TestClosePaysMoreReleasedDebtsThanOneCommandHolds(t *testing.T) {
	const debtCount = 12_001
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
	payDue := &pb.PayDueCommand{Date: monday + 2, Debts: []*pb.UnpaidDebt{{Debtor: "alice", ObligationId: "newer"}}}
	f.applyCommand(1, pb.NewDayCommand(&pb.DayCommand{Kind: &pb.DayCommand_PayDue{PayDue: payDue}}))
	f.advanceCloses()
	f.requireOpenDebts(1, "newer=100")
}
