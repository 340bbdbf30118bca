package fault

import (
	"slices"

	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// SiteCount is the number of sites over which a target spreads the nodes, so that no site has a majority of a group.
const SiteCount = 3

// getSite returns 1 for the first node of each group or role, 2 for the second, and so on in turn.
func getSite(id config.NodeID) uint32 { return (id.Member-1)%SiteCount + 1 }

// listLinkEnds returns the nodes of site and those of the next one.
func listLinkEnds(settings config.Settings, site uint32) []config.NodeID {
	return slices.DeleteFunc(settings.ListNodeIDs(), func(id config.NodeID) bool {
		return getSite(id) != site && getSite(id) != site%SiteCount+1
	})
}

// buildLinkCut returns the block that keeps id from the nodes at the other end of a link.
func buildLinkCut(settings config.Settings, id config.NodeID, ends []config.NodeID) *pb.LinkBlock {
	reachable := slices.DeleteFunc(settings.ListNodeIDs(), func(peer config.NodeID) bool {
		return getSite(peer) != getSite(id) && slices.Contains(ends, peer)
	})
	return &pb.LinkBlock{Inbound: true, Outbound: true, ReachableNodes: append(formatNodeIDs(reachable), clientName)}
}
