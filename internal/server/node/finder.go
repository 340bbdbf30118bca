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
	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const finderRebuildDelay = time.Second

// finderRole is the finder process. Its state is recomputable, so the remedy for
// any failure of a view is a new one.
type finderRole struct {
	pb.UnimplementedFinderServiceServer
	environment *Environment
	// holdsLease is shard 1's last answer. While the shard is silent it stands, or electWithoutLease sets it:
	// two active finders cost only refusals (S9), and none would stop all netting.
	holdsLease atomic.Bool
	// leaseAnswerCount counts the answers of shard 1.
	leaseAnswerCount atomic.Uint64
	// isLeaseSilent is true after electionPollCount polls without such an answer.
	isLeaseSilent atomic.Bool
	// isHandingOver keeps the finder from competing for the lease.
	isHandingOver atomic.Bool
	view          atomic.Pointer[finderView]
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
	environment.Go("finder handover", role.watchStandbys)
	environment.Go("finder election", role.electWithoutLease)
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
	// A client of its own keeps the renewals from queuing behind submissions, which a failover resends first.
	shard := r.environment.newClient(config.NodeID{Role: config.RoleCoordinator, Group: 1})
	defer shard.Close()
	ticker := time.NewTicker(finder.LeaseInterval)
	defer ticker.Stop()
	lease := finder.Lease{Holder: r.environment.ID.String()}
	for {
		select {
		case <-ctx.Done():
			r.releaseLease(ctx, shard)
			return nil
		case <-ticker.C:
		}
		holdsLease := false
		if r.isHandingOver.Load() {
			r.releaseLease(ctx, shard)
		} else if view := r.view.Load(); view.isStarted.Load() && view.heardLedgerCount.Load() > 0 {
			var err error
			holdsLease, err = pollLease(ctx, shard, &lease, &view.checkpoints)
			if err == nil && !holdsLease && lease.IsRequested() {
				// A takeover does not wait for the next tick.
				holdsLease, err = pollLease(ctx, shard, &lease, &view.checkpoints)
			}
			if err != nil {
				continue
			}
			r.leaseAnswerCount.Add(1)
		}
		r.setActive(holdsLease)
	}
}

func (r *finderRole) setActive(isActive bool) {
	if isActive && !r.holdsLease.Load() {
		// A standby has few threads, and takes over with a backlog.
		r.environment.threadScaler.AddAllThreads()
	}
	if r.holdsLease.Swap(isActive) != isActive {
		r.environment.Logger.Info("finder changed its state", "active", isActive)
		r.view.Load().wakePlanner()
	}
}

func pollLease(
	ctx context.Context, shard *replica.Client, lease *finder.Lease, checkpoints *checkpointExchange,
) (isHeld bool, err error) {
	request := lease.BuildRequest()
	checkpoints.fillRequest(request, time.Now())
	response, err := requestLease(ctx, shard, request)
	if err != nil {
		return false, err
	}
	checkpoints.observeResponse(request, response, time.Now())
	return lease.ObserveAnswer(response.FinderLease, response.TimeMs), nil
}

// releaseLease spares a standby the wait for the lease to expire.
func (r *finderRole) releaseLease(ctx context.Context, shard *replica.Client) {
	if !r.holdsLease.Swap(false) {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finder.LeaseInterval)
	defer cancel()
	_, err := requestLease(ctx, shard, &pb.FinderLeaseRequest{Holder: r.environment.ID.String()})
	if err != nil {
		r.environment.Logger.Info("finder lease is left to expire", "cause", err)
	}
}

func requestLease(
	ctx context.Context, shard *replica.Client, request *pb.FinderLeaseRequest,
) (*pb.CoordinatorResponse, error) {
	payload := pb.Encode(&pb.CoordinatorRequest{FinderLease: request})
	return decodeShardResponse(shard.Execute(ctx, payload, replica.PriorityHigh))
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
