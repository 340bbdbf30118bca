package coordinator_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// buildRefusals returns a request that logs count outcomes at once. Each leg has allocationCount long IDs.
func buildRefusals(prefix string, count, allocationCount int) *pb.CoordinatorRequest {
	allocations := slices.Repeat([]*pb.Allocation{{ObligationId: strings.Repeat("x", 128), Amount: 1}}, allocationCount)
	legs := slices.Repeat([]*pb.Leg{{Ledger: 1, Payer: "alice", Allocations: allocations}}, swap.MaxHops)
	request := &pb.CoordinatorRequest{}
	for index := range count {
		submission := &pb.CycleSubmission{SubmissionId: fmt.Sprint(prefix, "-", index), Amount: 1, Legs: legs}
		request.Refusals = append(request.Refusals,
			&pb.DerivedRefusal{Submission: submission, Reason: swap.ReasonAbandoned})
	}
	return request
}

func TestListOfOutcomesEndsWhileCyclesFinish(t *testing.T) {
	cluster, pageCount := sim.NewCluster(t), 0
	cluster.Shard.Execute(machine.RoleGateway, buildRefusals("first", 3, 1))
	actual := listPages(t, cluster, func(pageToken []byte) *pb.CoordinatorQuery {
		if pageCount++; pageCount > 10 {
			t.Fatal("the list has more than 10 pages, expected 2")
		} else if len(pageToken) > 0 {
			cluster.Shard.Execute(machine.RoleGateway, buildRefusals(fmt.Sprint(pageCount), 2, 1))
		}
		query := &pb.FinishedCyclesQuery{Limit: 2, PageToken: pageToken}
		return &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Finished{Finished: query}}
	})
	if expected := []string{"first-0", "first-1", "first-2"}; !slices.Equal(actual, expected) {
		t.Errorf("the list is %v, expected %v", actual, expected)
	}
}

// Between two pages, more outcomes are logged than the 64 MiB that one page scans.
func TestListOfAllCyclesEndsWhileCyclesFinish(t *testing.T) {
	shard, history, index := coordinator.NewMachine(1), memory.NewHistory(), uint64(0)
	applyRequests := func(requests ...machine.Request) {
		index++
		history.Apply(shard, &machine.Entry{
			Version: machine.NewestVersion, Index: index, TimeMS: int64(1000 + index), Requests: requests,
		})
	}
	policy := &pb.CoordinatorPolicy{Currencies: []string{"EUR"}, FirstTimeoutMs: 30_000, MaxInFlight: 9, RefundGuard: true}
	applyRequests(buildUpdateRequest(&pb.DriverUpdate{Policy: policy}), buildBatchRequest(machine.RoleGateway, "open-", 2))
	var listed []string
	for query := (&pb.AllCyclesQuery{Limit: 1}); ; query.Limit = 10 {
		request := pb.Encode(&pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_All{All: query}})
		encoded, err := shard.Query(machine.Request{Payload: request})(history.GetReader())
		result := &pb.CoordinatorQueryResult{}
		if err != nil || result.UnmarshalVT(encoded) != nil || index > 6 {
			t.Fatalf("the list has error=%v after %v at index=%d, expected an end", err, listed, index)
		}
		listed, query.PageToken = append(listed, listSubmissionIDs(result.Cycles)...), result.NextPageToken
		if len(query.PageToken) == 0 {
			break
		}
		for _, count := range []int{1_100, 1} {
			refusals := buildRefusals(fmt.Sprint(index), count, swap.MaxAllocations)
			applyRequests(machine.Request{Caller: machine.RoleGateway, Payload: pb.Encode(refusals)})
		}
	}
	if expected := []string{"open-0", "open-1"}; !slices.Equal(listed, expected) {
		t.Errorf("the list is %v, expected %v", listed, expected)
	}
}
