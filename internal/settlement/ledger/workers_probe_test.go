package ledger_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// debtorName builds the commands of one debtor, who has 1,000 and owes "bob".
type debtorName string

func (d debtorName) buildPost(id string, amount int64) *pb.PostCommand {
	return &pb.PostCommand{Debtor: string(d), Id: id, Creditor: "bob", Amount: amount}
}

func (d debtorName) buildPosts(prefix string, count int, amount int64) (posts []any) {
	for number := range count {
		posts = append(posts, d.buildPost(fmt.Sprint(prefix, number), amount))
	}
	return posts
}

// buildLeg returns a pair leg if obligationID is empty.
func (d debtorName) buildLeg(name, obligationID string, amount int64) *reserveCommand {
	reserve := withLock(buildReserve(buildTerms(string(d)+name, amount, 1, 2), 0, string(d), "bob", obligationID))
	if obligationID == "" {
		reserve.Leg.Allocations = nil
	}
	return reserve
}

func (d debtorName) buildCancellation(id string) *pb.CancelObligationCommand {
	return &pb.CancelObligationCommand{RequestId: "cancel", Debtor: string(d), Id: id}
}

// staleProbeCases return the requests of two entries. The second outdates a probe before the command that has it.
var staleProbeCases = map[string]func(d debtorName) (first, second [][]any){
	"a leg with allocations takes the debt": func(d debtorName) (_, _ [][]any) {
		return [][]any{{d.buildPost("x", 10)}}, [][]any{{d.buildLeg("a", "x", 10), d.buildLeg("b", "", 10)}}
	},
	"the debt is cancelled": func(d debtorName) (_, _ [][]any) {
		return [][]any{{d.buildPost("x", 10)}}, [][]any{{d.buildCancellation("x")}, {d.buildLeg("a", "", 10)}}
	},
	"a released debt displaces a larger one from the window": func(d debtorName) (_, _ [][]any) {
		posts := append(d.buildPosts("small", swap.MaxAllocations, 1), d.buildPost("large", 900))
		return [][]any{posts, {d.buildLeg("a", "", 1)}},
			[][]any{{buildCancel(d.buildLeg("a", "", 1)), d.buildLeg("b", "", 500)}}
	},
	"a post is repeated after its record has been freed": func(d debtorName) (_, _ [][]any) {
		second := [][]any{{buildClaim(string(d) + "a")}}
		second = slices.AppendSeq(second, slices.Chunk(d.buildPosts("other", 1500, 1), 30))
		return [][]any{{d.buildPost("x", 10)}, {d.buildLeg("a", "", 10)}}, append(second, []any{d.buildPost("x", 10)})
	},
	"the debt of a queued leg closes before its recheck": func(d debtorName) (_, _ [][]any) {
		queued := d.buildLeg("b", "y", 10)
		queued.WaitUntilMs = leaseMS
		deposit := &pb.TransferCommand{RequestId: string(d) + "more", Payer: swap.Issuer, Payee: string(d), Amount: 10}
		return [][]any{{d.buildPost("x", 1000), d.buildPost("y", 10)}, {d.buildLeg("a", "x", 1000), queued}},
			[][]any{slices.Concat([]any{d.buildCancellation("y")}, d.buildPosts("other", 1200, 10), []any{deposit})}
	},
}

func TestOutdatedProbeChangesNoResult(t *testing.T) {
	// Whether a probe precedes an earlier request depends on timing, so each case is repeated.
	const debtorCount = 20
	for name, buildCase := range staleProbeCases {
		t.Run(name, func(t *testing.T) {
			var entries [2]machine.Entry
			for number := range debtorCount {
				debtor := fmt.Sprint("debtor-", number)
				first, second := buildCase(debtorName(debtor))
				deposit := &pb.TransferCommand{RequestId: debtor, Payer: swap.Issuer, Payee: debtor, Amount: 1000}
				for index, requests := range [][][]any{append([][]any{{deposit}}, first...), second} {
					for _, messages := range requests {
						entries[index].Requests = append(entries[index].Requests, buildRequest(messages))
					}
				}
			}
			serial, parallel := newTracedReplica(nil), newTracedReplica(func(int) int { return 2 })
			for index := range entries {
				entry := &entries[index]
				entry.Version, entry.Index, entry.TimeMS = machine.NewestVersion, uint64(index+1), startMS
				entry.NeedsResponses = true
				if !bytes.Equal(parallel.applyEntry(t, entry, true), serial.applyEntry(t, entry, true)) {
					t.Fatalf("workers change the result at index=%d", entry.Index)
				}
			}
		})
	}
}
