package watcher_test

import (
	"encoding/binary"
	"testing"

	"github.com/cervane/cervane/internal/settlement/watcher"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// answerInquiry answers each query for asked as answering does, which excludes only itself.
func answerInquiry(t *testing.T, inquiry *watcher.Inquiry, asked, answering uint32) (refundCount int, err error) {
	t.Helper()
	for encoded := inquiry.BuildQuery(asked); encoded != nil; encoded = inquiry.BuildQuery(asked) {
		var query pb.LedgerQuery
		if err := query.UnmarshalVT(encoded); err != nil {
			t.Fatal(err)
		}
		answer := &pb.HeldSwapsAnswer{Ledger: answering}
		for range query.GetHeldSwaps().Swaps {
			answer.Evidence = append(answer.Evidence,
				&pb.SwapEvidence{ExcludedLedgers: uint64(wire.NewLedgerSet(answering))})
		}
		release, err := inquiry.BuildRelease(asked, pb.Encode(&pb.LedgerQueryResult{HeldSwaps: answer}))
		var request pb.LedgerRequest
		if err != nil || request.UnmarshalVT(release) != nil {
			return refundCount, err
		}
		for _, command := range request.Commands {
			refundCount += len(command.GetReleaseHeld().UnclaimableHashlocks)
		}
	}
	return refundCount, nil
}

// Half of the swaps also have ledger 3, for which ledger 2 answers by mistake.
func TestInquiryRefundsOnlyOnceEveryLedgerIsExcluded(t *testing.T) {
	const swapCount = 10_000
	held := &pb.HeldSwapsQuery{}
	for index := range uint32(swapCount) {
		held.Swaps = append(held.Swaps, &pb.HeldSwap{
			Hashlock: binary.BigEndian.AppendUint32(nil, index), Ledgers: uint64(wire.NewLedgerSet(1, 2, 2+index%2)),
		})
	}
	inquiry := watcher.NewInquiry(held)
	for index, expectedCount := range []int{0, swapCount / 2} {
		ledger := uint32(index + 1)
		if count, err := answerInquiry(t, inquiry, ledger, ledger); count != expectedCount || err != nil {
			t.Errorf("ledger=%d gives refund_count=%d and error=%v, expected %d", ledger, count, err, expectedCount)
		}
	}
	if count, err := answerInquiry(t, inquiry, 3, 2); count != 0 || err == nil {
		t.Errorf("another ledger's answer gives refund_count=%d and error=%v, expected an error", count, err)
	}
}
