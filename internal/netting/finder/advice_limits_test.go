package finder_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

func TestDepositClearsItsWholeQuoteUnderAnEscrowCap(t *testing.T) {
	f := newFixture(t, newConfig())
	f.configureAccount(2, &pb.ConfigureAccountCommand{Participant: "b", EscrowCap: new(int64(10_000))})
	f.postObligation(1, "a", "b", 10_000_000)
	f.postFunded(2, "b", "a", 10_000_000)
	f.runUntilIdle()
	option := f.computeOptions(f.copyBook(), "a")[0]
	if actual := f.followOption("a", option); actual != option.Cleared || actual != 10_000_000 {
		t.Errorf("cleared=%d after option=%+v, expected 10000000", actual, option)
	}
}

func TestKnownIssueDepositClearsAtLeastHalfOfItsQuote(t *testing.T) {
	f := newScarceBook(t, rand.New(rand.NewPCG(283, 0)), 6)
	option := f.computeOptions(f.copyBook(), "1")[0]
	var err error
	if actual := f.followOption("1", option); actual < option.Cleared/2 {
		err = fmt.Errorf("cleared=%d, expected at least half of the quote of option=%+v", actual, option)
	}
	knownissue.ExpectFailure(t, "at least half of the quote", err)
}
