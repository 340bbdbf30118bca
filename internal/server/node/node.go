// Package node runs one process of a cluster. It gives a role its Environment:
// configuration, network, replica, logs, metrics and life cycle.
package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/base/version"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// shutdownTimeout bounds the wait for a role's tasks after their context has ended.
const shutdownTimeout = 10 * time.Second

// roles maps each role to the function that starts it. That function registers
// the role's services, starts its tasks with Environment.Go, and returns.
var roles = map[config.Role]func(*Environment) error{
	config.RoleLedger:      startLedger,
	config.RoleCoordinator: startCoordinator,
	config.RoleFinder:      startFinder,
	config.RoleGateway:     startGateway,
	config.RoleArchive:     startArchive,
}

// Options holds the command-line flags of a node.
type Options struct {
	ConfigFile   string
	EnableFaults bool
	// Faults is required with EnableFaults, and is ignored without it.
	Faults Faults
	// EnablePprof serves profiles on the metrics address, which has no
	// authentication. Turn it on to measure; see journal/decisions/process-tuning.md.
	EnablePprof bool
	// Supervised makes the process exit when its standard input is closed.
	Supervised bool
	// SystemFiles is nil, or replaces the root of the file system from which the node reads the available memory.
	SystemFiles fs.FS
}

// BindFlags defines the flags that fill o.
func (o *Options) BindFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.ConfigFile, "config", "", "the node's `file`")
	flags.BoolVar(&o.EnableFaults, "enable-faults", false, "accept injected faults (for tests only)")
	flags.BoolVar(&o.EnablePprof, "enable-pprof", false, "serve /debug/pprof on the metrics address")
	flags.BoolVar(&o.Supervised, "supervised", false, "exit at once when standard input is closed")
}

// Run runs a node until ctx ends, SIGINT or SIGTERM arrives, or a task fails.
func Run(ctx context.Context, options Options) error {
	ctx, stopSignals := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
	defer stopSignals()
	if options.Supervised {
		go exitWithParent()
	}
	if err := options.loadInitialFaults(); err != nil {
		return err
	}
	for retryDelay := minRetryDelay; ; {
		startedAt := time.Now()
		err := runEnvironment(ctx, options, (*Environment).startNode)
		if cause := err; isDiskFull(cause) && ctx.Err() == nil {
			if time.Since(startedAt) >= stableRunTime {
				retryDelay = minRetryDelay
			}
			err = runEnvironment(ctx, options, func(e *Environment) error { return e.startSuspended(cause, retryDelay) })
			retryDelay = min(2*retryDelay, maxRetryDelay)
		}
		// A rebuilt, bootstrapped or resumed node starts again in the same process, so that it needs no service manager.
		if !needsRestart(err) && !errors.Is(err, errResumed) {
			return err
		} else if ctx.Err() != nil {
			return nil
		}
	}
}

func runEnvironment(ctx context.Context, options Options, start func(*Environment) error) error {
	environment, err := newEnvironment(ctx, options)
	if err != nil {
		return err
	}
	slog.SetDefault(environment.Logger)
	environment.startRuntimeTuning()
	if err := start(environment); err != nil {
		environment.cancel(err)
	}
	<-environment.ctx.Done()
	failure := context.Cause(environment.ctx)
	if ctx.Err() != nil || errors.Is(failure, errStopRequested) {
		failure = nil
	}
	return errors.Join(failure, environment.shutDown())
}

// exitWithParent relies on the kernel closing the parent's end of the pipe,
// whatever ends the parent.
func exitWithParent() {
	// A read error means the same as the end of the input.
	_, _ = io.Copy(io.Discard, os.Stdin)
	os.Exit(1)
}

func (e *Environment) startNode() error {
	// Listening comes first: a second copy of the node fails before it opens any data.
	metricsListener, err := e.openListener(e.node.MetricsAddress)
	if err != nil {
		return err
	}
	e.serveMonitoring(metricsListener)
	awaitsGroup := !e.ID.Role.IsReplicated() && e.ID.Role != config.RoleArchive
	if awaitsGroup {
		// Every group may have moved since the cluster file was written.
		e.Go("reload configuration", e.reloadPeriodically)
		if err := e.serveEarlyCallsDuring(e.followSettings); err != nil {
			return err
		}
	}
	listener, err := e.openListener(e.node.Address)
	if err != nil {
		return err
	}
	e.OnShutdown(func() error {
		e.Server.Stop()
		// Stop has closed the listener already, unless Serve was never reached.
		_ = listener.Close()
		return nil
	})
	startRole, found := roles[e.ID.Role]
	if !found {
		return fmt.Errorf("role %s cannot run as a node", e.ID.Role)
	}
	e.serveShortages()
	if err := startRole(e); err != nil {
		return fmt.Errorf("start %s: %w", e.ID, err)
	}
	e.registerAdminServices()
	if e.replica != nil {
		e.monitorDisk()
	}
	e.isStarted.Store(true)
	go func() { e.cancel(fmt.Errorf("serve gRPC on %s: %w", e.node.Address, e.Server.Serve(listener))) }()
	e.Go("save witnessed commits", e.witness.SavePeriodically)
	if !awaitsGroup {
		e.Go("reload configuration", e.reloadPeriodically)
	}
	e.Logger.Info("node started", "address", e.node.Address, "version", version.Get())
	return nil
}

// serveEarlyCallsDuring runs step, which precedes the node's own server and waits for a group. That group may need the
// node as a witness first, and an injected partition with which the node has started must be able to end.
func (e *Environment) serveEarlyCallsDuring(step func() error) error {
	listener, err := e.openListener(e.node.Address)
	if err != nil {
		return err
	}
	server := e.network.NewServer()
	pb.RegisterWitnessServiceServer(server, e.witness)
	defer e.startInterimServer(server, listener)()
	return step()
}

// startInterimServer serves in place of the node's own server, with the injection of faults, until stop is called.
func (e *Environment) startInterimServer(server *grpc.Server, listener net.Listener) (stop func()) {
	if e.options.EnableFaults {
		pb.RegisterFaultServiceServer(server, &faultServer{faults: e.options.Faults})
	}
	served := make(chan struct{})
	go func() {
		defer close(served)
		// If Serve fails, the caller gets the error and retries.
		_ = server.Serve(listener)
	}()
	return func() {
		server.Stop()
		<-served
	}
}

func (e *Environment) openListener(address string) (net.Listener, error) {
	if e.file.BindHost != "" {
		_, port, _ := net.SplitHostPort(address)
		address = net.JoinHostPort(e.file.BindHost, port)
	}
	return net.Listen("tcp", address)
}

func (e *Environment) shutDown() error {
	e.Logger.Info("node is stopping", "cause", context.Cause(e.ctx))
	tasksDone := make(chan struct{})
	go func() {
		e.tasks.Wait()
		close(tasksDone)
	}()
	var problems []error
	select {
	case <-tasksDone:
	case <-time.After(shutdownTimeout):
		problems = append(problems, fmt.Errorf("tasks are still running %s after the shutdown began", shutdownTimeout))
	}
	e.mutex.Lock()
	hooks := e.shutdownHooks
	e.mutex.Unlock()
	for index := len(hooks) - 1; index >= 0; index-- {
		problems = append(problems, hooks[index]())
	}
	e.closeClients()
	return errors.Join(problems...)
}
