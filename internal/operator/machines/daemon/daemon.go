// Package daemon is the process that runs on each machine of a deployment. It stores the cluster state, votes on the next
// one, and runs the nodes that the state assigns to the machine. Its directory holds:
//
//	machine.toml, machine.key     the machine's options and its key
//	join.token                    until the machine is admitted
//	cluster.state, cluster.vote   the state, and the vote on its successor
//	cluster.toml, machines.json   the cluster file and the controller's report, for the nodes
//	reserve                       space for the state on a full disk
//	credentials/                  ca.pem, and the secrets that the state assigns to the machine
//	nodes/NAME/                   each node's file and credentials
package daemon

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/operator/machines/repair"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// firstContactTimeout lets a machine that was replaced during its absence learn of that before it starts a node.
	firstContactTimeout = 2 * time.Second
	// reconcileInterval bounds the delay until a failed step is repeated, or a certificate's renewal is requested.
	reconcileInterval = 5 * time.Second
	voteFileName      = "cluster.vote"
)

// Options describes one daemon.
type Options struct {
	// Directory was prepared by Join.
	Directory string
	// StartNode keeps the node of a node file running until stop is called.
	StartNode func(nodeFile string) (stop func(isGraceful bool))
	Logger    *slog.Logger
}

// daemon implements machines.Store.
type daemon struct {
	pb.UnimplementedMachineServiceServer
	Options
	file config.MachineFile
	key  tls.Certificate
	// ctx and tasks bound the goroutines of the daemon.
	ctx   context.Context
	tasks sync.WaitGroup

	// state is nil until the machine has joined, and token is nil afterwards. Storing either needs mutex.
	state  atomic.Pointer[machines.State]
	token  atomic.Pointer[pb.StoredJoinToken]
	report atomic.Pointer[receivedReport]

	mutex sync.Mutex
	vote  *pb.StoredVote
	nodes map[config.NodeID]*managedNode
	// mayStartNodes is false until the first contact with a controller, or firstContactTimeout.
	mayStartNodes  bool
	missingSecrets []string
	failure        string
	disks          diskState

	// incomingMoves holds the ID of each move whose copy a call is writing.
	incomingMoves sync.Map
	// incomingRecords holds, by move ID, the voting record of each complete copy that no node has taken.
	incomingRecords sync.Map
}

// Run returns when ctx ends and every node has stopped, or if the daemon cannot start.
func Run(ctx context.Context, options Options) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	d := &daemon{Options: options, ctx: ctx, vote: &pb.StoredVote{}, nodes: map[config.NodeID]*managedNode{}}
	if err := d.loadFiles(); err != nil {
		return err
	}
	// Listening comes first: a second copy of the daemon fails before it touches a node.
	stopServices, err := d.startServices(cancel)
	if err != nil {
		return err
	}
	d.Logger.Info("machine started", "address", d.getListenAddress(0), "has_joined", d.GetState() != nil)
	d.tasks.Go(d.writeReportsPeriodically)
	d.tasks.Go(func() {
		repair.NewController(d.file.Host, d, d.getCredentialsDirectory(), d.Logger).Run(ctx)
	})
	for delay := firstContactTimeout; wait.SleepUnlessDone(ctx, delay); delay = reconcileInterval {
		d.mutex.Lock()
		d.mayStartNodes = true
		d.reconcileLocked()
		d.mutex.Unlock()
	}
	stopServices()
	d.stopAllNodes()
	d.tasks.Wait()
	if err := context.Cause(ctx); errors.Is(err, errServiceFailed) {
		return err
	}
	return nil
}

func (d *daemon) getPath(names ...string) string {
	return filepath.Join(append([]string{d.Directory}, names...)...)
}

func (d *daemon) getCredentialsDirectory() string {
	return d.getPath(machines.CredentialsDirectoryName)
}

func (d *daemon) getListenAddress(portOffset int) string {
	return net.JoinHostPort(cmp.Or(d.file.BindHost, d.file.Host), strconv.Itoa(int(d.file.Port)+portOffset))
}

func (d *daemon) loadFiles() (err error) {
	if d.file, err = LoadMachineFile(d.Directory); err != nil {
		return err
	}
	seed, err := os.ReadFile(d.getPath(keyFileName))
	if err == nil {
		d.key, err = machines.NewKeyCertificate(seed)
	}
	if err != nil {
		return fmt.Errorf("load %s: %w", d.getPath(keyFileName), err)
	}
	if token := new(pb.StoredJoinToken); machines.ReadMessage(d.getPath(tokenFileName), token) == nil {
		d.token.Store(token)
	}
	state, err := machines.LoadState(d.Directory)
	if err == nil {
		d.state.Store(state)
	} else if !errors.Is(err, fs.ErrNotExist) || d.token.Load() == nil {
		return fmt.Errorf(`%w; empty %s, and join again with a token from "cervane machine add"`, err, d.Directory)
	}
	if err := machines.ReadMessage(d.getPath(voteFileName), d.vote); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// GetState implements machines.Store. It returns nil until the machine has joined.
func (d *daemon) GetState() *machines.State { return d.state.Load() }

// SaveState implements machines.Store.
func (d *daemon) SaveState(state *machines.State) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := d.saveStateLocked(state); err != nil {
		return err
	}
	d.reconcileLocked()
	return nil
}

func (d *daemon) saveStateLocked(next *machines.State) error {
	present := d.GetState()
	switch {
	case present != nil && present.DescendsFrom(next):
		return nil
	case next.Cluster.ID != d.file.ClusterID:
		return fmt.Errorf("the state has cluster_id=%s, expected %s", next.Cluster.ID, d.file.ClusterID)
	case !next.DescendsFrom(present):
		return fmt.Errorf("version %d of the cluster state does not descend from this machine's version %d: %w",
			next.GetVersion(), present.GetVersion(), machines.ErrNotDecided)
	}
	if err := d.writeWithReserve(machines.StateFileName, next.ClusterState); err != nil {
		return err
	}
	d.state.Store(next)
	d.Logger.Info("stored the cluster state", "version", next.GetVersion())
	return nil
}

// isMember reports whether state lists this machine with its own key.
func (d *daemon) isMember(state *machines.State) bool {
	return state != nil && state.HasJoined(d.file.Host) && slices.Equal(state.Machines[d.file.Host].PublicKey, getPublicKey(d.key))
}

// dropUsedToken follows the delivery of state. It ends the trust in the token's authority, which the state now decides.
func (d *daemon) dropUsedToken(state *machines.State) error {
	if d.token.Load() == nil || !d.isMember(state) {
		return nil
	}
	d.token.Store(nil)
	return atomicfile.Remove(d.getPath(tokenFileName))
}

func (d *daemon) stopAllNodes() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var stops sync.WaitGroup
	for _, node := range d.nodes {
		stops.Go(func() { node.stopProcess(true) })
	}
	stops.Wait()
}
