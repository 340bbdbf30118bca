// Package finderrole runs a finder.Finder in a process. It feeds the finder from the ledgers' streams, competes for the
// lease, submits the planned cycles and serves explanations.
package finderrole

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/base/fairshare"
	"github.com/cervane/cervane/internal/base/speedprobe"
	"github.com/cervane/cervane/internal/base/stage"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/replication/succession"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const rebuildDelay = time.Second

// Config is what the role needs from its process.
type Config struct {
	ID config.NodeID
	// GetSettings returns the cluster's stored settings, which may change.
	GetSettings func() *config.Settings
	// GetLedgerClients and GetShardClients return the shared clients of the groups, indexed by number - 1.
	GetLedgerClients, GetShardClients func() []*replica.Client
	// NewLeaseClient returns a client of shard 1 that the role closes.
	NewLeaseClient func() *replica.Client
	// ListFinders returns a connection to each finder, indexed by number - 1.
	ListFinders func() []grpc.ClientConnInterface
	// WaitForExit returns true when the process of a finder that was connected has exited, and false when ctx ends.
	WaitForExit func(ctx context.Context, finder config.NodeID) bool
	// GetPreference says where the finder runs.
	GetPreference func() succession.Preference
	// StartTask runs a task until the process shuts down.
	StartTask func(name string, task func(ctx context.Context) error)
	// OnActivation is called when a standby becomes the active finder.
	OnActivation func()
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
}

// Role is the finder process. Its state is recomputable, so the remedy for
// any failure of a view is a new one.
type Role struct {
	pb.UnimplementedFinderServiceServer
	config Config
	// holdsLease is shard 1's last answer. While the shard is silent it stands, or electWithoutLease sets it:
	// two active finders cost only refusals (S9), and none would stop all netting.
	holdsLease atomic.Bool
	// leaseAnswerCount counts the answers of shard 1.
	leaseAnswerCount atomic.Uint64
	// isLeaseSilent is true after electionPollCount polls without such an answer.
	isLeaseSilent atomic.Bool
	// isHandingOver keeps the finder from competing for the lease.
	isHandingOver atomic.Bool
	// cancelPoll and handoverStarts make renewLease release the lease at once. A poll can outlast the handover.
	cancelPoll     atomic.Pointer[context.CancelFunc]
	handoverStarts chan struct{}
	view           atomic.Pointer[graphView]
	// leasePolls has the duration of each poll, from its planned time.
	leasePolls durationSamples
	// renewal is nil until shard 1 has answered.
	renewal atomic.Pointer[renewal]
	// exitedHolders passes the name of a holder whose process has exited to renewLease.
	exitedHolders chan string
	// holderExitedAt tells the view that it has got the lease because of such an exit.
	holderExitedAt atomic.Pointer[time.Time]
	// candidacy is that of the last round of followPreference.
	candidacy atomic.Pointer[pb.Candidacy]
	// explainSlots admits explanations.
	explainSlots *fairshare.Queue
	planMeter    stage.Meter
	backlog      backlogMeter
	// measureShare is speedprobe.MeasureShare, except in tests.
	measureShare func() float32
}

// Start starts the role's tasks. The caller registers the result as its pb.FinderServiceServer.
func Start(config Config) *Role {
	role := &Role{
		config: config, explainSlots: fairshare.NewQueue(explainSlotCount), measureShare: speedprobe.MeasureShare,
		exitedHolders: make(chan string, 1), handoverStarts: make(chan struct{}, 1),
	}
	role.view.Store(newView(role))
	role.candidacy.Store(&pb.Candidacy{})
	role.registerMetrics()
	config.StartTask("finder", role.runViews)
	config.StartTask("finder lease", role.renewLease)
	config.StartTask("finder handover", role.watchStandbys)
	config.StartTask("finder preference", role.followPreference)
	config.StartTask("finder holder watch", role.watchHolder)
	config.StartTask("finder exit watch", role.watchExits)
	config.StartTask("finder election", role.electWithoutLease)
	return role
}

// IsActive reports whether this finder submits cycles.
func (r *Role) IsActive() bool { return r.holdsLease.Load() }

// CheckReadiness does not block.
func (r *Role) CheckReadiness() error {
	if !r.view.Load().isStarted.Load() {
		return errors.New("the finder is loading the ledgers' open state")
	}
	return nil
}

func (r *Role) runViews(ctx context.Context) error {
	for {
		err := r.view.Load().runUntilFailure(ctx)
		if ctx.Err() == nil {
			r.config.Logger.Warn("finder rebuilds its view", "cause", err)
			r.view.Store(newView(r))
		}
		if !wait.SleepUnlessDone(ctx, rebuildDelay) {
			return nil
		}
	}
}

// renewLease competes for the lease whenever this finder's view can plan, so
// that a finder that is loading or cut off from the ledgers leaves it to a standby.
func (r *Role) renewLease(ctx context.Context) error {
	// A client of its own keeps the renewals from queuing behind submissions, which a failover resends first.
	shard := groupclient.NewShard(0, r.config.NewLeaseClient())
	defer shard.Close()
	ticker := time.NewTicker(finder.LeaseInterval)
	defer ticker.Stop()
	lease := finder.Lease{Holder: r.config.ID.String()}
	for {
		var dueAt time.Time
		var exitedHolder string
		select {
		case <-ctx.Done():
			r.releaseLease(ctx, shard)
			return nil
		case dueAt = <-ticker.C:
		case <-r.handoverStarts:
			dueAt = time.Now()
		case exitedHolder = <-r.exitedHolders:
			dueAt = time.Now()
		}
		holdsLease := false
		if r.isHandingOver.Load() {
			r.releaseLease(ctx, shard)
		} else if view := r.view.Load(); view.isStarted.Load() && view.heardLedgerCount.Load() > 0 {
			if exitedHolder != "" {
				// The client keeps the order, so the poll need not wait for this answer.
				release := &pb.CoordinatorRequest{FinderLease: lease.BuildRelease(exitedHolder)}
				shard.Client.Submit(pb.Encode(release), replica.PriorityHigh, func([]byte, error) {})
			}
			var err error
			holdsLease, err = r.pollLease(ctx, shard, &lease, &view.checkpoints)
			if err == nil && !holdsLease && lease.IsRequested() {
				// A takeover does not wait for the next tick.
				holdsLease, err = r.pollLease(ctx, shard, &lease, &view.checkpoints)
			}
			if err != nil {
				continue
			}
			r.leaseAnswerCount.Add(1)
			r.leasePolls.addSample(time.Since(dueAt))
		}
		if holdsLease && exitedHolder != "" {
			r.holderExitedAt.Store(new(dueAt.Add(-r.getGrantDelay())))
		}
		r.setActive(holdsLease)
	}
}

func (r *Role) setActive(isActive bool) {
	if isActive && !r.holdsLease.Load() {
		r.config.OnActivation()
	}
	if r.holdsLease.Swap(isActive) != isActive {
		r.config.Logger.Info("finder changed its state", "active", isActive)
		r.view.Load().wakePlanner()
	}
}

func (r *Role) pollLease(
	ctx context.Context, shard *groupclient.Shard, lease *finder.Lease, checkpoints *checkpointExchange,
) (isHeld bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.cancelPoll.Store(&cancel)
	request := lease.BuildRequest()
	checkpoints.fillRequest(request, time.Now())
	response, failure := shard.ExecuteRequest(ctx, &pb.CoordinatorRequest{FinderLease: request})
	if failure != nil {
		return false, failure
	}
	checkpoints.observeResponse(request, response, time.Now())
	lease.IsHolderUnreachable = r.observeLease(response.FinderLease)
	return lease.ObserveAnswer(response.FinderLease, response.TimeMs), nil
}

// releaseLease spares a standby the wait for the lease to expire.
func (r *Role) releaseLease(ctx context.Context, shard *groupclient.Shard) {
	if !r.holdsLease.Swap(false) {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finder.LeaseInterval)
	defer cancel()
	request := &pb.CoordinatorRequest{FinderLease: &pb.FinderLeaseRequest{Holder: r.config.ID.String()}}
	if _, err := shard.ExecuteRequest(ctx, request); err != nil {
		r.config.Logger.Info("finder lease is left to expire", "cause", err)
	}
}

// newIncarnation returns a unique name that sorts by time, which keeps the
// history keys of the finder's submissions sequential.
func newIncarnation() string {
	return strconv.FormatInt(time.Now().Unix(), 36) + rand.Text()[:6]
}
