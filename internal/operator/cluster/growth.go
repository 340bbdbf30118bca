package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/operator/supervisor"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/placement"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Addition describes one more ledger, shard, finder, gateway or log archive.
type Addition struct {
	Role config.Role
	// LedgerValues are KEY=VALUE pairs for a new ledger.
	LedgerValues []string
	// Hosts lists a machine for each new node. The default is the choice of package placement.
	Hosts []string
	// StartTimeout bounds the wait for the new nodes and for every node's new cluster file.
	StartTimeout time.Duration
	// NodeTimeout bounds each later step.
	NodeTimeout time.Duration
	// OnWritten is called when the files of the new nodes exist, and OnRestarted after each restart of a node.
	OnWritten   func(nodes []config.Node)
	OnRestarted func(id config.NodeID)
}

// AddNodes writes the files of the new nodes, waits until they run, and puts them into service. After a failure that
// follows OnWritten, RestartNodes completes the addition.
func (a *Access) AddNodes(ctx context.Context, addition Addition) ([]config.Node, error) {
	stored, err := a.GetStoredSettings(ctx)
	if err != nil {
		return nil, err
	}
	if err := a.Config.Settings.CompareWithStored(stored); err != nil {
		return nil, fmt.Errorf(`%w; first store that change with "cervane cluster restart"`, err)
	}
	if err := a.checkAllReady(ctx); err != nil {
		return nil, err
	}
	// A new group starts at the newest version, which the previous release could not open.
	if err := a.GetUpgradeState(ctx).CheckFinished(); err != nil {
		return nil, err
	}
	// In a local cluster, the reservations keep the ports until the supervisor has its own.
	var ports supervisor.PortReservations
	defer ports.ReleaseAll()
	added, err := a.writeAddition(ctx, addition, &ports)
	if err != nil {
		return nil, err
	}
	addition.OnWritten(added)
	if err := a.completeGrowth(ctx, stored, addition); err != nil {
		return nil, fmt.Errorf(`%w; when the new nodes run, complete the addition with "cervane cluster restart"`, err)
	}
	if addition.Role == config.RoleArchive {
		ctx, cancel := context.WithTimeout(ctx, addition.StartTimeout)
		defer cancel()
		if err := a.WaitUntilAttached(ctx); err != nil {
			return nil, fmt.Errorf(`%s has been added, but %w; "cervane cluster status" shows the progress`, added[0].ID, err)
		}
	}
	return added, nil
}

// checkAllReady keeps an addition from starting if it could not finish.
func (a *Access) checkAllReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, fileReloadTimeout)
	defer cancel()
	if err := a.WaitUntilReady(ctx); err != nil {
		return fmt.Errorf("nothing was added: %w", err)
	}
	return nil
}

// writeAddition saves the cluster file last, so that an earlier failure changes nothing.
func (a *Access) writeAddition(ctx context.Context, addition Addition, ports *supervisor.PortReservations) (added []config.Node, err error) {
	if a.IsLocal() {
		grown := a.Config.Clone()
		if added, err = appendNodes(grown, addition); err != nil {
			return nil, err
		}
		return added, a.changeLocalFile(grown, func() error { return a.writeLocalAddition(added, addition.Hosts, ports) })
	}
	nodeCount := len(a.Config.Nodes)
	view, err := a.machines.PollJoinedMachines(ctx)
	if err != nil {
		return nil, err
	}
	err = a.changeAdoptedState(ctx, fmt.Sprintf("added nodes with role=%s", addition.Role), func(next *machines.State) error {
		if len(next.Cluster.Nodes) != nodeCount {
			return errors.New("another command has added or removed nodes, and this one has changed nothing; repeat it afterwards")
		}
		if added, err = appendNodes(next.Cluster, addition); err != nil {
			return err
		}
		if addition.Role.IsReplicated() {
			next.UnstartedGroups = append(next.UnstartedGroups, added[0].ID.GetGroupName())
		}
		return placeAddedNodes(next.Cluster, added, addition.Hosts, next.GetNodeBasePort(), view)
	})
	return added, err
}

// appendNodes returns the new elements of cluster.Nodes, which have no addresses yet.
func appendNodes(cluster *config.Cluster, addition Addition) ([]config.Node, error) {
	earlier, nodeCount := cluster.Settings, len(cluster.Nodes)
	settings, err := earlier.WithAddedNodes(addition.Role, addition.LedgerValues)
	if err != nil {
		return nil, err
	}
	cluster.Settings = settings
	for _, id := range listAddedIDs(earlier, settings) {
		node := config.Node{ID: id}
		if id.Role == config.RoleGateway {
			node.APINames = cluster.ListNodes(config.RoleGateway, 0)[0].APINames
		}
		cluster.Nodes = append(cluster.Nodes, node)
	}
	return cluster.Nodes[nodeCount:], nil
}

func listAddedIDs(earlier, later config.Settings) []config.NodeID {
	earlierIDs := earlier.ListNodeIDs()
	return slices.DeleteFunc(later.ListNodeIDs(), func(id config.NodeID) bool {
		return slices.Contains(earlierIDs, id)
	})
}

func (a *Access) writeLocalAddition(added []config.Node, hosts []string, ports *supervisor.PortReservations) (err error) {
	if len(hosts) > 0 {
		return fmt.Errorf("hosts=%v: a local cluster runs on this machine only", hosts)
	}
	for index := range added {
		node := &added[index]
		for _, address := range node.ListAddressFields() {
			*address, err = ports.ReserveAddress("", false)
			if err != nil {
				return err
			}
		}
		if err := a.writeAddedNode(*node, config.NodeFile{DataDirectory: dataDirectoryName}); err != nil {
			return err
		}
	}
	firstIndex, err := a.layout.chooseAddedFirstIndex()
	if err != nil {
		return err
	}
	return a.layout.writeLocalPermits(added, &pb.StoredPermit{FirstIndex: firstIndex})
}

func (a *Access) writeAddedNode(node config.Node, file config.NodeFile) error {
	authority, err := auth.LoadAuthority(a.layout.getOperatorCredentials())
	if err != nil {
		return err
	}
	return errors.Join(a.layout.writeNodeFile(node, file), a.layout.issueNodeCredentials(authority, node))
}

// placeAddedNodes gives addresses to added, the last nodes of grown: on the requested machines, or else on the best of
// those that are no spares. It uses no machine whose disk is full in view.
func placeAddedNodes(grown *config.Cluster, added []config.Node, requested []string, basePort int, view *machines.View) error {
	if len(requested) == 0 {
		var diskErr error
		err := placement.PlaceNodes(grown, basePort, func(id config.NodeID, machine config.Machine) bool {
			if err := view.CheckDiskSpace(machine.Host); err != nil {
				diskErr = err
				return false
			}
			nodes := grown.ListNodesOn(machine.Host)
			return slices.ContainsFunc(nodes, isNotArchive) || (len(nodes) > 0 && id.Role == config.RoleArchive)
		})
		if err != nil && diskErr != nil {
			return fmt.Errorf("nothing was added: %w; free space there, or list other machines with --hosts", diskErr)
		}
		return err
	}
	if len(requested) != len(added) {
		return fmt.Errorf("%d hosts are listed, expected %d, one for each new node", len(requested), len(added))
	}
	machines, err := config.ParseMachines(requested)
	if err != nil {
		return err
	}
	for index, machine := range machines {
		if err := cmp.Or(view.CheckDiskSpace(machine.Host), grown.AdmitMachine(machine)); err != nil {
			return err
		}
		if err := placement.AssignAddresses(grown, &added[index], machine.Host, basePort); err != nil {
			return err
		}
	}
	return nil
}

// completeGrowth puts the nodes that the cluster file adds to stored into service. A gateway takes its shards and
// finders from the file at its start, and must know a shard before the stored settings send submissions there. It takes
// its ledgers from the stored settings, and must not offer one before the coordinators follow it.
func (a *Access) completeGrowth(ctx context.Context, stored config.Settings, addition Addition) error {
	grown := a.Config.Settings
	if err := a.waitForAddedNodes(ctx, listAddedIDs(stored, grown), addition.StartTimeout); err != nil {
		return err
	}
	if err := a.markGroupsStarted(ctx); err != nil {
		return err
	}
	if err := a.waitForAddedShard(ctx, stored.ShardCount, addition.NodeTimeout); err != nil {
		return err
	}
	restartTimeout := addition.NodeTimeout
	if !a.IsLocal() {
		// A restart waits for the node's peers, and so for the repair of a machine that has died meanwhile.
		restartTimeout += grown.RepairDelay
	}
	restartRole := func(role config.Role) error {
		ids := slices.DeleteFunc(a.orderRestarts(ctx), func(id config.NodeID) bool { return id.Role != role })
		return a.restartInOrder(ctx, ids, restartTimeout, addition.OnRestarted)
	}
	storeContext, cancel := context.WithTimeout(ctx, addition.NodeTimeout)
	defer cancel()
	// After an interruption or a loss of data, other groups may have more than stored, and no group's counts can fall.
	largest, err := a.readLargestSettings(storeContext, stored)
	if err != nil {
		return err
	}
	if grown.ShardCount > largest.ShardCount || grown.FinderCount > largest.FinderCount {
		// A gateway is not ready while its file has any other change that is not stored.
		if err := a.storeSettings(storeContext, grown.WithoutGrowthSince(largest)); err != nil {
			return err
		}
		if err := restartRole(config.RoleGateway); err != nil {
			return err
		}
	}
	if err := a.storeSettingsWithin(ctx, addition.NodeTimeout); err != nil || grown.LedgerCount == stored.LedgerCount {
		return err
	}
	if err := restartRole(config.RoleCoordinator); err != nil {
		return err
	}
	if err := restartRole(config.RoleGateway); err != nil {
		return err
	}
	return a.waitForControls(ctx, uint32(grown.LedgerCount), addition.NodeTimeout)
}

// markGroupsStarted ends the period in which a controller replaces a replica of an added group without a ready majority.
func (a *Access) markGroupsStarted(ctx context.Context) error {
	if a.IsLocal() || len(a.store.GetState().UnstartedGroups) == 0 {
		return nil
	}
	return a.changeState(ctx, "started the added group", func(next *machines.State) error {
		next.UnstartedGroups = nil
		return nil
	})
}

// waitForControls returns once a gateway has copied the members' controls to ledger, which then accepts writes.
func (a *Access) waitForControls(ctx context.Context, ledger uint32, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	group := a.NewLedgerClient(ledger)
	defer group.Close()
	for {
		status, err := group.FetchStatus(ctx)
		if err == nil && !status.GetAwaitsControls() {
			return nil
		}
		if !wait.SleepUnlessDone(ctx, pollInterval) {
			return fmt.Errorf("ledger=%d has not inherited the members' controls: %w", ledger, cmp.Or(err, ctx.Err()))
		}
	}
}

// waitForAddedNodes starts an added group. It returns when every node has loaded the operator's cluster file, and the
// nodes of ids are ready.
func (a *Access) waitForAddedNodes(ctx context.Context, ids []config.NodeID, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := a.bootstrapNodes(ctx, ids); err != nil {
		return err
	}
	for err := a.compareClusterFiles(ctx); err != nil; err = a.compareClusterFiles(ctx) {
		if !wait.SleepUnlessDone(ctx, pollInterval) {
			return err
		}
	}
	return ctx.Err()
}

// GetSupervisedSettings returns settings whose counts include the nodes that were added since Start.
func (l *Local) GetSupervisedSettings() config.Settings { return *l.supervisedSettings.Load() }

// superviseAdditions starts the nodes that AddNodes writes into the cluster file, and stops those that
// RemoveNode takes out of it, until ctx ends.
func (l *Local) superviseAdditions(ctx context.Context) {
	for wait.SleepUnlessDone(ctx, additionPollInterval) {
		// The nodes report a file that is invalid.
		cluster, err := config.LoadCluster(l.ClusterFile)
		if err != nil {
			continue
		}
		l.stopRemovedNodes(cluster)
		isChanged := cluster.Settings.RemovedNodes != l.GetSupervisedSettings().RemovedNodes
		for _, node := range cluster.Nodes {
			if l.getProcess(node.ID) != nil {
				continue
			}
			for _, address := range node.ListAddressFields() {
				// Without a reservation the node still starts, unless the port is taken, which it then reports.
				if parsed, err := netip.ParseAddrPort(*address); err == nil {
					_, _ = l.ports.SharePort(int(parsed.Port()))
				}
			}
			l.network.SetCluster(cluster)
			l.supervisors.Go(l.addProcess(node.ID).SuperviseChild)
			isChanged = true
		}
		if isChanged {
			l.supervisedSettings.Store(&cluster.Settings)
		}
	}
}
