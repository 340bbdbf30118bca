package coordinator_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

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
