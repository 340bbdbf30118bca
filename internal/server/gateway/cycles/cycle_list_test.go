package cycles

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/lab/grouptest"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/gateway/paging"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const statusRefunded = pb.CycleStatus_CYCLE_STATUS_REFUNDED

// answerAsShardWithoutLedger2 has three cycles in doubt. It logs one of them before a read of its finished cycles.
func answerAsShardWithoutLedger2(payload []byte) pb.Marshaler {
	query, result := &pb.CoordinatorQuery{}, &pb.CoordinatorQueryResult{}
	switch {
	case query.UnmarshalVT(payload) != nil:
	case query.GetFinished().GetStatus() == statusRefunded:
		result.Cycles = []*pb.Cycle{{SubmissionId: "logged", CycleId: "logged", Status: statusRefunded}}
	case query.GetInFlight() != nil && !query.GetInFlight().Unconfirmed:
		for _, id := range []string{"logged", "recorded", "open"} {
			result.Cycles = append(result.Cycles, &pb.Cycle{
				SubmissionId: id, CycleId: id, Status: pb.CycleStatus_CYCLE_STATUS_IN_DOUBT, Legs: []*pb.Leg{{Ledger: 2}, {Ledger: 2}},
			})
		}
	}
	return result
}

// newServiceWithoutLedger2 returns a service whose ledger 1 has recorded two refunds, and whose shard 2 is unreachable.
func newServiceWithoutLedger2(t *testing.T) *Service {
	connectGroup := func(link grpc.ClientConnInterface) *replica.Client {
		client := replica.NewClient(replica.ClientConfig{Group: "stub", Members: []grpc.ClientConnInterface{link}})
		t.Cleanup(client.Close)
		return client
	}
	unreachable, recorder := grouptest.SlowLink{RoundTrip: time.Hour, TransferTime: time.Hour}, grouptest.StubbedGroup{}
	recorder.AnswerQuery = func([]byte) pb.Marshaler {
		return &pb.LedgerQueryResult{Refunds: []*pb.RefundRecord{{CycleId: "logged"}, {CycleId: "recorded"}}}
	}
	groups := grouptest.NewTestCluster([]*replica.Client{connectGroup(recorder), connectGroup(unreachable)},
		connectGroup(grouptest.StubbedGroup{AnswerQuery: answerAsShardWithoutLedger2}), connectGroup(unreachable))
	return &Service{groups: groups, config: Config{Shards: new(config.Settings).GetShards()}}
}

func TestRecordedRefundIsInTheFilteredLists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newServiceWithoutLedger2(t)
		for request, expected := range map[*pb.ListCyclesRequest][]string{
			{Selection: selectUnconfirmed}:                                              {"logged", "recorded"},
			{Status: statusRefunded}:                                                    {"logged", "recorded"},
			{Selection: selectInFlight}:                                                 {"open"},
			{Status: pb.CycleStatus_CYCLE_STATUS_SETTLED}:                               nil,
			{Selection: selectUnconfirmed, Status: pb.CycleStatus_CYCLE_STATUS_REFUSED}: nil,
		} {
			request.AllowPartial = true
			listed, err := service.readCyclePage(t.Context(), request, paging.Position{})
			var actual []string
			for _, cycle := range listed.Items {
				actual = append(actual, cycle.SubmissionId)
			}
			if err != nil || !slices.Equal(actual, expected) || !slices.Equal(listed.UnreachableGroups, []uint32{2}) {
				t.Errorf("request={%v} has submission_ids=%v, unreachable_shards=%v and error=%v, expected %v and [2]",
					request, actual, listed.UnreachableGroups, err, expected)
			}
		}
	})
}
