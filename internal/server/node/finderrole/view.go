package finderrole

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/outcome"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// Inputs collect for tickInterval, because batches cost less for each event.
	tickInterval = 10 * time.Millisecond
	idleInterval = 100 * time.Millisecond
	// inputCapacity bounds the decoded batches that wait for the planning
	// goroutine. A full queue stalls the subscriptions, which resume from disk.
	inputCapacity = 256
	// sourceIdleTimeout outlasts a leader election.
	sourceIdleTimeout = 2 * time.Second
	// startTimeout is the wait for a group without a leader, after which the finder plans without it.
	startTimeout          = 3 * time.Second
	settingsCheckInterval = time.Second
)

// graphView is one finder.Finder with the streams that feed it. One goroutine
// owns the Finder; others decode its inputs and encode its submissions.
type graphView struct {
	role     *Role
	settings *config.Settings
	core     *finder.Finder
	advisor  *advisor
	tracker  *outcome.FoundTracker
	// batches holds what the ledgers have sent, and inputs everything else.
	batches     chan ledgerBatch
	inputs      chan func()
	submissions chan []finder.Cycle
	stopped     chan struct{}
	// wakeUp ends the wait of an idle planning goroutine. A heartbeat does not.
	wakeUp chan struct{}
	// isStarted is set once every source is heard or has no leader.
	isStarted        atomic.Bool
	heardLedgerCount atomic.Int32
	// isOtherShardReachable is true if a shard other than shard 1 responds.
	isOtherShardReachable atomic.Bool
	// status is a recent status, for readers that must not wait.
	status      atomic.Pointer[pb.FinderStatus]
	checkpoints checkpointExchange
	decoders    []ledgerDecoder

	// The planning goroutine owns these.
	ledgers, shards []groupSource
	// now is the start of the current step.
	startTime, now time.Time
	applied        []*finder.Input
	// stopHints is nil while the finder follows no hints.
	stopHints context.CancelFunc
}

type ledgerBatch struct {
	input *finder.Input
	// source is nil for a part of the open state, and for hints.
	source *groupSource
}

type groupSource struct {
	client *replica.Client
	// heardAt is zero until the first record.
	heardAt time.Time
}

func newView(role *Role) *graphView {
	settings := role.config.GetSettings()
	view := &graphView{
		advisor:     newAdvisor(),
		settings:    settings,
		role:        role,
		core:        finder.New(settings.BuildFinderConfig(newIncarnation())),
		batches:     make(chan ledgerBatch, inputCapacity),
		inputs:      make(chan func(), inputCapacity),
		submissions: make(chan []finder.Cycle, inputCapacity),
		stopped:     make(chan struct{}),
		wakeUp:      make(chan struct{}, 1),
		checkpoints: checkpointExchange{mandateChecks: make(chan []finder.MandateCheck)},
	}
	for index, client := range role.config.GetLedgerClients() {
		view.ledgers = append(view.ledgers, groupSource{client: client})
		view.decoders = append(view.decoders, ledgerDecoder{Decoder: view.core.NewDecoder(uint32(index + 1))})
	}
	for _, client := range role.config.GetShardClients() {
		view.shards = append(view.shards, groupSource{client: client})
	}
	view.tracker = role.getTracker(view)
	view.status.Store(view.core.GetStatus())
	return view
}

// runUntilFailure returns when ctx ends or a stream cannot be resumed.
func (v *graphView) runUntilFailure(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { close(v.stopped) })
	for index := range v.ledgers {
		group.Go(func() error { return v.followLedger(ctx, uint32(index+1)) })
	}
	for index := range v.shards {
		group.Go(func() error { return v.followShard(ctx, &v.shards[index]) })
	}
	group.Go(v.sendSubmissions)
	group.Go(func() error { return v.planCycles(ctx) })
	group.Go(func() error { return v.runMandateChecks(ctx) })
	group.Go(func() error { return v.waitForConfigChange(ctx) })
	return group.Wait()
}

// waitForConfigChange fails when the stored settings call for a Finder with another configuration.
func (v *graphView) waitForConfigChange(ctx context.Context) error {
	for checked := v.settings; wait.SleepUnlessDone(ctx, settingsCheckInterval); {
		current := v.role.config.GetSettings()
		if current != checked && !reflect.DeepEqual(current.BuildFinderConfig(""), checked.BuildFinderConfig("")) {
			return errors.New("the stored settings have changed")
		}
		checked = current
	}
	return nil
}

// queueInput queues input for the planning goroutine's next step. It waits while the queue is full.
func (v *graphView) queueInput(input func()) {
	select {
	case v.inputs <- input:
	case <-v.stopped:
	}
}

func (v *graphView) queueBatch(batch ledgerBatch) {
	select {
	case v.batches <- batch:
	case <-v.stopped:
	}
}

// postInput is queueInput for an input that an idle planning goroutine must not delay.
func (v *graphView) postInput(input func()) {
	v.queueInput(input)
	v.wakePlanner()
}

func (v *graphView) wakePlanner() {
	select {
	case v.wakeUp <- struct{}{}:
	default:
	}
}

func (v *graphView) followLedger(ctx context.Context, ledger uint32) error {
	source, decoder := &v.ledgers[ledger-1], &v.decoders[ledger-1]
	answer, err := source.client.Query(ctx, finder.EncodeOpenStateQuery(), replica.LinearizableOnFollower)
	if err != nil {
		return fmt.Errorf("query the open state of ledger %d: %w", ledger, err)
	}
	decoder.mutex.Lock()
	cursor, err := decoder.DecodeOpenState(answer, func(input *finder.Input) {
		v.queueBatch(ledgerBatch{input: input})
		v.wakePlanner()
	})
	decoder.mutex.Unlock()
	if err != nil {
		return err
	}
	return source.client.SubscribeReduced(ctx, cursor, func(cursor uint64, _ int64, record []byte) error {
		decoder.mutex.Lock()
		defer decoder.mutex.Unlock()
		return decoder.DecodeEvents(cursor, record, func(input *finder.Input) {
			v.queueBatch(ledgerBatch{input, source})
			if len(record) > 0 {
				v.wakePlanner()
			}
		})
	})
}

// executeInput runs input on the planning goroutine and waits for it. After an error, input may still run.
func (v *graphView) executeInput(ctx context.Context, input func()) error {
	inputs, done := v.inputs, make(chan struct{})
	for {
		select {
		case inputs <- func() { input(); close(done) }:
			inputs = nil
			v.wakePlanner()
		case <-done:
			return nil
		case <-v.stopped:
			return replica.ErrUnavailable
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (v *graphView) followShard(ctx context.Context, source *groupSource) error {
	return source.client.Subscribe(ctx, machine.StreamNotices, replica.CursorTip,
		func(cursor uint64, _ int64, record []byte) error {
			refusals, err := v.core.DecodeRefusals(record)
			if err != nil {
				return fmt.Errorf("decode a shard's notices at cursor=%d: %w", cursor, err)
			}
			v.queueInput(func() {
				v.core.ApplyRefusals(refusals)
				source.heardAt = v.now
			})
			return nil
		})
}

// planCycles alternates between all waiting inputs and one bounded step of planning.
func (v *graphView) planCycles(ctx context.Context) error {
	v.startTime = time.Now()
	v.now = v.startTime
	timer := time.NewTimer(0)
	var statusTime time.Time
	for v.waitForStep(timer) {
		v.now = time.Now()
		v.core.SetTime(v.now.Sub(v.startTime).Milliseconds())
		v.applyInputs()
		v.checkSources()
		isActive := v.isStarted.Load() && v.role.holdsLease.Load()
		v.core.SetActive(isActive)
		if isActive && v.role.holderExitedAt.Load() != nil {
			v.core.ShortenTakeover(time.Since(*v.role.holderExitedAt.Swap(nil)))
		}
		v.updateHintStreams(ctx)
		v.checkpoints.synchronizeFinder(v.core, v.now)
		v.dispatchWork(v.core.Plan(time.Since(v.startTime).Milliseconds()), v.core.TakeJob())
		v.role.planMeter.FinishStep(v.now)
		v.role.backlog.finishStep(v.now, time.Now())
		if v.now.Sub(statusTime) >= idleInterval {
			statusTime = v.now
			v.status.Store(v.core.GetStatus())
		}
	}
	return nil
}

// applyInputs runs each waiting input after the batches that were queued before it.
func (v *graphView) applyInputs() {
	inputCount := len(v.inputs)
	v.applied = v.applied[:0]
	for range len(v.batches) {
		batch := <-v.batches
		v.applied = append(v.applied, batch.input)
		if batch.source != nil {
			batch.source.heardAt = v.now
		}
	}
	v.core.ApplyAll(v.applied)
	for range inputCount {
		(<-v.inputs)()
	}
}

// waitForStep returns when the next step is due, and reports false if the view has stopped.
func (v *graphView) waitForStep(timer *time.Timer) bool {
	interval, wakeUp := idleInterval, v.wakeUp
	switch {
	case v.core.HasWork() || max(len(v.batches), len(v.inputs)) > inputCapacity/2:
		interval = 0
	case v.core.IsWaitingForTime():
		interval, wakeUp = tickInterval, nil
	}
	timer.Reset(interval - time.Since(v.now))
	select {
	case <-timer.C:
	case <-wakeUp:
		// Further inputs follow at the pace of ticks.
		time.Sleep(tickInterval - time.Since(v.now))
	case <-v.stopped:
		return false
	}
	return true
}

func (v *graphView) dispatchWork(cycles []finder.Cycle, job *finder.Job) {
	if len(cycles) > 0 {
		select {
		case v.submissions <- cycles:
		case <-v.stopped:
		}
	}
	if job != nil {
		go job.Run(func(result finder.JobResult) { v.postInput(func() { v.core.ApplyJobResult(result) }) })
	}
}

func (v *graphView) checkSources() {
	now := v.now
	if !v.isStarted.Load() {
		v.isStarted.Store(!slices.ContainsFunc(slices.Concat(v.ledgers, v.shards), func(source groupSource) bool {
			return source.heardAt.IsZero() && (source.client.HasLeader() || now.Sub(v.startTime) < startTimeout)
		}))
	}
	var heardCount int32
	for index, source := range v.ledgers {
		isHeard := now.Sub(source.heardAt) < sourceIdleTimeout
		v.core.SetLedgerReachable(uint32(index+1), isHeard)
		if isHeard {
			heardCount++
		}
	}
	v.heardLedgerCount.Store(heardCount)
	v.isOtherShardReachable.Store(slices.ContainsFunc(v.shards[1:], func(source groupSource) bool {
		return now.Sub(source.heardAt) < sourceIdleTimeout && source.client.HasLeader()
	}))
}
