package cluster_test

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestReapplyKeepsARemovalAfterARegistrysLoss(t *testing.T) {
	original := clustertest.Start(t, minimalProfile...)
	backup, _ := createBackup(t, original)
	for _, name := range []string{"removed", "returned"} {
		change := &pb.ConfigureParticipantRequest{RequestId: "open", Participant: name, SelfLocking: new(true)}
		requireNoError(t, dropResult(original.NewOperatorClient().ConfigureParticipant(t.Context(), change)))
		changeMembers(t, original, "kept", name)
	}
	// The copy of the registry has both removals.
	rollBack := copyGroup(t, original, config.RoleCoordinator)
	changeMembers(t, original, "returned", "")
	rollBack(false)

	restored, lossDirectory := restoreWithLossReport(t, original, backup, minimalProfile)
	reapplyWrites(t, restored, lossDirectory, false)
	if names, expected := listMemberNames(t, restored), []string{"kept", "returned"}; !slices.Equal(names, expected) {
		t.Errorf("members=%q, expected %q", names, expected)
	}
}
