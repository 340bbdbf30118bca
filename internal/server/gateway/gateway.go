// Package gateway serves the public API. It authenticates clients, confines a
// participant to its own data, and routes each request to the ledgers,
// coordinator shards and finders. It stores nothing but its quotas, so any number of
// gateways can serve one cluster and a client can retry on any of them.
package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/gateway/actions"
	"github.com/cervane/cervane/internal/server/gateway/admin"
	"github.com/cervane/cervane/internal/server/gateway/admission"
	"github.com/cervane/cervane/internal/server/gateway/controls"
	"github.com/cervane/cervane/internal/server/gateway/cycles"
	"github.com/cervane/cervane/internal/server/gateway/days"
	"github.com/cervane/cervane/internal/server/gateway/finders"
	"github.com/cervane/cervane/internal/server/gateway/members"
	"github.com/cervane/cervane/internal/server/gateway/moves"
	"github.com/cervane/cervane/internal/server/gateway/paging"
	"github.com/cervane/cervane/internal/server/gateway/postlimit"
	"github.com/cervane/cervane/internal/server/gateway/queries"
	"github.com/cervane/cervane/internal/server/gateway/quota"
	"github.com/cervane/cervane/internal/server/gateway/readiness"
	"github.com/cervane/cervane/internal/server/gateway/streams"
	"github.com/cervane/cervane/internal/server/gateway/tokens"
	"github.com/cervane/cervane/internal/server/gateway/trades"
	"github.com/cervane/cervane/internal/server/gateway/writes"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/server/shortage"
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
	// ReadMachineReport returns nil unless the gateway runs on a machine that a controller has reached.
	ReadMachineReport func() *pb.MachineReport
	// GetDayStore is that of days.Config.
	GetDayStore func() pb.DayStoreServiceClient
	// GetShortageCause is that of groupclient.Config.
	GetShortageCause func(ledger uint32) shortage.Cause
	// ListOtherGateways is that of tokens.Config.
	ListOtherGateways func() []pb.RevocationServiceClient
	// FaultInjector is nil unless the cluster accepts injected faults.
	FaultInjector pb.SupervisorServiceClient
	// Console, if not nil, serves every path that is not part of the API.
	Console    http.Handler
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

func (c Config) hasOtherGateway() bool {
	return len(c.GetCluster().ListNodes(config.RoleGateway, 0)) > 1
}

// These aliases give the embedded services distinct field names.
type (
	actionService  = actions.Service
	adminService   = admin.Service
	controlService = controls.Service
	cycleService   = cycles.Service
	dayService     = days.Service
	finderService  = finders.Service
	memberService  = members.Service
	moveService    = moves.Service
	tradeService   = trades.Service
	queryService   = queries.Service
	streamService  = streams.Service
	tokenService   = tokens.Service
	writeService   = writes.Service
)

// Gateway implements ClearingService with the methods of its services.
type Gateway struct {
	*actionService
	*adminService
	*controlService
	*cycleService
	*dayService
	*finderService
	*memberService
	*moveService
	*tradeService
	*queryService
	*streamService
	*tokenService
	*writeService

	config      Config
	members     *members.Directory
	quotas      *quota.Table
	admission   *admission.Controller
	postLimiter *postlimit.Limiter
	metrics     *metrics
	readiness   *readiness.Monitor
}

// New returns a gateway, which does nothing until Serve is called.
func New(config Config) (*Gateway, error) {
	pageTokens, err := paging.NewTokenCodec(config.TokenIssuer)
	if err != nil {
		return nil, err
	}
	registerer := prometheus.WrapRegistererWithPrefix("cervane_gateway_", config.Registerer)
	hasRefundGuard := func() bool { return config.GetSettings().RefundGuard || config.FaultInjector == nil }
	groups := groupclient.NewCluster(groupclient.Config{
		ClusterID: config.Cluster.ID,
		Ledgers:   config.Ledgers, Shards: config.Shards,
		GetSettings: config.GetSettings, GetFileSettings: config.GetFileSettings,
		ReadLedgerCount: config.ReadLedgerCount, GetLedgerClient: config.GetLedgerClient, GetShortageCause: config.GetShortageCause,
	})
	g := &Gateway{
		config:  config,
		members: members.NewDirectory(groups, config.Cluster.ID, config.GetSettings),
		quotas:  quota.NewTable(config.GetSettings()),
		metrics: newMetrics(registerer),
	}
	if g.admission, err = admission.NewController(registerer); err != nil {
		return nil, err
	}
	g.quotas.LoadFile(config.DataDirectory, config.Logger)
	g.actionService = actions.NewService(groups, g.members, pageTokens)
	g.tokenService = tokens.NewService(tokens.Config{
		Issuer: config.TokenIssuer, Verifier: config.TokenVerifier, GetSettings: config.GetSettings, Logger: config.Logger,
		ListOtherGateways: config.ListOtherGateways,
	}, groups, g.members, g.actionService)
	g.readiness = readiness.NewMonitor(g.GetLastAnsweredPoll, config.hasOtherGateway, config.Logger)
	g.memberService = members.NewService(groups, g.members, g.tokenService, config.Logger)
	g.controlService = controls.NewService(groups, g.members, g.quotas, config.GetSettings, config.Logger)
	g.postLimiter = postlimit.NewLimiter(config.Finders, config.GetSettings, registerer)
	g.writeService = writes.NewService(groups, g.members, g.quotas, g.postLimiter, registerer)
	g.queryService = queries.NewService(groups, pageTokens)
	g.streamService = streams.NewService(groups, g.queryService, config.Cluster, config.GetFileSettings,
		g.admission.IsOverloaded, registerer)
	g.finderService = finders.NewService(config.Finders, groups, g.queryService, config.GetSettings)
	g.cycleService = cycles.NewService(cycles.Config{
		Shards: config.Cluster.Settings.GetShards(), GetSettings: config.GetSettings, HasRefundGuard: hasRefundGuard,
		Logger: config.Logger, Registerer: registerer,
	}, groups, pageTokens)
	g.moveService = moves.NewService(config.Name, groups, g.cycleService, g.members, g.actionService, g.quotas, config.Logger, registerer)
	g.tradeService = trades.NewService(config.Name, groups, g.cycleService, pageTokens, registerer)
	g.SettleTrade = g.SettleMatchedTrade
	g.dayService = days.NewService(days.Config{
		Name: config.Name, DataDirectory: config.DataDirectory, SignContent: config.SignContent, Mover: g.MoveFundsForClose, Logger: config.Logger,
		Registerer: registerer, GetDayStore: config.GetDayStore,
	}, groups, g.actionService, pageTokens)
	g.adminService = admin.NewService(admin.Config{
		Cluster: config.Cluster, GetCluster: config.GetCluster, GetSettings: config.GetSettings,
		HasRefundGuard: hasRefundGuard, FaultInjector: config.FaultInjector, Logger: config.Logger,
		ReadMachineReport: config.ReadMachineReport, QueueActions: g.AddBatch,
	}, groups, g.finderService)
	return g, nil
}

// runBackgroundTasks returns when ctx ends.
func (g *Gateway) runBackgroundTasks(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { g.admission.MeasureLag(ctx) })
	tasks.Go(func() { g.postLimiter.FollowFinder(ctx) })
	tasks.Go(func() { g.FollowRevocations(ctx) })
	tasks.Go(func() { g.readiness.WatchLedgers(ctx) })
	tasks.Go(func() { g.FlushActionsPeriodically(ctx) })
	tasks.Go(func() { g.RecordClusterChanges(ctx, g.config.ReadMachineReport, g.config.GetSettings) })
	tasks.Go(func() { g.members.RunBackgroundTasks(ctx) })
	tasks.Go(func() { g.TrackOutcomes(ctx) })
	tasks.Go(func() { g.MoveFundsPeriodically(ctx) })
	tasks.Go(func() { g.SettleTrades(ctx) })
	tasks.Go(func() { g.AdvanceClosesPeriodically(ctx) })
	tasks.Go(func() { g.OpenAddedLedgers(ctx) })
	tasks.Go(func() { g.quotas.SavePeriodically(ctx, g.config.DataDirectory, g.config.Logger) })
	tasks.Wait()
}
