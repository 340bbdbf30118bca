package config

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

var (
	// hostNamePattern also keeps a host from naming a path outside a directory.
	hostNamePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]*[a-z0-9])?(\.[a-z0-9]([a-z0-9-]*[a-z0-9])?)*$`)
	siteNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,62}$`)
)

// Machine is a host that runs nodes, or a spare that can take them over. A node belongs to the machine that its
// address names.
type Machine struct {
	Host string `toml:"host"`
	// Site names the machines that can fail together, such as a data centre. Either all machines have one, or none.
	Site string `toml:"site,omitempty"`
	// IsDrained keeps nodes from being placed on the machine.
	IsDrained bool `toml:"drained,omitempty"`
}

// ParseMachine parses "HOST" or "HOST@SITE".
func ParseMachine(text string) (machine Machine, err error) {
	host, site, hasSite := strings.Cut(text, "@")
	if machine.Host, err = NormalizeHost(host); err != nil || !hasSite {
		return machine, err
	}
	if machine.Site, err = NormalizeSite(site); err != nil {
		return Machine{}, fmt.Errorf("host %q: %w", machine.Host, err)
	}
	return machine, nil
}

// ParseMachines applies ParseMachine to each of texts, and refuses a repeated host.
func ParseMachines(texts []string) (machines []Machine, err error) {
	for _, text := range texts {
		machine, err := ParseMachine(text)
		if err != nil {
			return nil, err
		}
		if findMachine(machines, machine.Host) >= 0 {
			return nil, fmt.Errorf("host %q is listed twice", machine.Host)
		}
		machines = append(machines, machine)
	}
	return machines, nil
}

// String is the inverse of ParseMachine.
func (m Machine) String() string {
	if m.Site == "" {
		return m.Host
	}
	return m.Host + "@" + m.Site
}

// NormalizeHost returns the canonical form of a host name or an IP address.
func NormalizeHost(host string) (string, error) {
	host = strings.ToLower(strings.TrimSpace(host))
	if address, err := netip.ParseAddr(host); err == nil && address.Zone() == "" && !address.IsUnspecified() {
		return address.String(), nil
	} else if err == nil || !hostNamePattern.MatchString(host) {
		return "", fmt.Errorf("host %q: expected a host name or an IP address, without a port", host)
	}
	return host, nil
}

// NormalizeSite returns the canonical form of a site's name.
func NormalizeSite(site string) (string, error) {
	site = strings.ToLower(strings.TrimSpace(site))
	if !siteNamePattern.MatchString(site) {
		return "", fmt.Errorf("site %q: expected 1 to 63 letters, digits, hyphens or underscores", site)
	}
	return site, nil
}

func findMachine(machines []Machine, host string) int {
	return slices.IndexFunc(machines, func(machine Machine) bool { return machine.Host == host })
}

// Clone returns a copy whose nodes, machines and preferred sites can be modified.
func (c *Cluster) Clone() *Cluster {
	clone := *c
	clone.Nodes, clone.Machines, clone.PreferredSites = slices.Clone(c.Nodes), slices.Clone(c.Machines), slices.Clone(c.PreferredSites)
	return &clone
}

// ListMachines returns Machines, followed by the nodes' other hosts.
func (c *Cluster) ListMachines() []Machine {
	machines := slices.Clone(c.Machines)
	for _, node := range c.Nodes {
		if host := node.GetHost(); host != "" && findMachine(machines, host) < 0 {
			machines = append(machines, Machine{Host: host})
		}
	}
	return machines
}

// GetMachine returns the element of ListMachines with the given host.
func (c *Cluster) GetMachine(host string) (machine Machine, isFound bool) {
	machines := c.ListMachines()
	if index := findMachine(machines, host); index >= 0 {
		return machines[index], true
	}
	return Machine{}, false
}

// SetMachine adds machine, or replaces the one with its host.
func (c *Cluster) SetMachine(machine Machine) {
	if index := findMachine(c.Machines, machine.Host); index >= 0 {
		c.Machines[index] = machine
	} else {
		c.Machines = append(c.Machines, machine)
	}
}

// AdmitMachine prepares for a node on the machine that an operator has named. A new machine needs a site if the others
// have one, and a known machine keeps its own.
func (c *Cluster) AdmitMachine(machine Machine) error {
	known, isKnown := c.GetMachine(machine.Host)
	switch {
	case isKnown && machine.Site != "" && machine.Site != known.Site:
		return fmt.Errorf("host %s: the cluster file lists it as %s", machine, known)
	case isKnown || (machine.Site == "" && len(c.ListSites()) == 0):
		return nil
	}
	c.SetMachine(machine)
	return c.ValidateMachines()
}

// RemoveMachine removes a machine that has no nodes, and the preference for a site that is then empty.
func (c *Cluster) RemoveMachine(host string) {
	c.Machines = slices.DeleteFunc(c.Machines, func(machine Machine) bool { return machine.Host == host })
	sites := c.ListSites()
	c.PreferredSites = slices.DeleteFunc(c.PreferredSites, func(site string) bool { return !slices.Contains(sites, site) })
}

// ListNodesOn returns the nodes of a machine, in the order of the cluster file. A spare has none.
func (c *Cluster) ListNodesOn(host string) []Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node Node) bool { return node.GetHost() != host })
}

// ListSites returns the machines' distinct sites, in the order of the cluster file.
func (c *Cluster) ListSites() (sites []string) {
	for site := uint32(1); c.HasSimulatedSites && site <= SimulatedSiteCount; site++ {
		sites = append(sites, formatSimulatedSite(site))
	}
	for _, machine := range c.Machines {
		if machine.Site != "" && !slices.Contains(sites, machine.Site) {
			sites = append(sites, machine.Site)
		}
	}
	return sites
}

// GetSite returns the site of a node's machine, or "" if it has none.
func (c *Cluster) GetSite(id NodeID) string {
	if c.HasSimulatedSites {
		return formatSimulatedSite(id.GetSimulatedSite())
	}
	node, _ := c.GetNode(id)
	if index := findMachine(c.Machines, node.GetHost()); index >= 0 {
		return c.Machines[index].Site
	}
	return ""
}

// GetSiteRank returns the index of site in PreferredSites. Every other site has the next rank.
func (c *Cluster) GetSiteRank(site string) int {
	if index := slices.Index(c.PreferredSites, site); index >= 0 {
		return index
	}
	return len(c.PreferredSites)
}

// ValidateMachines is the part of Validate that checks Machines and PreferredSites.
func (c *Cluster) ValidateMachines() error {
	for index, machine := range c.Machines {
		if parsed, err := ParseMachine(machine.String()); err != nil {
			return fmt.Errorf("[[machines]]: %w", err)
		} else if parsed.String() != machine.String() {
			return fmt.Errorf("[[machines]]: host=%q site=%q: expected host=%q site=%q", machine.Host, machine.Site, parsed.Host, parsed.Site)
		}
		if findMachine(c.Machines, machine.Host) != index {
			return fmt.Errorf("[[machines]]: host %q is listed twice", machine.Host)
		}
	}
	sites := c.ListSites()
	for _, machine := range c.ListMachines() {
		if machine.Site == "" && len(sites) > 0 && !c.HasSimulatedSites {
			return fmt.Errorf("host %q has no site, but other hosts have one; expected %[1]s@SITE, such as %[1]s@%s", machine.Host, sites[0])
		}
	}
	for index, site := range c.PreferredSites {
		if !slices.Contains(sites, site) {
			return fmt.Errorf("preferred site %q: expected one of the hosts' sites %q", site, sites)
		}
		if slices.Index(c.PreferredSites, site) != index {
			return fmt.Errorf("preferred site %q is listed twice", site)
		}
	}
	return nil
}
