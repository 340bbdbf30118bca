package cluster_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
)

func TestRollbackIsNoticedByAWitnessThatReturnsLater(t *testing.T) {
	t.Parallel()
	t.Run("in the same run", func(t *testing.T) { rollBackWithoutWitnesses(t, false) })
	t.Run("after another restart", func(t *testing.T) { rollBackWithoutWitnesses(t, true) })
}

func rollBackWithoutWitnesses(t *testing.T, restartsAgain bool) {
	started := clustertest.Start(t, "ledger_count=2", "finder_count=0", "archive_count=0")
	api, copies := started.NewOperatorClient(), t.TempDir()
	// The disk includes the marker, in which a slow query of the witnesses can store a later commit.
	getDisk := func(id config.NodeID) string { return filepath.Dir(started.GetDataDirectory(id)) }
	ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.WaitTimeout)
	defer cancel()
	release := killNodes(started, firstLedgerIDs)
	for _, id := range firstLedgerIDs {
		require.NoError(t, os.CopyFS(filepath.Join(copies, id.String()), os.DirFS(getDisk(id))))
	}
	release()
	waitForWatermark(t, started, api, depositOnFirstLedger(t, api, "first").GetTimeMs())

	releaseWitnesses := killNodes(started, slices.DeleteFunc(started.Config.Settings.ListNodeIDs(),
		func(id config.NodeID) bool { return slices.Contains(firstLedgerIDs, id) }))
	release = killNodes(started, firstLedgerIDs)
	removeVotingRecords(t, started, firstLedgerIDs)
	for _, id := range firstLedgerIDs {
		require.NoError(t, os.RemoveAll(getDisk(id)))
		require.NoError(t, os.Rename(filepath.Join(copies, id.String()), getDisk(id)))
	}
	release()
	require.NoError(t, started.WaitUntilReady(ctx, firstLedgerIDs...))
	if restartsAgain {
		killNodes(started, firstLedgerIDs)()
		require.NoError(t, started.WaitUntilReady(ctx, firstLedgerIDs...))
	}

	releaseWitnesses()
	clustertest.WaitUntil(t, func() error {
		const expected = "has gone on without a commit"
		statuses := started.GetNodeStatuses(t.Context(), firstLedgerIDs)
		for _, id := range firstLedgerIDs {
			if reason := statuses[id].GetNotReadyReason(); !strings.Contains(reason, expected) {
				return fmt.Errorf("%s has not_ready_reason=%q, expected %q", id, reason, expected)
			}
		}
		return nil
	})

	group := started.NewGroupClient(config.RoleLedger, 1)
	defer group.Close()
	clustertest.WaitUntil(t, func() error {
		_, err := group.AcceptDataLoss(t.Context())
		return err
	})
	started.RequireReady()
	killNodes(started, firstLedgerIDs)()
	started.RequireReady()
}

// With one ledger, no watermark covers the deposit.
func TestRollbackIsNoticedAfterARestartOfEveryWitness(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0", "archive_count=0")
	api, copies, nodeIDs := started.NewOperatorClient(), t.TempDir(), started.Config.Settings.ListNodeIDs()
	depositOnFirstLedger(t, api, "first")
	release := killNodes(started, firstLedgerIDs)
	for _, id := range firstLedgerIDs {
		require.NoError(t, os.CopyFS(filepath.Join(copies, id.String()), os.DirFS(started.GetDataDirectory(id))))
	}
	release()
	depositOnFirstLedger(t, api, "second")

	releaseGateway := started.StopProcess(config.NodeID{Role: config.RoleGateway, Member: 1}, true)
	release = killNodes(started, nodeIDs)
	removeVotingRecords(t, started, firstLedgerIDs)
	for _, id := range firstLedgerIDs {
		require.NoError(t, os.RemoveAll(started.GetDataDirectory(id)))
		require.NoError(t, os.Rename(filepath.Join(copies, id.String()), started.GetDataDirectory(id)))
	}
	releaseGateway()
	release()
	clustertest.WaitUntil(t, func() error {
		statuses := started.GetNodeStatuses(t.Context(), firstLedgerIDs)
		for _, id := range firstLedgerIDs {
			if reason := statuses[id].GetNotReadyReason(); !strings.Contains(reason, "the group has lost data") {
				return fmt.Errorf("%s has not_ready_reason=%q, expected a loss", id, reason)
			}
		}
		return nil
	})

	group := started.NewGroupClient(config.RoleLedger, 1)
	defer group.Close()
	_, err := group.AcceptDataLoss(t.Context())
	require.NoError(t, err)
	started.RequireReady()
	killNodes(started, nodeIDs)()
	started.RequireReady()
	if balance := depositOnFirstLedger(t, api, "third").GetAccount().GetBalance(); balance != 200 {
		t.Errorf("balance = %d, expected 200", balance)
	}
}

func TestRollbackIsNoticedByAWitnessThatStartsSlowly(t *testing.T) {
	t.Parallel()
	const slowDuration = 3 * time.Second
	for name, isLoadSlow := range map[string]bool{"replay": false, "load": true} {
		t.Run(name, func(t *testing.T) {
			overrides := []string{"ledger_count=2", "finder_count=0", "archive_count=0"}
			if !isLoadSlow {
				// A replica replays its log one commit delay after its start.
				overrides = append(overrides, "first_timeout=40s", "reveal_margin=10s", "ledger.2.commit_delay=3s")
			}
			started := clustertest.Start(t, overrides...)
			api, copies := started.NewOperatorClient(), t.TempDir()
			copyFirstLedgerData(t, started, copies)
			waitForWatermark(t, started, api, depositOnFirstLedger(t, api, "first").GetTimeMs())

			release := killNodes(started, started.Config.Settings.ListNodeIDs())
			for _, id := range firstLedgerIDs {
				require.NoError(t, os.RemoveAll(started.GetDataDirectory(id)))
				require.NoError(t, os.Rename(filepath.Join(copies, id.String()), started.GetDataDirectory(id)))
			}
			removeVotingRecords(t, started, firstLedgerIDs)
			for _, node := range started.Config.ListNodes(config.RoleLedger, 2) {
				if isLoadSlow {
					delayRead(t, filepath.Join(filepath.Dir(started.GetDataDirectory(node.ID)), "owner"), slowDuration)
				}
			}
			release()
			waitForDataLoss(t, started.Access, "but the group has committed")
		})
	}
}

// delayRead replaces the file at path with a pipe, which gives the content to its first reader after delay.
func delayRead(t *testing.T, path string, delay time.Duration) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	go func() {
		// A failure keeps the reader from starting, which the test reports.
		if pipe, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
			time.Sleep(delay)
			_, _ = pipe.Write(content)
			_ = pipe.Close()
		}
	}()
}

func TestRestartedLedgerTakesTheTimeOfTheRunningGroups(t *testing.T) {
	t.Parallel()
	const step = 24 * time.Hour
	started := clustertest.Start(t, "ledger_count=2", "finder_count=0")
	started.InjectFault(fault.Fault{Action: fault.ActionClockSkew, Target: "all", ValueMS: step.Milliseconds()})
	// Every other process starts after the step, while its group keeps its time.
	for _, id := range started.Config.Settings.ListNodeIDs() {
		if !slices.Contains(firstLedgerIDs, id) {
			killNodes(started, []config.NodeID{id})()
			started.RequireReady()
		}
	}
	release := killNodes(started, firstLedgerIDs)
	removeVotingRecords(t, started, firstLedgerIDs)
	release()
	started.RequireReady()
	timeMS := depositOnFirstLedger(t, started.NewOperatorClient(), "first").GetTimeMs()
	if lead := time.Until(time.UnixMilli(timeMS)); lead > time.Hour {
		t.Errorf("ledger 1 is %s ahead, expected it to have the other groups' time", lead)
	}
}

func TestAcceptancesSupersedeTheEvidenceOfClocksThatWereAhead(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0", "archive_count=0")
	ids := started.Config.Settings.ListNodeIDs()
	otherIDs := slices.DeleteFunc(slices.Clone(ids), func(id config.NodeID) bool { return slices.Contains(firstLedgerIDs, id) })
	group := started.NewGroupClient(config.RoleLedger, 1)
	defer group.Close()
	acceptLoss := func() (term uint64) {
		waitForDataLoss(t, started.Access, "cluster accept-loss ledger-1")
		decisions, _ := started.AcceptLoss(t.Context(), []string{"ledger-1"}, nil)
		if len(decisions) != 1 {
			t.Fatalf("decisions=%v, expected one", decisions)
		}
		return group.GetStatus(t.Context())[0].Term
	}
	_, repairClocks := started.InjectFault(fault.Fault{Action: fault.ActionClockSkew, Target: "ledger/1", ValueMS: time.Hour.Milliseconds()})
	startOthers := killNodes(started, otherIDs)
	destroyNodes(t, started, firstLedgerIDs)()
	firstTerm := acceptLoss()
	repairClocks()
	destroyNodes(t, started, firstLedgerIDs)()
	if secondTerm := acceptLoss(); secondTerm <= firstTerm {
		t.Errorf("the second acceptance has term=%d, expected more than the first's term=%d", secondTerm, firstTerm)
	}

	// The gateway then keeps a time that is an hour ahead of the group's.
	startOthers()
	started.RequireReady()
	started.ShiftLedgerTime(1, time.Hour)
	depositOnFirstLedger(t, started.NewOperatorClient(), "lost")
	started.ShiftLedgerTime(1, 0)
	destroyNodes(t, started, firstLedgerIDs)()
	acceptLoss()
	killNodes(started, firstLedgerIDs)()
	started.RequireReady()
}
