package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/audit/live"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/witness"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

// awaitedHostFixture is a cluster on three hosts in which only the third, which is down, has the second deposit. The first
// two have rebooted, and the second with an older disk.
type awaitedHostFixture struct {
	t                                 *testing.T
	ctx                               context.Context
	directory, dataDirectory, network string
	access                            *cluster.Access
	api                               *client.Client
	// lostIDs are the nodes of the third host.
	lostIDs []config.NodeID
	// lostDeposit is the result of the second deposit.
	lostDeposit *pb.WriteResult
	// lostCursor is that of its event.
	lostCursor  uint64
	killArchive func()
}

func createAwaitedHostFixture(t *testing.T, hasArchive bool) *awaitedHostFixture {
	longtest.AcquireClusterSlot(t)
	f := &awaitedHostFixture{t: t, directory: t.TempDir(), dataDirectory: t.TempDir(), network: reserveLoopbackNetwork(t)}
	ctx, cancel := context.WithTimeout(t.Context(), 3*clustertest.WaitTimeout)
	t.Cleanup(cancel)
	f.ctx = ctx
	deployment := createDeployment(f.network+"1", f.network+"2", f.network+"3")
	deployment.DataDirectory = f.dataDirectory
	settings := []string{"finder_count=0", "ledger_count=1", "gateway_count=3"}
	if hasArchive {
		// The archive's copy is proven only if every gateway survives, without a reboot.
		deployment.ArchiveHosts, settings = []string{f.network + "5"}, append(settings, "gateway_count=2")
	} else {
		settings = append(settings, "archive_count=0")
	}
	_, err := cluster.Initialize(f.directory, deployment, settings)
	require.NoError(t, err)
	f.killArchive = f.startHost("5")
	killFirst, killSecond, killThird := f.startHost("1"), f.startHost("2"), f.startHost("3")
	f.access, f.api = connectWhenReady(ctx, t, f.directory)
	depositOnFirstLedger(t, f.api, "first")

	// The first host misses the second deposit, and so does the copy of the second one's disk.
	killFirst()
	killSecond()
	oldDisks := t.TempDir()
	for _, id := range f.listNodeIDs("2") {
		if source := filepath.Join(f.dataDirectory, id.String()); id.Role.IsReplicated() {
			require.NoError(t, os.CopyFS(filepath.Join(oldDisks, id.String()), os.DirFS(source)))
		}
	}
	killSecond = f.startHost("2")
	depositOnFirstLedger(t, f.api, "first")
	if hasArchive {
		clustertest.WaitUntil(t, func() error { return f.access.WaitUntilAttached(ctx) })
		// The shard needs a commit that the old disks lack too. An idle one may log nothing during so short a restart.
		require.NoError(t, dropResult(f.api.AddMember(ctx, &pb.AddMemberRequest{Participant: "late"})))
	}
	f.lostDeposit = depositOnFirstLedger(t, f.api, "second")
	f.lostCursor, _, err = f.followDeposits(0, 2)
	require.NoError(t, err)
	killSecond()
	killThird()
	f.lostIDs = f.listNodeIDs("3")
	for _, id := range append(f.listNodeIDs("2"), f.lostIDs...) {
		if !hasArchive || id.Role != config.RoleGateway {
			require.NoError(t, os.RemoveAll(filepath.Join(f.dataDirectory, id.String())))
		}
	}
	require.NoError(t, os.CopyFS(f.dataDirectory, os.DirFS(oldDisks)))
	rebooted := *f.access.Config
	rebooted.Nodes = slices.DeleteFunc(slices.Clone(rebooted.Nodes), func(node config.Node) bool {
		return hasArchive && node.ID.Role == config.RoleGateway
	})
	removeMemoryFiles(&rebooted)
	return f
}

func (f *awaitedHostFixture) startHost(suffix string) (kill func()) {
	return startHost(f.t, f.directory, f.network+suffix)
}

// followDeposits reads ledger 1 from afterCursor until it has seen count deposits, and returns the last one's cursor and ID.
func (f *awaitedHostFixture) followDeposits(afterCursor uint64, count int) (cursor uint64, requestID string, err error) {
	errComplete := errors.New("the last deposit has been read")
	err = f.api.FollowLedger(f.ctx, &pb.StreamLedgerEventsRequest{Ledger: 1, AfterCursor: afterCursor}, func(batch *pb.LedgerEventBatch) error {
		for _, event := range batch.Events {
			if transfer := event.GetTransfer(); transfer != nil {
				cursor, requestID, count = batch.Cursor, transfer.RequestId, count-1
			}
		}
		if count <= 0 {
			return errComplete
		}
		return nil
	})
	if errors.Is(err, errComplete) {
		err = nil
	}
	return cursor, requestID, err
}

// expectLostCursorIsRefused follows the third deposit.
func (f *awaitedHostFixture) expectLostCursorIsRefused() {
	_, _, ledgerErr := f.followDeposits(f.lostCursor, 1)
	request := &pb.StreamParticipantEventsRequest{Participant: "alice", AfterCursors: map[uint32]uint64{1: f.lostCursor}}
	participantErr := f.api.FollowParticipant(f.ctx, request, func(*pb.LedgerEventBatch) error { return errors.New("a batch has arrived") })
	for _, err := range []error{ledgerErr, participantErr} {
		requireErrorContaining(f.t, err, "CURSOR_EXPIRED: ledger=1: "+fmt.Sprintf("cursor=%d is from before an accepted loss of data", f.lostCursor))
	}
	if _, requestID, err := f.followDeposits(client.GetError(ledgerErr).BackupCursor, 1); err != nil || requestID != "third" {
		f.t.Errorf("the deposit after backup_cursor has request_id=%q and error=%v, expected the third", requestID, err)
	}
}

func (f *awaitedHostFixture) listNodeIDs(suffix string) []config.NodeID {
	return listHostNodeIDs(f.access.Config, f.network+suffix)
}

// waitForReason returns when the replicas of the first two hosts are fenced for a reason that contains expected.
func (f *awaitedHostFixture) waitForReason(expected string) {
	f.t.Helper()
	ids := append(f.listNodeIDs("1"), f.listNodeIDs("2")...)
	clustertest.WaitUntil(f.t, func() error {
		statuses := f.access.GetNodeStatuses(f.ctx, ids)
		for _, id := range ids {
			if reason := statuses[id].GetNotReadyReason(); id.Role.IsReplicated() && !strings.Contains(reason, expected) {
				return fmt.Errorf("%s has not_ready_reason=%q, expected %q", id, reason, expected)
			}
		}
		return nil
	})
}

// expectRecordedLoss requires that the status and the audit report the interval of the lost deposit.
func (f *awaitedHostFixture) expectRecordedLoss() {
	t := f.t
	require.NoError(t, f.access.WaitUntilReady(f.ctx))
	var endMS int64
	for id, status := range f.access.GetNodeStatuses(f.ctx, firstLedgerIDs) {
		losses, lostMS := status.AcceptedLosses, f.lostDeposit.TimeMs
		if len(losses) != 1 || losses[0].StartMs >= lostMS || losses[0].EndMs <= lostMS {
			t.Fatalf("%s has accepted_losses=%v, expected one around time_ms=%d", id, losses, lostMS)
		}
		endMS = losses[0].EndMs
	}
	if balance := depositOnFirstLedger(t, f.api, "third").GetAccount().GetBalance(); balance != 200 {
		t.Errorf("balance = %d, expected 200", balance)
	}
	f.expectLostCursorIsRefused()
	auditSince := func(sinceMS int64) error {
		auditor := audit.New(audit.Config{LedgerCount: 1, Detached: true, SinceMS: sinceMS})
		result, err := live.Follow(f.ctx, f.api, auditor, live.Options{}).Finish(f.ctx)
		require.NoError(t, err)
		return result.Report.GetError()
	}
	requireErrorContaining(t, auditSince(0), "accepted_loss: ledger-1: an operator has accepted the loss")
	laterMS := time.Now().UnixMilli()
	if err := auditSince(max(laterMS, endMS+1)); err != nil && strings.Contains(err.Error(), "ledger-1: an operator") {
		t.Errorf("an audit of a later period reports the loss: %v", err)
	}
}

func TestAwaitedHostIsReplacedOnlyAfterADecision(t *testing.T) {
	t.Parallel()
	f := createAwaitedHostFixture(t, false)
	f.startHost("1")
	f.startHost("2")
	f.waitForReason("may hold the only copy of writes after")
	requireErrorContaining(t, f.access.ReplaceNodes(f.ctx, f.lostIDs, f.network+"4"), "accept-loss --without "+f.network+"3")
	requireErrorContaining(t, dropResult(f.access.AcceptLoss(f.ctx, nil, []string{f.network + "2"})), "still answers")
	requireErrorContaining(t, dropResult(f.access.AcceptLoss(f.ctx, nil, []string{"ledger-9-1"})), `--without "ledger-9-1"`)
	requireErrorContaining(t, dropResult(f.access.AcceptLoss(f.ctx, []string{"ledger-1"}, nil)), "name it in --without")

	decisions, err := f.access.AcceptLoss(f.ctx, nil, []string{f.network + "3"})
	if err != nil || len(decisions) != 2 {
		t.Fatalf("AcceptLoss = %v, %v, expected a decision for the ledger and one for the shard", decisions, err)
	}
	if decisions, err = f.access.AcceptLoss(f.ctx, nil, []string{f.network + "3"}); err != nil || len(decisions) > 0 {
		t.Fatalf("a repeated AcceptLoss = %v, %v, expected no decision", decisions, err)
	}
	require.NoError(t, f.access.ReplaceNodes(f.ctx, f.lostIDs, f.network+"4"))
	f.startHost("4")
	f.expectRecordedLoss()
}

func TestDecisionLosesNothingThatTheLogArchiveHas(t *testing.T) {
	t.Parallel()
	createAwaitedHostFixture(t, true).expectLosslessDecision("which has every known write")
}

func TestDecisionLosesNothingThatTheLogArchiveHasAfterARebootOfTheGateways(t *testing.T) {
	t.Parallel()
	f := createAwaitedHostFixture(t, true)
	removeMemoryFiles(f.access.Config)
	f.expectLosslessDecision("may hold the only copy")
}

func (f *awaitedHostFixture) expectLosslessDecision(expectedEvidence string) {
	t := f.t
	f.startHost("1")
	f.startHost("2")
	var decisions []cluster.LossDecision
	clustertest.WaitUntil(t, func() (err error) {
		decisions, err = f.access.AcceptLoss(f.ctx, []string{"ledger-1"}, []string{f.network + "3"})
		return err
	})
	if evidence := decisions[0].Evidence; !strings.Contains(evidence, expectedEvidence) {
		t.Errorf("evidence=%q, expected it to contain %q", evidence, expectedEvidence)
	}
	require.NoError(t, dropResult(f.access.AcceptLoss(f.ctx, nil, []string{f.network + "3"})))
	require.NoError(t, f.access.WaitUntilReady(f.ctx, firstLedgerIDs[:2]...))
	f.expectSecondDeposit()
}

func TestDecisionAwaitsASilentArchiveThatAloneKnowsTheWrites(t *testing.T) {
	t.Parallel()
	f := createAwaitedHostFixture(t, true)
	f.killArchive()
	removeMemoryFiles(f.access.Config)
	for _, member := range f.access.Config.Nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(f.dataDirectory, member.ID.String(), witness.FileName)))
	}
	f.startHost("1")
	f.startHost("2")
	f.waitForReason("may hold the only copy")
	acceptLoss := func() error { return dropResult(f.access.AcceptLoss(f.ctx, nil, []string{f.network + "3"})) }
	requireErrorContaining(t, acceptLoss(), "the log archive may hold the data")
	f.startHost("5")
	clustertest.WaitUntil(t, acceptLoss)
	require.NoError(t, f.access.WaitUntilReady(f.ctx, firstLedgerIDs[:2]...))
	f.expectSecondDeposit()
}

func TestDecisionCoversTheArchiveOnTheAbsentHost(t *testing.T) {
	t.Parallel()
	longtest.AcquireClusterSlot(t)
	network, directory := reserveLoopbackNetwork(t), t.TempDir()
	deployment := createDeployment(network+"1", network+"2", network+"3")
	deployment.DataDirectory, deployment.ArchiveHosts = t.TempDir(), []string{network + "3"}
	require.NoError(t, dropResult(cluster.Initialize(directory, deployment, []string{"finder_count=0", "ledger_count=1", "gateway_count=3"})))
	killFirst, killSecond, killThird := startHost(t, directory, network+"1"), startHost(t, directory, network+"2"), startHost(t, directory, network+"3")
	ctx := newWaitContext(t)
	access, api := connectWhenReady(ctx, t, directory)
	killThird()
	// Both other hosts then have every commit.
	depositOnFirstLedger(t, api, "first")
	killFirst()
	killSecond()
	removeMemoryFiles(access.Config)
	startHost(t, directory, network+"1")
	startHost(t, directory, network+"2")
	clustertest.WaitUntil(t, func() error { return dropResult(access.AcceptLoss(ctx, []string{"ledger-1"}, []string{network + "3"})) })
}

func (f *awaitedHostFixture) expectSecondDeposit() {
	f.t.Helper()
	if _, requestID, err := f.followDeposits(0, 2); err != nil || requestID != "second" {
		f.t.Errorf("the second deposit has request_id=%q and error=%v, expected it to be kept", requestID, err)
	}
}

func TestAwaitedHostIsReplacedWithoutADecisionIfTheOthersLoadTheArchivesCopy(t *testing.T) {
	t.Parallel()
	f := createAwaitedHostFixture(t, true)
	f.startHost("1")
	f.startHost("2")
	f.waitForReason("with the log archive's complete copy")
	require.NoError(t, f.access.ReplaceNodes(f.ctx, f.lostIDs, f.network+"4"))
	f.startHost("4")
	require.NoError(t, f.access.WaitUntilReady(f.ctx))
	f.expectSecondDeposit()
	for id, status := range f.access.GetNodeStatuses(f.ctx, f.access.Config.Settings.ListNodeIDs()) {
		if len(status.AcceptedLosses) > 0 {
			t.Errorf("%s has accepted_losses=%v, expected none", id, status.AcceptedLosses)
		}
	}
}

// No replica runs during the replacement, so the command cannot know that the host is awaited.
func TestReplicasDemandADecisionAfterAnUncheckedReplacement(t *testing.T) {
	t.Parallel()
	f := createAwaitedHostFixture(t, false)
	require.NoError(t, f.access.ReplaceNodes(f.ctx, f.lostIDs, f.network+"4"))
	f.startHost("1")
	f.startHost("2")
	killSuccessors := f.startHost("4")
	const expected = "may have held the only copy of writes after"
	f.waitForReason(expected)
	killSuccessors()
	f.startHost("4")
	require.NoError(t, errors.Join(
		waitForAcceptance(f, "ledger-1", expected), waitForAcceptance(f, "coordinator-1", expected)))
	f.expectRecordedLoss()
}

// waitForAcceptance repeats the command while a replica is starting.
func waitForAcceptance(f *awaitedHostFixture, group, expectedEvidence string) error {
	var decisions []cluster.LossDecision
	clustertest.WaitUntil(f.t, func() (err error) {
		decisions, err = f.access.AcceptLoss(f.ctx, []string{group}, nil)
		return err
	})
	if !strings.Contains(decisions[0].Evidence, expectedEvidence) {
		return fmt.Errorf("%s has evidence=%q, expected %q", group, decisions[0].Evidence, expectedEvidence)
	}
	return nil
}

func TestAcceptanceNeedsTheClustersBackupFile(t *testing.T) {
	t.Parallel()
	started, _ := startDeployment(t, "1 2 3", "", "")
	require.NoError(t, started.CheckBackupFile(t.Context()))
	enableBackup(t, started.Access, objectstore.Location{Address: t.TempDir()})
	require.NoError(t, started.CheckBackupFile(t.Context()))
	// A copy of the operator's directory from before the backup lacks the file.
	require.NoError(t, os.Remove(filepath.Join(started.GetCredentialsDirectory(), config.BackupFileName)))
	requireErrorContaining(t, started.CheckBackupFile(t.Context()), "has a continuous backup")
}
