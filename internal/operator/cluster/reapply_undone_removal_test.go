package cluster_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

func TestKnownIssueReapplyKeepsARemovalAfterARegistrysLoss(t *testing.T) {
	original := clustertest.Start(t, minimalProfile...)
	backup, _ := createBackup(t, original)
	change := &pb.ConfigureParticipantRequest{RequestId: "open", Participant: "removed", SelfLocking: new(true)}
	requireNoError(t, dropResult(original.NewOperatorClient().ConfigureParticipant(t.Context(), change)))
	changeMembers(t, original, "kept", "removed")
	// The copy of the registry has the removal.
	rollBack := copyGroup(t, original, config.RoleCoordinator)
	changeMembers(t, original, "lost", "")
	rollBack(false)

	restored, lossDirectory := restoreWithLossReport(t, original, backup, minimalProfile)
	reapplyWrites(t, restored, lossDirectory, false)
	var err error
	if names := listMemberNames(t, restored); slices.Contains(names, "removed") {
		err = fmt.Errorf("members=%q, expected no removed member", names)
	}
	knownissue.ExpectFailure(t, "expected no removed member", err)
}
