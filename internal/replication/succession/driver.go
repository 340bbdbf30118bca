package succession

import (
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Only a shard's leader runs a driver, and the apply loops of a leader and a follower differ, so a probe compares their
// machines. See journal/bugs/replication/busy-driver.md.
const (
	// A driver that is busier than saturatedDriverShare delays its cycles: the ledgers' answers need the rest of its time.
	saturatedDriverShare = 0.7
	// A driver that is busier than loadedDriverShare would be saturated at half of the speed.
	loadedDriverShare = saturatedDriverShare / 2
	// minProbeSlowdown exceeds the probe's variation between equal machines.
	minProbeSlowdown = 1.5
)

// DriverMeter measures a shard's replica. No method blocks.
type DriverMeter interface {
	// GetBusyTime returns the total time for which the replica has run a driver.
	GetBusyTime() time.Duration
	// StartProbe begins a measurement of Candidacy.ProbeShare, which GetProbeShare returns.
	StartProbe()
	GetProbeShare() float32
}

// NeedsProbe reports whether a decision between leader and follower depends on their ProbeShare.
func NeedsProbe(leader, follower *pb.Candidacy) bool {
	return follower != nil && (leader.GetDriverBusyShare() > saturatedDriverShare ||
		leader.GetDriverBusyShare() > loadedDriverShare && follower.GetRank() < leader.GetRank())
}

// isDriverSaturated reports whether the driver that either node runs is, or would be, saturated on the node of
// candidacy, and that node's machine is clearly the slower one.
func isDriverSaturated(candidacy, other *pb.Candidacy) bool {
	if other.GetTakeoverRoundCount() == 0 || other.GetProbeShare() == 0 {
		return false
	}
	slowdown := candidacy.GetProbeShare() / other.GetProbeShare()
	return slowdown > minProbeSlowdown && max(candidacy.GetDriverBusyShare(), slowdown*other.GetDriverBusyShare()) > saturatedDriverShare
}
