package replica

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// observingStream records the value of isTransferring at its Recv.
type observingStream struct {
	pb.GroupService_QueryClient
	header          metadata.MD
	isTransferring  atomic.Bool
	wasTransferring bool
}

func (s *observingStream) Header() (metadata.MD, error) { return s.header, nil }

func (s *observingStream) Recv() (*pb.GroupChunk, error) {
	s.wasTransferring = s.isTransferring.Load()
	return nil, io.EOF
}

func TestTransferFlagIsSetFromTheHeaderToTheEndOfTheAnswer(t *testing.T) {
	for _, header := range []metadata.MD{nil, {}} {
		stream := &observingStream{header: header}
		requireNoError(t, receiveAnswer(WithTransferFlag(t.Context(), &stream.isTransferring), io.Discard, stream))
		if expected := header != nil; stream.wasTransferring != expected || stream.isTransferring.Load() {
			t.Errorf("is_transferring=%t during the answer and %t after it, expected %t and false",
				stream.wasTransferring, stream.isTransferring.Load(), expected)
		}
	}
}

func TestStaleCallsWithoutALeaderStartAtEveryMember(t *testing.T) {
	// A client misses one of three members in that many calls with a probability below 1e-30.
	const callCount = 200
	g := &testGroup{t: t, members: []*testMember{{}, {}, {}}}
	client, firstMembers := g.newClient(Caller{Role: machine.RoleLedger}), map[pb.GroupServiceClient]bool{}
	for range callCount {
		requireNoError(t, client.retryCall(t.Context(), true, func(_ context.Context, member pb.GroupServiceClient) error {
			firstMembers[member] = true
			return nil
		}))
	}
	if len(firstMembers) != len(g.members) {
		t.Errorf("%d calls started at %d members, expected %d", callCount, len(firstMembers), len(g.members))
	}
}

// silentConnection opens no stream.
type silentConnection struct{ grpc.ClientConnInterface }

func (silentConnection) NewStream(ctx context.Context, _ *grpc.StreamDesc, _ string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestOnlyATransferHasATimeoutThatCoversItsPayload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		client := NewClient(ClientConfig{Group: testGroupName, Members: []grpc.ClientConnInterface{silentConnection{}}})
		defer client.Close()
		const transferSeconds = 100
		for _, priority := range []Priority{PriorityTransfer, PriorityHigh, PriorityTransfer, PriorityNormal, PriorityNormal} {
			expected, startedAt := defaultSubmitTimeout, time.Now()
			if priority == PriorityTransfer {
				expected += transferSeconds * time.Second
			}
			client.Submit(make([]byte, transferSeconds*minTransferBitsPerSecond/8), priority, func(_ []byte, err error) {
				if actual := time.Since(startedAt); actual != expected || !errors.Is(err, errSubmitTimeout) {
					t.Errorf("priority=%d ended after %s with err=%v, expected a timeout after %s", priority, actual, err, expected)
				}
			})
			time.Sleep(time.Second)
		}
		time.Sleep(2 * transferSeconds * time.Second)
		if client.commands.hasCommands() {
			t.Error("a command has not timed out")
		}
	})
}

// failingMachine fails the next query of its group with the error in failure.
type failingMachine struct {
	machine.StateMachine
	failure *atomic.Pointer[error]
}

func (m failingMachine) Query(request machine.Request) machine.Continuation {
	if err := m.failure.Swap(nil); err != nil {
		return func(machine.HistoryReader) ([]byte, error) { return nil, *err }
	}
	return m.StateMachine.Query(request)
}

func TestQueryIsRetriedOnlyAfterATransientError(t *testing.T) {
	t.Parallel()
	var failure atomic.Pointer[error]
	g := startGroup(t, func(config *Config) { config.StateMachine = failingMachine{config.StateMachine, &failure} })
	failure.Store(new(error(&fs.PathError{Op: "read", Path: "1.data", Err: syscall.ETIMEDOUT})))
	_, err := g.client.Query(t.Context(), []byte("key"), Linearizable)
	requireNoError(t, err)

	failure.Store(new(errors.New("record is malformed")))
	if _, err := g.client.Query(t.Context(), []byte("key"), Linearizable); err == nil {
		t.Error("Query = nil after a permanent error, expected that error")
	}
}
