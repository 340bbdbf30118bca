package sim

import (
	"fmt"
	"time"

	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/driver"
	"github.com/cervane/cervane/internal/settlement/outcome"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The roles in this file and in ledger_role.go are the simulated counterparts of those in package node.

const (
	finderTickInterval   = 25 * time.Millisecond
	ledgerSilenceTimeout = 2 * time.Second
)

// coordinatorRole is a shard with its driver.
type coordinatorRole struct {
	*member
	state *coordinator.Machine
	// driver is nil unless the member leads.
	driver  *driver.Driver
	standby driver.Standby
	// shardCount is that of the driver's configuration.
	shardCount int
	isWoken    bool
}

func newCoordinatorRole(m *member, state *coordinator.Machine) *coordinatorRole {
	return &coordinatorRole{member: m, state: state}
}

func (r *coordinatorRole) startDriver() {
	initial := r.state.BeginChanges(func(cycle *pb.Cycle) { r.driver.Inspect(cycle) })
	initial.LossAcceptedBeforeMS = max(initial.LossAcceptedBeforeMS, r.world.shardLossMS)
	driverConfig := r.world.getCoordinatorConfig(initial.Shard)
	r.shardCount = driverConfig.ShardCount
	r.driver, r.standby = driver.New(driverConfig, initial, r.standby, r.world.now.Milliseconds()), driver.Standby{}
}

func (r *coordinatorRole) handleNotices(record []byte) {
	r.world.requireNoError(r.driver.HandleNotices(record, r.world.now.Milliseconds()))
	r.wakeDriver()
}

func (r *coordinatorRole) runDriver(changes coordinator.Changes) {
	w, leader := r.world, r.driver
	if driverConfig := w.getCoordinatorConfig(changes.Shard); driverConfig.ShardCount != r.shardCount {
		r.shardCount = driverConfig.ShardCount
		leader.SetConfig(driverConfig)
	}
	leader.HandleChanges(changes, w.now.Milliseconds())
	output := leader.Advance(w.now.Milliseconds())
	for _, proposal := range output.Proposals {
		r.submitToSelf(proposal, func([]byte) {})
	}
	client := caller{r.process, machine.RoleCoordinator}
	for _, call := range output.Calls {
		receive := func(response []byte) {
			if r.driver == leader {
				w.requireNoError(leader.HandleResponse(call, response, w.now.Milliseconds()))
				r.wakeDriver()
			}
		}
		if target := w.ledgers[call.Ledger-1]; call.Kind == driver.CallQuery {
			target.queryLinearizable(client, call.Payload, receive)
		} else {
			w.rules.checkCoordinatorCall(call.Ledger, w.decodeCommands(call.Payload))
			target.submitCommand(client, call.Payload, call.Kind == driver.CallHighPriority, receive)
		}
	}
}

func (r *coordinatorRole) getStateMachine() machine.StateMachine { return r.state }

func (r *coordinatorRole) onApplied() {
	if r.driver == nil {
		r.standby.Reserve(r.state.PrepareTakeover())
	}
	r.wakeDriver()
}

func (r *coordinatorRole) onLeadership(isLeader bool) {
	if !isLeader {
		r.driver = nil
		r.state.EndChanges()
		return
	}
	r.startDriver()
	leader, incarnation := r.driver, r.incarnation
	isCurrent := func() bool { return r.driver == leader && r.incarnation == incarnation }
	for _, source := range r.world.ledgers {
		source.subscriptions = append(source.subscriptions, &subscription{
			subscriber: r.process, stream: machine.StreamNotices, cursor: source.reference.index, isActive: isCurrent,
			handle: func(_ uint64, record []byte) {
				if len(record) > 0 && !r.world.areNoticesLost {
					r.handleNotices(record)
				}
			},
		})
	}
	r.runEvery(driver.TickIntervalMS*time.Millisecond, func() bool {
		r.wakeDriver()
		return isCurrent()
	})
}

func (r *coordinatorRole) wakeDriver() {
	if r.driver == nil || r.isWoken {
		return
	}
	r.isWoken = true
	r.runAfter(r.world.drawDuration(0, r.world.maxWakeLatency), func() {
		r.isWoken = false
		if r.driver != nil {
			changes := r.state.TakeChanges()
			changes.LossAcceptedBeforeMS = max(changes.LossAcceptedBeforeMS, r.world.shardLossMS)
			r.runDriver(changes)
		}
	})
}

// finderRole is one incarnation of a finder. There is no lease: all finders are
// active at once, which may cost refusals and nothing else (S9).
type finderRole struct {
	caller
	finder  *finder.Finder
	heardAt map[uint32]time.Duration
	tracker *outcome.FoundTracker
	// decoders has the ledgers that are loaded.
	decoders    map[uint32]*finder.Decoder
	hintStreams map[uint32]*hintStream
}

func startFinder(p *process) {
	w, incarnation := p.world, p.incarnation
	p.isUp = true
	r := &finderRole{
		caller:   caller{p, machine.RoleFinder},
		finder:   finder.New(w.settings.BuildFinderConfig(fmt.Sprintf("%d-%d", p.index, incarnation))),
		heardAt:  map[uint32]time.Duration{},
		decoders: map[uint32]*finder.Decoder{}, hintStreams: map[uint32]*hintStream{},
	}
	r.tracker = w.startFoundTracker(r.caller)
	isCurrent := func() bool { return p.incarnation == incarnation && !w.isDraining }
	for index := range w.ledgers {
		r.followLedger(uint32(index+1), isCurrent)
	}
	for _, shard := range w.shards {
		shard.subscriptions = append(shard.subscriptions, &subscription{
			subscriber: p, stream: machine.StreamNotices, cursor: shard.reference.index, isActive: isCurrent,
			handle: func(_ uint64, record []byte) {
				refusals, err := r.finder.DecodeRefusals(record)
				w.requireNoError(err)
				r.finder.ApplyRefusals(refusals)
			},
		})
	}
	r.finder.SetActive(true)
	p.runEvery(finderTickInterval, func() bool {
		r.planCycles()
		return isCurrent()
	})
}

func (r *finderRole) followLedger(id uint32, isCurrent func() bool) {
	w, source := r.world, r.world.ledgers[id-1]
	source.queryLinearizable(r.caller, finder.EncodeOpenStateQuery(), func(answer []byte) {
		if answer == nil {
			r.followLedger(id, isCurrent)
			return
		}
		decoder := r.finder.NewDecoder(id)
		r.decoders[id] = decoder
		stateCursor, err := decoder.DecodeOpenState(answer, r.finder.Apply)
		w.requireNoError(err)
		source.subscriptions = append(source.subscriptions, &subscription{
			subscriber: r.process, stream: machine.StreamEvents, cursor: stateCursor, isActive: isCurrent,
			handle: func(cursor uint64, record []byte) {
				w.requireNoError(decoder.DecodeEvents(cursor, record, r.finder.Apply))
				r.heardAt[id] = w.now
			},
		})
	})
}

func (r *finderRole) planCycles() {
	w := r.world
	for id := uint32(1); int(id) <= len(w.ledgers); id++ {
		heardAt, isHeard := r.heardAt[id]
		r.finder.SetLedgerReachable(id, isHeard && w.now-heardAt < ledgerSilenceTimeout)
		if decoder := r.decoders[id]; decoder != nil {
			r.followHints(id, decoder)
		}
	}
	for _, cycle := range r.finder.Plan(w.now.Milliseconds()) {
		w.statistics["finder submissions"]++
		submission := r.finder.BuildSubmission(cycle, r.tracker.ListDeadlines()...)
		r.submitCycle(submission, func(result *pb.SubmissionResult) {
			if result.GetError() != nil && !result.GetError().GetRetryable() {
				w.failRun("finder", "shard rejects submission_id=%s: %v",
					submission.GetSubmissionId(), result.GetError())
			}
			r.finder.ApplyRefusals(finder.AppendResultRefusal(nil, cycle.Number, result))
		})
	}
	if job := r.finder.TakeJob(); job != nil {
		r.runAfter(w.drawDuration(0, 200*time.Millisecond), func() { job.Run(r.finder.ApplyJobResult) })
	}
}
