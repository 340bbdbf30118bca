package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/watcher"
)

// ledgerRole runs one replica of a ledger and, while it leads, the ledger's watcher.
type ledgerRole struct {
	environment *Environment
	state       *ledger.Ledger
	member      *replica.Node
	isLeader    atomic.Bool

	// watcherMutex guards watcher and router.
	watcherMutex sync.Mutex
	watcher      *watcher.Watcher
	router       *watcher.Router
	// watcherFailureCount counts the polls and relays that failed, other than by an outage or an overload.
	watcherFailureCount atomic.Uint64
}

func startLedger(environment *Environment) error {
	var load applyLoad
	state, migration := newLedgerState(environment.Cluster, environment.ID.Group, func(payloadBytes int) int {
		if workerCount := load.beginEntry(time.Now(), payloadBytes); workerCount > 0 {
			return min(workerCount, countSpareThreads())
		}
		return 0
	})
	role := &ledgerRole{
		environment: environment,
		state:       state,
		watcher:     watcher.New(environment.ID.Group, config.MaxLedgerCount),
		router:      watcher.NewRouter(environment.ID.Group),
	}
	var size ledgerSize
	environment.getStateSize = size.getSize
	var err error
	hooks := replica.Hooks{
		GetOwner:     ledger.GetRequestOwner,
		OnLeadership: role.isLeader.Store,
		OnApplied: func(*machine.Entry) {
			load.endEntry(time.Now(), state.TakeSavedTime())
			size.observeState(state)
		},
		ReduceRecord: journal.ReduceBatch, NewPredictor: state.NewPredictor,
	}
	role.member, err = environment.StartReplica(forwardingLedger{role.state, role}, migration, hooks)
	if err != nil {
		return err
	}
	environment.Go("watcher", role.runWatcher)
	environment.Go("inquiries", role.runInquiries)
	environment.Go("release", func(ctx context.Context) error { return role.runRelease(ctx, &load) })
	return environment.Metrics.Register(ledgerCollector{role})
}

// runWatcher polls all sources together, so that their relays share a log
// entry, and at the same wall time as the other watchers, so that each source
// wakes once for all of them. A slow source skips its turns and delays no other.
func (r *ledgerRole) runWatcher(ctx context.Context) error {
	var polls sync.WaitGroup
	defer polls.Wait()
	var isPolling, isPollingIndirectly [config.MaxLedgerCount + 1]atomic.Bool
	startUnlessRunning := func(isRunning *atomic.Bool, poll func()) {
		if !isRunning.Swap(true) {
			polls.Go(func() {
				defer isRunning.Store(false)
				poll()
			})
		}
	}
	for {
		interval := watcher.GetPollInterval(r.environment.GetSettings().Stagger)
		if !wait.SleepUntilMultiple(ctx, interval) {
			return nil
		}
		for source := uint32(1); int(source) <= r.environment.GetSettings().LedgerCount && r.isLeader.Load(); source++ {
			if source == r.environment.ID.Group {
				continue
			}
			startUnlessRunning(&isPolling[source], func() { r.pollSource(ctx, watcher.NewDirectRoute(source)) })
			r.watcherMutex.Lock()
			routes := r.router.ListIndirectRoutes(source, r.readMonotonicClock())
			r.watcherMutex.Unlock()
			if len(routes) > 0 {
				startUnlessRunning(&isPollingIndirectly[source], func() { r.pollUntilProgress(ctx, routes) })
			}
		}
	}
}

func (r *ledgerRole) readMonotonicClock() time.Duration { return time.Since(r.environment.startTime) }

func (r *ledgerRole) pollUntilProgress(ctx context.Context, routes []watcher.Route) {
	for _, route := range routes {
		if r.pollSource(ctx, route) {
			return
		}
	}
}

// pollSource returns the result of watcher.Router.ObserveAnswer.
func (r *ledgerRole) pollSource(ctx context.Context, route watcher.Route) (hasProgress bool) {
	source := route.Ledger
	var watermarkMS, lossMS int64
	r.member.WithState(func() { watermarkMS, lossMS = r.state.GetWatermarkMS(source), r.state.GetLossTimeMS() })

	r.watcherMutex.Lock()
	timeout := r.router.GetQueryTimeout(route)
	query := r.watcher.BuildQuery(source, watermarkMS, r.environment.getInjectedWatcherLag())
	query = r.router.EncodeQuery(route, query, 0, timeout)
	r.watcherMutex.Unlock()
	startedAt := r.readMonotonicClock()
	answer, err := r.queryAnyReplica(ctx, route.Via, query, timeout)

	var relay []byte
	r.watcherMutex.Lock()
	hasProgress = r.router.ObserveAnswer(route, answer, startedAt, r.readMonotonicClock())
	// Another ledger may lack a route, or be of a release that forwards nothing.
	if err == nil && (hasProgress || route.IsDirect()) {
		relay, err = r.watcher.BuildRelay(source, answer, lossMS)
	}
	r.watcherMutex.Unlock()
	if relay != nil {
		relay, err = r.filterRelay(ctx, relay)
	}
	if relay != nil {
		err = r.submitRelay(source, relay)
	}
	r.reportWatcherError(source, err)
	return hasProgress
}

// queryAnyReplica is as safe as a query of the leader: a stale replica only yields an earlier watermark, and less
// evidence.
func (r *ledgerRole) queryAnyReplica(
	ctx context.Context, ledger uint32, query []byte, timeout time.Duration,
) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return r.environment.GetLedgerClient(ledger).Query(ctx, query, replica.Stale)
}

// filterRelay returns relay unchanged if the current state cannot be read within a poll's interval.
func (r *ledgerRole) filterRelay(ctx context.Context, relay []byte) ([]byte, error) {
	filter, err := watcher.NewRelayFilter(relay)
	if filter == nil {
		return relay, err
	}
	ctx, cancel := context.WithTimeout(ctx, watcher.GetPollInterval(r.environment.GetSettings().Stagger))
	defer cancel()
	// Without the barrier the filter keeps every reveal, and the submission reports the cause.
	_ = r.member.WithCurrentState(ctx, func() { filter.RemoveEndedSwaps(r.state.MayHaveSwap) })
	return filter.EncodeRequest(), nil
}

// submitRelay waits for each part of relay but the last. A later range would be rejected until then.
func (r *ledgerRole) submitRelay(source uint32, relay []byte) error {
	submit := func(request []byte, handle func(response []byte)) {
		r.member.Submit(request, replica.PriorityHigh, func(response []byte, err error) {
			r.reportWatcherError(source, err)
			handle(response)
		})
	}
	handleResponse := func(response []byte) {
		r.watcherMutex.Lock()
		defer r.watcherMutex.Unlock()
		r.watcher.HandleResponse(source, response)
	}
	lastPart, err := watcher.ApplyLeadingParts(relay, func(part []byte) []byte {
		responses := make(chan []byte, 1)
		submit(part, func(response []byte) { responses <- response })
		return <-responses
	})
	if lastPart == nil {
		handleResponse(nil)
		return err
	}
	submit(lastPart, handleResponse)
	return nil
}

// reportWatcherError logs a non-nil err. An outage and an overload have their own signals, and end by themselves.
func (r *ledgerRole) reportWatcherError(source uint32, err error) {
	switch {
	case err == nil:
	case errors.Is(err, replica.ErrUnavailable), errors.Is(err, replica.ErrOverloaded):
		r.environment.Logger.Debug("watcher poll failed", "source_ledger", source, "error", err)
	default:
		r.watcherFailureCount.Add(1)
		r.environment.Logger.Error("watcher cannot relay", "source_ledger", source, "error", err)
	}
}
