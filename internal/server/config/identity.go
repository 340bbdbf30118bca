package config

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cervane/cervane/internal/replication/machine"
)

// Role is the job of a process.
type Role string

// RoleAdmin is the operator's tooling; it has a certificate but no node.
const (
	RoleLedger      Role = "ledger"
	RoleCoordinator Role = "coordinator"
	RoleFinder      Role = "finder"
	RoleGateway     Role = "gateway"
	RoleArchive     Role = "archive"
	RoleAdmin       Role = "admin"
)

var machineRoles = map[Role]machine.Role{
	RoleLedger:      machine.RoleLedger,
	RoleCoordinator: machine.RoleCoordinator,
	RoleFinder:      machine.RoleFinder,
	RoleGateway:     machine.RoleGateway,
	RoleAdmin:       machine.RoleAdmin,
	// A log archive calls no group, so every group refuses it.
	RoleArchive: machine.RoleUnknown,
}

// GetMachineRole returns the value that Raft logs store for r.
func (r Role) GetMachineRole() machine.Role { return machineRoles[r] }

// IsReplicated reports whether nodes of this role are members of a Raft group.
func (r Role) IsReplicated() bool { return r == RoleLedger || r == RoleCoordinator }

// NodeID identifies a process. Its text form is the node's name: "ledger-7-2",
// "coordinator-1-3", "finder-2", "gateway-1", "archive-1" or "admin-1".
type NodeID struct {
	Role Role
	// Group is the ledger or shard number, from 1; it is 0 for other roles.
	Group uint32
	// Member is the position in the group or role, from 1, and the Raft ID.
	Member uint32
}

// ParseNodeID parses a node's name.
func ParseNodeID(name string) (NodeID, error) {
	parts := strings.Split(name, "-")
	parseNumber := func(index int) uint32 {
		// An invalid number yields 0, which is refused below.
		number, _ := strconv.ParseUint(parts[min(index, len(parts)-1)], 10, 16)
		return uint32(number)
	}
	id := NodeID{Role: Role(parts[0]), Member: parseNumber(len(parts) - 1)}
	if id.Role.IsReplicated() {
		id.Group = parseNumber(1)
	}
	_, isKnownRole := machineRoles[id.Role]
	if !isKnownRole || id.Member == 0 || (id.Role.IsReplicated() && id.Group == 0) || id.String() != name {
		return NodeID{}, fmt.Errorf("node name %q: expected ledger-N-M, coordinator-N-M, finder-M, gateway-M or archive-M", name)
	}
	return id, nil
}

// String returns the node's name.
func (id NodeID) String() string {
	return fmt.Sprintf("%s-%d", id.GetGroupName(), id.Member)
}

// GetGroupName returns the name without the member: "ledger-7" or "finder".
func (id NodeID) GetGroupName() string {
	if id.Role.IsReplicated() {
		return fmt.Sprintf("%s-%d", id.Role, id.Group)
	}
	return string(id.Role)
}

// MarshalText implements encoding.TextMarshaler.
func (id NodeID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *NodeID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseNodeID(string(text))
	return err
}

// ListNodeIDs returns every node that the settings call for: ledgers,
// coordinators, finders, gateways, then log archives.
func (s Settings) ListNodeIDs() []NodeID {
	var ids []NodeID
	addGroup := func(role Role, group, memberCount int) {
		for member := range memberCount {
			ids = append(ids, NodeID{Role: role, Group: uint32(group), Member: uint32(member + 1)})
		}
	}
	for index := range s.LedgerCount {
		addGroup(RoleLedger, index+1, s.ReplicaCount)
	}
	for index := range s.ShardCount {
		addGroup(RoleCoordinator, index+1, s.ReplicaCount)
	}
	addGroup(RoleFinder, 0, s.FinderCount)
	addGroup(RoleGateway, 0, s.GatewayCount)
	addGroup(RoleArchive, 0, s.ArchiveCount)
	return slices.DeleteFunc(ids, s.isRemoved)
}
