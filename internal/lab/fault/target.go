package fault

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/cervane/cervane/internal/server/config"
)

// Selector chooses among the members of a group when a fault starts.
type Selector string

// The leader of the finders is the active one.
const (
	SelectAll      Selector = "all"
	SelectLeader   Selector = "leader"
	SelectFollower Selector = "follower"
)

// Target is a parsed target. A zero Role, Group, Member or Site matches every node.
type Target struct {
	Role     config.Role
	Group    uint32
	Member   uint32
	Site     uint32
	Selector Selector
}

// ParseTarget parses "all", site/N, a node's name, or ROLE[/N][/leader|/follower|/all].
// A ledger needs its number; "coordinator/leader" means shard 1; "finder" means
// the active finder.
func ParseTarget(text string, settings config.Settings) (Target, error) {
	target, isValid := parseTargetSyntax(text)
	if !isValid {
		return Target{}, fmt.Errorf("target=%q: expected ledger/N, ledger/N/leader, ledger/N/follower, "+
			"coordinator, coordinator/leader, finder, gateway, archive, site/N, all or the name of a node", text)
	}
	minimumCount := 1
	if target.Selector == SelectFollower {
		minimumCount = 2
	}
	if len(target.listCandidates(settings)) < minimumCount {
		return Target{}, fmt.Errorf(
			"target=%q matches no node with ledger_count=%d, shard_count=%d, replica_count=%d and finder_count=%d",
			text, settings.LedgerCount, settings.ShardCount, settings.ReplicaCount, settings.FinderCount)
	}
	return target, nil
}

func parseTargetSyntax(text string) (target Target, isValid bool) {
	if text == "all" {
		return Target{Selector: SelectAll}, true
	}
	if number, isSite := strings.CutPrefix(text, "site/"); isSite {
		site, err := strconv.ParseUint(number, 10, 32)
		return Target{Site: uint32(site), Selector: SelectAll}, err == nil && site >= 1 && site <= SiteCount
	}
	if id, err := config.ParseNodeID(text); err == nil {
		return Target{Role: id.Role, Group: id.Group, Member: id.Member, Selector: SelectAll}, true
	}
	parts := strings.Split(text, "/")
	target, parts = Target{Role: config.Role(parts[0]), Selector: SelectAll}, parts[1:]
	if len(parts) > 0 && target.Role.IsReplicated() {
		if group, err := strconv.ParseUint(parts[0], 10, 32); err == nil && group > 0 {
			target.Group, parts = uint32(group), parts[1:]
		}
	}
	if target.Role == config.RoleFinder {
		target.Selector = SelectLeader
	}
	if len(parts) > 0 {
		target.Selector, parts = Selector(parts[0]), parts[1:]
	}
	selectsOne := target.Selector == SelectLeader || target.Selector == SelectFollower
	if len(parts) > 0 || (!selectsOne && target.Selector != SelectAll) {
		return Target{}, false
	}
	switch target.Role {
	case config.RoleLedger:
		return target, target.Group > 0
	case config.RoleCoordinator:
		if selectsOne {
			target.Group = max(target.Group, 1)
		}
		return target, true
	case config.RoleGateway, config.RoleArchive:
		return target, !selectsOne
	}
	return target, target.Role == config.RoleFinder
}

func (t Target) isWholeGroups() bool {
	return t.Role.IsReplicated() && t.Member == 0 && t.Selector == SelectAll
}

// listCandidates returns the nodes among which the selector chooses.
func (t Target) listCandidates(settings config.Settings) []config.NodeID {
	var candidates []config.NodeID
	for _, id := range settings.ListNodeIDs() {
		if (t.Role == "" || t.Role == id.Role) && (t.Group == 0 || t.Group == id.Group) &&
			(t.Member == 0 || t.Member == id.Member) && (t.Site == 0 || t.Site == id.GetSimulatedSite()) {
			candidates = append(candidates, id)
		}
	}
	return candidates
}

// widenToWatchers returns the nodes that can run the watchers that t stands
// for. A watcher follows its ledger's leadership, so it is always whole groups.
func (t Target) widenToWatchers() Target {
	watchers := Target{Role: config.RoleLedger, Selector: SelectAll}
	if t.Role == config.RoleLedger {
		watchers.Group = t.Group
	}
	return watchers
}
