package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/migration"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/watcher"
)

// revealQueryTimeout bounds one poll, so that a paused replica of the source delays the watcher only briefly.
const revealQueryTimeout = 2 * time.Second

// ledgerRole runs one replica of a ledger and, while it leads, the ledger's watcher.
type ledgerRole struct {
	environment *Environment
	state       *ledger.Ledger
	member      *replica.Node
	isLeader    atomic.Bool

	watcherMutex sync.Mutex
	watcher      *watcher.Watcher
}

func startLedger(environment *Environment) error {
	// The state has room for every ledger that can be added. Gateways and shards refuse one that does not exist.
	var load applyLoad
	ledgerConfig := ledger.Config{
		ID: environment.ID.Group, LedgerCount: config.MaxLedgerCount, ClusterID: environment.Cluster.ID,
		IsAdded: int(environment.ID.Group) > environment.Cluster.Settings.GetInitialLedgerCount(),
		GetWorkerCount: func(payloadBytes int) int {
			if !load.beginEntry(time.Now(), payloadBytes) {
				return 0
			}
			return countSpareThreads()
		},
	}
	role := &ledgerRole{
		environment: environment,
		state:       ledger.New(ledgerConfig),
		watcher:     watcher.New(ledgerConfig.ID, config.MaxLedgerCount),
	}
	// Format 1 predates every added ledger.
	ledgerConfig.LedgerCount = environment.Cluster.Settings.GetInitialLedgerCount()
	var err error
	hooks := replica.Hooks{
		OnLeadership: role.isLeader.Store, OnApplied: func(*machine.Entry) { load.endEntry(time.Now()) },
		ReduceRecord: journal.ReduceBatch,
	}
	role.member, err = environment.StartReplica(role.state, migration.NewForLedger(ledgerConfig, role.state), hooks)
	if err != nil {
		return err
	}
	environment.Go("watcher", role.runWatcher)
	return environment.Metrics.Register(ledgerCollector{role})
}

// runWatcher polls all sources together, so that their relays share a log
// entry, and at the same wall time as the other watchers, so that each source
// wakes once for all of them. A slow source skips its turns and delays no other.
func (r *ledgerRole) runWatcher(ctx context.Context) error {
	var polls sync.WaitGroup
	defer polls.Wait()
	isPolling := make([]atomic.Bool, config.MaxLedgerCount+1)
	for {
		interval := watcher.GetPollInterval(r.environment.GetSettings().Stagger)
		if !wait.SleepUntilMultiple(ctx, interval) {
			return nil
		}
		for source := uint32(1); int(source) <= r.environment.GetSettings().LedgerCount && r.isLeader.Load(); source++ {
			if source == r.environment.ID.Group || isPolling[source].Swap(true) {
				continue
			}
			polls.Go(func() {
				defer isPolling[source].Store(false)
				if err := r.pollSource(ctx, source); err != nil {
					r.environment.Logger.Debug("watcher poll failed", "source_ledger", source, "error", err)
				}
			})
		}
	}
}

func (r *ledgerRole) pollSource(ctx context.Context, source uint32) error {
	ctx, cancel := context.WithTimeout(ctx, revealQueryTimeout)
	defer cancel()
	var watermarkMS int64
	r.member.WithState(func() { watermarkMS = r.state.GetWatermarkMS(source) })

	r.watcherMutex.Lock()
	query := r.watcher.BuildQuery(source, watermarkMS, r.environment.getInjectedWatcherLag())
	r.watcherMutex.Unlock()
	// A stale replica is as safe as the leader: its committed state only yields an earlier watermark.
	answer, err := r.environment.GetLedgerClient(source).Query(ctx, query, replica.Stale)
	if err != nil {
		return err
	}

	r.watcherMutex.Lock()
	relay, err := r.watcher.BuildRelay(source, answer)
	r.watcherMutex.Unlock()
	if relay != nil {
		r.member.Submit(relay, replica.PriorityHigh, func(response []byte, _ error) {
			r.watcherMutex.Lock()
			defer r.watcherMutex.Unlock()
			r.watcher.HandleResponse(source, response)
		})
	}
	return err
}
