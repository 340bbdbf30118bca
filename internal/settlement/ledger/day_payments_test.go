package ledger_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

func setMaxDueReads(t *testing.T, readCount int) {
	previous := *ledger.MaxDueReads
	*ledger.MaxDueReads = readCount
	t.Cleanup(func() { *ledger.MaxDueReads = previous })
}

// buildPayingClose returns the commands of a close of date up to its cut-off, with a plan that lists only debts.
func buildPayingClose(date uint32, debts ...*pb.UnpaidDebt) []any {
	begun := &pb.LedgerDay{Date: date, PayDue: true, PaysAtCutOff: true}
	return []any{
		&pb.DayCommand{Kind: &pb.DayCommand_Advance{Advance: begun}},
		&pb.DayCommand{Kind: &pb.DayCommand_PayDue{PayDue: &pb.PayDueCommand{Date: date, Debts: debts}}},
		&pb.DayCommand{Kind: &pb.DayCommand_Advance{Advance: &pb.LedgerDay{Date: date, Phase: pb.DayFenced}}},
	}
}

func TestWorkersChangeNoPaymentOfAClose(t *testing.T) {
	for seed, readCount := range []int{*ledger.MaxDueReads, 100, 10} {
		setMaxDueReads(t, readCount)
		source := &conflictSource{Rand: rand.New(rand.NewPCG(uint64(seed), 0)), rarity: 5 << seed, timeMS: startMS}
		serial, parallel := newTracedReplica(nil), newTracedReplica(func(int) int { return 3 })
		for index := uint64(1); index <= 8; index++ {
			entry := source.drawEntry(index)
			if index > 3 {
				post := drawRecent(source, source.posts, 1500)
				debt := &pb.UnpaidDebt{Debtor: post.Debtor, ObligationId: post.Id}
				request := buildRequest(buildPayingClose(uint32(startMS/swap.DayMS)+uint32(index), debt))
				entry.Requests = slices.Insert(entry.Requests, 1+source.IntN(len(entry.Requests)), request)
			}
			if !bytes.Equal(parallel.applyEntry(t, entry, true), serial.applyEntry(t, entry, true)) {
				t.Fatalf("workers change the result of seed=%d at index=%d", seed, index)
			}
		}
	}
}

func TestSearchForUnlistedDebtsStopsAtItsReadLimit(t *testing.T) {
	const date, debtCount, expectedReadCount = 2, 21_000, 20_000
	for _, creditorCount := range []int{1, debtCount} {
		f := newFixture(t)
		f.advanceTo(date * swap.DayMS)
		f.depositFunds("alice", 1)
		var posts []any
		for index := range debtCount {
			posts = append(posts, &pb.PostCommand{
				Debtor: "alice", Id: fmt.Sprint(index), Creditor: fmt.Sprint("firm-", index%creditorCount), Amount: 1,
				ValueDate: date,
			})
		}
		f.applyEntry(buildRequest(posts))
		if readCount := f.ledger.CountDueReads(date - 1); readCount != expectedReadCount {
			t.Errorf("creditorCount=%d: readCount=%d, expected %d", creditorCount, readCount, expectedReadCount)
		}
	}
}

// See journal/bugs/close/pay-due-released-debt.md.
func TestKnownIssueClosePaysAnUnlistedOlderDebtAfterItsReadLimit(t *testing.T) {
	setMaxDueReads(t, 1)
	f := newFundedFixture(t)
	f.depositFunds("carol", 1)
	f.requireAccepted(&pb.PostCommand{Debtor: "carol", Id: "z", Creditor: "bob", Amount: 1})
	f.applyEntry(buildRequest(buildPayingClose(uint32(startMS/swap.DayMS)+1,
		&pb.UnpaidDebt{Debtor: "carol", ObligationId: "z"}, &pb.UnpaidDebt{Debtor: "alice", ObligationId: "y"})))
	var err error
	if settled := f.getObligation("alice", "y").Settled; settled != 0 {
		err = fmt.Errorf("id=y has settled=%d, expected the payment of the older id=x", settled)
	}
	knownissue.ExpectFailure(t, "id=y has settled=100", err)
}
