// Package deployment runs a cluster for separate machines on this one. Each machine is an address in 127.0.0.0/8, and a
// child process that runs "cervane machine run".
package deployment

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/operator/machines/daemon"
	"github.com/cervane/cervane/internal/operator/supervisor"
	"github.com/cervane/cervane/internal/server/config"
)

// ErrUnsupported reports a system that routes only 127.0.0.1 to loopback.
var ErrUnsupported = errors.New("each machine is an address in 127.0.0.0/8, which only Linux routes to loopback")

// Deployment ends with this process, or with Stop.
type Deployment struct {
	// Access is set by Open.
	*cluster.Access
	// Executable runs the machines. New sets it to that of this process.
	Executable         string
	directory, network string
	reservations       supervisor.PortReservations

	mutex     sync.Mutex
	processes map[string]*supervisor.Process
}

// New reserves the machines' addresses. directory receives the operator's files, and those of each machine.
func New(directory string) (*Deployment, error) {
	if runtime.GOOS != "linux" {
		return nil, ErrUnsupported
	}
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	d := &Deployment{Executable: executable, directory: directory, processes: map[string]*supervisor.Process{}}
	d.network, err = d.reservations.ReserveNetwork()
	return d, err
}

// GetHost completes a name such as "1" or "1@a", whose number is the last byte of the address.
func (d *Deployment) GetHost(name string) string { return d.network + name }

// ListHosts applies GetHost to each of the space-separated names.
func (d *Deployment) ListHosts(names string) (hosts []string) {
	for name := range strings.FieldsSeq(names) {
		hosts = append(hosts, d.GetHost(name))
	}
	return hosts
}

// GetOperatorDirectory returns the directory for cluster.Initialize or a restore.
func (d *Deployment) GetOperatorDirectory() string { return filepath.Join(d.directory, "operator") }

// GetMachinePath returns a path in the files of host, which are etc/, data/ and machine.log.
func (d *Deployment) GetMachinePath(host string, names ...string) string {
	return filepath.Join(append([]string{d.directory, host}, names...)...)
}

// Start creates a cluster on the given machines, as for ListHosts, and returns when it is ready and every machine has joined.
// The first site runs every leader and the active finder, so that its loss is the worst case.
func (d *Deployment) Start(ctx context.Context, hosts, archiveHosts, spareHosts string, overrides []string) error {
	var sites []string
	for name := range strings.FieldsSeq(hosts) {
		if _, site, hasSite := strings.Cut(name, "@"); hasSite && !slices.Contains(sites, site) {
			sites = append(sites, site)
		}
	}
	_, err := cluster.Initialize(d.GetOperatorDirectory(), cluster.Deployment{
		Hosts: d.ListHosts(hosts), ArchiveHosts: d.ListHosts(archiveHosts), SpareHosts: d.ListHosts(spareHosts),
		BasePort: cluster.DefaultBasePort, DataDirectory: cluster.DefaultDataDirectory, PreferredSites: sites,
	}, overrides)
	if err != nil {
		return err
	}
	return d.JoinAndBootstrap(ctx)
}

// Open opens the operator's directory.
func (d *Deployment) Open() (err error) {
	d.Access, err = cluster.Open(d.GetOperatorDirectory())
	return err
}

// JoinAndBootstrap starts the cluster whose files are in the operator's directory.
func (d *Deployment) JoinAndBootstrap(ctx context.Context) error {
	if err := d.Open(); err != nil {
		return err
	}
	var hosts []string
	for _, machine := range d.Config.ListMachines() {
		if err := d.JoinMachine(ctx, machine.Host); err != nil {
			return err
		}
		hosts = append(hosts, machine.Host)
	}
	if err := d.SynchronizeMachines(ctx, hosts...); err != nil {
		return err
	}
	if err := d.Bootstrap(ctx); err != nil {
		return err
	}
	return d.WaitUntilAttached(ctx)
}

// JoinMachine starts the machine "HOST" or "HOST@SITE" with a new token, and does not await its admission.
func (d *Deployment) JoinMachine(ctx context.Context, name string) error {
	machine, err := config.ParseMachine(name)
	if err != nil {
		return err
	}
	tokens, err := d.AddMachines(ctx, []string{name}, machines.DefaultTokenLifetime)
	if err != nil {
		return err
	}
	_, err = daemon.Join(daemon.JoinOptions{
		Token: tokens[0], Directory: d.GetMachinePath(machine.Host, "etc"), DataDirectory: d.GetMachinePath(machine.Host, "data"),
	})
	if err != nil {
		return err
	}
	return d.StartMachine(machine.Host)
}

// StartMachine runs a machine that has joined, and is not running.
func (d *Deployment) StartMachine(host string) error {
	arguments := []string{d.Executable, "machine", "run", "--directory", d.GetMachinePath(host, "etc")}
	process := supervisor.NewProcess(arguments, d.GetMachinePath(host, "machine.log"), func(error, string) {})
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.processes[host] = process
	go process.SuperviseChild()
	return nil
}

// KillMachine ends the daemon of each host with SIGKILL, and so its nodes.
func (d *Deployment) KillMachine(hosts ...string) { d.endDaemons(hosts, false) }

// ShutDownMachine ends the daemon of each host with SIGTERM, and waits for its nodes.
func (d *Deployment) ShutDownMachine(hosts ...string) { d.endDaemons(hosts, true) }

func (d *Deployment) endDaemons(hosts []string, isGraceful bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, host := range hosts {
		if process := d.processes[host]; process != nil {
			process.EndSupervision(isGraceful)
			delete(d.processes, host)
		}
	}
}

// PauseDaemon suspends the daemon of host, but not its nodes, until release is called.
func (d *Deployment) PauseDaemon(host string) (release func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.processes[host].PauseChild()
}

// Stop shuts every machine down, and waits for its nodes.
func (d *Deployment) Stop() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var stops sync.WaitGroup
	for _, process := range d.processes {
		stops.Go(func() { process.EndSupervision(true) })
	}
	stops.Wait()
	clear(d.processes)
	if d.Access != nil {
		d.Close()
	}
	d.reservations.ReleaseAll()
}
