package ledger_test

import (
	"strconv"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestOneDebtorCannotUseUpTheLedger(t *testing.T) {
	const openDebtLimit, batchSize = 1_000_000, 10_000
	f := newFixture(t)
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
	f.restartLedger()
	f.expectCode(
		&pb.PostCommand{Debtor: "alice", Id: "next", Creditor: "0", Amount: 1},
		pb.ErrorCode_ERROR_CODE_OVERLOADED,
	)
	f.requireAccepted(&pb.PostCommand{Debtor: "bob", Id: "next", Creditor: "carol", Amount: 1})
	f.requireAccepted(&pb.CancelObligationCommand{RequestId: "r", Debtor: "alice", Id: "0"})
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "another", Creditor: "carol", Amount: 1})
}
