package cluster

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
)

// hostNamePattern also keeps a host from naming a path outside hosts/.
var hostNamePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]*[a-z0-9])?(\.[a-z0-9]([a-z0-9-]*[a-z0-9])?)*$`)

// The defaults of a Deployment.
const (
	DefaultBasePort      = 7400
	DefaultDataDirectory = "/var/lib/cervane"
)

// Deployment describes separate machines.
type Deployment struct {
	// Hosts are names or IP addresses. Nodes are assigned to them in turn.
	Hosts []string
	// ArchiveHosts, unless empty, take the place of Hosts for the log archives.
	ArchiveHosts []string
	// BasePort is the first of the consecutive ports that each host uses.
	BasePort uint16
	// DataDirectory is where each host keeps one subdirectory for each node.
	DataDirectory string
	// BindHost, if set, is the address on which every node listens.
	BindHost string
	// APINames are further names in the gateways' certificates.
	APINames []string
}

// Initialize writes the files of a new cluster into a directory that is empty or
// absent. Overrides change the standard profile, which gets a second gateway and true clocks.
func Initialize(directory string, deployment Deployment, overrides []string) (*config.Cluster, error) {
	settings, err := config.NewSettings(slices.Concat([]string{"gateway_count=2"}, trueClockOverrides, overrides)...)
	if err == nil {
		err = checkRefundGuard(settings, false)
	}
	if err != nil {
		return nil, err
	}
	cluster := newCluster(settings)
	return cluster, atomicfile.CreateDirectory(directory, config.ClusterFileName, func(staging string) error {
		return deployment.writeFiles(newLayout(staging), cluster)
	})
}

func (d Deployment) placeNodes(cluster *config.Cluster) error {
	hosts, err := d.validateHosts(cluster.Settings)
	if err != nil {
		return err
	}
	archiveHosts, err := normalizeHosts(d.ArchiveHosts)
	if err != nil {
		return err
	}
	if len(archiveHosts) > cluster.Settings.ArchiveCount {
		return fmt.Errorf("%d archive hosts are listed, expected at most archive_count=%d", len(archiveHosts), cluster.Settings.ArchiveCount)
	}
	// The members of a group are consecutive, so they land on different hosts.
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		if node.ID.Role == config.RoleGateway {
			node.APINames = d.APINames
		}
		host := hosts[index%len(hosts)]
		if node.ID.Role == config.RoleArchive && len(archiveHosts) > 0 {
			host = archiveHosts[int(node.ID.Member-1)%len(archiveHosts)]
		}
		if err := assignAddresses(cluster, node, host, int(d.BasePort)); err != nil {
			return err
		}
	}
	return nil
}

// validateHosts returns the normalized hosts.
func (d Deployment) validateHosts(settings config.Settings) (hosts []string, err error) {
	hosts, err = normalizeHosts(d.Hosts)
	switch {
	case err != nil:
		return nil, err
	case len(hosts) < settings.ReplicaCount:
		return nil, fmt.Errorf("%d hosts are listed; replica_count=%d needs at least as many, "+
			"so that one machine holds one replica of a group",
			len(hosts), settings.ReplicaCount)
	case d.BasePort == 0:
		return nil, errors.New("base port 0: expected 1 to 65535")
	case !filepath.IsAbs(d.DataDirectory) || strings.ContainsAny(d.DataDirectory, " \t\n%\"'\\"):
		return nil, fmt.Errorf("data directory %q: expected an absolute path without spaces, quotes, backslashes or %%",
			d.DataDirectory)
	}
	return hosts, nil
}

func normalizeHosts(listed []string) (hosts []string, err error) {
	for _, host := range listed {
		host, err = normalizeHost(host)
		if err != nil {
			return nil, err
		}
		if slices.Contains(hosts, host) {
			return nil, fmt.Errorf("host %q is listed twice", host)
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}

func normalizeHost(host string) (string, error) {
	host = strings.ToLower(strings.TrimSpace(host))
	if address, err := netip.ParseAddr(host); err == nil && address.Zone() == "" && !address.IsUnspecified() {
		return address.String(), nil
	} else if err == nil || !hostNamePattern.MatchString(host) {
		return "", fmt.Errorf("host %q: expected a host name or an IP address, without a port", host)
	}
	return host, nil
}

// assignAddresses gives node the lowest ports from basePort that no node uses on host.
func assignAddresses(cluster *config.Cluster, node *config.Node, host string, basePort int) error {
	node.Address, node.MetricsAddress, node.APIAddress = "", "", ""
	isUsed := map[string]bool{}
	for _, other := range cluster.Nodes {
		isUsed[other.Address], isUsed[other.MetricsAddress], isUsed[other.APIAddress] = true, true, true
	}
	port := basePort
	for _, address := range listAddressFields(node) {
		for ; isUsed[*address] || *address == ""; port++ {
			if port > math.MaxUint16 {
				return fmt.Errorf("host %s has too few ports from base port %d", host, basePort)
			}
			*address = net.JoinHostPort(host, strconv.Itoa(port))
		}
	}
	return nil
}

func listAddressFields(node *config.Node) []*string {
	if node.ID.Role == config.RoleGateway {
		return []*string{&node.Address, &node.MetricsAddress, &node.APIAddress}
	}
	return []*string{&node.Address, &node.MetricsAddress}
}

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
