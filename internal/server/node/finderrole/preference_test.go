package finderrole

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/lab/grouptest"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/replication/succession"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/ledger"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

// peerConnection calls a finder as another finder does.
type peerConnection struct {
	grpc.ClientConnInterface
	role *Role
}

func (c peerConnection) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) (err error) {
	certificate := &x509.Certificate{URIs: []*url.URL{{Scheme: "cervane", Host: c.role.config.ID.String(), Path: "/1"}}}
	state := tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{certificate}}}
	ctx = peer.NewContext(ctx, &peer.Peer{AuthInfo: credentials.TLSInfo{State: state}})
	var answer proto.Message
	if strings.HasSuffix(method, "/GetCandidacy") {
		answer, err = c.role.GetCandidacy(ctx, request.(*pb.GetFinderStatusRequest))
	} else {
		answer, err = c.role.GetStatus(ctx, request.(*pb.GetFinderStatusRequest))
	}
	if err == nil {
		proto.Merge(response.(proto.Message), answer)
	}
	return err
}

// finderPair runs two finders on a real ledger and shard. The planning goroutine of the active one is never idle.
// A loaded test machine can move the lease for another reason, so the backlog and the slowness follow the lease.
type finderPair struct {
	roles []*Role
	// isHolderSlow gives the active finder half of the other's speed.
	isHolderSlow atomic.Bool
	// relievedRole is the first finder that has left the lease because of its backlog. That ends the backlog.
	relievedRole atomic.Pointer[Role]
}

// handoverLog receives the log of one finder.
type handoverLog struct {
	pair  *finderPair
	index int
}

func (l handoverLog) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "reason="+string(succession.ReasonBacklog)) {
		l.pair.relievedRole.CompareAndSwap(nil, l.pair.roles[l.index])
	}
	return len(line), nil
}

func startFinderPair(t *testing.T) *finderPair {
	settings, err := config.NewSettings("ledger_count=1", "shard_count=1", "finder_count=2")
	require.NoError(t, err)
	newLedgerClient := grouptest.StartMember(t, "ledger", ledger.New(ledger.Config{ID: 1, LedgerCount: 1}), machine.RoleFinder)
	newShardClient := grouptest.StartMember(t, "shard", coordinator.NewMachine(1), machine.RoleFinder)
	pair := &finderPair{}
	var tasks []func(context.Context) error
	var connections []grpc.ClientConnInterface
	for index := range 2 {
		ledgers, shards := []*replica.Client{newLedgerClient()}, []*replica.Client{newShardClient()}
		role := Start(Config{
			ID:               config.NodeID{Role: config.RoleFinder, Member: uint32(index + 1)},
			GetSettings:      func() *config.Settings { return &settings },
			GetLedgerClients: func() []*replica.Client { return ledgers },
			GetShardClients:  func() []*replica.Client { return shards },
			NewLeaseClient:   newShardClient,
			ListFinders:      func() []grpc.ClientConnInterface { return connections },
			WaitForExit:      func(ctx context.Context, _ config.NodeID) bool { <-ctx.Done(); return false },
			GetPreference:    func() succession.Preference { return succession.Preference{IsEnabled: true} },
			StartTask:        func(_ string, task func(context.Context) error) { tasks = append(tasks, task) },
			OnActivation:     func() {},
			Logger:           slog.New(slog.NewTextHandler(handoverLog{pair, index}, nil)),
			Registerer:       prometheus.NewRegistry(),
		})
		role.measureShare = func() float32 {
			if role.IsActive() && pair.isHolderSlow.Load() {
				return 0.02
			}
			return 0.01
		}
		tasks = append(tasks, func(ctx context.Context) error { return pair.occupyPlanner(ctx, role) })
		pair.roles, connections = append(pair.roles, role), append(connections, peerConnection{role: role})
	}
	var running sync.WaitGroup
	for _, task := range tasks {
		running.Go(func() {
			if err := task(t.Context()); err != nil {
				t.Error(err)
			}
		})
	}
	t.Cleanup(running.Wait)
	return pair
}

func (p *finderPair) occupyPlanner(ctx context.Context, role *Role) error {
	for wait.SleepUnlessDone(ctx, time.Millisecond) {
		if role.IsActive() && p.relievedRole.Load() == nil {
			// An error means that the test has ended.
			_ = role.view.Load().executeInput(ctx, func() { time.Sleep(4 * succession.BacklogMargin) })
		}
	}
	return nil
}

func waitUntil(t *testing.T, condition string, isMet func() bool) {
	t.Helper()
	const timeout = 2 * time.Minute
	for deadline := time.Now().Add(timeout); !isMet(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("condition=%q is false after %v", condition, timeout)
		}
	}
}

func TestFinderWithABacklogHandsOverOnlyToAFasterStandby(t *testing.T) {
	longtest.SkipIfShort(t)
	pair := startFinderPair(t)
	var last *pb.Candidacy
	for round := range 4 {
		waitUntil(t, fmt.Sprint("the active finder reports a backlog in round ", round), func() bool {
			for _, role := range pair.roles {
				if current := role.candidacy.Load(); role.IsActive() && current != last && current.BacklogNs > int64(succession.BacklogMargin) {
					last = current
					return true
				}
			}
			return pair.relievedRole.Load() != nil
		})
	}
	if relieved := pair.relievedRole.Load(); relieved != nil {
		t.Fatalf("finder=%v has left the lease to a standby of equal speed", relieved.config.ID)
	}

	pair.isHolderSlow.Store(true)
	waitUntil(t, "a finder leaves the lease because of its backlog", func() bool { return pair.relievedRole.Load() != nil })
	relieved := pair.relievedRole.Load()
	successor := pair.roles[2-relieved.config.ID.Member]
	waitUntil(t, "only the standby plans", func() bool {
		return successor.view.Load().status.Load().Active && !relieved.view.Load().status.Load().Active
	})
}
