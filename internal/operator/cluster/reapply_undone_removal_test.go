package cluster_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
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

func openEmptyAccount(t *testing.T, started *clustertest.Cluster, name string) {
	t.Helper()
	change := &pb.ConfigureParticipantRequest{RequestId: "open", Participant: name, SelfLocking: new(true)}
	requireNoError(t, dropResult(started.NewOperatorClient().ConfigureParticipant(t.Context(), change)))
}

// The second addition of "returned" has a lower removal_sequence than its removal.
func TestReapplyKeepsAnAdditionThatFollowsARegistrysLoss(t *testing.T) {
	for name, isReachable := range map[string]bool{"reachable": true, "unreachable": false} {
		t.Run(name, func(t *testing.T) {
			original := clustertest.Start(t, minimalProfile...)
			changeMembers(t, original, "kept", "")
			backup, _ := createBackup(t, original)
			openEmptyAccount(t, original, "returned")
			changeMembers(t, original, "kept", "returned")
			copyGroup(t, original, config.RoleCoordinator)(true)
			changeMembers(t, original, "returned", "")
			if !isReachable {
				original.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "coordinator"})
			}
			restored, lossDirectory := restoreWithLossReport(t, original, backup, minimalProfile)
			reapplyWrites(t, restored, lossDirectory, false)
			if names, expected := listMemberNames(t, restored), []string{"kept", "returned"}; !slices.Equal(names, expected) {
				t.Errorf("members=%q, expected %q", names, expected)
			}
		})
	}
}

func TestKnownIssueReapplyKeepsARemovalWithoutTheRegistry(t *testing.T) {
	original := clustertest.Start(t, minimalProfile...)
	changeMembers(t, original, "removed", "")
	backup, _ := createBackup(t, original)
	changeMembers(t, original, "removed", "removed")
	original.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "coordinator"})
	restored, lossDirectory := restoreWithLossReport(t, original, backup, minimalProfile)
	reapplyWrites(t, restored, lossDirectory, false)
	var err error
	if names := listMemberNames(t, restored); len(names) > 0 {
		err = fmt.Errorf("members=%q, expected no member", names)
	}
	knownissue.ExpectFailure(t, "expected no member", err)
}

func TestReapplySkipsARejectedRemovalThatItsClientRepeated(t *testing.T) {
	original, ctx := clustertest.Start(t, singleLedgerProfile...), t.Context()
	changeMembers(t, original, "bob", "")
	changeMembers(t, original, "dave", "")
	backup, _ := createBackup(t, original)
	removal := &pb.RemoveMemberRequest{Participant: "bob", RequestId: "first"}
	requireNoError(t, dropResult(original.NewOperatorClient().RemoveMember(ctx, removal)))
	restored, lossDirectory := restoreWithLossReport(t, original, backup, singleLedgerProfile)
	api := restored.NewOperatorClient()
	requireNoError(t, dropResult(api.PostObligation(ctx,
		&pb.PostObligationRequest{Ledger: 1, Debtor: "bob", Creditor: "dave", Id: "open", Amount: 1})))
	for range 2 {
		if result := reapplyWrites(t, restored, lossDirectory, false); len(result.Rejected) != 1 {
			t.Fatalf("result = %+v, expected the rejection of the removal", result)
		}
	}
	requireNoError(t, dropResult(api.CancelObligation(ctx,
		&pb.CancelObligationRequest{Ledger: 1, Debtor: "bob", Id: "open", RequestId: "cancel"})))
	requireNoError(t, dropResult(api.RemoveMember(ctx, removal)))
	changeMembers(t, restored, "bob", "")
	reapplyWrites(t, restored, lossDirectory, false)
	if names, expected := listMemberNames(t, restored), []string{"bob", "dave"}; !slices.Equal(names, expected) {
		t.Errorf("members=%q, expected %q", names, expected)
	}
}
