package fault

import (
	"slices"

	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// SiteCount is the number of sites over which a target spreads the nodes, so that no site has a majority of a group.
const SiteCount = config.SimulatedSiteCount

// listLinkEnds returns the nodes of site and those of the next one.
func listLinkEnds(settings config.Settings, site uint32) []config.NodeID {
	return slices.DeleteFunc(settings.ListNodeIDs(), func(id config.NodeID) bool {
		return id.GetSimulatedSite() != site && id.GetSimulatedSite() != site%SiteCount+1
	})
}

// buildLinkCut returns the block that keeps id, one of the fault's nodes, from those at the other end of the link.
func (a *activeFault) buildLinkCut(settings config.Settings, id config.NodeID) *pb.LinkBlock {
	reachable := slices.DeleteFunc(settings.ListNodeIDs(), func(peer config.NodeID) bool {
		return peer.GetSimulatedSite() != id.GetSimulatedSite() && slices.Contains(a.nodes, peer)
	})
	isTwoWay, isInTarget := a.fault.Action == ActionCutLink, id.GetSimulatedSite() == a.target.Site
	return &pb.LinkBlock{
		Inbound: isTwoWay || isInTarget, Outbound: isTwoWay || !isInTarget,
		ReachableNodes: append(formatNodeIDs(reachable), clientName),
	}
}
