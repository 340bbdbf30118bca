package gateway_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"github.com/cervane/cervane/internal/api/contract"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

func TestStalledWriteStreamsDoNotBlockTheirConnection(t *testing.T) {
	const streamCount, stallTimeout = 4, 3 * time.Second
	c := startFixture(t, singleProcessGroups...).newPlainClient(t)
	connection, err := grpc.NewClient(c.address, grpc.WithTransportCredentials(credentials.NewTLS(c.tlsConfig)),
		grpc.WithStaticStreamWindowSize(64<<10))
	requireNoError(t, err)
	defer connection.Close()
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+c.token)
	// The gateway refuses these writes by itself, and stops receiving because their results are not read.
	request := &pb.WriteBatchRequest{
		Writes: slices.Repeat([]*pb.Write{newPost(99, "alice", "invoice-1", "bob", 5)}, contract.MaxBatchItems),
	}
	stallTimer := time.NewTimer(stallTimeout)
	for range streamCount {
		stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true},
			cervanev1connect.ClearingServiceWriteStreamProcedure)
		requireNoError(t, err)
		go func() {
			for stream.SendMsg(request) == nil {
				stallTimer.Reset(stallTimeout)
			}
		}()
	}
	<-stallTimer.C
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	requireNoError(t, connection.Invoke(ctx, cervanev1connect.ClearingServiceWriteBatchProcedure,
		&pb.WriteBatchRequest{Writes: []*pb.Write{newDeposit(1, "alice", "deposit", 5)}}, &pb.WriteBatchResponse{}))
}
