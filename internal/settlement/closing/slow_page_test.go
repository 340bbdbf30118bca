package closing_test

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/settlement/closing"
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
