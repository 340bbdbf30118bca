package node

import (
	"context"
	"crypto/rand"
	"errors"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/base/fairshare"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// A standby takes over within finderLeaseDuration + 2*finderLeaseInterval.
	finderLeaseDuration = 700 * time.Millisecond
	finderLeaseInterval = 100 * time.Millisecond
	finderRebuildDelay  = time.Second
)

// finderRole is the finder process. Its state is recomputable, so the remedy for
// any failure of a view is a new one.
type finderRole struct {
	pb.UnimplementedFinderServiceServer
	environment *Environment
	// holdsLease is shard 1's last answer. It stands while the shard is silent:
	// two active finders cost only refusals (S9), and none would stop all netting.
	holdsLease atomic.Bool
	view       atomic.Pointer[finderView]
	// explainSlots admits explanations.
	explainSlots *fairshare.Queue
}

func startFinder(environment *Environment) error {
	role := &finderRole{environment: environment, explainSlots: fairshare.NewQueue(explainSlotCount)}
	role.view.Store(newFinderView(role))
	pb.RegisterFinderServiceServer(environment.Server, role)
	role.registerMetrics()
	environment.SetActiveCheck(role.holdsLease.Load)
	environment.SetReadinessCheck(func() error {
		if !role.view.Load().isStarted.Load() {
			return errors.New("the finder is loading the ledgers' open state")
		}
		return nil
	})
	environment.Go("finder", role.runViews)
	environment.Go("finder lease", role.renewLease)
	return nil
}

func (r *finderRole) runViews(ctx context.Context) error {
	for {
		err := r.view.Load().runUntilFailure(ctx)
		if ctx.Err() == nil {
			r.environment.Logger.Warn("finder rebuilds its view", "cause", err)
			r.view.Store(newFinderView(r))
		}
		if !wait.SleepUnlessDone(ctx, finderRebuildDelay) {
			return nil
		}
	}
}

// renewLease competes for the lease whenever this finder's view can plan, so
// that a finder that is loading or cut off from the ledgers leaves it to a standby.
func (r *finderRole) renewLease(ctx context.Context) error {
	ticker := time.NewTicker(finderLeaseInterval)
	defer ticker.Stop()
	// A standby first only reads the lease, with a duration of 0, and asks for it
	// one interval after it saw it expired. When shard 1 fails over, the holder
	// thus keeps the lease, and no cycle in flight is planned twice.
	var duration time.Duration
	for {
		select {
		case <-ctx.Done():
			r.releaseLease(ctx)
			return nil
		case <-ticker.C:
		}
		holdsLease := false
		if view := r.view.Load(); view.isStarted.Load() && view.hearsLedger.Load() {
			response, err := r.requestLease(ctx, duration)
			if err != nil {
				continue
			}
			isExpired := response.FinderLease.GetExpiresAtMs() <= response.TimeMs
			holdsLease = !isExpired && response.FinderLease.GetHolder() == r.environment.ID.String()
			if duration = 0; holdsLease || isExpired {
				duration = finderLeaseDuration
			}
		}
		if r.holdsLease.Swap(holdsLease) != holdsLease {
			r.environment.Logger.Info("finder changed its state", "active", holdsLease)
			r.view.Load().wakePlanner()
		}
	}
}

// releaseLease spares a standby the wait for the lease to expire.
func (r *finderRole) releaseLease(ctx context.Context) {
	if !r.holdsLease.Swap(false) {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finderLeaseInterval)
	defer cancel()
	if _, err := r.requestLease(ctx, 0); err != nil {
		r.environment.Logger.Info("finder lease is left to expire", "cause", err)
	}
}

func (r *finderRole) requestLease(ctx context.Context, duration time.Duration) (*pb.CoordinatorResponse, error) {
	request := &pb.CoordinatorRequest{
		FinderLease: &pb.FinderLeaseRequest{Holder: r.environment.ID.String(), DurationMs: duration.Milliseconds()},
	}
	return decodeShardResponse(r.environment.GetShardClient(1).Execute(ctx, pb.Encode(request), replica.PriorityHigh))
}

func decodeShardResponse(encoded []byte, err error) (*pb.CoordinatorResponse, error) {
	if err != nil {
		return nil, err
	}
	response := &pb.CoordinatorResponse{}
	if err := response.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	if response.Error != nil {
		return nil, response.Error
	}
	return response, nil
}

// newIncarnation returns a unique name that sorts by time, which keeps the
// history keys of the finder's submissions sequential.
func newIncarnation() string {
	return strconv.FormatInt(time.Now().Unix(), 36) + rand.Text()[:6]
}
