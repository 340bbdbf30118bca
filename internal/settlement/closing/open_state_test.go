package closing_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/closing"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// measuringEnvironment records the size of the largest answer that has obligations.
type measuringEnvironment struct {
	*fixture
	maxAnswerBytes int
}

func (e *measuringEnvironment) QueryLedger(
	ctx context.Context, number uint32, query *pb.LedgerQuery,
) (*pb.LedgerQueryResult, *pb.Error) {
	result, err := e.fixture.QueryLedger(ctx, number, query)
	if len(result.Obligations) > 0 {
		e.maxAnswerBytes = max(e.maxAnswerBytes, result.SizeVT())
	}
	return result, err
}

func TestCloseReadsOpenDebtsInPages(t *testing.T) {
	const referenceBytes, maxAnswerBytes = 512, 2 * pb.MaxPageBytes
	f, request := newFixture(t), &pb.LedgerRequest{}
	for index := range maxAnswerBytes / referenceBytes {
		post := &pb.PostCommand{
			Debtor: "alice", Id: fmt.Sprint(index), Creditor: "bob", Amount: 1,
			Reference: strings.Repeat("r", referenceBytes),
		}
		request.Commands = append(request.Commands, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: post}})
	}
	f.applyPayload(1, machine.RoleGateway, pb.Encode(request))
	environment := &measuringEnvironment{fixture: f}
	f.closer = closing.NewCloser(environment, "gateway-1")
	f.closeDayWithPayments(monday)
	if environment.maxAnswerBytes > maxAnswerBytes {
		t.Errorf("one answer has %d bytes, expected at most %d", environment.maxAnswerBytes, maxAnswerBytes)
	}
	totals := f.readCalendar().ListDays()[0].Ledgers[0].Totals
	if totals.GetUnpaidCount() != uint64(len(request.Commands)) {
		t.Errorf("totals = {%v}, expected unpaid_count=%d", totals, len(request.Commands))
	}
}
