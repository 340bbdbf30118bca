package coordinator_test

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestDelayedPolicyTakesNoIDBackFromAnAddedShard(t *testing.T) {
	shard, history := coordinator.NewMachine(1), memory.NewHistory()
	var passedOn [][]uint32
	for index, shardCount := range []uint32{2, 1} {
		policy := &pb.CoordinatorPolicy{
			Currencies: []string{"EUR"}, FirstTimeoutMs: 30_000, MaxInFlight: 100, RefundGuard: true,
			ShardCount: shardCount, AddedShardCount: shardCount - 1,
		}
		responses := history.Apply(shard, &machine.Entry{
			Version: machine.NewestVersion, Index: uint64(index + 1), TimeMS: 1000, NeedsResponses: true,
			Requests: []machine.Request{
				buildUpdateRequest(&pb.DriverUpdate{Policy: policy}), buildBatchRequest(machine.RoleGateway, "s", 20),
			},
		})
		var response pb.CoordinatorResponse
		if err := response.UnmarshalVT(responses[1]); err != nil {
			t.Fatal(err)
		}
		passedOn = append(passedOn, nil)
		for _, result := range response.Results {
			if result.WrongShard {
				passedOn[index] = append(passedOn[index], result.Index)
			}
		}
	}
	if len(passedOn[0]) == 0 || !slices.Equal(passedOn[0], passedOn[1]) {
		t.Errorf("wrong_shard is set for the submissions %v and then %v, expected the same", passedOn[0], passedOn[1])
	}
}
