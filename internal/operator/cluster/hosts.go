package cluster

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// stateRefreshInterval bounds the time for which a running command calls a node's earlier address.
	stateRefreshInterval = time.Second
	machinePollInterval  = 200 * time.Millisecond
)

var errLocalCluster = errors.New(`a local cluster has no machines; create one on separate machines with "cervane cluster init"`)

// writeFiles writes the operator's directory of a new cluster. With isRestored, each replica awaits its data.
func (d Deployment) writeFiles(layout layout, cluster *config.Cluster, isRestored bool) error {
	if err := d.placeNodes(cluster); err != nil {
		return err
	}
	if _, err := auth.CreateAuthority(layout.getOperatorCredentials()); err != nil {
		return err
	}
	stored := &pb.ClusterState{
		MachinePort: uint32(d.BasePort), DataDirectory: d.DataDirectory, BindHost: d.BindHost, Moves: map[string]*pb.NodeMove{},
	}
	for _, node := range cluster.Nodes {
		if isRestored && node.ID.Role.IsReplicated() {
			stored.Moves[node.ID.String()] = &pb.NodeMove{MoveId: rand.Uint64(), Phase: pb.MovePhase_MOVE_PHASE_RESTORED, TargetHost: node.GetHost()}
		}
	}
	state, err := machines.NewState(cluster, stored, layout.getOperatorCredentials())
	if err != nil {
		return err
	}
	return (&stateStore{layout: layout}).writeFiles(nil, state)
}

// findMachinePort returns the port that precedes those of the nodes by machines.PortCount.
func findMachinePort(cluster *config.Cluster) int {
	lowestPort := math.MaxUint16
	for _, node := range cluster.Nodes {
		for _, address := range node.ListAddressFields() {
			lowestPort = min(lowestPort, config.ParsePort(*address))
		}
	}
	return lowestPort - machines.PortCount
}

// IsLocal reports whether a supervisor on this machine runs the nodes.
func (a *Access) IsLocal() bool { return a.machines == nil }

// HasController reports whether a machine with the authority's key has joined.
func (a *Access) HasController() bool {
	return !a.IsLocal() && len(a.store.GetState().ListControllers()) > 0
}

// ListUnjoinedHosts returns the machines that have nodes, and have not joined.
func (a *Access) ListUnjoinedHosts() (hosts []string) {
	for _, machine := range a.Config.ListMachines() {
		if !a.IsLocal() && !a.store.GetState().HasJoined(machine.Host) && len(a.Config.ListNodesOn(machine.Host)) > 0 {
			hosts = append(hosts, machine.Host)
		}
	}
	return hosts
}

// followMachines brings a.Config up to date, and keeps the nodes' addresses so until Close.
func (a *Access) followMachines() (err error) {
	if a.store, err = openStateStore(a.layout); err != nil {
		return err
	}
	a.store.onSaved = func(state *machines.State) { a.network.SetCluster(state.Cluster) }
	a.machines = machines.NewClient(a.store, a.layout.getOperatorCredentials(), auth.AdminID.String())
	ctx, cancel := context.WithCancel(context.Background())
	a.RefreshConfig(ctx)
	var refreshes sync.WaitGroup
	refreshes.Go(func() {
		// The client of the commands must not lose its connections to a failure of these calls.
		client := machines.NewClient(a.store, a.layout.getOperatorCredentials(), auth.AdminID.String())
		defer client.Close()
		for wait.SleepUnlessDone(ctx, stateRefreshInterval) {
			a.store.reloadState()
			_, _ = client.RefreshState(ctx)
		}
	})
	a.stopFollowing = func() {
		cancel()
		refreshes.Wait()
		a.machines.Close()
	}
	return nil
}

// RefreshConfig makes a.Config the newest cluster file that the machines or the operator's directory have.
func (a *Access) RefreshConfig(ctx context.Context) {
	if !a.IsLocal() {
		// Most commands work while the machines are down, or the directory is read-only. A change reports the failure.
		_, _ = a.machines.RefreshState(ctx)
		a.adoptStoredState()
	}
}

func (a *Access) adoptStoredState() {
	a.Config = a.store.GetState().Cluster
	a.network.SetCluster(a.Config)
}

func (a *Access) synchronizeOnce(ctx context.Context) (*machines.View, error) {
	defer a.adoptStoredState()
	return a.machines.Synchronize(ctx, func(state *machines.State, host string) error {
		return a.machines.UploadRestoredData(ctx, state, host, filepath.Join(a.layout.getDirectory(), dataDirectoryName, host))
	})
}

// SynchronizeMachines stores an edit of the cluster file, and admits the machines that present their tokens. It returns
// when each of hosts has all its files. The default is each machine that has nodes, unless they run from copied files and
// it has no token.
func (a *Access) SynchronizeMachines(ctx context.Context, hosts ...string) error {
	if a.IsLocal() {
		return errLocalCluster
	}
	hosts, err := a.resolveHosts(hosts)
	if err == nil {
		err = a.storeEdit(ctx)
	}
	if err != nil {
		return err
	}
	return a.waitForMachines(ctx, func(view *machines.View) (err error) {
		for _, machine := range view.State.Cluster.ListMachines() {
			host := machine.Host
			isDefault := len(view.State.Cluster.ListNodesOn(host)) > 0 && (!view.State.Machines[host].GetHasCopiedFiles() || view.State.HasValidJoinToken(host))
			if slices.Contains(hosts, host) || len(hosts) == 0 && isDefault {
				err = errors.Join(err, view.CheckDelivered(host))
			}
		}
		if err != nil {
			err = errors.Join(err, view.CheckVoterMajority())
		}
		return err
	})
}

// waitForMachines synchronizes until check succeeds, or returns its last error.
func (a *Access) waitForMachines(ctx context.Context, check func(*machines.View) error) error {
	var lastErr error
	for {
		view, err := a.synchronizeOnce(ctx)
		if err == nil {
			err = check(view)
		}
		// A pass that ctx cuts short explains nothing.
		if err == nil || ctx.Err() == nil || lastErr == nil {
			lastErr = err
		}
		if err == nil || !wait.SleepUnlessDone(ctx, machinePollInterval) {
			return lastErr
		}
	}
}

func (a *Access) resolveHosts(names []string) (hosts []string, err error) {
	for _, name := range names {
		host, err := config.NormalizeHost(name)
		if err != nil {
			return nil, err
		}
		if _, isListed := a.Config.GetMachine(host); !isListed {
			return nil, fmt.Errorf(`host %q: expected a machine of this cluster, as listed by "cervane machine list"`, name)
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}

// AddMachines lists each "HOST" or "HOST@SITE" in the cluster file, unless it is there, and returns a new join token for it.
func (a *Access) AddMachines(ctx context.Context, names []string, tokenLifetime time.Duration) (tokens []string, err error) {
	if a.IsLocal() {
		return nil, errLocalCluster
	}
	if tokenLifetime <= 0 || tokenLifetime > machines.MaxTokenLifetime {
		return nil, fmt.Errorf("lifetime=%s: expected above 0s, and at most %s", tokenLifetime, machines.MaxTokenLifetime)
	}
	added, err := config.ParseMachines(names)
	if err != nil {
		return nil, err
	}
	authority, err := auth.LoadAuthority(a.layout.getOperatorCredentials())
	if err != nil {
		return nil, err
	}
	err = a.changeState(ctx, fmt.Sprintf("issued join tokens for the machines %v", added), func(next *machines.State) error {
		if err := a.checkSigner(next); err != nil {
			return err
		}
		tokens = nil
		for _, machine := range added {
			if err := next.Cluster.AdmitMachine(machine); err != nil {
				return err
			}
			if _, isListed := next.Cluster.GetMachine(machine.Host); !isListed {
				next.Cluster.SetMachine(machine)
			}
			token, err := next.IssueJoinToken(machine.Host, authority, tokenLifetime)
			if err != nil {
				return err
			}
			tokens = append(tokens, token)
		}
		return nil
	})
	return tokens, err
}

// checkSigner fails unless the operator's directory has the authority that the cluster uses.
func (a *Access) checkSigner(state *machines.State) error {
	if state.ReadCurrentSecret(a.layout.getOperatorCredentials(), auth.AuthorityFileName) == nil {
		return fmt.Errorf(`the cluster uses another authority than %s; complete "cervane cluster rotate", or use the directory in which it ran`,
			a.layout.getOperatorCredentials())
	}
	return nil
}

// RemoveMachines refuses the machines' keys from now on. A machine that runs, or returns, stops its nodes and deletes its
// secrets. Only with isForced may a machine have nodes, which stay assigned to it, and may the voters lack a majority.
func (a *Access) RemoveMachines(ctx context.Context, names []string, isForced bool) error {
	if a.IsLocal() {
		return errLocalCluster
	}
	hosts, err := a.resolveHosts(names)
	if err != nil {
		return err
	}
	remove := func(next *machines.State) error {
		for _, host := range hosts {
			if nodes := next.Cluster.ListNodesOn(host); len(nodes) == 0 {
				next.Cluster.RemoveMachine(host)
			} else if !isForced {
				return fmt.Errorf(`machine %s has %d nodes; move them with "cervane node drain %[1]s", or replace them with "cervane node replace %[1]s"`, host, len(nodes))
			}
			next.Machines[host] = &pb.MachineRecord{PublicKey: next.Machines[host].GetPublicKey(), IsRemoved: true}
		}
		return nil
	}
	if !isForced {
		return a.changeState(ctx, fmt.Sprintf("removed the machines %v", hosts), remove)
	}
	if err := a.machines.ForceRemoval(ctx, hosts, a.buildMutation(fmt.Sprintf("removed the machines %v by force", hosts), remove)); err != nil {
		return err
	}
	_, err = a.deliverState(ctx)
	return err
}

// GetMachineReport describes each machine as the operator reaches it, with what the controllers add. It is nil for a
// local cluster.
func (a *Access) GetMachineReport(ctx context.Context) (*pb.MachineReport, error) {
	if a.IsLocal() {
		return nil, nil
	}
	view, err := a.machines.PollJoinedMachines(ctx)
	if err != nil {
		return nil, err
	}
	a.adoptStoredState()
	return view.BuildOperatorReport(), nil
}
