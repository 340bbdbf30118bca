// Package repair is the controller that runs in the daemon of each machine with the authority's key. It admits machines,
// delivers the cluster state, replaces the nodes of dead or full machines, and moves those of drained ones.
//
// Several controllers run at once and share nothing. Each bases a change on one version of the state, and the voters
// decide one successor of that version. A controller stores no progress, so it can end at any moment.
package repair

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/transport"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	passInterval = time.Second
	// movePassInterval shortens the time for which a moving node is stopped.
	movePassInterval = 100 * time.Millisecond
	// maxObservationAge bounds the time from the start of a pass to its decision. After a longer gap between two passes,
	// as when the controller was paused, a machine's silence counts from zero.
	maxObservationAge = 20 * time.Second
	// credentialsLifetime is the age at which the controller signs itself a new admin's certificate.
	credentialsLifetime = 24 * time.Hour
)

// Controller is idle while its machine is not one of State.ListControllers.
type Controller struct {
	host                 string
	store                machines.Store
	client               *machines.Client
	credentialsDirectory string
	logger               *slog.Logger

	// network is nil until the first call to a node. Its certificate is from certifiedAt, and of rotationCount.
	network       *transport.Network
	certifiedAt   time.Time
	rotationCount uint64

	lastPassAt  time.Time
	silentSince map[string]time.Time
	// fullSince has the machines whose disk is full.
	fullSince           map[string]time.Time
	deletionPermittedAt time.Time
	// returnedAt has the time at which each machine that was silent has answered again.
	returnedAt map[string]time.Time
	// blockedReasons is that of the last plan.
	blockedReasons map[string]string
}

// NewController performs no I/O.
func NewController(host string, store machines.Store, credentialsDirectory string, logger *slog.Logger) *Controller {
	return &Controller{
		host: host, store: store, credentialsDirectory: credentialsDirectory, logger: logger, returnedAt: map[string]time.Time{},
		client: machines.NewClient(store, credentialsDirectory, "controller@"+host),
	}
}

// Run returns when ctx ends.
func (c *Controller) Run(ctx context.Context) {
	defer c.disconnect()
	var previousFailure string
	for ctx.Err() == nil {
		state, interval := c.store.GetState(), passInterval
		if state == nil || !slices.Contains(state.ListControllers(), c.host) {
			c.disconnect()
		} else if err := c.runPass(ctx); err == nil {
			previousFailure = ""
			if state != c.store.GetState() || hasActiveMove(state) {
				interval = movePassInterval
			}
		} else if err.Error() != previousFailure && ctx.Err() == nil {
			c.logger.Warn("the controller cannot complete its pass", "error", err)
			previousFailure = err.Error()
		}
		wait.SleepUnlessDone(ctx, interval)
	}
}

func hasActiveMove(state *machines.State) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(state.Moves)), func(move *pb.NodeMove) bool {
		return move.Phase == pb.MovePhase_MOVE_PHASE_STOPPED
	})
}

func (c *Controller) disconnect() {
	c.client.Close()
	c.closeNetwork()
	c.silentSince, c.fullSince = nil, nil
}

func (c *Controller) closeNetwork() {
	if c.network != nil {
		c.network.Close()
		c.network = nil
	}
}

func (c *Controller) runPass(ctx context.Context) error {
	startedAt := time.Now()
	if startedAt.Sub(c.lastPassAt) > maxObservationAge {
		c.silentSince, c.fullSince = nil, nil
	}
	c.lastPassAt = startedAt
	ctx, cancel := context.WithTimeout(ctx, maxObservationAge)
	defer cancel()
	view, err := c.client.PollMachines(ctx)
	if err != nil {
		return err
	}
	if !view.HasVoterMajority() {
		// This machine may be the one that is cut off. The others still need their certificates.
		c.silentSince = nil
		c.client.DeliverState(ctx, view, nil)
		return errors.New("no majority of the voters answers")
	}
	c.client.DeliverState(ctx, view, c.buildReport(view))
	if err := c.client.AdvanceState(ctx, view, nil); err != nil || view.State != c.store.GetState() {
		c.client.PushState(ctx, view)
		return err
	}
	observed, err := c.observeCluster(ctx, view)
	if err != nil {
		c.silentSince = nil
		return err
	}
	return errors.Join(c.applyPlan(ctx, observed), c.permitDeletions(ctx, view))
}

func (c *Controller) buildReport(view *machines.View) *pb.MachineReport {
	report := view.BuildReport()
	report.ControllerHost = c.host
	for _, machine := range report.Machines {
		if since, isSilent := c.silentSince[machine.Host]; isSilent && view.Statuses[machine.Host] == nil {
			machine.SilentMs = time.Since(since).Truncate(time.Second).Milliseconds()
		}
		machine.BlockedReason = c.blockedReasons[machine.Host]
	}
	return report
}

// observeCluster calls no node while every machine answers and no node is moving or catching up.
func (c *Controller) observeCluster(ctx context.Context, view *machines.View) (observation, error) {
	state := view.State
	observed := observation{View: view, silenceByHost: map[string]time.Duration{}, fullTimeByHost: c.measureFullDisks(view)}
	var silentHosts []string
	needsNodes := len(state.Moves)+len(state.Replacements) > 0
	for _, machine := range state.Cluster.ListMachines() {
		isSilent := state.HasJoined(machine.Host) && view.Statuses[machine.Host] == nil
		if isSilent {
			silentHosts = append(silentHosts, machine.Host)
		}
		needsNodes = needsNodes || (isSilent || machine.IsDrained || view.Statuses[machine.Host].GetIsDiskFull()) && len(state.Cluster.ListNodesOn(machine.Host)) > 0
	}
	var probes sync.WaitGroup
	var isReached []bool
	probes.Go(func() {
		isReached = concurrent.MapItems(silentHosts, func(host string) bool { return c.client.IsReachedByAnother(ctx, view, host) })
	})
	var err error
	if needsNodes {
		observed.nodes, err = c.getNodeStatuses(ctx, state)
	}
	if probes.Wait(); err != nil {
		return observed, err
	}
	silentSince := map[string]time.Time{}
	for index, host := range silentHosts {
		isAnswering := func(node config.Node) bool { return observed.nodes[node.ID] != nil }
		if isReached[index] || slices.ContainsFunc(state.Cluster.ListNodesOn(host), isAnswering) {
			continue
		}
		since, wasSilent := c.silentSince[host]
		if !wasSilent {
			since = time.Now()
			c.logger.Warn("no machine reaches a machine", "silent_machine", host)
		}
		silentSince[host], observed.silenceByHost[host] = since, time.Since(since)
	}
	for host := range c.silentSince {
		if _, isSilent := silentSince[host]; !isSilent {
			c.returnedAt[host] = time.Now()
		}
	}
	observed.uptimeByHost = map[string]time.Duration{}
	for host, returnedAt := range c.returnedAt {
		observed.uptimeByHost[host] = time.Since(returnedAt)
	}
	c.silentSince = silentSince
	return observed, nil
}

func (c *Controller) measureFullDisks(view *machines.View) (fullTimeByHost map[string]time.Duration) {
	fullSince, fullTimeByHost := map[string]time.Time{}, map[string]time.Duration{}
	for host, status := range view.Statuses {
		if status.GetIsDiskFull() {
			fullSince[host] = cmp.Or(c.fullSince[host], time.Now())
			fullTimeByHost[host] = time.Since(fullSince[host])
		}
	}
	c.fullSince = fullSince
	return fullTimeByHost
}

func (c *Controller) getNodeStatuses(ctx context.Context, state *machines.State) (map[config.NodeID]*pb.NodeStatus, error) {
	if c.network == nil || c.rotationCount != state.RotationCount || time.Since(c.certifiedAt) > credentialsLifetime {
		c.closeNetwork()
		if state.ReadCurrentSecret(c.credentialsDirectory, auth.AuthorityFileName) == nil {
			return nil, errors.New(`the machine lacks the present authority's key; run "cervane machine sync"`)
		}
		authority, err := auth.LoadAuthority(c.credentialsDirectory)
		if err != nil {
			return nil, err
		}
		credentials, err := authority.NewAdminCredentials()
		if err != nil {
			return nil, err
		}
		c.network, c.certifiedAt, c.rotationCount = transport.NewNetwork(state.Cluster, credentials, nil), time.Now(), state.RotationCount
	}
	c.network.SetCluster(state.Cluster)
	c.network.CloseRetiredConnections()
	ctx, cancel := context.WithTimeout(ctx, machines.StatusTimeout)
	defer cancel()
	return machines.GetNodeStatuses(ctx, c.network, state.Cluster.Settings.ListNodeIDs()), nil
}

func (c *Controller) applyPlan(ctx context.Context, observed observation) error {
	planned := observed.buildPlan()
	for host, reason := range planned.blockedReasons {
		if reason != c.blockedReasons[host] {
			c.logger.Warn("a repair or a drain cannot proceed", "affected_machine", host, "reason", reason)
		}
	}
	if c.blockedReasons = planned.blockedReasons; !planned.isChanged {
		return nil
	}
	err := c.client.ChangeState(ctx, func(next *machines.State) (*pb.OperatorAction, error) {
		// Another change may have invalidated the observation.
		if next.GetChangeID() != observed.State.GetChangeID() {
			return nil, machines.ErrNoChange
		}
		*next = *planned.next.Clone()
		if planned.description == "" {
			return nil, nil
		}
		action := c.client.NewAction("%s", planned.description)
		if planned.isRepair {
			action.Kind = pb.ActionKind_ACTION_KIND_REPAIR
		}
		c.logger.Warn("proposing a change of the cluster", "change", planned.description)
		return action, nil
	})
	c.client.PushState(ctx, observed.View)
	return err
}
