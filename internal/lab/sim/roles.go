package sim

import (
	"fmt"
	"time"

	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/watcher"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The roles in this file are the simulated counterparts of those in package node.

const (
	finderTickInterval   = 25 * time.Millisecond
	ledgerSilenceTimeout = 2 * time.Second
)

// ledgerRole runs a ledger's watcher while its member leads.
type ledgerRole struct {
	member    *member
	id        uint32
	state     *ledger.Ledger
	watcher   *watcher.Watcher
	isLeader  bool
	isPolling map[uint32]bool
}

func (w *world) newLedger(id uint32) *ledger.Ledger {
	return ledger.New(ledger.Config{ID: id, LedgerCount: w.settings.LedgerCount})
}

func newLedgerRole(m *member, id uint32) *ledgerRole {
	w := m.world
	r := &ledgerRole{member: m, id: id, state: w.newLedger(id), watcher: watcher.New(id, len(w.ledgers)), isPolling: map[uint32]bool{}}
	m.runEvery(watcher.GetPollInterval(w.settings.Stagger), func() bool {
		for source := uint32(1); int(source) <= len(w.ledgers) && r.isLeader; source++ {
			if source != id && !r.isPolling[source] {
				r.pollSource(source)
			}
		}
		return true
	})
	return r
}

func (r *ledgerRole) getStateMachine() machine.StateMachine { return r.state }
func (r *ledgerRole) onApplied()                            {}
func (r *ledgerRole) onLeadership(isLeader bool)            { r.isLeader = isLeader }

func (r *ledgerRole) pollSource(source uint32) {
	w := r.member.world
	r.isPolling[source] = true
	query := r.watcher.BuildQuery(source, r.state.GetWatermarkMS(source), w.watcherLags[r.id])
	w.ledgers[source-1].queryStale(caller{r.member.process, machine.RoleLedger}, query, func(answer []byte) {
		r.isPolling[source] = false
		if answer == nil {
			return
		}
		relay, err := r.watcher.BuildRelay(source, answer)
		w.requireNoError(err)
		if relay != nil {
			r.member.submitToSelf(relay, func(response []byte) { r.watcher.HandleResponse(source, response) })
		}
	})
}

// coordinatorRole runs a shard's driver while its member leads.
type coordinatorRole struct {
	member *member
	state  *coordinator.Machine
	// driver is nil unless the member leads.
	driver  *coordinator.Driver
	isWoken bool
}

func (r *coordinatorRole) getStateMachine() machine.StateMachine { return r.state }
func (r *coordinatorRole) onApplied()                            { r.wakeDriver() }

func (r *coordinatorRole) onLeadership(isLeader bool) {
	w := r.member.world
	if !isLeader {
		r.driver = nil
		r.state.EndChanges()
		return
	}
	driver := coordinator.NewDriver(w.coordinatorConfig, r.state.BeginChanges(nil), w.now.Milliseconds())
	r.driver = driver
	incarnation := r.member.incarnation
	isCurrent := func() bool { return r.driver == driver && r.member.incarnation == incarnation }
	for _, source := range w.ledgers {
		source.subscriptions = append(source.subscriptions, &subscription{
			subscriber: r.member.process, stream: machine.StreamNotices, cursor: source.reference.index, isActive: isCurrent,
			handle: func(_ uint64, record []byte) {
				if len(record) > 0 {
					w.requireNoError(driver.HandleNotices(record, w.now.Milliseconds()))
					r.wakeDriver()
				}
			},
		})
	}
	r.member.runEvery(coordinator.TickIntervalMS*time.Millisecond, func() bool {
		r.wakeDriver()
		return isCurrent()
	})
}

func (r *coordinatorRole) wakeDriver() {
	if r.driver != nil && !r.isWoken {
		r.isWoken = true
		r.member.runAfter(r.member.world.drawDuration(0, 2*time.Millisecond), r.runDriver)
	}
}

func (r *coordinatorRole) runDriver() {
	w, driver := r.member.world, r.driver
	if r.isWoken = false; driver == nil {
		return
	}
	driver.HandleChanges(r.state.TakeChanges(), w.now.Milliseconds())
	output := driver.Advance(w.now.Milliseconds())
	client := caller{r.member.process, machine.RoleCoordinator}
	for _, call := range output.Calls {
		receive := func(response []byte) {
			if r.driver == driver {
				w.requireNoError(driver.HandleResponse(call, response, w.now.Milliseconds()))
				r.wakeDriver()
			}
		}
		if target := w.ledgers[call.Ledger-1]; call.Kind == coordinator.CallQuery {
			target.queryLinearizable(client, call.Payload, receive)
		} else {
			w.rules.checkCoordinatorCall(call.Ledger, decodeMessage[pb.LedgerRequest](w, call.Payload))
			target.submitCommand(client, call.Payload, call.Kind == coordinator.CallHighPriority, receive)
		}
	}
	if output.Proposal != nil {
		r.member.submitToSelf(output.Proposal, func([]byte) {})
	}
}

// finderRole is one incarnation of a finder. There is no lease: all finders are
// active at once, which may cost refusals and nothing else (S9).
type finderRole struct {
	caller
	finder  *finder.Finder
	heardAt map[uint32]time.Duration
}

func startFinder(p *process) {
	w, incarnation := p.world, p.incarnation
	p.isUp = true
	r := &finderRole{
		caller:  caller{p, machine.RoleFinder},
		finder:  finder.New(w.settings.BuildFinderConfig(fmt.Sprintf("%d-%d", p.index, incarnation))),
		heardAt: map[uint32]time.Duration{},
	}
	isCurrent := func() bool { return p.incarnation == incarnation && !w.isDraining }
	for index := range w.ledgers {
		r.followLedger(uint32(index+1), isCurrent)
	}
	for _, shard := range w.shards {
		shard.subscriptions = append(shard.subscriptions, &subscription{
			subscriber: p, stream: machine.StreamNotices, cursor: shard.reference.index, isActive: isCurrent,
			handle: func(_ uint64, record []byte) {
				for _, cycle := range decodeMessage[pb.CycleBatch](w, record).GetCycles() {
					r.finder.ApplyOutcome(cycle)
				}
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
	query := pb.Encode(&pb.LedgerQuery{Kind: &pb.LedgerQuery_OpenState{OpenState: &pb.OpenStateQuery{}}})
	source.queryLinearizable(r.caller, query, func(answer []byte) {
		if answer == nil {
			r.followLedger(id, isCurrent)
			return
		}
		stateCursor, err := finder.DecodeOpenState(id, answer, r.finder.Apply)
		w.requireNoError(err)
		source.subscriptions = append(source.subscriptions, &subscription{
			subscriber: r.process, stream: machine.StreamEvents, cursor: stateCursor, isActive: isCurrent,
			handle: func(cursor uint64, record []byte) {
				input, err := finder.DecodeEvents(id, cursor, record)
				w.requireNoError(err)
				r.finder.Apply(input)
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
	}
	for _, submission := range r.finder.Plan(w.now.Milliseconds()) {
		w.statistics["finder submissions"]++
		w.submitCycle(r.caller, submission, func(result *pb.SubmissionResult) {
			switch {
			case result.GetError() != nil && !result.GetError().GetRetryable():
				w.failRun("finder", "shard rejects submission_id=%s: %v", submission.GetSubmissionId(), result.GetError())
			case result == nil || result.GetError() != nil:
				r.finder.ApplyOutcome(&pb.Cycle{SubmissionId: submission.GetSubmissionId()})
			case result.GetCycle() != nil:
				r.finder.ApplyOutcome(result.GetCycle())
			}
		})
	}
	if job := r.finder.TakeJob(); job != nil {
		r.runAfter(w.drawDuration(0, 200*time.Millisecond), func() { job.Run(r.finder.ApplyJobResult) })
	}
}

// submitCycle gives done the shard's result, or nil if none arrived.
func (w *world) submitCycle(client caller, submission *pb.CycleSubmission, done func(*pb.SubmissionResult)) {
	shard := w.shards[swap.GetShard(submission.GetSubmissionId(), len(w.shards))-1]
	shard.submitCommand(client, pb.Encode(&pb.CoordinatorRequest{Submissions: []*pb.CycleSubmission{submission}}), false, func(encoded []byte) {
		switch response := decodeMessage[pb.CoordinatorResponse](w, encoded); {
		case encoded == nil:
			done(nil)
		case response.GetError() != nil:
			done(&pb.SubmissionResult{Error: response.GetError()})
		default:
			done(response.GetResults()[0])
		}
	})
}
