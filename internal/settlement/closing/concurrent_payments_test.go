package closing_test

import (
	"context"
	"testing"

	"github.com/cervane/cervane/internal/settlement/closing"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// racingEnvironment applies texts on ledger 1 between the first reads of its open debts and of its accounts.
type racingEnvironment struct {
	*fixture
	texts []string
}

func (e *racingEnvironment) QueryLedger(
	ctx context.Context, number uint32, query *pb.LedgerQuery,
) (*pb.LedgerQueryResult, *pb.Error) {
	if number == 1 && query.GetAccounts() != nil {
		e.applyText(1, e.texts...)
		e.texts = nil
	}
	return e.fixture.QueryLedger(ctx, number, query)
}

func TestClosePaysAllFundedDebtsBesideAnotherGateway(t *testing.T) {
	f := newFixture(t)
	f.applyText(1, `transfer {request_id: "carol" payer: "$issuer" payee: "carol" amount: 100}`,
		`post {debtor: "carol" id: "older" creditor: "bob" amount: 50}`,
		`post {debtor: "carol" id: "newer" creditor: "bob" amount: 50}`)
	otherPayment := `day {pay_due {date: 20822 debts {debtor: "carol" obligation_id: "older"}}}`
	f.closer = closing.NewCloser(&racingEnvironment{f, []string{otherPayment}}, "gateway-1")
	f.closeDayWithPayments(monday)
	f.requireOpenDebts(1)
}

func TestClosePaysAllFundedDebtsAfterConcurrentPartialPayment(t *testing.T) {
	for name, partialPayment := range map[string]string{
		"gateway": `day {pay_due {date: 20822 debts {debtor: "carol" obligation_id: "older"}}}`,
		"debtor":  `pay_obligation {request_id: "partial" debtor: "carol" id: "older" amount: 50}`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.applyText(1, `transfer {request_id: "carol" payer: "$issuer" payee: "carol" amount: 50}`,
				`transfer {request_id: "dave" payer: "$issuer" payee: "dave" amount: 100}`,
				`post {debtor: "carol" id: "older" creditor: "bob" amount: 100}`,
				`post {debtor: "carol" id: "newer" creditor: "bob" amount: 50}`,
				`post {debtor: "dave" id: "receipt" creditor: "carol" amount: 100}`)
			f.closer = closing.NewCloser(&racingEnvironment{f, []string{partialPayment}}, "gateway-1")
			f.closeDayWithPayments(monday)
			f.requireOpenDebts(1)
		})
	}
}

// accountPagingEnvironment returns pages of one account, and applies texts on ledger 1 after the page of participant.
type accountPagingEnvironment struct {
	*fixture
	participant string
	texts       []string
}

func (e *accountPagingEnvironment) QueryLedger(
	ctx context.Context, number uint32, query *pb.LedgerQuery,
) (*pb.LedgerQueryResult, *pb.Error) {
	if number != 1 || query.GetAccounts() == nil {
		return e.fixture.QueryLedger(ctx, number, query)
	}
	query.GetAccounts().Limit = 1
	page, err := e.fixture.QueryLedger(ctx, number, query)
	if page.Accounts[0].Participant == e.participant {
		e.applyText(1, e.texts...)
		e.texts = nil
	}
	return page, err
}

func TestCloseSpendsReceiptBetweenAccountPages(t *testing.T) {
	f := newFixture(t)
	f.applyText(1, `cancel_obligation {request_id: "cancel" debtor: "alice" id: "debt"}`,
		`transfer {request_id: "carol" payer: "$issuer" payee: "carol" amount: 50}`,
		`post {debtor: "carol" id: "receipt" creditor: "bob" amount: 50}`,
		`post {debtor: "bob" id: "funded" creditor: "alice" amount: 50}`)
	otherPayment := `day {pay_due {date: 20822 debts {debtor: "carol" obligation_id: "receipt"}}}`
	f.closer = closing.NewCloser(&accountPagingEnvironment{f, "bob", []string{otherPayment}}, "gateway-1")
	f.closeDayWithPayments(monday)
	f.requireOpenDebts(1)
}
