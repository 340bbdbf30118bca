package replica

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/chunks"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// failingTransfers is a connection on which every snapshot transfer fails.
type failingTransfers struct {
	grpc.ClientConnInterface
	observeAttempt func()
}

func (c failingTransfers) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	if strings.HasSuffix(method, "/InstallSnapshot") {
		c.observeAttempt()
		return nil, status.Error(codes.Aborted, "no space left on device")
	}
	return c.ClientConnInterface.NewStream(ctx, description, method, options...)
}

func TestFailedSnapshotTransfersBackOff(t *testing.T) {
	var mutex sync.Mutex
	attemptTimes := map[uint64][]time.Time{}
	g := startGroup(t, func(config *Config) {
		senderID := config.MemberID
		for index, connection := range config.Members {
			config.Members[index] = failingTransfers{connection, func() {
				mutex.Lock()
				defer mutex.Unlock()
				attemptTimes[senderID] = append(attemptTimes[senderID], time.Now())
			}}
		}
	})
	_, followers := g.waitForLeader()
	g.killMember(followers[0])
	requireNoError(t, os.RemoveAll(followers[0].directory))
	for round := range 3 {
		g.addKey(fmt.Sprint(round))
		for _, member := range g.members {
			if member.node != nil {
				member.node.takeSnapshot(true)
			}
		}
	}
	g.startMember(followers[0])

	const attemptCount = 5
	var times []time.Time
	waitUntil(t, "five attempts of one sender", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		for _, senderTimes := range attemptTimes {
			if len(senderTimes) >= attemptCount {
				times = slices.Clone(senderTimes)
			}
		}
		return times != nil
	})
	// The sum of the four pauses is 15 times the first. A new term would skip one of them.
	if duration := times[attemptCount-1].Sub(times[0]); duration < 7*minTransferBackoff {
		t.Errorf("%d attempts took %s, expected at least %s", attemptCount, duration, 7*minTransferBackoff)
	}
}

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

func TestExportStartsWithManifestAlone(t *testing.T) {
	t.Parallel()
	g := startGroup(t, nil)
	g.addKey("saved")
	var messages [][]byte
	collect := chunks.Writer(func(data []byte) error {
		messages = append(messages, bytes.Clone(data))
		return nil
	})
	requireNoError(t, g.newClient(Caller{Role: machine.RoleAdmin}).ExportSnapshot(t.Context(), collect))
	first := bytes.NewReader(messages[0])
	_, err := storage.ReadExportedPosition(first)
	if err != nil || first.Len() > 0 || len(messages) < 2 {
		t.Errorf("the first of %d messages has %d bytes after its manifest, and error=%v; expected the manifest alone",
			len(messages), first.Len(), err)
	}
}
