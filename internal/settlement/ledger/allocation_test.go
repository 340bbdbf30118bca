package ledger_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// TestApplyAllocatesNothingForEachItem allows for the buffers of an entry and the chunks of the journal's indexes.
func TestApplyAllocatesNothingForEachItem(t *testing.T) {
	const warmUpCount, runCount, cycleCount, allocationLimit = 60, 10, 2000, 200
	var entries []*machine.Entry
	for round := range warmUpCount + runCount + 1 {
		var posts, reserves, claims []any
		for index := round * cycleCount; index < (round+1)*cycleCount; index++ {
			reserve := buildPairLeg(fmt.Sprint(swap.FinderPrefix, "a/", index), 1)
			if index%2 == 0 {
				reserve = withLock(buildLastLeg(fmt.Sprint("client-", index), fmt.Sprint(index), 1))
				reserve.Leg.Payee = "carol"
			}
			posts = append(
				posts,
				&pb.PostCommand{Debtor: "alice", Id: fmt.Sprint(index), Creditor: reserve.Leg.Payee, Amount: 1},
			)
			reserves, claims = append(reserves, reserve), append(claims, buildClaim(reserve.Terms.SubmissionId))
		}
		deposit := &pb.TransferCommand{
			RequestId: fmt.Sprint(round), Payer: swap.Issuer, Payee: "alice", Amount: cycleCount,
		}
		entries = append(entries, &machine.Entry{
			Version: machine.NewestVersion, Index: uint64(round + 1), TimeMS: startMS, NeedsResponses: true,
			Requests: []machine.Request{
				buildRequest(append(posts, deposit)), buildRequest(reserves), buildRequest(claims),
			},
		})
	}
	target := ledger.New(ledger.Config{ID: 1, LedgerCount: ledgerCount})
	applyNext := func() {
		target.Apply(entries[0], discardingHistory{})
		entries = entries[1:]
	}
	for range warmUpCount {
		applyNext()
	}
	if count := testing.AllocsPerRun(runCount, applyNext); count > allocationLimit {
		t.Errorf("%d posts, reservations and claims made %v allocations, expected at most %d",
			cycleCount, count, allocationLimit)
	}
	actual, expected := target.GetStatus().DischargedObligationCount, (warmUpCount+runCount+1)*cycleCount
	if actual != uint64(expected) {
		t.Errorf("discharged_obligation_count=%d, expected %d", actual, expected)
	}
}
