package replay

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/server/config"
)

// faultHistory answers what a run's faults made unavailable. A record whose
// EndedAtMS is 0 is still active; one that never started has no nodes.
type faultHistory struct {
	settings config.Settings
	records  []fault.Record
}

// disablesNode reports whether a node cannot serve while it suffers the fault.
func disablesNode(injected fault.Fault) bool {
	switch injected.Action {
	case fault.ActionDuplicate, fault.ActionClockSkew, fault.ActionWatcherLag, fault.ActionDiskSlow,
		fault.ActionCutLink, fault.ActionCutLinkInbound:
		return false
	case fault.ActionLoss:
		return injected.Percent > 50
	}
	return true
}

func disablesAt(record fault.Record, atMS int64) bool {
	return disablesNode(record.Fault) && record.StartedAtMS <= atMS &&
		(record.EndedAtMS == 0 || atMS < record.EndedAtMS)
}

// isFenced reports whether node, restarted by record, still waits at atMS for a
// peer that has been disabled ever since. A replica serves only after hearing every
// peer, and a group that was wiped whole waits for its log archive, or without one for a restore.
func (h faultHistory) isFenced(node config.NodeID, record fault.Record, atMS int64) bool {
	if !node.Role.IsReplicated() || !record.Action.StopsProcess() || record.EndedAtMS == 0 || atMS < record.EndedAtMS {
		return false
	}
	isPeer := func(other config.NodeID) bool {
		return other.Role == node.Role && other.Group == node.Group && other != node
	}
	isGroupLost := record.Action.DeletesData() && (h.settings.ReplicaCount == 1 || slices.ContainsFunc(record.Nodes, isPeer))
	archiveID, hasArchive := h.settings.GetArchiveID(node)
	if isGroupLost && !hasArchive {
		return true
	}
	return slices.ContainsFunc(h.records, func(other fault.Record) bool {
		return disablesAt(other, record.EndedAtMS) && disablesAt(other, atMS) &&
			(slices.ContainsFunc(other.Nodes, isPeer) || isGroupLost && slices.Contains(other.Nodes, archiveID))
	})
}

// listDisabled returns the members of a group that are disabled at atMS, and
// the faults that disable them. A group of 0 selects every node of role.
func (h faultHistory) listDisabled(
	role config.Role, group uint32, atMS int64,
) (nodes []config.NodeID, causes []string) {
	for _, record := range h.records {
		for _, node := range record.Nodes {
			isMember := node.Role == role && (group == 0 || node.Group == group) && !slices.Contains(nodes, node)
			if isMember && (disablesAt(record, atMS) || h.isFenced(node, record, atMS)) {
				nodes, causes = append(nodes, node), append(causes, record.String())
			}
		}
	}
	return nodes, slices.Compact(causes)
}

// isUnavailable reports whether, at atMS, a replicated group has no quorum or
// every finder or gateway is disabled.
func (h faultHistory) isUnavailable(role config.Role, group uint32, atMS int64) bool {
	nodes, _ := h.listDisabled(role, group, atMS)
	switch role {
	case config.RoleFinder:
		return len(nodes) == h.settings.FinderCount
	case config.RoleGateway:
		return len(nodes) == h.settings.GatewayCount
	}
	return len(nodes) > h.settings.ReplicaCount/2
}

// isPermanentlyDown reports whether the faults that are still active make a group unavailable.
func (h faultHistory) isPermanentlyDown(role config.Role, group uint32) bool {
	return h.isUnavailable(role, group, math.MaxInt64)
}

// listOutages returns the faults that may explain a missed bound to the audit.
// The loss of a minority of a group is not among them.
func (h faultHistory) listOutages() []audit.Outage {
	outages := h.listUnavailablePeriods(config.RoleGateway, 0, audit.OutageGateway)
	for ledger := uint32(1); int(ledger) <= h.settings.LedgerCount; ledger++ {
		outages = append(outages, h.listUnavailablePeriods(config.RoleLedger, ledger, audit.OutageLedger)...)
		for _, record := range h.records {
			delaysLedger := slices.ContainsFunc(record.Nodes, func(node config.NodeID) bool {
				return node.Role == config.RoleLedger && node.Group == ledger
			})
			if delaysLedger && (record.Action == fault.ActionWatcherLag || record.Action == fault.ActionClockSkew) {
				outages = append(outages, audit.Outage{
					Kind: audit.OutageLag, Ledger: ledger, StartMS: record.StartedAtMS, EndMS: getEffectEndMS(record),
					LagMS: max(record.ValueMS, -record.ValueMS), Description: record.String(),
				})
			}
		}
	}
	return outages
}

// visitLostGroups visits each group with role of which one fault has wiped every replica, in a cluster
// without a log archive.
func (h faultHistory) visitLostGroups(role config.Role, visit func(group uint32, cause string)) {
	if h.settings.ArchiveCount > 0 {
		return
	}
	for _, record := range h.records {
		wipedCounts := map[uint32]int{}
		for _, node := range record.Nodes {
			if !record.Action.DeletesData() || node.Role != role {
				continue
			}
			if wipedCounts[node.Group]++; wipedCounts[node.Group] == h.settings.ReplicaCount {
				visit(node.Group, record.String())
			}
		}
	}
}

// getEffectEndMS allows for a ledger's clock, which never runs backwards: after
// a jump forward it stays ahead until the true time has caught up.
func getEffectEndMS(record fault.Record) int64 {
	if record.Action == fault.ActionClockSkew && record.EndedAtMS != 0 {
		return record.EndedAtMS + max(record.ValueMS, 0)
	}
	return record.EndedAtMS
}

func (h faultHistory) listUnavailablePeriods(
	role config.Role, group uint32, kind audit.OutageKind,
) (outages []audit.Outage) {
	var transitionsMS []int64
	for _, record := range h.records {
		transitionsMS = append(transitionsMS, record.StartedAtMS, cmp.Or(record.EndedAtMS, record.StartedAtMS))
	}
	slices.Sort(transitionsMS)
	wasUnavailable := false
	for _, atMS := range transitionsMS {
		isUnavailable := h.isUnavailable(role, group, atMS)
		if isUnavailable && !wasUnavailable {
			_, causes := h.listDisabled(role, group, atMS)
			outages = append(outages,
				audit.Outage{Kind: kind, Ledger: group, StartMS: atMS, Description: strings.Join(causes, " and ")})
		} else if wasUnavailable && !isUnavailable {
			outages[len(outages)-1].EndMS = atMS
		}
		wasUnavailable = isUnavailable
	}
	return outages
}
