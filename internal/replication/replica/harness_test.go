package replica

import (
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	testGroupName = "group-1"
	testTimeout   = 60 * time.Second
)

// setMachine holds a set of payloads. Adding one is idempotent, and is answered
// with its ordinal. The payloads that an entry adds first are its event record.
type setMachine struct {
	ordinals map[string]uint64
}

func (m *setMachine) Apply(entry *machine.Entry, history machine.History) (responses [][]byte) {
	var record []byte
	for _, request := range entry.Requests {
		key := string(request.Payload)
		if m.ordinals[key] == 0 {
			m.ordinals[key] = uint64(len(m.ordinals) + 1)
			record = fmt.Appendf(record, "%s\n", key)
		}
		responses = append(responses, binary.BigEndian.AppendUint64(nil, m.ordinals[key]))
	}
	if record != nil {
		history.Append(machine.StreamEvents, record)
	}
	return responses
}

// Query answers with the ordinal of the payload, or 0.
func (m *setMachine) Query(request machine.Request) machine.Continuation {
	ordinal := m.ordinals[string(request.Payload)]
	return func(machine.HistoryReader) ([]byte, error) {
		if len(request.Payload) == 0 {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "payload is empty")
		}
		return binary.BigEndian.AppendUint64(nil, ordinal), nil
	}
}

func (m *setMachine) Snapshot() func(io.Writer) error {
	ordinals := maps.Clone(m.ordinals)
	return func(writer io.Writer) error { return gob.NewEncoder(writer).Encode(ordinals) }
}

func (m *setMachine) Restore(reader io.Reader) error {
	clear(m.ordinals)
	return gob.NewDecoder(reader).Decode(&m.ordinals)
}

type testMember struct {
	directory string
	// address changes with each start, like that of a replaced machine.
	address     atomic.Pointer[string]
	clockOffset atomic.Int64
	// dropsPeerMessages loses everything that the member sends to its peers.
	dropsPeerMessages atomic.Bool

	node   *Node
	server *grpc.Server
	state  *setMachine
}

// testGroup runs three members on loopback sockets and temporary directories.
type testGroup struct {
	t         testing.TB
	members   []*testMember
	configure func(config *Config)
	client    *Client
}

func startGroup(t testing.TB, configure func(config *Config)) *testGroup {
	g := &testGroup{t: t, configure: configure}
	for id := range 3 {
		g.members = append(g.members, &testMember{directory: filepath.Join(t.TempDir(), strconv.Itoa(id+1))})
	}
	g.client = g.newClient(Caller{Role: machine.RoleGateway})
	for _, member := range g.members {
		g.startMember(member)
	}
	t.Cleanup(func() {
		for _, member := range g.members {
			g.killMember(member)
		}
	})
	g.waitUntilCaughtUp()
	return g
}

// dialMembers stands in for mutual TLS: the caller travels in the stream's metadata.
func (g *testGroup) dialMembers(caller Caller) (connections []grpc.ClientConnInterface) {
	addCaller := func(ctx context.Context) context.Context {
		return metadata.AppendToOutgoingContext(ctx, "role", strconv.Itoa(int(caller.Role)), "group", caller.Group)
	}
	for _, member := range g.members {
		connection, err := grpc.NewClient("passthrough:///member",
			grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff: backoff.Config{
					BaseDelay: 20 * time.Millisecond, Multiplier: 1, MaxDelay: 20 * time.Millisecond,
				},
				MinConnectTimeout: testTimeout,
			}),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
				address := member.address.Load()
				if address == nil {
					return nil, errors.New("member is down")
				}
				return new(net.Dialer).DialContext(ctx, "tcp", *address)
			}),
			grpc.WithUnaryInterceptor(func(
				ctx context.Context, method string, request, reply any, connection *grpc.ClientConn,
				invoke grpc.UnaryInvoker, options ...grpc.CallOption,
			) error {
				return invoke(addCaller(ctx), method, request, reply, connection, options...)
			}),
			grpc.WithStreamInterceptor(func(
				ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
				open grpc.Streamer, options ...grpc.CallOption,
			) (grpc.ClientStream, error) {
				return open(addCaller(ctx), description, connection, method, options...)
			}))
		requireNoError(g.t, err)
		g.t.Cleanup(func() { connection.Close() })
		connections = append(connections, connection)
	}
	return connections
}

// identifyByMetadata reads the last values, because a relay passes on those of its own caller.
func identifyByMetadata(ctx context.Context) (Caller, error) {
	roles, groups := metadata.ValueFromIncomingContext(ctx, "role"), metadata.ValueFromIncomingContext(ctx, "group")
	role, err := strconv.Atoi(roles[len(roles)-1])
	return Caller{Role: machine.Role(role), Group: groups[len(groups)-1]}, err
}

func (g *testGroup) newClient(caller Caller) *Client {
	client := NewClient(ClientConfig{Group: testGroupName, Members: g.dialMembers(caller), SubmitTimeout: testTimeout})
	g.t.Cleanup(client.Close)
	return client
}

func (g *testGroup) startMember(member *testMember) {
	id, _ := strconv.ParseUint(filepath.Base(member.directory), 10, 64)
	member.state = &setMachine{ordinals: map[string]uint64{}}
	config := Config{
		Group:        testGroupName,
		MemberID:     id,
		Members:      g.dialMembers(Caller{Role: machine.RoleLedger, Group: testGroupName}),
		Directory:    member.directory,
		StateMachine: member.state,
		Identify:     identifyByMetadata,
		Permit:       PermitGenesis,
		Logger:       slog.New(slog.NewTextHandler(g.t.Output(), nil)).With("member", id),
		Faults: Faults{
			GetClockOffset: func() time.Duration { return time.Duration(member.clockOffset.Load()) },
			GetCopyCount:   func() int { return 1 - int(convertBool(member.dropsPeerMessages.Load())) },
		},
	}
	if g.configure != nil {
		g.configure(&config)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(g.t, err)
	member.node, err = Start(config)
	requireNoError(g.t, err)
	member.server = grpc.NewServer(grpc.MaxRecvMsgSize(MaxMessageBytes))
	member.node.Register(member.server)
	go member.server.Serve(listener) //nolint:errcheck // It fails only when the test stops it.
	member.address.Store(new(listener.Addr().String()))
}

// killMember stops the member without a handover.
func (g *testGroup) killMember(member *testMember) {
	if member.node == nil {
		return
	}
	member.address.Store(nil)
	member.node.cancel(errStopped)
	member.server.Stop()
	requireNoError(g.t, member.node.Stop())
	member.node = nil
}

// waitForLeader returns the leader of the highest term and the other members.
func (g *testGroup) waitForLeader() (leader *testMember, followers []*testMember) {
	g.t.Helper()
	waitUntil(g.t, "a leader", func() bool {
		var highestTerm uint64
		leader = nil
		for _, member := range g.members {
			if member.node == nil {
				continue
			}
			status := member.node.GetStatus()
			if status.GetRole() == pb.MemberRole_MEMBER_ROLE_LEADER && status.GetTerm() > highestTerm {
				leader, highestTerm = member, status.GetTerm()
			}
		}
		return leader != nil
	})
	for _, member := range g.members {
		if member != leader {
			followers = append(followers, member)
		}
	}
	return leader, followers
}

func (g *testGroup) waitUntilCaughtUp() {
	g.t.Helper()
	for _, member := range g.members {
		waitUntil(g.t, "the fence to lift", func() bool {
			return member.node == nil || !member.node.GetStatus().GetFenced()
		})
	}
}

func (g *testGroup) addKey(key string) uint64 {
	g.t.Helper()
	response, err := g.client.Execute(g.t.Context(), []byte(key), PriorityNormal)
	requireNoError(g.t, err)
	return binary.BigEndian.Uint64(response)
}

// load adds new keys from several goroutines, and records the acknowledgements.
type load struct {
	group   *testGroup
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mutex        sync.Mutex
	acknowledged map[string]uint64
}

func (g *testGroup) startLoad() *load {
	ctx, cancel := context.WithCancel(g.t.Context())
	l := &load{group: g, cancel: cancel, acknowledged: map[string]uint64{}}
	for worker := range 16 {
		l.workers.Go(func() {
			for sequence := 0; ctx.Err() == nil; sequence++ {
				key := fmt.Sprintf("load/%d/%d", worker, sequence)
				if response, err := g.client.Execute(ctx, []byte(key), PriorityNormal); err == nil {
					l.mutex.Lock()
					l.acknowledged[key] = binary.BigEndian.Uint64(response)
					l.mutex.Unlock()
				}
			}
		})
	}
	return l
}

func (l *load) getCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.acknowledged)
}

func (l *load) waitForProgress(count int) {
	l.group.t.Helper()
	expected := l.getCount() + count
	waitUntil(l.group.t, "acknowledgements", func() bool { return l.getCount() >= expected })
}

// finishLoad requires every acknowledged key, with its ordinal, on every running member.
func (l *load) finishLoad() {
	g := l.group
	g.t.Helper()
	l.cancel()
	l.workers.Wait()
	g.addKey("last")
	for _, member := range g.members {
		if member.node == nil {
			continue
		}
		var ordinals map[string]uint64
		waitUntil(g.t, "the last key", func() bool {
			member.node.WithState(func() { ordinals = maps.Clone(member.state.ordinals) })
			return ordinals["last"] != 0
		})
		for key, expected := range l.acknowledged {
			if ordinals[key] != expected {
				g.t.Fatalf("%s has key=%q with ordinal=%d, expected %d", member.directory, key, ordinals[key], expected)
			}
		}
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting for %s", description)
		}
	}
}

var requireNoError = require.NoError
