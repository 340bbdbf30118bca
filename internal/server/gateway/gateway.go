// Package gateway serves the public API. It authenticates clients, confines a
// participant to its own data, and routes each request to the ledgers,
// coordinator shards and finders. It stores nothing but its quotas, so any number of
// gateways can serve one cluster and a client can retry on any of them.
package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Config connects a gateway to its cluster.
type Config struct {
	// Name is that of the gateway's node.
	Name string
	// DataDirectory keeps the quotas of stored IDs across restarts.
	DataDirectory string
	// Cluster lists the nodes at the gateway's start, and GetCluster those of the latest cluster file.
	Cluster    *config.Cluster
	GetCluster func() *config.Cluster
	// GetSettings returns the cluster's stored settings, which may change.
	GetSettings func() *config.Settings
	// CheckSettings reports a cluster file that differs from the stored settings.
	CheckSettings func() error
	// GetFileSettings returns the settings of the latest cluster file, which lists a group before it is in service.
	GetFileSettings func() config.Settings
	// ReadLedgerCount returns the stored ledger_count, and GetLedgerClient the client of any of those ledgers.
	ReadLedgerCount func() int
	GetLedgerClient func(ledger uint32) *replica.Client
	// Ledgers, Shards and Finders are indexed by number - 1.
	Ledgers       []*replica.Client
	Shards        []*replica.Client
	Finders       []pb.FinderServiceClient
	TokenVerifier *auth.TokenVerifier
	TokenIssuer   *auth.TokenIssuer
	// SignContent is auth.Credentials.SignContent.
	SignContent func(content []byte) (signature, certificate []byte, err error)
	// FaultInjector is nil unless the cluster accepts injected faults.
	FaultInjector pb.SupervisorServiceClient
	// Console, if not nil, serves every path that is not part of the API.
	Console    http.Handler
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Gateway implements ClearingService.
type Gateway struct {
	config Config
	// currencies, ledgers, shards and trackers are indexed by number - 1. They hold the groups that existed when the
	// gateway started, and only those accept its writes.
	currencies []string
	ledgers    []*ledgerGroup
	shards     []*shardGroup
	trackers   []*outcomeTracker
	tokens     *tokenRegistry
	members    *memberDirectory
	actions    actionQueue
	quotas     *quotaTable
	metrics    *metrics
	archive    *dayArchive
	// closeRequests has capacity 1, and says that a close has begun.
	closeRequests chan struct{}
	// finderLimits admits the explanations of any finder, and adviceLimits its funding advice, which takes longer.
	finderLimits, adviceLimits readLimits

	// knownLedgers holds ledgers, followed by those that listLedgers has found since.
	knownLedgerMutex sync.Mutex
	knownLedgers     []*ledgerGroup
}

// New returns a gateway, which does nothing until Serve is called.
func New(config Config) (*Gateway, error) {
	if _, err := newPageTokenCipher(config.TokenIssuer); err != nil {
		return nil, fmt.Errorf("create the page token cipher: %w", err)
	}
	g := &Gateway{
		config:  config,
		tokens:  newTokenRegistry(config.TokenVerifier),
		quotas:  newQuotaTable(config.GetSettings()),
		metrics: newMetrics(config.Registerer),

		finderLimits: newReadLimits(),
		adviceLimits: newReadLimits(),
	}
	for index, client := range config.Ledgers {
		ledger := g.newLedgerGroup(index, client)
		g.ledgers, g.currencies = append(g.ledgers, ledger), append(g.currencies, ledger.currency)
	}
	g.knownLedgers = slices.Clone(g.ledgers)
	for index, client := range config.Shards {
		shard := &shardGroup{group: newGroup("shard", index, client)}
		g.shards, g.trackers = append(g.shards, shard), append(g.trackers, newOutcomeTracker(g, shard))
	}
	g.members = newMemberDirectory(config, g.shards, g.ledgers)
	g.archive, g.closeRequests = &dayArchive{environment: closingEnvironment{g}}, make(chan struct{}, 1)
	g.loadQuotas()
	return g, nil
}

// runBackgroundTasks returns when ctx ends.
func (g *Gateway) runBackgroundTasks(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { g.pollRevocations(ctx) })
	tasks.Go(func() { g.confirmRevocationsPeriodically(ctx) })
	tasks.Go(func() { g.advanceClosesPeriodically(ctx) })
	tasks.Go(func() { g.members.pollMembers(ctx) })
	tasks.Go(func() { g.renewNotesPeriodically(ctx) })
	tasks.Go(func() { g.openAddedLedgers(ctx) })
	tasks.Go(func() { g.recordTokensPeriodically(ctx) })
	tasks.Go(func() { g.saveQuotasPeriodically(ctx) })
	for _, tracker := range g.trackers {
		tasks.Go(func() { tracker.followOutcomes(ctx) })
		tasks.Go(func() { tracker.checkPeriodically(ctx) })
	}
	tasks.Wait()
}
