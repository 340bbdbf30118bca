package coordinator_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/swap"

	"github.com/cervane/cervane/internal/lab/sim"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

func TestListHasEachCycleOnce(t *testing.T) {
	for _, pageInterval := range []time.Duration{0, 10 * time.Millisecond, 50 * time.Millisecond, 2 * time.Second} {
		cluster := sim.NewCluster(t)
		var expected []string
		for index := range 30 {
			if index == 8 {
				cluster.RunFor(2 * time.Second)
			}
			id := fmt.Sprint(index * 7 % 30)
			cluster.StartCycle(id, 100, sim.Hop{Payer: "a" + id, Ledger: 1}, sim.Hop{Payer: "b" + id, Ledger: 2})
			expected = append(expected, id)
		}
		actual := listPages(t, cluster, func(pageToken []byte) *pb.CoordinatorQuery {
			if len(pageToken) > 0 {
				cluster.RunFor(pageInterval)
			}
			return &pb.CoordinatorQuery{
				Kind: &pb.CoordinatorQuery_All{All: &pb.AllCyclesQuery{Limit: 2, PageToken: pageToken}},
			}
		})
		slices.Sort(actual)
		if !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
			t.Errorf("with %s between pages the list is %v, expected each of %v once", pageInterval, actual, expected)
		}
	}
}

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
	longtest.SkipIfShort(t)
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

func buildPagedQueries(participant string, token []byte) []*pb.CoordinatorQuery {
	return []*pb.CoordinatorQuery{
		{Kind: &pb.CoordinatorQuery_All{All: &pb.AllCyclesQuery{Participant: participant, Limit: 1, PageToken: token}}},
		{Kind: &pb.CoordinatorQuery_InFlight{
			InFlight: &pb.InFlightCyclesQuery{Participant: participant, Limit: 1, PageToken: token},
		}},
		{Kind: &pb.CoordinatorQuery_Finished{
			Finished: &pb.FinishedCyclesQuery{Participant: participant, Limit: 1, PageToken: token},
		}},
		{Kind: &pb.CoordinatorQuery_Recent{
			Recent: &pb.RecentCyclesQuery{Participant: participant, Limit: 1, PageToken: token},
		}},
	}
}

func listBoundaryPositions() (positions []*pb.CycleListPosition) {
	numbers := []uint64{0, 2, 1 << 46, 1 << 63, math.MaxUint64}
	for _, first := range numbers {
		for _, second := range numbers {
			for _, third := range numbers {
				for _, hasListedInFlight := range []bool{false, true} {
					positions = append(positions, &pb.CycleListPosition{
						AfterCursor: first, StartCursor: second, HasListedInFlight: hasListedInFlight,
						SkippedCount: uint32(third), LastSequence: third, StartTimeMs: int64(third),
					})
				}
			}
		}
	}
	return positions
}

// TestEveryListEndsFromAnyPageToken accepts a rejection, but no panic, endless page or endless series of pages.
func TestEveryListEndsFromAnyPageToken(t *testing.T) {
	const cycleCount = 4
	cluster, hops := sim.NewCluster(t), sim.NewTriangle()
	for index := range cycleCount {
		cluster.StartCycle(fmt.Sprint(index), 100, hops...)
		if index == 1 {
			cluster.RunFor(5 * time.Second)
		}
	}
	for _, participant := range []string{"", hops[0].Payer} {
		for _, position := range listBoundaryPositions() {
			for queryIndex := range buildPagedQueries("", nil) {
				for token, pageCount := pb.Encode(position), 0; len(token) > 0; pageCount++ {
					query := buildPagedQueries(participant, token)[queryIndex]
					token = cluster.Shard.Query(query).NextPageToken
					if pageCount > 2*cycleCount {
						t.Fatalf("query={%v} has not ended after page_count=%d", query, pageCount)
					}
				}
			}
		}
	}
}
