package cluster

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/placement"
)

// The defaults of a Deployment.
const (
	DefaultBasePort      = 7400
	DefaultDataDirectory = "/var/lib/cervane"
)

// noCommitDelayOverrides remove the commit delays that the standard profile simulates.
var noCommitDelayOverrides = []string{"min_commit_delay=0s", "max_commit_delay=0s"}

// Deployment describes separate machines. Each host is "HOST" or "HOST@SITE", with a name or an IP address.
type Deployment struct {
	// Hosts run the nodes.
	Hosts []string
	// ArchiveHosts, unless empty, take the place of Hosts for the log archives.
	ArchiveHosts []string
	// SpareHosts get no nodes.
	SpareHosts []string
	// NodeHosts maps the names of nodes to hosts of Hosts or ArchiveHosts. The other nodes are placed automatically.
	NodeHosts map[string]string
	// PreferredSites, if nil, are the sites of Hosts in their order.
	PreferredSites []string
	// BasePort is the first of the consecutive ports that each host uses.
	BasePort uint16
	// DataDirectory is where each host keeps one subdirectory for each node.
	DataDirectory string
	// BindHost, if set, is the address on which every node listens.
	BindHost string
	// APINames are further names in the gateways' certificates.
	APINames []string

	// sharesLeaders is that of the cluster whose PreferredSites the deployment has inherited.
	sharesLeaders bool
}

// Initialize writes the files of a new cluster into a directory that is empty or absent. Overrides change the standard
// profile, which gets true clocks, no commit delays, and a gateway for each site but at least two.
func Initialize(directory string, deployment Deployment, overrides []string) (*config.Cluster, error) {
	machines, err := config.ParseMachines(deployment.Hosts)
	if err != nil {
		return nil, err
	}
	gatewayCount := fmt.Sprintf("gateway_count=%d", max(2, len(listSites(machines))))
	settings, err := config.NewSettings(slices.Concat([]string{gatewayCount}, trueClockOverrides, noCommitDelayOverrides, overrides)...)
	if err == nil {
		err = checkRefundGuard(settings, false)
	}
	if err != nil {
		return nil, err
	}
	cluster := newCluster(settings)
	return cluster, atomicfile.CreateDirectory(directory, config.ClusterFileName, func(staging string) error {
		return deployment.writeFiles(newLayout(staging), cluster, false)
	})
}

func listSites(machines []config.Machine) []string {
	return (&config.Cluster{Machines: machines}).ListSites()
}

func (d Deployment) placeNodes(cluster *config.Cluster) error {
	nodeMachines, nodeErr := config.ParseMachines(d.Hosts)
	archiveMachines, archiveErr := config.ParseMachines(d.ArchiveHosts)
	if err := errors.Join(nodeErr, archiveErr); err != nil {
		return err
	}
	if err := d.validate(cluster.Settings); err != nil {
		return err
	}
	if err := d.describeMachines(cluster, nodeMachines, archiveMachines); err != nil {
		return err
	}
	for index := range cluster.Nodes {
		if node := &cluster.Nodes[index]; node.ID.Role == config.RoleGateway {
			node.APINames = d.APINames
		}
	}
	basePort := int(d.BasePort) + machines.PortCount
	if err := d.placeNamedNodes(cluster, slices.Concat(nodeMachines, archiveMachines), basePort); err != nil {
		return err
	}
	err := placement.PlaceNodes(cluster, basePort, func(id config.NodeID, machine config.Machine) bool {
		if id.Role == config.RoleArchive && len(archiveMachines) > 0 {
			return machine == archiveMachines[int(id.Member-1)%len(archiveMachines)]
		}
		return slices.Contains(nodeMachines, machine)
	})
	// The nodes' addresses imply a machine without a site.
	cluster.Machines = slices.DeleteFunc(cluster.Machines, func(machine config.Machine) bool {
		return machine.Site == "" && len(cluster.ListNodesOn(machine.Host)) > 0
	})
	if err != nil {
		return err
	}
	return placement.CheckMajorities(cluster)
}

// placeNamedNodes assigns addresses to the nodes of d.NodeHosts, whose hosts must be among available.
func (d Deployment) placeNamedNodes(cluster *config.Cluster, available []config.Machine, basePort int) error {
	for _, name := range slices.Sorted(maps.Keys(d.NodeHosts)) {
		index := slices.IndexFunc(cluster.Nodes, func(node config.Node) bool { return node.ID.String() == name })
		if index < 0 {
			return fmt.Errorf("node-hosts names %q, expected a node of this cluster, such as %s", name, cluster.Nodes[0].ID)
		}
		node := &cluster.Nodes[index]
		host, err := config.NormalizeHost(d.NodeHosts[name])
		if err != nil {
			return fmt.Errorf("node-hosts %s: %w", name, err)
		}
		isNamed := func(machine config.Machine) bool { return machine.Host == host && slices.Contains(available, machine) }
		if _, err := placement.ChooseHost(cluster, node.ID, isNamed); err != nil {
			return fmt.Errorf("node-hosts %s=%s: expected one of the hosts or archive hosts, without another replica of that group", name, host)
		}
		if err := placement.AssignAddresses(cluster, node, host, basePort); err != nil {
			return err
		}
	}
	return nil
}

// describeMachines sets cluster.Machines and the leaders' sites. An archive's machine may also be one of machines.
func (d Deployment) describeMachines(cluster *config.Cluster, machines, archiveMachines []config.Machine) (err error) {
	spares, err := config.ParseMachines(d.SpareHosts)
	if err != nil {
		return err
	}
	cluster.Machines = slices.Clone(machines)
	for index, machine := range slices.Concat(archiveMachines, spares) {
		listed, isListed := cluster.GetMachine(machine.Host)
		if isListed && (listed != machine || index >= len(archiveMachines)) {
			return fmt.Errorf("host %q is listed twice, as %s and %s", machine.Host, listed, machine)
		}
		cluster.SetMachine(machine)
	}
	cluster.PreferredSites = listSites(machines)
	// The only machine of the first site would otherwise run every leader and the finder.
	cluster.SharesLeaders = len(cluster.PreferredSites) > 1 &&
		!slices.ContainsFunc(machines[1:], func(machine config.Machine) bool { return machine.Site == machines[0].Site })
	if d.PreferredSites != nil {
		cluster.SharesLeaders = d.sharesLeaders
		if cluster.PreferredSites, err = normalizeSites(d.PreferredSites); err != nil {
			return err
		}
	}
	return cluster.ValidateMachines()
}

func normalizeSites(listed []string) (sites []string, err error) {
	for _, site := range listed {
		if site, err = config.NormalizeSite(site); err != nil {
			return nil, err
		}
		sites = append(sites, site)
	}
	return sites, nil
}

func (d Deployment) validate(settings config.Settings) error {
	switch {
	case len(d.Hosts) < settings.ReplicaCount:
		return fmt.Errorf("%d hosts are listed; replica_count=%d needs at least as many, "+
			"so that one machine holds one replica of a group",
			len(d.Hosts), settings.ReplicaCount)
	case len(d.ArchiveHosts) > settings.ArchiveCount:
		return fmt.Errorf("%d archive hosts are listed, expected at most archive_count=%d", len(d.ArchiveHosts), settings.ArchiveCount)
	case d.BasePort == 0:
		return errors.New("base port 0: expected 1 to 65535")
	}
	return machines.ValidateDirectory("data directory", d.DataDirectory)
}

// inheritMachines gives d the sites and the other machines of previous, unless d has its own, if d lists the hosts that ran
// its replicas, finders and gateways.
func (d Deployment) inheritMachines(previous *config.Cluster) Deployment {
	var hosts, archiveHosts, spareHosts []string
	for _, machine := range previous.ListMachines() {
		nodes := previous.ListNodesOn(machine.Host)
		switch {
		case slices.ContainsFunc(nodes, isNotArchive):
			hosts = append(hosts, machine.String())
		case len(nodes) > 0:
			archiveHosts = append(archiveHosts, machine.String())
		case !machine.IsDrained:
			spareHosts = append(spareHosts, machine.String())
		}
	}
	machines, _ := config.ParseMachines(d.Hosts)
	var newHosts []string
	for _, machine := range machines {
		if known, isKnown := previous.GetMachine(machine.Host); isKnown && machine.Site == "" {
			machine = known
		}
		newHosts = append(newHosts, machine.String())
	}
	if !slices.Equal(slices.Sorted(slices.Values(newHosts)), slices.Sorted(slices.Values(hosts))) {
		return d
	}
	d.Hosts = newHosts
	if d.ArchiveHosts == nil {
		d.ArchiveHosts = archiveHosts
	}
	if d.SpareHosts == nil {
		d.SpareHosts = spareHosts
	}
	if d.PreferredSites == nil {
		d.PreferredSites, d.sharesLeaders = append([]string{}, previous.PreferredSites...), previous.SharesLeaders
	}
	return d
}

func isNotArchive(node config.Node) bool { return node.ID.Role != config.RoleArchive }
