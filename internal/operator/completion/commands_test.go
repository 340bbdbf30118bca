package completion_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cli"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/completion"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func startFixture(t *testing.T, overrides ...string) *fixture {
	t.Helper()
	started := clustertest.Start(t, append([]string{"ledger_count=2", "finder_count=0", "first_timeout=5s"}, overrides...)...)
	return &fixture{Cluster: started, t: t, api: started.NewOperatorClient()}
}

// runCommand returns an error with the output of a command that fails.
func (f *fixture) runCommand(arguments ...string) error {
	var output strings.Builder
	if status := cli.Run(cli.Extension{}, append(arguments, "--cluster", filepath.Dir(f.ClusterFile)), strings.NewReader(""), &output, &output); status != 0 {
		return fmt.Errorf("%q has exit_status=%d: %s", arguments, status, &output)
	}
	return nil
}

func (f *fixture) createBackup() (directory string) {
	f.t.Helper()
	directory = filepath.Join(f.t.TempDir(), "backup")
	require.NoError(f.t, f.runCommand("cluster", "backup", directory))
	return directory
}

// wipeNodes erases the disks of targets at once, and starts them again.
func (f *fixture) wipeNodes(targets ...string) {
	f.t.Helper()
	var restarts []func()
	for _, target := range targets {
		_, restart := f.InjectFault(fault.Fault{Action: fault.ActionWipe, Target: target})
		restarts = append(restarts, restart)
	}
	for _, restart := range restarts {
		restart()
	}
	// The cluster may have grown since the fixture read its file.
	access, err := cluster.Open(f.ClusterFile)
	require.NoError(f.t, err)
	defer access.Close()
	require.NoError(f.t, access.WaitUntilReady(f.t.Context(), config.BackupArchiveID))
	clustertest.WaitUntil(f.t, func() error {
		ids := access.Config.Settings.ListNodeIDs()
		ids = slices.DeleteFunc(ids, func(id config.NodeID) bool { return !id.Role.IsReplicated() })
		if answerCount := len(access.GetNodeStatuses(f.t.Context(), ids)); answerCount < len(ids) {
			return fmt.Errorf("%d replicas answer, expected %d", answerCount, len(ids))
		}
		return nil
	})
}

func TestCopiesFromBackupsAreALoggedLossWithoutAnyWitness(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.depositFunds(1, "alice", amount)
	f.depositFunds(2, "bob", amount)
	submission := f.postRing("split", []uint32{1, 2}, "alice", "bob")
	earlierBackup := f.createBackup()
	f.settleCycle(submission)
	laterBackup := f.createBackup()
	f.wipeNodes("archive-1", "ledger/1", "ledger/2", "coordinator", "gateway-1")

	require.NoError(t, f.runCommand("cluster", "accept-loss", "coordinator-1", "--backup", laterBackup))
	err := f.runCommand("cluster", "accept-loss", "ledger-1", "--backup", earlierBackup)
	if err == nil || !strings.Contains(err.Error(), "accept-loss ledger-2") {
		t.Errorf("err=%v, expected the advice to accept the loss of ledger-2", err)
	}
	require.NoError(t, f.runCommand("cluster", "accept-loss", "ledger-2", "--backup", laterBackup))
	f.RequireReady()
	f.expectBalances(map[string]int64{"alice": 0, "bob": amount})
	for _, id := range f.Config.Settings.ListGroups() {
		group := f.NewGroupClient(id.Role, id.Group)
		if losses := group.GetStatus(t.Context())[0].AcceptedLosses; len(losses) != 1 {
			t.Errorf("%s has accepted_losses=%v, expected one", id.GetGroupName(), losses)
		}
		group.Close()
	}
}

func TestCompletionTakesNoControlFromAnEarlierCopy(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	var backups []string
	for _, escrowCap := range []int64{1000, 10} {
		// The copies' times differ by more than the age of an idle ledger's last entry.
		time.Sleep(time.Duration(len(backups)) * 5 * time.Second)
		request := &pb.ConfigureParticipantRequest{RequestId: fmt.Sprint("cap-", escrowCap), Participant: "alice", EscrowCap: &escrowCap}
		_, err := f.api.ConfigureParticipant(t.Context(), request)
		require.NoError(t, err)
		backups = append(backups, f.createBackup())
	}
	f.wipeNodes("archive-1", "ledger/1", "ledger/2")
	// The first command cannot complete its ledger, and the abandonment keeps the second from doing so.
	_ = f.runCommand("cluster", "accept-loss", "ledger-2", "--backup", backups[0])
	require.NoError(t, completion.AbandonLegs(t.Context(), f.Access, 2))
	require.NoError(t, f.runCommand("cluster", "accept-loss", "ledger-1", "--backup", backups[1]))
	require.NoError(t, f.runCommand("cluster", "complete-legs", "ledger-2"))
	for ledger := range uint32(2) {
		if account, err := f.api.GetAccount(t.Context(), &pb.GetAccountRequest{Ledger: ledger + 1, Participant: "alice"}); account.GetEscrowCap() != 10 {
			t.Errorf("account={%v} and err=%v, expected escrow_cap=10", account, err)
		}
	}
}

func TestCompletionTakesAControlThatFollowsAnotherLedgersLoss(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.depositFunds(1, "alice", amount)
	earlier := f.createBackup()
	// The copies' times differ by more than the age of an idle ledger's last entry.
	time.Sleep(5 * time.Second)
	f.depositFunds(1, "alice", amount)
	later := f.createBackup()
	f.wipeNodes("archive-1", "ledger/2")
	require.NoError(t, f.runCommand("cluster", "accept-loss", "ledger-2", "--backup", earlier))
	_, err := f.api.ConfigureParticipant(t.Context(), &pb.ConfigureParticipantRequest{RequestId: "cap", Participant: "alice", EscrowCap: new(int64(10))})
	require.NoError(t, err)
	f.wipeNodes("archive-1", "ledger/1")
	require.NoError(t, f.runCommand("cluster", "accept-loss", "ledger-1", "--backup", later))
	if account, err := f.api.GetAccount(t.Context(), &pb.GetAccountRequest{Ledger: 1, Participant: "alice"}); account.GetEscrowCap() != 10 {
		t.Errorf("account={%v} and err=%v, expected escrow_cap=10", account, err)
	}
}

func TestAddedLedgerThatContinuesEmptyInheritsItsControlsAgain(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	require.NoError(t, f.runCommand("day", "schedule", "23:59", "--time-zone", "Asia/Tokyo"))
	require.NoError(t, f.runCommand("cluster", "add", "ledger"))
	f.depositFunds(1, "alice", amount)
	f.depositFunds(3, "bob", amount)
	f.settleCycle(f.postRing("split", []uint32{1, 3}, "alice", "bob"))
	f.wipeNodes("archive-1", "ledger/3")

	if err := f.runCommand("cluster", "accept-loss", "ledger-3"); err == nil || !strings.Contains(err.Error(), "INSUFFICIENT_FUNDS") {
		t.Fatalf("err=%v, expected a leg that waits for its funds", err)
	}
	f.depositFunds(3, "bob", amount)
	require.NoError(t, f.runCommand("cluster", "complete-legs", "ledger-3"))
	if account, err := f.api.GetAccount(t.Context(), &pb.GetAccountRequest{Ledger: 3, Participant: "alice"}); account.GetBalance() != amount {
		t.Errorf("account={%v} and err=%v, expected balance=%d", account, err, amount)
	}
}

func TestGroupsGetBackTheSettingsThatTheyHaveLost(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	backup := f.createBackup()
	require.NoError(t, f.runCommand("cluster", "add", "ledger"))
	f.wipeNodes("archive-1", "ledger/1", "coordinator")
	require.NoError(t, f.runCommand("cluster", "accept-loss", "coordinator-1", "--backup", backup))
	require.NoError(t, f.runCommand("cluster", "accept-loss", "ledger-1", "--backup", backup))
	// This fails while ledger 1 lacks the addition.
	running, err := cluster.OpenRunning(t.Context(), f.ClusterFile)
	require.NoError(t, err)
	running.Close()
	f.depositFunds(1, "alice", amount)
	f.depositFunds(3, "bob", amount)
	f.settleCycle(f.postRing("added", []uint32{1, 3}, "alice", "bob"))
}
