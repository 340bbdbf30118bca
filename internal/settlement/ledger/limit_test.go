package ledger_test

import (
	"strconv"
	"testing"

	"github.com/cervane/cervane/internal/settlement/ledger"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

func TestOneDebtorCannotUseUpTheLedger(t *testing.T) {
	longtest.SkipIfShort(t)
	const openDebtLimit, batchSize = 1_000_000, 9_000
	f := newFixture(t)
	// The limit is reached within an entry, while earlier posts are still deferred.
	f.ledger = ledger.New(ledger.Config{ID: 1, LedgerCount: ledgerCount, GetWorkerCount: func(int) int { return 2 }})
	for first := 0; first < openDebtLimit; first += batchSize {
		posts := make([]any, batchSize)
		for offset := range posts {
			index := first + offset
			posts[offset] = &pb.PostCommand{
				Debtor:   "alice",
				Id:       strconv.Itoa(index),
				Creditor: strconv.Itoa(index % 1000),
				Amount:   1,
			}
		}
		f.applyEntry(buildRequest(posts))
	}
	if openCount := f.ledger.GetStatus().OpenObligationCount; openCount != openDebtLimit {
		t.Errorf("open_obligation_count=%d, expected %d", openCount, openDebtLimit)
	}
	f.restartLedger()
	f.expectCode(
		&pb.PostCommand{Debtor: "alice", Id: "next", Creditor: "0", Amount: 1},
		pb.ErrorCode_ERROR_CODE_OVERLOADED,
	)
	f.requireAccepted(&pb.PostCommand{Debtor: "bob", Id: "next", Creditor: "carol", Amount: 1})
	f.requireAccepted(&pb.CancelObligationCommand{RequestId: "r", Debtor: "alice", Id: "0"})
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "another", Creditor: "carol", Amount: 1})
}
