package replica

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// largeSnapshotMachine has an incompressible snapshot that exceeds the window of a stream.
type largeSnapshotMachine struct{ setMachine }

func (*largeSnapshotMachine) Snapshot() func(io.Writer) error {
	return func(writer io.Writer) error {
		_, err := io.CopyN(writer, rand.NewChaCha8([32]byte{}), (maxBufferedChunks+2)*targetMessageBytes)
		return err
	}
}

// throttledTransfer is a peer whose stream buffers maxBufferedChunks, and delivers bitsPerSecond without interruption.
type throttledTransfer struct {
	pb.GroupServiceClient
	grpc.ClientStream
	bitsPerSecond int
	sleepUntil    func(time.Time) error
	deliveryTimes []time.Time
	idleAt        time.Time
}

func (s *throttledTransfer) InstallSnapshot(
	ctx context.Context, _ ...grpc.CallOption,
) (pb.GroupService_InstallSnapshotClient, error) {
	s.idleAt = time.Now()
	s.sleepUntil = func(deadline time.Time) error {
		wait.SleepUnlessDone(ctx, time.Until(deadline))
		return ctx.Err()
	}
	return s, nil
}

func (s *throttledTransfer) Send(chunk *pb.SnapshotChunk) error {
	s.idleAt = s.idleAt.Add(time.Duration(8*len(chunk.Data)) * time.Second / time.Duration(s.bitsPerSecond))
	s.deliveryTimes = append(s.deliveryTimes, s.idleAt)
	if index := len(s.deliveryTimes) - 1 - maxBufferedChunks; index >= 0 {
		return s.sleepUntil(s.deliveryTimes[index])
	}
	return nil
}

func (s *throttledTransfer) CloseAndRecv() (*pb.GroupEmpty, error) {
	return &pb.GroupEmpty{}, s.sleepUntil(s.idleAt)
}

func TestSnapshotCrossesAVerySlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, err := Start(Config{
			Group: testGroupName, MemberID: 1, Members: make([]grpc.ClientConnInterface, 1), Directory: t.TempDir(),
			StateMachine: &largeSnapshotMachine{}, Identify: identifyByMetadata, Permit: PermitGenesis,
			Logger: slog.New(slog.DiscardHandler),
		})
		requireNoError(t, err)
		defer func() { requireNoError(t, node.Stop()) }()
		waitUntil(t, "an applied entry", func() bool { return node.appliedTimeMS.Load() > 0 })
		node.takeSnapshot(true)
		sendSnapshot := func(bitsPerSecond int) error {
			link := &peerLink{node: node, id: 2, client: &throttledTransfer{bitsPerSecond: bitsPerSecond}}
			startTime := time.Now()
			if err := link.sendSnapshot(t.Context(), 1); err != nil {
				return fmt.Errorf("the transfer at bits_per_second=%d ended after %s: %w", bitsPerSecond, time.Since(startTime), err)
			}
			return nil
		}
		requireNoError(t, sendSnapshot(minTransferBitsPerSecond))
		if err := sendSnapshot(100); err == nil {
			t.Error("a stalled transfer has not timed out")
		}
	})
}
