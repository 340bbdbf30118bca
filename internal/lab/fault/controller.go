package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// resolveTimeout lets a fault that starts during an election wait for its result.
	resolveTimeout = 10 * time.Second
	retryInterval  = 100 * time.Millisecond
)

// ErrNoProcessControl reports a fault that needs the parent process of the nodes.
var ErrNoProcessControl = errors.New("the action needs a local cluster that was started with --enable-faults")

// Nodes is a Controller's access to running nodes.
type Nodes interface {
	// GetNodeStatuses returns the status of each node that answers.
	GetNodeStatuses(ctx context.Context, ids []config.NodeID) map[config.NodeID]*pb.NodeStatus
	// SetFaultState replaces the faults inside a node.
	SetFaultState(ctx context.Context, id config.NodeID, state *pb.FaultState) error
}

// Processes is a Controller's access to the nodes' processes. Calls nest: a
// process runs again when every stop or pause has been released.
type Processes interface {
	// StopProcess returns once the process has exited, and keeps it down.
	StopProcess(id config.NodeID, graceful bool) (release func())
	// PauseProcess suspends the process.
	PauseProcess(id config.NodeID) (release func())
	GetDataDirectory(id config.NodeID) string
	// GetRecordPath returns the file of a replica's voting record.
	GetRecordPath(id config.NodeID) string
}

// Controller is the Injector that acts on nodes. Faults may overlap.
type Controller struct {
	getSettings func() config.Settings
	nodes       Nodes
	processes   Processes

	// mutex also orders the states that are sent to the nodes.
	mutex  sync.Mutex
	lastID uint64
	active map[uint64]*activeFault
}

type activeFault struct {
	fault  Fault
	target Target
	nodes  []config.NodeID
	// releases is empty for a fault that acts inside the nodes.
	releases []func()
}

// NewController returns a controller. With nil processes, it supports only the
// faults that act inside a node.
func NewController(settings config.Settings, nodes Nodes, processes Processes) *Controller {
	return &Controller{
		getSettings: func() config.Settings { return settings },
		nodes:       nodes, processes: processes, active: map[uint64]*activeFault{},
	}
}

// StartFault implements Injector.
func (c *Controller) StartFault(ctx context.Context, fault Fault) (Injection, error) {
	if err := fault.Validate(c.getSettings()); err != nil {
		return Injection{}, err
	}
	target, _ := parseTargetSyntax(fault.Target)
	if fault.Action == ActionWatcherLag {
		target = target.widenToWatchers()
	}
	nodes, err := c.resolveTarget(ctx, target)
	if err == nil && fault.Action == ActionDestroy && target.isWholeGroups() && c.getSettings().ArchiveCount > 0 {
		err = c.waitUntilAttached(ctx, nodes)
	}
	if err != nil {
		return Injection{}, fmt.Errorf("resolve target %s: %w", fault.Target, err)
	}
	if fault.Action.CutsLink() {
		nodes = listLinkEnds(c.getSettings(), target.Site)
	}
	active := &activeFault{fault: fault, target: target, nodes: nodes}
	if fault.Action == ActionPause || fault.Action.StopsProcess() {
		err = c.disruptProcesses(ctx, active)
	}

	c.mutex.Lock()
	c.lastID++
	id := c.lastID
	c.active[id] = active
	if err == nil && len(active.releases) == 0 {
		err = c.sendStatesLocked(ctx, nodes)
	}
	c.mutex.Unlock()

	if err != nil {
		// The first error is the cause; undoing a partial start is best effort.
		_ = c.EndFault(context.WithoutCancel(ctx), id)
		return Injection{}, err
	}
	if fault.DurationMS != nil {
		// A caller that needs the result calls EndFault itself.
		time.AfterFunc(convertMilliseconds(*fault.DurationMS), func() { _ = c.EndFault(context.Background(), id) })
	}
	return Injection{ID: id, Nodes: nodes}, nil
}

// EndFault implements Injector. It does not wait until a restarted node is ready.
func (c *Controller) EndFault(ctx context.Context, id uint64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	active, found := c.active[id]
	if !found {
		return nil
	}
	delete(c.active, id)
	if len(active.releases) == 0 {
		return c.sendStatesLocked(ctx, active.nodes)
	}
	for _, release := range active.releases {
		release()
	}
	return nil
}

func (c *Controller) sendStatesLocked(ctx context.Context, ids []config.NodeID) error {
	var group errgroup.Group
	for _, id := range ids {
		state := &pb.FaultState{Sequence: time.Now().UnixNano()}
		for _, active := range c.active {
			if slices.Contains(active.nodes, id) {
				active.addToState(state, id, c.getSettings())
			}
		}
		group.Go(func() error { return c.nodes.SetFaultState(ctx, id, state) })
	}
	return group.Wait()
}

func (c *Controller) disruptProcesses(ctx context.Context, active *activeFault) error {
	if c.processes == nil {
		return ErrNoProcessControl
	}
	var group errgroup.Group
	active.releases = make([]func(), len(active.nodes))
	for index, id := range active.nodes {
		group.Go(func() (err error) {
			active.releases[index], err = disruptProcess(ctx, c.processes, id, active.fault)
			return err
		})
	}
	return group.Wait()
}

func (c *Controller) resolveTarget(ctx context.Context, target Target) ([]config.NodeID, error) {
	candidates := target.listCandidates(c.getSettings())
	if target.Selector == SelectAll {
		return candidates, nil
	}
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	for {
		if id, found := selectNode(candidates, c.nodes.GetNodeStatuses(ctx, candidates), target.Selector); found {
			return []config.NodeID{id}, nil
		}
		if !wait.SleepUnlessDone(ctx, retryInterval) {
			return nil, fmt.Errorf("no %s among %v: %w", target.Selector, candidates, ctx.Err())
		}
	}
}

func (c *Controller) waitUntilAttached(ctx context.Context, ids []config.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	return cluster.WaitUntilAttached(ctx, ids, c.nodes.GetNodeStatuses)
}

// selectNode prefers the highest term, because a deposed leader may not know it yet.
func selectNode(
	candidates []config.NodeID, statuses map[config.NodeID]*pb.NodeStatus, selector Selector,
) (selected config.NodeID, found bool) {
	for _, id := range candidates {
		status := statuses[id]
		if status != nil && status.Leader == (selector == SelectLeader) &&
			(!found || status.Term > statuses[selected].Term) {
			selected, found = id, true
		}
	}
	return selected, found
}
