package client_test

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// deadLedgerGateway offers more cycles on each of deadLedgers than an agent has slots, and then one on ledger 2.
// It answers no lock.
type deadLedgerGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
	healthyLocked chan struct{}
	deadLedgers   []uint32
}

func listLegEvents(number uint64, ledger uint32) (events []*pb.LedgerEvent) {
	terms := &pb.SwapTerms{
		Hashlock: binary.BigEndian.AppendUint64(nil, number), Ledgers: []uint32{ledger, ledger}, RefundGuard: true,
	}
	for index, parties := range [][2]string{{"bob", "hub"}, {"hub", "bob"}} {
		events = append(events, &pb.LedgerEvent{Kind: &pb.LedgerEvent_Leg{Leg: &pb.LegEvent{
			Terms: terms, Leg: &pb.Leg{Ledger: ledger, Payer: parties[0], Payee: parties[1]},
			Status: &pb.LegStatus{LegIndex: uint32(index), State: pb.LegState_LEG_STATE_RESERVED, AwaitsPayer: true},
		}}})
	}
	return events
}

func (g *deadLedgerGateway) GetNetwork(context.Context, *pb.GetNetworkRequest) (*pb.Network, error) {
	return &pb.Network{}, nil
}

func (g *deadLedgerGateway) ListOpenLegs(context.Context, *pb.ListOpenLegsRequest) (*pb.ListOpenLegsResponse, error) {
	return &pb.ListOpenLegsResponse{}, nil
}

func (g *deadLedgerGateway) StreamParticipantEvents(
	ctx context.Context, _ *pb.StreamParticipantEventsRequest, stream *connect.ServerStream[pb.LedgerEventBatch],
) error {
	var batches []*pb.LedgerEventBatch
	for _, ledger := range g.deadLedgers {
		dead := &pb.LedgerEventBatch{Ledger: ledger}
		for number := range uint64(4200) {
			dead.Events = append(dead.Events, listLegEvents(uint64(ledger)<<32+number, ledger)...)
		}
		batches = append(batches, dead)
	}
	for _, batch := range append(batches, &pb.LedgerEventBatch{Ledger: 2, Events: listLegEvents(0, 2)}) {
		if err := stream.Send(batch); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return ctx.Err()
}

func (g *deadLedgerGateway) LockLeg(ctx context.Context, request *pb.LockLegRequest) (*pb.LegResponse, error) {
	if request.Ledger == 2 {
		g.healthyLocked <- struct{}{}
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestDeadLedgerHoldsNoLockOnAnother(t *testing.T) { expectLockOnHealthyLedger(t, 1) }

func TestTwoDeadLedgersHoldNoLockOnAnother(t *testing.T) { expectLockOnHealthyLedger(t, 1, 3) }

func expectLockOnHealthyLedger(t *testing.T, deadLedgers ...uint32) {
	t.Helper()
	gateway := &deadLedgerGateway{healthyLocked: make(chan struct{}, 100), deadLedgers: deadLedgers}
	_, config := startServer(t, gateway)
	agent := client.NewAgent(newClient(t, config), client.AgentConfig{Participant: "hub"})
	go func() { _ = agent.Run(t.Context()) }()
	select {
	case <-gateway.healthyLocked:
	case <-time.After(time.Minute):
		t.Error("the agent has not locked its leg on ledger=2")
	}
}
