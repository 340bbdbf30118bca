package node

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
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	finderTickInterval = 5 * time.Millisecond
	// finderInputCapacity bounds the decoded batches that wait for the planning
	// goroutine. A full queue stalls the subscriptions, which resume from disk.
	finderInputCapacity = 256
	// ledgerSilenceTimeout outlasts a leader election.
	ledgerSilenceTimeout = 2 * time.Second
	// finderStartTimeout is the wait for a group without a leader, after which the finder plans without it.
	finderStartTimeout = 3 * time.Second
)

// finderView is one finder.Finder with the streams that feed it. One goroutine
// owns the Finder; others decode its inputs and encode its submissions.
type finderView struct {
	role        *finderRole
	settings    *config.Settings
	core        *finder.Finder
	inputs      chan func()
	submissions chan []*pb.CycleSubmission
	stopped     chan struct{}
	// isStarted is set once every source is heard or has no leader.
	isStarted, hearsLedger atomic.Bool
	// status is a recent status, for readers that must not wait.
	status atomic.Pointer[pb.FinderStatus]

	// The planning goroutine owns these.
	ledgers, shards []finderSource
	// now is the start of the current step.
	startTime, now time.Time
}

type finderSource struct {
	client *replica.Client
	// heardAt is zero until the first record.
	heardAt time.Time
}

func newFinderView(role *finderRole) *finderView {
	settings := role.environment.GetSettings()
	view := &finderView{
		settings:    settings,
		role:        role,
		core:        finder.New(settings.BuildFinderConfig(newIncarnation())),
		inputs:      make(chan func(), finderInputCapacity),
		submissions: make(chan []*pb.CycleSubmission, finderInputCapacity),
		stopped:     make(chan struct{}),
	}
	for _, client := range role.environment.GetLedgerClients() {
		view.ledgers = append(view.ledgers, finderSource{client: client})
	}
	for _, client := range role.environment.GetShardClients() {
		view.shards = append(view.shards, finderSource{client: client})
	}
	view.status.Store(view.core.GetStatus())
	return view
}

// runUntilFailure returns when ctx ends or a stream cannot be resumed.
func (v *finderView) runUntilFailure(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { close(v.stopped) })
	for index := range v.ledgers {
		group.Go(func() error { return v.followLedger(ctx, uint32(index+1)) })
	}
	for index := range v.shards {
		group.Go(func() error { return v.followShard(ctx, &v.shards[index]) })
	}
	group.Go(v.sendSubmissions)
	group.Go(v.planCycles)
	group.Go(func() error { return v.waitForConfigChange(ctx) })
	return group.Wait()
}

// waitForConfigChange fails when the stored settings call for a Finder with another configuration.
func (v *finderView) waitForConfigChange(ctx context.Context) error {
	for checked := v.settings; wait.SleepUnlessDone(ctx, settingsPollInterval); {
		current := v.role.environment.GetSettings()
		if current != checked && !reflect.DeepEqual(current.BuildFinderConfig(""), checked.BuildFinderConfig("")) {
			return errors.New("the stored settings have changed")
		}
		checked = current
	}
	return nil
}

// postInput queues input for the planning goroutine. It waits while the queue is full.
func (v *finderView) postInput(input func()) {
	select {
	case v.inputs <- input:
	case <-v.stopped:
	}
}

func (v *finderView) followLedger(ctx context.Context, ledger uint32) error {
	source := &v.ledgers[ledger-1]
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_OpenState{OpenState: &pb.OpenStateQuery{}}}
	encoded, err := source.client.Query(ctx, pb.Encode(query), replica.Linearizable)
	if err != nil {
		return fmt.Errorf("query the open state of ledger %d: %w", ledger, err)
	}
	cursor, err := finder.DecodeOpenState(ledger, encoded, func(input *finder.Input) {
		v.postInput(func() { v.core.Apply(input) })
	})
	if err != nil {
		return err
	}
	names, renderer := journal.NewNameCache(ledger, source.client.QueryLinearizable), &journal.Renderer{}
	return source.client.Subscribe(ctx, machine.StreamEvents, cursor, func(cursor uint64, _ int64, record []byte) error {
		if err := names.PrepareRenderer(ctx, renderer, record); err != nil {
			return err
		}
		rendered, err := renderer.AppendBatch(make([]byte, 0, 4*len(record)), cursor, record)
		if err != nil {
			return err
		}
		input, err := finder.DecodeEvents(ledger, cursor, rendered)
		if err == nil {
			v.postInput(func() {
				v.core.Apply(input)
				source.heardAt = v.now
			})
		}
		return err
	})
}

// executeInput runs input on the planning goroutine and waits for it. After an error, input may still run.
func (v *finderView) executeInput(ctx context.Context, input func()) error {
	inputs, done := v.inputs, make(chan struct{})
	for {
		select {
		case inputs <- func() { input(); close(done) }:
			inputs = nil
		case <-done:
			return nil
		case <-v.stopped:
			return replica.ErrUnavailable
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (v *finderView) followShard(ctx context.Context, source *finderSource) error {
	return source.client.Subscribe(ctx, machine.StreamNotices, replica.CursorTip, func(cursor uint64, _ int64, record []byte) error {
		cycles, err := wire.DecodeCycles(record)
		if err != nil {
			return fmt.Errorf("decode a shard's notices at cursor=%d: %w", cursor, err)
		}
		v.postInput(func() {
			v.applyOutcomes(cycles)
			source.heardAt = v.now
		})
		return nil
	})
}

func (v *finderView) applyOutcomes(cycles []*pb.Cycle) {
	for _, cycle := range cycles {
		v.core.ApplyOutcome(cycle)
	}
}

// planCycles alternates between all waiting inputs and one bounded step of
// planning. It lets inputs collect for a tick, because batches cost less for
// each event, and the shards and ledgers batch at least as long.
func (v *finderView) planCycles() error {
	v.startTime = time.Now()
	ticker := time.NewTicker(finderTickInterval)
	defer ticker.Stop()
	var statusTime time.Time
	for {
		if !v.core.HasWork() && len(v.inputs) == 0 {
			<-ticker.C
		}
		select {
		case <-v.stopped:
			return nil
		default:
		}
		v.now = time.Now()
		for range len(v.inputs) {
			(<-v.inputs)()
		}
		v.checkSources()
		v.core.SetActive(v.isStarted.Load() && v.role.holdsLease.Load())
		v.dispatchWork(v.core.Plan(time.Since(v.startTime).Milliseconds()), v.core.TakeJob())
		if v.now.Sub(statusTime) > finderLeaseInterval {
			statusTime = v.now
			v.status.Store(v.core.GetStatus())
		}
	}
}

func (v *finderView) dispatchWork(submissions []*pb.CycleSubmission, job *finder.Job) {
	if len(submissions) > 0 {
		select {
		case v.submissions <- submissions:
		case <-v.stopped:
		}
	}
	if job != nil {
		go job.Run(func(result finder.JobResult) { v.postInput(func() { v.core.ApplyJobResult(result) }) })
	}
}

func (v *finderView) checkSources() {
	now := v.now
	if !v.isStarted.Load() {
		v.isStarted.Store(!slices.ContainsFunc(slices.Concat(v.ledgers, v.shards), func(source finderSource) bool {
			return source.heardAt.IsZero() && (source.client.HasLeader() || now.Sub(v.startTime) < finderStartTimeout)
		}))
	}
	hearsLedger := false
	for index, source := range v.ledgers {
		isHeard := now.Sub(source.heardAt) < ledgerSilenceTimeout
		v.core.SetLedgerReachable(uint32(index+1), isHeard)
		hearsLedger = hearsLedger || isHeard
	}
	v.hearsLedger.Store(hearsLedger)
}
