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
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
	"github.com/cervane/cervane/test/knownissue"
)

func TestKnownIssueStalledWriteStreamsDoNotBlockTheirConnection(t *testing.T) {
	t.Parallel()
	const streamCount, callTimeout = 4, 10 * time.Second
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
	for range streamCount {
		stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true},
			cervanev1connect.ClearingServiceWriteStreamProcedure)
		requireNoError(t, err)
		go func() {
			for err := error(nil); err == nil; {
				err = stream.SendMsg(request)
			}
		}()
	}
	deposit := &pb.WriteBatchRequest{Writes: []*pb.Write{newDeposit(1, "alice", "deposit", 5)}}
	// The calls succeed until the streams have filled their windows.
	for end := time.Now().Add(clustertest.WaitTimeout); err == nil && time.Now().Before(end); {
		callCtx, cancel := context.WithTimeout(ctx, callTimeout)
		err = connection.Invoke(callCtx, cervanev1connect.ClearingServiceWriteBatchProcedure, deposit,
			&pb.WriteBatchResponse{})
		cancel()
	}
	knownissue.ExpectFailure(t, "DeadlineExceeded", err)
}
