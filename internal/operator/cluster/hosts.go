package cluster

import (
	"os"
	"path/filepath"

	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
)

func (d Deployment) writeFiles(layout layout, cluster *config.Cluster) error {
	if err := d.placeNodes(cluster); err != nil {
		return err
	}
	if err := os.Mkdir(filepath.Join(layout.getDirectory(), hostsDirectoryName), 0o700); err != nil {
		return err
	}
	authority, err := auth.CreateAuthority(layout.getOperatorCredentials())
	if err != nil {
		return err
	}
	if err := layout.issueNodeCredentials(authority, cluster.Nodes...); err != nil {
		return err
	}
	for _, node := range cluster.Nodes {
		file := config.NodeFile{DataDirectory: filepath.Join(d.DataDirectory, node.ID.String()), BindHost: d.BindHost}
		if err := layout.writeNodeFile(node, file); err != nil {
			return err
		}
	}
	return layout.savePlacement(cluster, d.DataDirectory)
}

// GroupByHost returns the nodes of each host, in the order of the cluster file.
func GroupByHost(cluster *config.Cluster) (hosts []string, nodesByHost map[string][]config.Node) {
	nodesByHost = map[string][]config.Node{}
	for _, node := range cluster.Nodes {
		if nodesByHost[node.GetHost()] == nil {
			hosts = append(hosts, node.GetHost())
		}
		nodesByHost[node.GetHost()] = append(nodesByHost[node.GetHost()], node)
	}
	return hosts, nodesByHost
}

// saveCluster writes the cluster file, and each host's copy of it.
func (l layout) saveCluster(cluster *config.Cluster) error {
	_, nodesByHost := GroupByHost(cluster)
	for _, nodes := range nodesByHost {
		if err := cluster.Save(l.getHostLayout(nodes[0]).clusterFile); err != nil {
			return err
		}
	}
	return cluster.Save(l.clusterFile)
}

// savePlacement writes every file that depends on where the nodes run.
func (l layout) savePlacement(cluster *config.Cluster, dataDirectory string) error {
	_, nodesByHost := GroupByHost(cluster)
	for _, nodes := range nodesByHost {
		if err := writeUnits(l.getHostLayout(nodes[0]).getDirectory(), nodes, dataDirectory); err != nil {
			return err
		}
	}
	if err := writeScrapeTargets(l.getDirectory(), cluster); err != nil {
		return err
	}
	return l.saveCluster(cluster)
}
