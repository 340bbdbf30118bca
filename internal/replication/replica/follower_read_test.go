package replica

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// observedMachine counts its queries, and delays their continuations and its entries.
type observedMachine struct {
	machine.StateMachine
	queryCount             atomic.Int64
	queryDelay, applyDelay atomic.Int64
	// queriedFile, unless it is nil, is read by each continuation.
	queriedFile atomic.Pointer[vfs.File]
}

func (m *observedMachine) Apply(entry *machine.Entry, history machine.History) [][]byte {
	time.Sleep(time.Duration(m.applyDelay.Load()))
	return m.StateMachine.Apply(entry, history)
}

func (m *observedMachine) Query(request machine.Request) machine.Continuation {
	m.queryCount.Add(1)
	continuation := m.StateMachine.Query(request)
	return func(history machine.HistoryReader) ([]byte, error) {
		time.Sleep(time.Duration(m.queryDelay.Load()))
		if file := m.queriedFile.Load(); file != nil {
			_, _ = (*file).ReadAt(make([]byte, 1), 0)
		}
		return continuation(history)
	}
}

type observedGroup struct {
	*testGroup
	reader *Client
	links  map[*testMember]*testLink
	// follower is the one that reader selects first.
	leader, follower *testMember
}

func getObserved(member *testMember) *observedMachine {
	return member.node.config.StateMachine.(*observedMachine)
}

func startObservedGroup(t *testing.T) *observedGroup {
	g := &observedGroup{testGroup: startStableGroup(t, func(config *Config) {
		config.StateMachine = &observedMachine{StateMachine: config.StateMachine}
	})}
	g.leader, _ = g.waitForLeader()
	g.follower = g.members[g.leader.node.config.MemberID%3]
	g.reader, g.links = g.newLinkedClient(Caller{Role: machine.RoleGateway}, ClientConfig{})
	waitUntil(t, "every replica's claim", func() bool { return g.isFollowerSelected() && g.hasCurrentClaims() })
	return g
}

// hasCurrentClaims reports whether reader has heard every replica in the leader's term.
func (g *observedGroup) hasCurrentClaims() bool {
	term, tracker := g.leader.node.GetStatus().GetTerm(), g.reader.leaders
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return !slices.ContainsFunc(tracker.claims, func(claim *pb.GroupLeadership) bool { return claim.GetTerm() != term })
}

func (g *observedGroup) isFollowerSelected() bool {
	index, isFound := g.reader.leaders.selectFollower()
	return isFound && g.members[index] == g.follower
}

// requireFreshRead writes key, and requires that the next read has it.
func (g *observedGroup) requireFreshRead(key string) {
	expected := g.addKey(key)
	answer, err := g.reader.Query(g.t.Context(), []byte(key), LinearizableOnFollower)
	if err != nil || binary.BigEndian.Uint64(answer) != expected {
		g.t.Errorf("key=%q has answer=%x and error=%v, expected ordinal=%d", key, answer, err, expected)
	}
}

func TestLaggingFollowerAnswersWithEveryAcknowledgedWrite(t *testing.T) {
	g := startObservedGroup(t)
	observed := getObserved(g.follower)
	// An attempt that a busy machine delays too long is answered elsewhere.
	for attempt := 0; observed.queryCount.Load() < 3; attempt++ {
		waitUntil(t, "the selection of the follower", g.isFollowerSelected)
		// The follower has several entries to apply when the read arrives.
		observed.applyDelay.Store(int64(200 * time.Millisecond))
		for index := range 3 {
			g.addKey(fmt.Sprint(attempt, "/", index))
		}
		observed.applyDelay.Store(int64(20 * time.Millisecond))
		g.requireFreshRead(fmt.Sprint(attempt))
	}
}

func TestSlowQueryStaysOnItsFollower(t *testing.T) {
	g := startObservedGroup(t)
	getObserved(g.follower).queryDelay.Store(int64(2 * memberTimeout))
	g.requireFreshRead("key")
	if actual := getObserved(g.leader).queryCount.Load(); actual != 0 {
		t.Errorf("the leader has query_count=%d, expected 0", actual)
	}
}

// hangQueries makes each query of the follower read a file whose reads return only at the end of the test.
func (g *observedGroup) hangQueries() {
	hanging := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			<-g.t.Context().Done()
		}
		return nil
	}))
	file, err := g.follower.node.reads.WrapFileSystem(hanging).Create("file", vfs.WriteCategoryUnspecified)
	requireNoError(g.t, err)
	getObserved(g.follower).queriedFile.Store(&file)
}

func TestFailedFollowerCostsOnlyTime(t *testing.T) {
	for name, fail := range map[string]func(g *observedGroup){
		"killed":              func(g *observedGroup) { g.killMember(g.follower) },
		"cut off from reader": func(g *observedGroup) { g.links[g.follower].isCut.Store(true) },
		"hung read":           (*observedGroup).hangQueries,
		"far behind":          func(g *observedGroup) { getObserved(g.follower).applyDelay.Store(int64(2 * memberTimeout)) },
	} {
		t.Run(name, func(t *testing.T) {
			g := startObservedGroup(t)
			fail(g)
			g.requireFreshRead("first")
			if index, isFound := g.reader.leaders.selectFollower(); !isFound || g.members[index] == g.follower {
				t.Errorf("follower_index=%d and is_found=%t, expected the other follower", index, isFound)
			}
			g.requireFreshRead("second")
		})
	}
}
