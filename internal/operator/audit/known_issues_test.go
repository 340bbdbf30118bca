package audit

import (
	"errors"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// The same history results if the lost interval had a deposit. See journal/bugs/audit/audit-passes-unverified.md.
func TestKnownIssueAuditPassesAnAcceptedLossOfNoWrite(t *testing.T) {
	t.Parallel()
	history := newTestHistory()
	replicas := []*pb.ReplicaInfo{{AcceptedLosses: []*pb.AcceptedLoss{{StartMs: history.nowMS, EndMs: history.nowMS + 1}}}}
	history.addRecord(func(a *Auditor) { a.ObserveAcceptedLosses("ledger-1", replicas) })
	var err error
	for _, verdict := range history.runAudit(false).Promises {
		for _, violation := range verdict.Violations {
			err = errors.Join(err, errors.New(violation.Check))
		}
	}
	knownissue.ExpectFailure(t, "accepted_loss", err)
}
