package outcome_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The cycles settle in several entries, and their IDs alternate between those.
func TestQueriesForManyWaitersShareFewRecords(t *testing.T) {
	const groupCount, groupSize = 3, 1000
	cluster := sim.NewCluster(t)
	hops := []sim.Hop{{Payer: "alice", Ledger: 1}, {Payer: "bob", Ledger: 2}}
	cluster.Deposit(groupCount*groupSize, hops...)
	legs := cluster.PostCycle("debt", groupCount*groupSize, hops...).Legs
	for _, leg := range legs {
		leg.Allocations[0].Amount = 1
	}
	groupByID := map[string]int{}
	var all []*pb.CycleSubmission
	for group := range groupCount {
		for index := range groupSize {
			id := fmt.Sprintf("%04d-%d", index, group)
			all, groupByID[id] = append(all, &pb.CycleSubmission{SubmissionId: id, Amount: 1, Legs: legs}), group
		}
		cluster.Submit(all[group*groupSize:]...)
		cluster.RunFor(2 * time.Second)
	}
	for _, isShardUnreachable := range []bool{false, true} {
		g := newIsolatedGateway(t, cluster)
		received := g.startSubmissions(all...)
		cluster.RunFor(6 * time.Second)
		g.isShardUnreachable = isShardUnreachable
		g.beforeCall = func(message any) {
			var ids []string
			if query, isForShard := message.(*pb.CoordinatorQuery); isForShard && !query.GetCycles().GetCursorsOnly() {
				ids = query.GetCycles().GetSubmissionIds()
			} else if query, _ := message.(*pb.LedgerQuery); !query.GetSubmissions().GetCursorsOnly() {
				ids = query.GetSubmissions().GetSubmissionIds()
			}
			for _, id := range ids {
				if groupByID[id] != groupByID[ids[0]] {
					t.Fatalf("a query has the IDs %q and %q, expected those of one group", ids[0], id)
				}
			}
		}
		g.tracker.CheckWaiters(context.Background())
		if len(received.results) != len(all) {
			t.Fatalf("answer_count=%d, expected %d", len(received.results), len(all))
		}
		for _, result := range received.results {
			if id := all[result.Index].SubmissionId; result.Cycle.GetSubmissionId() != id ||
				describeResult(result) != answerSettled {
				t.Fatalf("submission_id=%q has result={%v}, expected its settled cycle", id, result)
			}
		}
	}
}
