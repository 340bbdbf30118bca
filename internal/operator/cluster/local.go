package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/operator/supervisor"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/node"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// startTimeout covers a restart with a large state on a small machine.
	startTimeout         = 3 * time.Minute
	additionPollInterval = 500 * time.Millisecond
	// maxRecordedCrashes bounds the memory that a crash loop takes.
	maxRecordedCrashes = 100
)

// Options describes a local cluster.
type Options struct {
	// Directory is created if needed. If it holds a cluster, that one restarts.
	Directory string
	// Overrides are "KEY=VALUE" changes to the standard profile, or to the
	// settings of the existing cluster.
	Overrides []string
	// HasTrueClocks leaves the standard profile's injected clock skew out of a new cluster.
	HasTrueClocks bool
	// SimulatesSites spreads a new cluster over three sites. With EnableFaults, their links have delays.
	SimulatesSites bool
	// APIPort fixes the port of the first gateway; 0 selects a free one.
	APIPort uint16
	// Executable is the cervane binary; the default is the running program.
	Executable   string
	EnableFaults bool
	// RegisterSupervisor adds the service that injects faults. EnableFaults requires it.
	RegisterSupervisor func(server grpc.ServiceRegistrar, local *Local)
	EnablePprof        bool
	// Logger, which may be nil, receives crashes.
	Logger *slog.Logger
}

// Crash is an exit of a node that no fault or shutdown asked for. It is restarted.
type Crash struct {
	Node      config.NodeID
	Cause     error
	LogOutput string
}

// Error implements the error interface.
func (c Crash) Error() string {
	return fmt.Sprintf("node %s exited (%v):\n%s", c.Node, c.Cause, c.LogOutput)
}

// Local is a cluster of child processes that listen on loopback. They end with
// this process, however it ends.
type Local struct {
	*Access

	options            Options
	lockFile           *os.File
	ports              supervisor.PortReservations
	supervisors        sync.WaitGroup
	server             *grpc.Server
	failStart          context.CancelCauseFunc
	stopOnce           sync.Once
	stopAdditions      func()
	supervisedSettings atomic.Pointer[config.Settings]

	mutex     sync.Mutex
	processes map[config.NodeID]*supervisor.Process
	crashes   []Crash
}

// Start returns when every node is ready. ctx bounds only the start.
func Start(ctx context.Context, options Options) (*Local, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	local := &Local{options: options, processes: map[config.NodeID]*supervisor.Process{}, stopAdditions: func() {}}
	ctx, local.failStart = context.WithCancelCause(ctx)
	err := local.launchNodes()
	if err == nil {
		err = local.StoreSettings(ctx)
	}
	if err == nil {
		err = local.WaitUntilReady(ctx)
	}
	if err != nil {
		local.Kill()
		return nil, fmt.Errorf("start the cluster in %s: %w", options.Directory, err)
	}
	return local, nil
}

func (l *Local) launchNodes() (err error) {
	if l.options.Executable == "" {
		l.options.Executable, err = os.Executable()
		if err != nil {
			return err
		}
	}
	if l.options.EnableFaults && l.options.RegisterSupervisor == nil {
		return errors.New("--enable-faults: this program has no fault injection")
	}
	layout := newLayout(l.options.Directory)
	if err := l.prepareDirectory(layout); err != nil {
		return err
	}
	l.Access, err = Open(layout.clusterFile)
	if err != nil {
		return err
	}
	l.supervisedSettings.Store(&l.Config.Settings)
	for _, node := range l.Config.Nodes {
		l.addProcess(node.ID)
	}
	if l.options.EnableFaults {
		if err := l.serveFaults(); err != nil {
			return err
		}
	}
	for _, process := range l.processes {
		l.supervisors.Go(process.SuperviseChild)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var additions sync.WaitGroup
	additions.Go(func() { l.superviseAdditions(ctx) })
	l.stopAdditions = func() {
		cancel()
		additions.Wait()
	}
	return nil
}

func (l *Local) addProcess(id config.NodeID) *supervisor.Process {
	added := supervisor.NewProcess(l.buildArguments(id), l.GetLogPath(id), func(cause error, logOutput string) {
		l.recordCrash(Crash{Node: id, Cause: cause, LogOutput: logOutput})
	})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.processes[id] = added
	return added
}

func (l *Local) getProcess(id config.NodeID) *supervisor.Process {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.processes[id]
}

func (l *Local) buildArguments(id config.NodeID) []string {
	arguments := []string{
		l.options.Executable, "node", "--config", l.GetNodeFilePath(id), "--supervised",
	}
	if l.options.EnableFaults {
		arguments = append(arguments, "--enable-faults")
	}
	if l.options.EnablePprof {
		arguments = append(arguments, "--enable-pprof")
	}
	return arguments
}

func (l *Local) serveFaults() error {
	listener, err := net.Listen("tcp", l.Config.SupervisorAddress)
	if err != nil {
		return err
	}
	l.server = l.network.NewServer()
	l.options.RegisterSupervisor(l.server, l)
	// If Serve fails, the callers of the supervisor get the error.
	go func() { _ = l.server.Serve(listener) }()
	return nil
}

func (l *Local) recordCrash(crash Crash) {
	// An injected fault may end a node by design, also while other nodes are still starting.
	if !l.getProcess(crash.Node).HasFaultState() {
		l.failStart(crash)
	}
	if l.options.Logger != nil {
		l.options.Logger.Warn("node exited and will restart", "node", crash.Node, "cause", crash.Cause,
			"log", l.GetLogPath(crash.Node))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.crashes) < maxRecordedCrashes {
		l.crashes = append(l.crashes, crash)
	}
}

// GetCrashes returns the first unrequested exits since Start.
func (l *Local) GetCrashes() []Crash {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.crashes)
}

// GetLogPath returns the file that receives a node's output.
func (l *Local) GetLogPath(id config.NodeID) string { return l.layout.getNodePath(id, logFileName) }

// GetNodeFilePath returns the file that a node reads at each start.
func (l *Local) GetNodeFilePath(id config.NodeID) string {
	return l.layout.getNodePath(id, nodeFileName)
}

// GetDataDirectory returns the directory of a node's replica or log archive.
func (l *Local) GetDataDirectory(id config.NodeID) string {
	if id.Role == config.RoleArchive {
		return config.GetArchiveDirectory(l.layout.getNodePath(id, dataDirectoryName))
	}
	return config.GetReplicaDirectory(l.layout.getNodePath(id, dataDirectoryName))
}

// GetRecordPath returns the file of a replica's voting record. A local cluster replaces no node, so its generation is 0.
func (l *Local) GetRecordPath(id config.NodeID) string { return node.GetRecordPath(l.Config.ID, id, 0) }

// StopProcess ends a node, and keeps it down until release is called.
func (l *Local) StopProcess(id config.NodeID, graceful bool) (release func()) {
	return l.getProcess(id).StopChild(graceful)
}

// PauseProcess suspends a node until release is called.
func (l *Local) PauseProcess(id config.NodeID) (release func()) { return l.getProcess(id).PauseChild() }

// SetFaultState replaces the faults inside a node. A node that is down starts with the
// state, and one that is paused or starting gets it as soon as it answers.
func (l *Local) SetFaultState(ctx context.Context, id config.NodeID, state *pb.FaultState) error {
	process := l.getProcess(id)
	process.SetFaultState(state)
	isDelivered := func(ctx context.Context) bool {
		return !process.NeedsFaultState(state) || l.Access.SetFaultState(ctx, id, state) == nil
	}
	firstAttempt, cancel := context.WithTimeout(ctx, adminTimeout/4)
	defer cancel()
	if !isDelivered(firstAttempt) {
		go func() {
			for !isDelivered(context.Background()) {
				time.Sleep(pollInterval)
			}
		}()
	}
	return nil
}

// Stop shuts every node down gracefully and waits for it. The data stays.
func (l *Local) Stop() { l.stopOnce.Do(func() { l.terminateNodes(true) }) }

// Kill is Stop with SIGKILL, which is faster and loses nothing that was acknowledged.
func (l *Local) Kill() { l.stopOnce.Do(func() { l.terminateNodes(false) }) }

func (l *Local) terminateNodes(graceful bool) {
	l.stopAdditions()
	if l.server != nil {
		l.server.Stop()
	}
	var group sync.WaitGroup
	for _, process := range l.processes {
		group.Go(func() { process.EndSupervision(graceful) })
	}
	group.Wait()
	l.supervisors.Wait()
	if l.Access != nil {
		l.Close()
	}
	l.ports.ReleaseAll()
	if l.lockFile != nil {
		// A child that another goroutine has just forked shares the lock until its exec, so closing would not release it.
		_ = syscall.Flock(int(l.lockFile.Fd()), syscall.LOCK_UN)
		_ = l.lockFile.Close()
	}
}
