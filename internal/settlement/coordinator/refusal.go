package coordinator

import (
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// applyRefusal logs a refusal that a gateway has reported without the shard, so that
// it outlives the ledgers' markers. A cycle in flight finds those markers itself.
func (a *application) applyRefusal(refusal *pb.DerivedRefusal, caller machine.Role) {
	if caller == machine.RoleGateway && refusal.Submission != nil && refusal.Reason != reasonNone {
		a.applySubmission(refusal.Submission, caller, refusal.Reason, &pb.SubmissionResult{})
	}
}
