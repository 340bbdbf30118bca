package closing_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// slowPageMS exceeds the lease.
const slowPageMS = 16_000

func TestCloseEndsAlthoughEachPageOutlastsTheLease(t *testing.T) {
	w := newRandomWriter(t, 0)
	actual := w.closeInPages(1, func() {
		w.timeMS += slowPageMS
		w.applyCommand(1, pb.NewAdvanceCommand(&pb.LedgerDay{Date: monday, Phase: pb.DayFenced, LeaseHolder: "gateway-2"}))
		w.timeMS += slowPageMS / 2
	})
	expected := newRandomWriter(t, 0).closeInPages(1000, func() {})
	if len(actual) == 0 || !slices.Equal(actual, expected) {
		t.Errorf("statements = %q, expected %q", actual, expected)
	}
}

func TestSlowReadEndsWhenAnotherGatewayHasClosedTheDay(t *testing.T) {
	w, pageCount := newRandomWriter(t, 0), 0
	slow := closing.NewCloser(pagingEnvironment{w.fixture, 1, func() {
		pageCount++
		w.timeMS += slowPageMS
		w.closer = closing.NewCloser(w.fixture, "gateway-2")
		w.advanceCloses()
	}}, "gateway-1")
	for range 10 {
		if _, err := slow.AdvanceCloses(t.Context()); err != nil && !err.Retryable {
			t.Fatal(err)
		}
	}
	if pageCount != 1 || slow.GetClosedDate() != monday {
		t.Errorf("page_count=%d and closed_date=%d, expected 1 and %d", pageCount, slow.GetClosedDate(), monday)
	}
}

// slowUplink applies a command of more than maxBytes, but its reply comes after the timeout.
type slowUplink struct {
	*fixture
	maxBytes int
}

func (e slowUplink) ExecuteOnLedger(
	ctx context.Context, number uint32, command *pb.LedgerCommand,
) (*pb.LedgerResult, *pb.Error) {
	result, err := e.fixture.ExecuteOnLedger(ctx, number, command)
	if command.SizeVT() > e.maxBytes {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "ledger=%d did not answer", number)
	}
	return result, err
}

func TestCloseEndsAlthoughALargeRecordTimesOut(t *testing.T) {
	const debtCount = 10_000
	w, random := newRandomWriter(t, 0), rand.New(rand.NewPCG(0, 0))
	for range debtCount {
		id := fmt.Sprintf("%x%x%x%x", random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64())
		w.applyText(1, fmt.Sprintf(`post {debtor: "carol" id: %q creditor: "dora" amount: 1}`, id))
	}
	const date = monday + 1
	w.advanceCloses()
	_, err := closing.BeginClose(t.Context(), w, &pb.LedgerDay{Date: date})
	if err != nil {
		t.Fatal(err)
	}
	closer, failureCount := closing.NewCloser(slowUplink{w.fixture, 200 << 10}, "gateway-1"), 0
	for range 10 {
		if _, err = closer.AdvanceCloses(t.Context()); err != nil {
			failureCount++
		}
	}
	if closer.GetClosedDate() != date || failureCount != 1 {
		t.Fatalf("closed_date=%d after failure_count=%d with error=%v, expected %d after 1",
			closer.GetClosedDate(), failureCount, err, date)
	}
	unpaidCount, dates := 0, []string{swap.FormatDate(date)}
	for part, err := range archive.Source(w.readArchive).IterateStatements(t.Context(), dates, "carol") {
		require.NoError(t, err)
		unpaidCount += len(part.Unpaid)
	}
	if unpaidCount != debtCount {
		t.Errorf("unpaid_count=%d, expected %d", unpaidCount, debtCount)
	}
}
