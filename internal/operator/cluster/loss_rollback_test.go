package cluster_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// copyGroup copies the disk of the one member of group 1 of role. rollBack installs that copy, or an empty disk if
// isWiped is true, and accepts the loss.
func copyGroup(t *testing.T, started *clustertest.Cluster, role config.Role) (rollBack func(isWiped bool)) {
	t.Helper()
	id, copyDirectory := config.NodeID{Role: role, Group: 1, Member: 1}, filepath.Join(t.TempDir(), "copy")
	release := started.StopProcess(id, false)
	requireNoError(t, os.CopyFS(copyDirectory, os.DirFS(started.GetDataDirectory(id))))
	release()
	started.RequireReady()
	return func(isWiped bool) {
		t.Helper()
		release := started.StopProcess(id, false)
		requireNoError(t, os.RemoveAll(started.GetDataDirectory(id)))
		if !isWiped {
			requireNoError(t, os.Rename(copyDirectory, started.GetDataDirectory(id)))
		}
		release()
		group := started.NewGroupClient(role, 1)
		defer group.Close()
		clustertest.WaitUntil(t, func() error { return dropResult(group.AcceptDataLoss(t.Context())) })
		started.RequireReady()
	}
}

func writeLossReport(t *testing.T, started *clustertest.Cluster, backup *cluster.Backup) (cluster.Loss, string) {
	t.Helper()
	lossDirectory := t.TempDir()
	loss, err := started.WriteLossReport(t.Context(), backup, lossDirectory)
	requireNoError(t, err)
	return loss, lossDirectory
}

func TestLossReportNamesAShardThatLostALaterOutcome(t *testing.T) {
	for name, isWiped := range map[string]bool{"rolled back to after the backup": false, "wiped": true} {
		t.Run(name, func(t *testing.T) {
			started := clustertest.Start(t, twoLedgerProfile...)
			// The shard's snapshot has no outcome.
			backup, _ := createBackup(t, started)
			rollBack := copyGroup(t, started, config.RoleCoordinator)
			startCycleSubject(t, started, "lost").settleCycle("lost")
			rollBack(isWiped)
			started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "ledger/2"})
			loss, _ := writeLossReport(t, started, backup)
			if loss.UnreadShards[1] == "" || loss.UnreadRegistry == "" || loss.UnreadLedgers[1] != "" {
				t.Errorf("loss = %+v, expected an unread shard, an unread registry, and ledger 1 in full", loss)
			}
		})
	}
}

func TestLossReportNamesALedgerThatLostALaterWrite(t *testing.T) {
	started := clustertest.Start(t, minimalProfile...)
	backup, _ := createBackup(t, started)
	depositFunds(t, started.NewOperatorClient(), "alice", "kept")
	rollBack := copyGroup(t, started, config.RoleLedger)
	depositFunds(t, started.NewOperatorClient(), "alice", "lost")
	rollBack(false)
	laterBackup, _ := createBackup(t, started)
	// The changes are alice's registration and her first deposit.
	loss, _ := writeLossReport(t, started, backup)
	if !strings.Contains(loss.UnreadLedgers[1], "accept-loss") || loss.OtherChangeCount != 2 {
		t.Errorf("loss = %+v, expected an accepted loss on ledger 1 and other_change_count=2", loss)
	}
	if loss, _ := writeLossReport(t, started, laterBackup); len(loss.UnreadLedgers) > 0 {
		t.Errorf("unread_ledgers = %v, expected none for a backup after the accepted loss", loss.UnreadLedgers)
	}
}

func listMemberNames(t *testing.T, started *clustertest.Cluster) (names []string) {
	t.Helper()
	response, err := started.NewOperatorClient().ListMembers(t.Context(), &pb.ListMembersRequest{})
	requireNoError(t, err)
	for _, member := range response.Members {
		names = append(names, member.Participant)
	}
	slices.Sort(names)
	return names
}

func changeMembers(t *testing.T, started *clustertest.Cluster, addedName, removedName string) {
	t.Helper()
	api := started.NewOperatorClient()
	requireNoError(t, dropResult(api.AddMembers(t.Context(), &pb.AddMembersRequest{Participants: []string{addedName}})))
	if removedName != "" {
		requireNoError(t, dropResult(api.RemoveMember(t.Context(), &pb.RemoveMemberRequest{Participant: removedName})))
	}
}

func TestReapplyRemovesNoMemberThatARolledBackRegistryLacks(t *testing.T) {
	original := clustertest.Start(t, minimalProfile...)
	changeMembers(t, original, "removed", "")
	backup, _ := createBackup(t, original)
	changeMembers(t, original, "without-account", "removed")
	rollBack := copyGroup(t, original, config.RoleCoordinator)
	change := &pb.ConfigureParticipantRequest{RequestId: "open", Participant: "with-account", SelfLocking: new(true)}
	requireNoError(t, dropResult(original.NewOperatorClient().ConfigureParticipant(t.Context(), change)))
	rollBack(false)
	restored, lossDirectory := restoreWithLossReport(t, original, backup, minimalProfile)
	result := reapplyWrites(t, restored, lossDirectory, false)
	expected := []string{"with-account", "without-account"}
	if names := listMemberNames(t, restored); !slices.Equal(names, expected) || result.Loss.UnreadRegistry == "" {
		t.Errorf("members = %q with result = %+v, expected %q and an unread registry", names, result, expected)
	}
}
