package cluster_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

func TestKnownIssueReapplyRepeatsSuspensionBetweenTwoAdditions(t *testing.T) {
	original := clustertest.Start(t, singleLedgerProfile...)
	s := startSubject(t, original, "member")
	backup, _ := createBackup(t, original)
	addNodes(t, original.Access, newAddition(config.RoleLedger))
	requireNoError(t, s.configureDebtor(&pb.ConfigureParticipantRequest{RequestId: "suspend", Suspended: new(true)}))
	addNodes(t, original.Access, newAddition(config.RoleLedger))
	restored, lossDirectory := restoreWithLossReport(t, original, backup, singleLedgerProfile)
	reapplyWrites(t, restored, lossDirectory, false)
	for range 2 {
		addNodes(t, restored.Access, newAddition(config.RoleLedger))
	}
	var err error
	if rejected := reapplyWrites(t, restored, lossDirectory, false).Rejected; len(rejected) > 0 {
		err = fmt.Errorf("rejected = %+v, expected none", rejected)
	}
	knownissue.ExpectFailure(t, "repeat the change by hand", err)
}
