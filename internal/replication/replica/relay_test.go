package replica

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// testLink is a TCP proxy to one replica. While it is cut it holds back all bytes, as a sender's kernel does.
type testLink struct {
	grpc.ClientConnInterface
	isCut atomic.Bool
	// isSlow makes a cut link report a transfer.
	isSlow        atomic.Bool
	receivedBytes atomic.Uint64
}

func (l *testLink) GetReadTime() time.Time { return time.Time{} }

func (l *testLink) CountTransferredBytes() uint64 {
	if l.isSlow.Load() {
		l.receivedBytes.Add(1)
	}
	return l.receivedBytes.Load()
}

func (l *testLink) copyBytes(ctx context.Context, destination, source net.Conn, byteCount *atomic.Uint64) {
	defer destination.Close()
	for buffer := make([]byte, 32<<10); ; {
		count, err := source.Read(buffer)
		for l.isCut.Load() && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		byteCount.Add(uint64(count))
		if _, writeErr := destination.Write(buffer[:count]); err != nil || writeErr != nil {
			return
		}
	}
}

func (l *testLink) serveConnections(ctx context.Context, listener net.Listener, target *testMember) {
	for {
		accepted, err := listener.Accept()
		if err != nil {
			return
		}
		var dialed net.Conn
		if address := target.address.Load(); address != nil {
			dialed, _ = net.Dial("tcp", *address)
		}
		if dialed == nil {
			accepted.Close()
			continue
		}
		go l.copyBytes(ctx, dialed, accepted, new(atomic.Uint64))
		go l.copyBytes(ctx, accepted, dialed, &l.receivedBytes)
	}
}

// newLinkedClient returns a client that has a testLink to each replica.
func (g *testGroup) newLinkedClient(caller Caller, config ClientConfig) (*Client, map[*testMember]*testLink) {
	proxies, links := &testGroup{t: g.t}, map[*testMember]*testLink{}
	for _, member := range g.members {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		requireNoError(g.t, err)
		g.t.Cleanup(func() { listener.Close() })
		proxy := &testMember{}
		proxy.address.Store(new(listener.Addr().String()))
		proxies.members, links[member] = append(proxies.members, proxy), &testLink{}
		go links[member].serveConnections(g.t.Context(), listener, member)
	}
	for index, connection := range proxies.dialMembers(caller) {
		links[g.members[index]].ClientConnInterface = connection
		config.Members = append(config.Members, links[g.members[index]])
	}
	config.Group, config.SubmitTimeout = testGroupName, testTimeout
	client := NewClient(config)
	g.t.Cleanup(client.Close)
	return client, links
}

// startStableGroup has an election timeout that a busy machine does not reach, so that the leader stays.
func startStableGroup(t *testing.T, configure func(config *Config)) *testGroup {
	if testing.Short() {
		t.Skip("takes several seconds")
	}
	t.Parallel()
	return startGroup(t, func(config *Config) {
		config.ElectionTimeout = 3 * time.Second
		if configure != nil {
			configure(config)
		}
	})
}

func isRelayed(client *Client) bool {
	chosen := client.leaders.getLeader().route
	return chosen != nil && chosen.isRelayed
}

func executeKey(t *testing.T, client *Client, key string) {
	t.Helper()
	_, err := client.Execute(t.Context(), []byte(key), PriorityNormal)
	requireNoError(t, err)
}

func TestClientUsesARelayUntilItsLinkHeals(t *testing.T) {
	g := startStableGroup(t, nil)
	leader, _ := g.waitForLeader()
	client, links := g.newLinkedClient(Caller{Role: machine.RoleGateway}, ClientConfig{})
	var keys atomic.Value
	keys.Store("")
	go client.Subscribe(t.Context(), machine.StreamEvents, 0, //nolint:errcheck // It ends with the test.
		func(_ uint64, _ int64, record []byte) error {
			keys.Store(keys.Load().(string) + string(record))
			return nil
		})
	executeKey(t, client, "before")

	links[leader].isCut.Store(true)
	executeKey(t, client, "during")
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	answer, err := client.Query(ctx, []byte("during"), Linearizable)
	if err != nil || answer[7] != 2 || !isRelayed(client) {
		t.Fatalf("Query = %v, %v with is_relayed=%t, expected the ordinal 2 through a relay", answer, err,
			isRelayed(client))
	}
	if _, err := client.Query(ctx, nil, Linearizable); !errors.As(err, new(*pb.Error)) {
		t.Errorf("Query = %v, expected the state machine's rejection", err)
	}
	waitUntil(t, "the relayed record", func() bool { return keys.Load() == "before\nduring\n" })

	links[leader].isCut.Store(false)
	waitUntil(t, "the direct route", func() bool { return client.HasLeader() && !isRelayed(client) })
	executeKey(t, client, "after")
	waitUntil(t, "each record once", func() bool { return keys.Load() == "before\nduring\nafter\n" })
}

func TestClientLeavesARelayThatFails(t *testing.T) {
	g := startStableGroup(t, nil)
	leader, _ := g.waitForLeader()
	client, links := g.newLinkedClient(Caller{Role: machine.RoleGateway}, ClientConfig{})
	// The client has never had a claim from the leader.
	links[leader].isCut.Store(true)
	executeKey(t, client, "first relay")
	firstRelay := g.members[client.leaders.getLeader().route.replicaIndex]
	links[firstRelay].isCut.Store(true)
	executeKey(t, client, "second relay")
	for _, link := range links {
		link.isCut.Store(link != links[leader])
	}
	executeKey(t, client, "direct")
	if version := client.GetVersion(); version != machine.NewestVersion {
		t.Errorf("GetVersion = %d, expected %d", version, machine.NewestVersion)
	}
}

func TestClientStaysOnALinkThatTransfersBytes(t *testing.T) {
	g := startStableGroup(t, nil)
	leader, _ := g.waitForLeader()
	client, links := g.newLinkedClient(Caller{Role: machine.RoleGateway}, ClientConfig{})
	executeKey(t, client, "before")
	waitUntil(t, "the direct route", func() bool { return client.HasLeader() && !isRelayed(client) })
	choice := client.leaders.getLeader()
	links[leader].isSlow.Store(true)
	links[leader].isCut.Store(true)
	time.AfterFunc(2*time.Second, func() { links[leader].isCut.Store(false) })
	executeKey(t, client, "delayed")
	if choice.ctx.Err() != nil {
		t.Error("the client has changed its route during a transfer")
	}
}

func TestRelayKeepsTheCallerAndTheEvidenceOfCommits(t *testing.T) {
	const senderTimeMS = 1234
	var mutex sync.Mutex
	var callers []machine.Role
	senders := map[string]int64{}
	g := startStableGroup(t, func(config *Config) {
		config.OnSenderTime = func(group string, timeMS int64) {
			mutex.Lock()
			defer mutex.Unlock()
			senders[group] = timeMS
		}
		config.Hooks.OnApplied = func(entry *machine.Entry) {
			mutex.Lock()
			defer mutex.Unlock()
			for _, request := range entry.Requests {
				callers = append(callers, request.Caller)
			}
		}
	})
	leader, _ := g.waitForLeader()
	var committedTerm atomic.Uint64
	client, links := g.newLinkedClient(Caller{Role: machine.RoleCoordinator, Group: "shard-1"}, ClientConfig{
		GetSenderTimeMS: func() int64 { return senderTimeMS },
		OnCommitted:     func(committed core.CommitBound) { committedTerm.Store(committed.Term) },
	})
	links[leader].isCut.Store(true)
	executeKey(t, client, "key")
	if err := client.ExportSnapshot(t.Context(), io.Discard); status.Code(err) != codes.PermissionDenied {
		t.Errorf("ExportSnapshot = %v for a coordinator, expected PermissionDenied", err)
	}
	admin, links := g.newLinkedClient(Caller{Role: machine.RoleAdmin}, ClientConfig{})
	links[leader].isCut.Store(true)
	requireNoError(t, admin.ExportSnapshot(t.Context(), io.Discard))

	expectedTerm := leader.node.GetStatus().GetTerm()
	mutex.Lock()
	defer mutex.Unlock()
	if !slices.Equal(slices.Compact(callers), []machine.Role{machine.RoleCoordinator}) || len(senders) != 1 ||
		senders["shard-1"] != senderTimeMS || committedTerm.Load() != expectedTerm {
		t.Errorf("callers=%v, sender_times=%v and committed_term=%d, expected the coordinator, shard-1 at %d and %d",
			callers, senders, committedTerm.Load(), senderTimeMS, expectedTerm)
	}
}

func TestOnlyAReplicaOfTheGroupNamesAnotherCaller(t *testing.T) {
	g := startStableGroup(t, nil)
	leader, followers := g.waitForLeader()
	connections := g.dialMembers(Caller{Role: machine.RoleLedger, Group: "group-2"})
	ctx := metadata.AppendToOutgoingContext(t.Context(), callerRoleHeader, "6", callerGroupHeader, "")
	for _, testCase := range []struct {
		target       *testMember
		service      string
		expectedCode codes.Code
	}{
		{target: leader, service: pb.GroupService_ServiceDesc.ServiceName, expectedCode: codes.PermissionDenied},
		{target: leader, service: relayedServiceName, expectedCode: codes.Unauthenticated},
		{target: followers[0], service: relayServiceName, expectedCode: codes.PermissionDenied},
	} {
		err := connections[slices.Index(g.members, testCase.target)].Invoke(ctx,
			"/"+testCase.service+"/ExportSnapshot", &pb.GroupEmpty{}, &pb.GroupChunk{})
		if status.Code(err) != testCase.expectedCode {
			t.Errorf("ExportSnapshot of %s = %v, expected %s", testCase.service, err, testCase.expectedCode)
		}
	}
}

func TestLeaderRefusesTheBatchesOfAReplacedStream(t *testing.T) {
	g := startStableGroup(t, nil)
	leader, _ := g.waitForLeader()
	term := leader.node.GetStatus().GetTerm()
	connection := g.dialMembers(Caller{Role: machine.RoleGateway})[slices.Index(g.members, leader)]
	for _, testCase := range []struct {
		name                         string
		term, clientID, streamNumber uint64
		expectedCode                 codes.Code
	}{
		{name: "new stream", term: term, clientID: 1, streamNumber: 2},
		{name: "replaced stream", term: term, clientID: 1, streamNumber: 1, expectedCode: codes.Unavailable},
		{name: "other term", term: term + 1, clientID: 1, streamNumber: 3, expectedCode: codes.Unavailable},
		{name: "other client", term: term, clientID: 2, streamNumber: 1},
		{name: "release 0.4.0"},
	} {
		stream, err := pb.NewGroupServiceClient(connection).Submit(t.Context())
		requireNoError(t, err)
		requireNoError(t, stream.Send(&pb.GroupCommandBatch{
			Commands: []*pb.GroupCommand{{Payload: []byte(testCase.name)}},
			Term:     testCase.term, ClientId: testCase.clientID, StreamNumber: testCase.streamNumber,
		}))
		_, err = stream.Recv()
		answer, queryErr := g.client.Query(t.Context(), []byte(testCase.name), Linearizable)
		requireNoError(t, queryErr)
		if isApplied := answer[7] != 0; status.Code(err) != testCase.expectedCode || isApplied != (err == nil) {
			t.Errorf("%s: Recv = %v with is_applied=%t, expected %s", testCase.name, err, isApplied, testCase.expectedCode)
		}
	}
}

func TestReplicaExplainsAMissingLeader(t *testing.T) {
	t.Parallel()
	silent := func(id uint64) *pb.MemberStatus { return &pb.MemberStatus{MemberId: id, Error: "deadline exceeded"} }
	for expected, statuses := range map[string][]*pb.MemberStatus{
		"does not hear the group's leader, member 1": {silent(1), nil, {MemberId: 3, LeaderId: 1, Term: 2}},
		"members [1 3] do not answer":                {silent(1), nil, silent(3)},
		"the group has no leader":                    {silent(1), nil, {MemberId: 3}},
	} {
		if actual := describeMissingLeader(statuses); !strings.Contains(actual.Error(), expected) {
			t.Errorf("describeMissingLeader(%v) = %q, expected %q", statuses, actual, expected)
		}
	}
}
