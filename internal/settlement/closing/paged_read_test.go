package closing_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

// pagingEnvironment cuts the lists of ledger 1 into pages of pageSize, and calls beforePage for each.
type pagingEnvironment struct {
	*fixture
	pageSize   uint32
	beforePage func()
}

func (e pagingEnvironment) QueryLedger(
	ctx context.Context, number uint32, query *pb.LedgerQuery,
) (*pb.LedgerQueryResult, *pb.Error) {
	if debts := query.GetObligations(); number == 1 && debts != nil {
		debts.Limit = e.pageSize
		e.beforePage()
	} else if accounts := query.GetAccounts(); number == 1 && accounts != nil {
		accounts.Limit = e.pageSize
		e.beforePage()
	}
	return e.fixture.QueryLedger(ctx, number, query)
}

// randomWriter changes the debts of alice and the accounts of ledger 1. The ledger may reject a write.
type randomWriter struct {
	*fixture
	random     *rand.Rand
	writeCount int
	openLegs   []*wire.Command
}

const randomDebtCount = 12

func newRandomWriter(t *testing.T, seed uint64) *randomWriter {
	w := &randomWriter{fixture: newFixture(t), random: rand.New(rand.NewPCG(seed, 0))}
	w.applyText(1, `transfer {request_id: "funds" payer: "$issuer" payee: "alice" amount: 1000}`)
	for index := range randomDebtCount {
		debt := fmt.Sprintf(`debtor: "alice" id: "%d"`, index)
		w.applyText(1, fmt.Sprintf(`post {%s creditor: "bob" amount: 10 reference: "r%d"}`, debt, index),
			fmt.Sprintf(`pay_obligation {%s request_id: "part-%d" amount: %d}`, debt, index, 1+index%2))
	}
	w.applyText(1, `day {advance {date: 20822 phase: DAY_PHASE_CUT_OFF ledger_count: 2}}`)
	return w
}

func (w *randomWriter) applyWrite() {
	w.writeCount++
	id, debtID, amount := fmt.Sprint("write-", w.writeCount), w.random.IntN(randomDebtCount), 1+w.random.Int64N(8)
	target := fmt.Sprintf(`request_id: %q debtor: "alice" id: "%d"`, id, debtID)
	texts := []string{
		fmt.Sprintf(`pay_obligation {%s amount: %d}`, target, amount), fmt.Sprintf(`pay_obligation {%s}`, target),
		fmt.Sprintf(`amend {%s amount: %d}`, target, amount), fmt.Sprintf(`cancel_obligation {%s}`, target),
		fmt.Sprintf(`amend {%s value_date: %d}`, target, monday+amount%2),
		fmt.Sprintf(`hold_obligation {%s party: "bob" held: %t}`, target, amount%2 == 0),
		fmt.Sprintf(`transfer {request_id: %q payer: "bob" payee: "alice" amount: 1}`, id),
		fmt.Sprintf(`post {debtor: "alice" id: %q creditor: "bob" amount: 1}`, id),
	}
	switch choice := w.random.IntN(2 * len(texts)); {
	case choice < len(texts):
		command := &pb.LedgerCommand{}
		require.NoError(w.t, prototext.Unmarshal([]byte(texts[choice]), command))
		w.applyCommand(1, command)
	case choice%2 == 0 || len(w.openLegs) == 0:
		reserve := buildReserve(1, id, monday+1, amount)
		reserve.Allocations, reserve.Lock = wire.AppendAllocation(nil, fmt.Sprint(debtID), amount), amount%2 == 0
		if swap.IsOpen(w.applySwapCommand(1, reserve)) {
			w.openLegs = append(w.openLegs, reserve)
		}
	default:
		if terms := w.openLegs[0].Terms; w.openLegs[0].Lock {
			w.claimLeg(1, terms.SubmissionID)
		} else {
			reason := pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED
			w.applySwapCommand(1, &wire.Command{Kind: wire.CommandCancel, Terms: terms, Reason: reason})
		}
		w.openLegs = w.openLegs[1:]
	}
}

func (w *randomWriter) closeInPages(pageSize uint32, beforePage func()) (statements []string) {
	w.closer = closing.NewCloser(pagingEnvironment{w.fixture, pageSize, beforePage}, "gateway-1")
	w.advanceCloses()
	for _, name := range []string{"alice", "bob"} {
		dates := []string{swap.FormatDate(monday)}
		for part, err := range archive.Source(w.readArchive).IterateStatements(w.t.Context(), dates, name) {
			require.NoError(w.t, err)
			part.CutOffCursor = 0
			statements = append(statements, part.String())
		}
	}
	return statements
}

func TestWritesBetweenPagesGiveTheStatementsOfOneRead(t *testing.T) {
	longtest.SkipIfShort(t)
	for seed := range uint64(100) {
		paged, whole := newRandomWriter(t, seed), newRandomWriter(t, seed)
		actual := paged.closeInPages(1, func() { paged.applyWrite(); paged.applyWrite() })
		for range paged.writeCount {
			whole.applyWrite()
		}
		if expected := whole.closeInPages(1000, func() {}); len(actual) == 0 || !slices.Equal(actual, expected) {
			t.Fatalf("seed=%d: statements = %q, expected %q", seed, actual, expected)
		}
	}
}

func TestLongReadKeepsTheLease(t *testing.T) {
	w := newRandomWriter(t, 0)
	w.closeInPages(1, func() {
		w.timeMS += 4000
		lease := &pb.LedgerDay{Date: monday, Phase: pb.DayFenced, LeaseHolder: "gateway-2"}
		if day := w.applyCommand(1, pb.NewAdvanceCommand(lease)).Day.Day; day.LeaseHolder != "gateway-1" {
			t.Fatalf("lease_holder=%s, expected gateway-1", day.LeaseHolder)
		}
	})
}

// measuringEnvironment records the size of the largest answer that has obligations, and that of all batches.
type measuringEnvironment struct {
	*fixture
	maxAnswerBytes int
	journalBytes   int
}

func (e *measuringEnvironment) QueryLedger(
	ctx context.Context, number uint32, query *pb.LedgerQuery,
) (*pb.LedgerQueryResult, *pb.Error) {
	result, err := e.fixture.QueryLedger(ctx, number, query)
	for _, batch := range result.GetDay().GetBatches() {
		e.journalBytes += len(batch)
	}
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

func TestCloseReadsNoDebtThatIsNotDue(t *testing.T) {
	f := newFixture(t)
	for index := range 100 {
		f.applyText(1, fmt.Sprintf(`post {debtor: "alice" id: "%d" creditor: "bob" amount: 1 value_date: %d reference: %q}`,
			index, monday+9, strings.Repeat("r", 100)))
	}
	environment := &measuringEnvironment{fixture: f}
	f.closer = closing.NewCloser(environment, "gateway-1")
	f.closeDayWithPayments(monday)
	if phase := f.readCalendar().ListDays()[0].Phase; phase != pb.DayClosed || environment.maxAnswerBytes != 0 {
		t.Errorf("phase=%s and an answer has %d bytes of debts, expected %s and 0", phase, environment.maxAnswerBytes, pb.DayClosed)
	}
	if environment.journalBytes >= 100*100 {
		t.Errorf("the batches have %d bytes, expected less than the posts' references", environment.journalBytes)
	}
}

func TestEntryOfAPostponedDebtHasItsReference(t *testing.T) {
	f := newFixture(t)
	f.lockLeg(1, "cycle", 0, 30)
	f.lockLeg(2, "cycle", 0, 30)
	f.applyText(1, fmt.Sprintf(`amend {request_id: "later" debtor: "alice" id: "debt" value_date: %d}`, monday+9))
	f.claimLeg(2, "cycle")
	f.claimLeg(1, "cycle")
	f.closeDay(monday)
	f.requireStatements("0 +100 -30rent 70", "0 +30 30 unpaid=70")
}

func TestPostInTheEntryOfTheCutOffIsUnpaid(t *testing.T) {
	f := newFixture(t)
	f.applyPayload(1, machine.RoleGateway, pb.Encode(&pb.LedgerRequest{Commands: []*pb.LedgerCommand{
		pb.NewAdvanceCommand(&pb.LedgerDay{Date: monday, Phase: pb.DayCutOff, LedgerCount: 2}),
		{Kind: &pb.LedgerCommand_Post{Post: &pb.PostCommand{Debtor: "alice", Id: "last", Creditor: "bob", Amount: 7}}},
	}}))
	f.applyText(1, `post {debtor: "alice" id: "later" creditor: "bob" amount: 8}`)
	f.advanceCloses()
	f.requireStatements("0 +100 100 unpaid=100rent unpaid=7", "0 0 unpaid=100")
}
