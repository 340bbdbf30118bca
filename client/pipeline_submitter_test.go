package client_test

import (
	"context"
	"strconv"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// slowCycleCount exceeds the window of an overloaded ledger's writes.
const slowCycleCount = 20_000

// slowCycleGateway refuses its first submission, and answers no other.
type slowCycleGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
	allReceived chan struct{}
}

func (g *slowCycleGateway) SubmitCycleStream(
	_ context.Context, stream *connect.BidiStream[pb.SubmitCyclesRequest, pb.SubmitCyclesResponse],
) error {
	for count := 0; ; {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		for range request.Submissions {
			count++
			switch count {
			case 1:
				refusal := &pb.SubmitResult{Error: pb.NewError(codeOverloaded, "shard=1 is overloaded")}
				if err := stream.Send(&pb.SubmitCyclesResponse{Results: []*pb.SubmitResult{refusal}}); err != nil {
					return err
				}
			case slowCycleCount:
				close(g.allReceived)
			}
		}
	}
}

func TestUnansweredSubmissionsHoldNoLaterOneAfterARefusal(t *testing.T) {
	gateway := &slowCycleGateway{allReceived: make(chan struct{})}
	_, config := startServer(t, gateway)
	config.RetryTimeout = time.Hour
	submitter := newClient(t, config).NewSubmitter(client.PipelineOptions{})
	defer submitter.Close()
	// The first is refused. The rest follow while its retry is pending or unanswered.
	for index := range slowCycleCount {
		submission := &pb.CycleSubmission{SubmissionId: strconv.Itoa(index)}
		if err := submitter.Send(t.Context(), submission, func(*pb.SubmitResult) {}); err != nil {
			t.Fatal(err)
		}
		if index == 0 {
			time.Sleep(25 * time.Millisecond)
		}
	}
	select {
	case <-gateway.allReceived:
	case <-time.After(20 * time.Second):
		t.Fatalf("the gateway received fewer than %d submissions", slowCycleCount)
	}
}
