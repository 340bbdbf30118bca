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
