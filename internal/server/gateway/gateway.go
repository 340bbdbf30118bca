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
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/gateway/quota"
	"github.com/cervane/cervane/internal/server/groupclient"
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
	groups *groupclient.Cluster
	// currencies and trackers are indexed like the ledgers and the shards of groups.
	currencies []string
	trackers   []*outcomeTracker
	feeds      eventFeeds
	presence   presenceReporter
	tokens     *tokenRegistry
	members    *memberDirectory
	actions    actionQueue
	quotas     *quota.Table
	metrics    *metrics
	archive    *dayArchive
	// closeRequests has capacity 1, and says that a close has begun.
	closeRequests chan struct{}
	// finderLimits admits the explanations of any finder, and adviceLimits its funding advice, which takes longer.
	finderLimits, adviceLimits groupclient.ReadLimits
}

// New returns a gateway, which does nothing until Serve is called.
func New(config Config) (*Gateway, error) {
	if _, err := newPageTokenCipher(config.TokenIssuer); err != nil {
		return nil, fmt.Errorf("create the page token cipher: %w", err)
	}
	g := &Gateway{
		config:  config,
		tokens:  newTokenRegistry(config.TokenVerifier),
		quotas:  quota.NewTable(config.GetSettings()),
		metrics: newMetrics(config.Registerer),

		finderLimits: groupclient.NewReadLimits(),
		adviceLimits: groupclient.NewReadLimits(),
	}
	g.groups = groupclient.NewCluster(groupclient.Config{
		Ledgers: config.Ledgers, Shards: config.Shards,
		GetSettings: config.GetSettings, GetFileSettings: config.GetFileSettings,
		ReadLedgerCount: config.ReadLedgerCount, GetLedgerClient: config.GetLedgerClient,
	})
	for _, ledger := range g.groups.Ledgers {
		g.currencies = append(g.currencies, ledger.Currency)
	}
	for _, shard := range g.groups.Shards {
		g.trackers = append(g.trackers, newOutcomeTracker(g, shard))
	}
	g.members = newMemberDirectory(config, g.groups.Shards, g.groups.Ledgers)
	g.archive, g.closeRequests = &dayArchive{environment: closingEnvironment{g}}, make(chan struct{}, 1)
	g.quotas.LoadFile(config.DataDirectory, config.Logger)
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
	tasks.Go(func() { g.quotas.SavePeriodically(ctx, g.config.DataDirectory, g.config.Logger) })
	for _, tracker := range g.trackers {
		tasks.Go(func() { tracker.followOutcomes(ctx) })
		tasks.Go(func() { tracker.checkPeriodically(ctx) })
	}
	tasks.Wait()
}
