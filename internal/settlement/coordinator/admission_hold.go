package coordinator

import (
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A backup holds admission, so that it can capture the shard without a cycle in flight. Such a cycle would have no
// outcome until a restored cluster starts. Gateways repeat their submissions, and a finder's are refused.

// MaxAdmissionHoldMS bounds the effect of a backup that dies, and of a restored hold. A backup renews its hold.
const MaxAdmissionHoldMS = 2_000

// errAdmissionHeld is never modified.
var errAdmissionHeld = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the shard admits no cycle during a backup")

// holdAdmission does nothing if durationMS is nil.
func (m *Machine) holdAdmission(durationMS *int64, caller machine.Role, response *pb.CoordinatorResponse) {
	if durationMS != nil && caller == machine.RoleAdmin && m.entry.Version >= machine.VersionAdmissionHold {
		m.admissionHeldUntilMS = m.timeMS + min(max(*durationMS, 0), MaxAdmissionHoldMS)
		response.IsAdmissionHeld = m.isAdmissionHeld()
	}
}

func (m *Machine) isAdmissionHeld() bool { return m.timeMS < m.admissionHeldUntilMS }
