package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/placement"
)

// ReplaceNodes writes the files of successors to nodes that are lost for good.
// A successor keeps the name, starts with an empty disk and catches up before it
// votes. Its certificate has the next generation, so peers that load the new
// cluster file refuse its predecessor. An empty host keeps the addresses.
func (a *Access) ReplaceNodes(ctx context.Context, ids []config.NodeID, host string) error {
	if !a.layout.hasHosts() {
		return errors.New("a local cluster replaces a node by itself: delete the node's data directory")
	}
	for id := range a.GetNodeStatuses(ctx, ids) {
		return fmt.Errorf("node %s still answers; stop it before replacing it", id)
	}
	if err := a.checkNotAwaited(ctx, ids); err != nil {
		return err
	}
	cluster := *a.Config.Clone()
	for _, id := range ids {
		if err := planSuccessor(&cluster, id, host); err != nil {
			return err
		}
	}
	if err := a.changeClusterFile(func() error { return a.writeSuccessors(&cluster) }); err != nil {
		return err
	}
	a.Config = &cluster
	a.network.SetCluster(&cluster)
	return nil
}

func planSuccessor(cluster *config.Cluster, id config.NodeID, host string) error {
	predecessor, err := cluster.GetNode(id)
	if err != nil {
		return err
	}
	machine, err := config.ParseMachine(cmp.Or(host, predecessor.GetHost()))
	if err != nil {
		return err
	}
	if _, isKnown := cluster.GetMachine(machine.Host); !isKnown {
		machine.Site = cmp.Or(machine.Site, cluster.GetSite(id))
	}
	if err := cluster.AdmitMachine(machine); err != nil {
		return err
	}
	host = machine.Host
	successor := &cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node config.Node) bool { return node.ID == id })]
	successor.Generation++
	if host == predecessor.GetHost() {
		return nil
	}
	for _, member := range cluster.ListNodes(id.Role, id.Group) {
		if id.Role.IsReplicated() && member.GetHost() == host {
			return fmt.Errorf("host %s already holds %s, a replica of the same group", host, member.ID)
		}
	}
	return placement.AssignAddresses(cluster, successor, host, predecessor.GetPort())
}

// writeSuccessors removes the predecessors' files last, so that an interrupted
// replacement can be repeated.
func (a *Access) writeSuccessors(cluster *config.Cluster) error {
	authority, err := auth.LoadAuthority(a.layout.getOperatorCredentials())
	if err != nil {
		return err
	}
	var (
		dataDirectory       string
		obsoleteDirectories []string
	)
	for index, successor := range cluster.Nodes {
		predecessor := a.Config.Nodes[index]
		if successor.Generation == predecessor.Generation {
			continue
		}
		path := a.layout.getHostLayout(predecessor).getNodePath(predecessor.ID, nodeFileName)
		file, err := config.LoadNodeFile(path)
		if err != nil {
			return err
		}
		if err := errors.Join(a.layout.writeNodeFile(successor, *file), a.layout.issueNodeCredentials(authority, successor)); err != nil {
			return err
		}
		dataDirectory = filepath.Dir(file.DataDirectory)
		if successor.GetHost() != predecessor.GetHost() {
			obsoleteDirectories = append(obsoleteDirectories, filepath.Dir(path))
		}
	}
	if err := errors.Join(a.layout.publishBackupFiles(cluster), a.layout.savePlacement(cluster, dataDirectory)); err != nil {
		return err
	}
	for _, directory := range obsoleteDirectories {
		if err := os.RemoveAll(directory); err != nil {
			return err
		}
	}
	return nil
}
