package gateway

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// stubbedGroup is a connection to a leader that answers each query with the result of answerQuery.
type stubbedGroup struct {
	slowLink
	answerQuery func(payload []byte) pb.Marshaler
}

func (g stubbedGroup) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := g.slowLink.NewStream(ctx, description, method, options...)
	return &stubbedQueryStream{ClientStream: stream, group: g}, err
}

type stubbedQueryStream struct {
	grpc.ClientStream
	group stubbedGroup
	query *pb.GroupQuery
}

func (s *stubbedQueryStream) SendMsg(message any) error {
	s.query, _ = message.(*pb.GroupQuery)
	return nil
}

func (s *stubbedQueryStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if chunk, isChunk := message.(*pb.GroupChunk); isChunk && err == nil {
		chunk.Data = pb.Encode(s.group.answerQuery(s.query.GetPayload()))
	}
	return err
}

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

// newGatewayWithoutLedger2 returns a gateway whose ledger 1 has recorded two refunds, and whose shard 2 is unreachable.
func newGatewayWithoutLedger2(t *testing.T) *Gateway {
	connectGroup := func(link grpc.ClientConnInterface) *replica.Client {
		client := replica.NewClient(replica.ClientConfig{Group: "stub", Members: []grpc.ClientConnInterface{link}})
		t.Cleanup(client.Close)
		return client
	}
	unreachable, recorder := slowLink{roundTrip: time.Hour, transferTime: time.Hour}, stubbedGroup{}
	recorder.answerQuery = func([]byte) pb.Marshaler {
		return &pb.LedgerQueryResult{Refunds: []*pb.RefundRecord{{CycleId: "logged"}, {CycleId: "recorded"}}}
	}
	groups := newTestCluster([]*replica.Client{connectGroup(recorder), connectGroup(unreachable)},
		connectGroup(stubbedGroup{answerQuery: answerAsShardWithoutLedger2}), connectGroup(unreachable))
	return &Gateway{groups: groups, config: Config{Cluster: &config.Cluster{}}}
}

func TestRecordedRefundIsInTheFilteredLists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGatewayWithoutLedger2(t)
		for request, expected := range map[*pb.ListCyclesRequest][]string{
			{Selection: selectUnconfirmed}:                                              {"logged", "recorded"},
			{Status: statusRefunded}:                                                    {"logged", "recorded"},
			{Selection: selectInFlight}:                                                 {"open"},
			{Status: pb.CycleStatus_CYCLE_STATUS_SETTLED}:                               nil,
			{Selection: selectUnconfirmed, Status: pb.CycleStatus_CYCLE_STATUS_REFUSED}: nil,
		} {
			request.AllowPartial = true
			listed, err := g.readCyclePage(t.Context(), request, pagePosition{})
			var actual []string
			for _, cycle := range listed.items {
				actual = append(actual, cycle.SubmissionId)
			}
			if err != nil || !slices.Equal(actual, expected) || !slices.Equal(listed.unreachableGroups, []uint32{2}) {
				t.Errorf("request={%v} has submission_ids=%v, unreachable_shards=%v and error=%v, expected %v and [2]",
					request, actual, listed.unreachableGroups, err, expected)
			}
		}
	})
}
