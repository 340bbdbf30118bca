package node

import (
	"context"
	"time"

	"github.com/cervane/cervane/internal/base/speedprobe"
	"github.com/cervane/cervane/internal/base/stage"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/driver"
	"github.com/cervane/cervane/internal/settlement/registry"
)

// The driver's steps are at least one batch window apart, so that the answers of several ledgers share the calls
// that they cause. Each cycle in flight lengthens the window; see journal/decisions/shard-takeover.md.
const (
	minDriverBatchWindow, maxDriverBatchWindow = 2 * time.Millisecond, 10 * time.Millisecond
	driverBatchWindowPerCycle                  = 500 * time.Nanosecond
)

// coordinatorRole runs one replica of a shard and, while it leads, the shard's driver.
type coordinatorRole struct {
	environment *Environment
	state       *coordinator.Machine
	member      *replica.Node
	startTime   time.Time
	// term is nil unless the replica leads. The state lock guards it.
	term *driverTerm
	// standby is for the next term. The state lock guards it.
	standby driver.Standby
	// wake has capacity 1, and says that the driver has new input.
	wake        chan struct{}
	driverMeter driverMeter
}

// driverMeter implements succession.DriverMeter.
type driverMeter struct {
	stage.Meter
	probe speedprobe.Background
}

func (m *driverMeter) GetBusyTime() time.Duration { return m.GetLoad("", 0).BusyTime }

func (m *driverMeter) StartProbe() { m.probe.Start() }

func (m *driverMeter) GetProbeShare() float32 { return m.probe.GetShare() }

func startCoordinator(environment *Environment) error {
	state, migration := newShardState(environment.Cluster, environment.ID.Group)
	role := &coordinatorRole{
		environment: environment,
		state:       state,
		startTime:   time.Now(),
		wake:        make(chan struct{}, 1),
	}
	hooks := replica.Hooks{OnApplied: role.observeEntry, OnLeadership: role.setLeadership, Driver: &role.driverMeter}
	var err error
	role.member, err = environment.StartReplica(registry.NewHost(role.state), migration, hooks)
	if err != nil {
		return err
	}
	environment.addStages(func() []stage.Load { return []stage.Load{role.driverMeter.GetLoad("driver", 0)} })
	environment.Go("driver", role.runDriver)
	return environment.Metrics.Register(coordinatorCollector{role})
}

func (r *coordinatorRole) getNowMS() int64 {
	return time.Since(r.startTime).Milliseconds()
}

func (r *coordinatorRole) wakeDriver() {
	wait.NotifyWaiter(r.wake)
}

// observeEntry runs under the state lock.
func (r *coordinatorRole) observeEntry(*machine.Entry) {
	if r.term == nil {
		r.standby.Reserve(r.state.PrepareTakeover())
	} else {
		r.wakeDriver()
	}
}

// setLeadership runs under the state lock.
func (r *coordinatorRole) setLeadership(isLeader bool) {
	if !isLeader {
		r.term.cancel()
		r.term = nil
		r.state.EndChanges()
		return
	}
	term := &driverTerm{role: r, settings: r.environment.GetSettings()}
	term.ctx, term.cancel = context.WithCancel(r.environment.ctx)
	term.inherited = r.state.BeginChanges(term.inspectCycle)
	term.standby, r.standby = r.standby, driver.Standby{}
	r.term = term
	r.wakeDriver()
}

func (r *coordinatorRole) runDriver(ctx context.Context) error {
	// A follower receives no ticks. setLeadership wakes it.
	var ticks <-chan time.Time
	leaderTicks := time.Tick(driver.TickIntervalMS * time.Millisecond)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		case <-r.wake:
		}
		stepTime := time.Now()
		term := r.stepDriver()
		r.driverMeter.FinishStep(stepTime)
		ticks = nil
		if term != nil {
			ticks = leaderTicks
			time.Sleep(term.getBatchWindow() - time.Since(stepTime))
		}
	}
}

// stepDriver returns nil unless the replica leads.
func (r *coordinatorRole) stepDriver() (term *driverTerm) {
	var changes coordinator.Changes
	r.member.WithState(func() {
		term = r.term
		if term != nil && term.driver != nil {
			changes = r.state.TakeChanges()
		}
	})
	switch {
	case term == nil:
	case term.driver == nil:
		term.startDriver()
	default:
		term.advanceDriver(changes)
	}
	return term
}
