package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/golang-jwt/jwt/v5"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// reorderingGateway fails the first attempt of a post, and records the writes that it accepts.
type reorderingGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
	mutex         sync.Mutex
	hasFailed     bool
	acceptedKinds []string
}

func (g *reorderingGateway) applyWrite(write *pb.Write) *pb.Error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if write.GetPost() != nil && !g.hasFailed {
		g.hasFailed = true
		return pb.NewError(codeUnavailable, "ledger=1 did not answer")
	}
	message := write.ProtoReflect()
	g.acceptedKinds = append(g.acceptedKinds, string(message.WhichOneof(message.Descriptor().Oneofs().Get(0)).Name()))
	return nil
}

func (g *reorderingGateway) WriteStream(
	_ context.Context, stream *connect.BidiStream[pb.WriteBatchRequest, pb.WriteBatchResponse],
) error {
	for index := uint64(0); ; {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		response := &pb.WriteBatchResponse{}
		for _, write := range request.Writes {
			response.Results = append(response.Results, &pb.WriteResult{Index: index, Error: g.applyWrite(write)})
			index++
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

// requireWriteOrder sends every kind of write of one obligation, with a token of subject.
func requireWriteOrder(t *testing.T, subject, debtor string, hold *pb.HoldObligationRequest) {
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.RegisteredClaims{Subject: subject}).
		SignedString([]byte("key"))
	require.NoError(t, err)
	gateway := &reorderingGateway{}
	_, config := startServer(t, gateway)
	config.Token = token
	writer := newClient(t, config).NewWriter(client.PipelineOptions{})
	defer writer.Close()
	for _, write := range []*pb.Write{
		{Kind: &pb.Write_Post{Post: &pb.PostObligationRequest{Ledger: 1, Debtor: debtor, Id: "debt"}}},
		{Kind: &pb.Write_Hold{Hold: hold}},
		{Kind: &pb.Write_Amend{Amend: &pb.AmendObligationRequest{Ledger: 1, Debtor: debtor, Id: "debt"}}},
		{Kind: &pb.Write_Pay{Pay: &pb.PayObligationRequest{Ledger: 1, Debtor: debtor, Id: "debt"}}},
		{Kind: &pb.Write_Cancel{Cancel: &pb.CancelObligationRequest{Ledger: 1, Debtor: debtor, Id: "debt"}}},
	} {
		require.NoError(t, writer.Send(t.Context(), write, func(*pb.WriteResult) {}))
	}
	require.NoError(t, writer.Flush(t.Context()))
	gateway.mutex.Lock()
	defer gateway.mutex.Unlock()
	if expected := []string{"post", "hold", "amend", "pay", "cancel"}; !slices.Equal(gateway.acceptedKinds, expected) {
		t.Errorf("accepted_kinds=%v, expected %v", gateway.acceptedKinds, expected)
	}
}

func TestWritesOfOneObligationKeepTheirOrder(t *testing.T) {
	requireWriteOrder(t, "alice", "", &pb.HoldObligationRequest{Ledger: 1, Debtor: "alice", Id: "debt"})
}

func TestWriteAfterOneWithoutVerdictIsNotSent(t *testing.T) {
	gateway := &reorderingGateway{}
	_, config := startServer(t, gateway)
	config.RetryTimeout = -1
	writer := newClient(t, config).NewWriter(client.PipelineOptions{})
	defer writer.Close()
	// The handler of this write keeps the post's result from being read until the cancellation is queued.
	allSent, isBlocked := make(chan struct{}), make(chan struct{})
	require.NoError(t, writer.Send(t.Context(), &pb.Write{Kind: &pb.Write_Deposit{Deposit: &pb.FundsRequest{}}},
		func(*pb.WriteResult) { close(isBlocked); <-allSent }))
	<-isBlocked
	var codes []pb.ErrorCode
	for _, write := range []*pb.Write{
		{Kind: &pb.Write_Post{Post: &pb.PostObligationRequest{Ledger: 1, Id: "debt"}}},
		{Kind: &pb.Write_Cancel{Cancel: &pb.CancelObligationRequest{Ledger: 1, Id: "debt"}}},
	} {
		require.NoError(t, writer.Send(t.Context(), write, func(result *pb.WriteResult) {
			codes = append(codes, result.Error.GetCode())
		}))
	}
	close(allSent)
	require.NoError(t, writer.Flush(t.Context()))
	gateway.mutex.Lock()
	defer gateway.mutex.Unlock()
	if !slices.Equal(codes, []pb.ErrorCode{codeUnavailable, codeUnavailable}) ||
		slices.Contains(gateway.acceptedKinds, "cancel") {
		t.Errorf("codes=%v and accepted_kinds=%v, expected UNAVAILABLE twice and no cancellation",
			codes, gateway.acceptedKinds)
	}
}

// An operator's hold may name only its party, which the gateway then takes for the debtor.
func TestOperatorsHoldWithoutADebtorKeepsItsOrder(t *testing.T) {
	requireWriteOrder(t, "operator", "alice", &pb.HoldObligationRequest{Ledger: 1, Party: "alice", Id: "debt"})
}

func TestCreditorsHoldKeepsItsOrder(t *testing.T) {
	requireWriteOrder(t, "operator", "alice",
		&pb.HoldObligationRequest{Ledger: 1, Debtor: "alice", Party: "bob", Id: "debt"})
}
