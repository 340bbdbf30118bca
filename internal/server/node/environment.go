package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/base/stage"
	"github.com/cervane/cervane/internal/base/threads"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/shortage"
	"github.com/cervane/cervane/internal/server/transport"
	"github.com/cervane/cervane/internal/server/witness"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Environment is what a role receives from its process.
type Environment struct {
	ID config.NodeID
	// Cluster is the cluster file as it was when the process started. Roles read
	// settings through GetSettings, never from here.
	Cluster *config.Cluster
	Logger  *slog.Logger
	Metrics *prometheus.Registry
	// Server starts to serve when the role's start function has returned.
	Server               *grpc.Server
	Credentials          *auth.Credentials
	CredentialsDirectory string

	options      Options
	file         *config.NodeFile
	settings     *settingsTracker
	node         config.Node
	network      *transport.Network
	threadScaler *threads.Scaler
	startTime    time.Time
	ctx          context.Context
	cancel       context.CancelCauseFunc
	tasks        sync.WaitGroup
	witness      *witness.Server
	successors   *successorTracker
	shortages    *shortage.Reporter
	// suspension is nil unless the node's disk is full. It is set before the node serves.
	suspension error
	// entryTimes is empty unless the node is a ledger's replica, whose state lock guards it.
	entryTimes entryTimes

	// The role's start function sets these, before isStarted.
	replica          *replica.Node
	checkReadiness   func() error
	isActive         func() bool
	getStateSize     func() shortage.StateSize
	describeRefusals func() []string
	stageSources     []func() []stage.Load
	isStarted        atomic.Bool

	mutex         sync.Mutex
	clients       map[config.NodeID]*replica.Client
	shutdownHooks []func() error
}

func newEnvironment(ctx context.Context, options Options) (*Environment, error) {
	if options.ConfigFile == "" {
		return nil, errors.New("--config is required")
	}
	e := &Environment{
		options:   options,
		Metrics:   prometheus.NewRegistry(),
		startTime: time.Now(),
		clients:   map[config.NodeID]*replica.Client{},
	}
	if err := e.loadFiles(); err != nil {
		return nil, err
	}
	var level slog.Level
	if err := level.UnmarshalText([]byte(e.GetSettings().LogLevel)); err != nil {
		return nil, err
	}
	e.Logger = slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: level})).With("node", e.ID.String())
	e.shortages = shortage.NewReporter(e.Logger)
	e.createNetwork()
	e.successors = newSuccessorTracker(e)
	e.witness = e.newWitnessServer()
	e.ctx, e.cancel = context.WithCancelCause(ctx)
	return e, nil
}

func (e *Environment) loadFiles() (err error) {
	e.file, err = config.LoadNodeFile(e.options.ConfigFile)
	if err != nil {
		return err
	}
	e.Cluster, err = config.LoadCluster(e.file.ClusterFile)
	if err != nil {
		return err
	}
	if err := e.Cluster.Settings.Validate(); err != nil {
		return fmt.Errorf("%s: %w", e.file.ClusterFile, err)
	}
	e.ID, e.CredentialsDirectory = e.file.ID, e.file.CredentialsDirectory
	e.settings = newSettingsTracker(e.Cluster.Settings)
	e.node, err = e.Cluster.GetNode(e.ID)
	if err != nil {
		return err
	}
	e.Credentials, err = auth.LoadCredentials(e.CredentialsDirectory)
	if err != nil {
		return err
	}
	identity := e.Credentials.GetIdentity()
	if identity.NodeID != e.ID {
		return fmt.Errorf("credentials_directory=%s belongs to %s, expected %s", e.CredentialsDirectory, identity, e.ID)
	}
	return transport.CheckMembership(e.Cluster, identity)
}

func (e *Environment) createNetwork() {
	if !e.options.EnableFaults {
		e.network = transport.NewNetwork(e.Cluster, e.Credentials, nil)
		e.Server = e.network.NewServer()
		return
	}
	e.network = transport.NewNetwork(e.Cluster, e.Credentials, e.options.Faults.GetDialOptions)
	if e.Cluster.HasSimulatedSites {
		e.network.WrapConnection = func(peer config.NodeID, connection net.Conn) net.Conn {
			return e.options.Faults.DelayConnection(e.ID, peer, connection)
		}
	}
	e.Server = e.network.NewServer(e.options.Faults.GetServerOptions()...)
}

// Go runs a task until the node shuts down. If the task fails before that, the
// node shuts down and exits with its error.
func (e *Environment) Go(name string, task func(ctx context.Context) error) {
	e.tasks.Go(func() {
		if err := task(e.ctx); err != nil {
			e.cancel(fmt.Errorf("%s: %w", name, err))
		}
	})
}

// OnShutdown adds a function that runs after the tasks have returned. The last
// one added runs first.
func (e *Environment) OnShutdown(hook func() error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.shutdownHooks = append(e.shutdownHooks, hook)
}

// SetReadinessCheck adds the role's condition to the node's readiness, which
// already covers its replica. check must not block.
func (e *Environment) SetReadinessCheck(check func() error) { e.checkReadiness = check }

// SetActiveCheck tells the operator's tools whether this finder is the active one.
func (e *Environment) SetActiveCheck(isActive func() bool) { e.isActive = isActive }

// GetFinderConnections returns a connection to each finder, in ascending order.
func (e *Environment) GetFinderConnections() []grpc.ClientConnInterface {
	return e.network.GetGroupConnections(config.RoleFinder, 0)
}

// ListenAPI opens a gateway's api_address. The caller adds TLS, with
// Credentials.NewAPIServerConfig, and closes the listener.
func (e *Environment) ListenAPI() (net.Listener, error) {
	listener, err := e.openListener(e.node.APIAddress)
	if err != nil || !e.options.EnableFaults {
		return listener, err
	}
	return e.options.Faults.WrapListener(listener), nil
}

// GetFaultInjector returns the injector of the local cluster's supervisor, or
// nil unless both it and this node run with --enable-faults.
func (e *Environment) GetFaultInjector() pb.SupervisorServiceClient {
	if !e.options.EnableFaults || e.Cluster.SupervisorAddress == "" {
		return nil
	}
	return pb.NewSupervisorServiceClient(e.network.GetConnection(auth.AdminID))
}
