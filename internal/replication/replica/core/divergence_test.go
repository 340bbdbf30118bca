package core

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func (g *testGroup) fetchLogReports(ends []LogEnd) (reports []LogReport, err error) {
	for _, m := range g.members {
		reports = append(reports, m.core.BuildLogReport(g.getInstant(), ends))
	}
	return reports, nil
}

func (g *testGroup) compareLogs() (incarnations []uint64, err error) {
	return CompareLogs(g.fetchLogReports)
}

func (g *testGroup) expectComparison(expected error) {
	g.t.Helper()
	if _, err := g.compareLogs(); !errors.Is(err, expected) {
		g.t.Fatalf("CompareLogs = %v, expected %v", err, expected)
	}
}

// The log of member 3 is shorter than the others, as long, or longer. Either history can then be discarded.
func TestDivergedLogsWithEqualTermsAreDetected(t *testing.T) {
	for _, lostDuration := range []time.Duration{0, time.Second, checkpointInterval * idleInterval} {
		for _, discardedIDs := range [][]uint64{{3}, {1, 2}} {
			t.Run(fmt.Sprint(lostDuration, discardedIDs), func(t *testing.T) {
				g := startRecordingGroup(t)
				disks := g.copyDisks()
				g.rebootOnDisks(g.listDisks())
				g.runFor(lostDuration)
				holderDisk := g.copyDisk(g.members[2])
				g.rebootOnDisks(disks)
				g.runFor(time.Second)
				g.members[2].disk = holderDisk
				g.restartAfterLostCommit(1, 2, 3)
				g.expectComparison(ErrDivergedLogs)
				for _, id := range discardedIDs {
					g.members[id-1].disk = vfs.NewMem()
				}
				g.restartAfterLostCommit(discardedIDs...)
				g.expectComparison(nil)
				g.acceptLossOn(g.members...)
				g.runFor(2 * checkpointInterval * idleInterval)
				g.expectNoFailure(g.members...)
			})
		}
	}
}

func TestPrefixOfALogHasNotDiverged(t *testing.T) {
	g := startRecordingGroup(t)
	prefixDisk := g.copyDisk(g.members[2])
	g.commitCommand()
	g.members[2].disk = prefixDisk
	g.restartAfterLostCommit(1, 2, 3)
	g.expectDataLoss(ErrLostCommit.Error(), g.members...)
	g.expectComparison(nil)
}

// One member has only a snapshot. Another has the same snapshot, and only the entries after it.
func TestSnapshotProvesAPrefixWithoutEntries(t *testing.T) {
	g := startRecordingGroup(t)
	leader, followers := g.getRoles()
	g.requireNoError(leader.applier.BeginSnapshot()())
	snapshotIndex := leader.core.applied.Index
	g.requireNoError(leader.store.Log.Compact(snapshotIndex))
	g.transfersSnapshots = true
	wiped := g.startMember(followers[0].getID(), vfs.NewMem())
	g.observe = func(message Message) bool { return message.To != wiped.getID() || !wiped.core.HasLog() }
	g.runFor(2 * time.Second)
	g.observe = func(Message) bool { return true }
	if wiped.core.last.index != snapshotIndex {
		t.Fatalf("last_index=%d, expected snapshot_index=%d", wiped.core.last.index, snapshotIndex)
	}
	followers[1].disk = vfs.NewMem()
	g.restartAfterLostCommit(1, 2, 3)
	g.requireNoError(g.members[leader.getID()-1].store.Log.Compact(snapshotIndex))
	g.expectComparison(nil)
}

func TestAcceptanceNeedsAComparisonOfTheRunningProcesses(t *testing.T) {
	g := startRecordingGroup(t)
	g.restartAfterLostCommit(1, 2, 3)
	expectCheck := func(incarnations []uint64, expected error) {
		t.Helper()
		for _, m := range g.members {
			if _, err := m.core.AcceptComparedLoss(g.getInstant(), incarnations); !errors.Is(err, expected) {
				t.Fatalf("AcceptComparedLoss(%v) on member %d = %v, expected %v", incarnations, m.getID(), err, expected)
			}
		}
	}
	incarnations, err := g.compareLogs()
	g.requireNoError(err)
	expectCheck(nil, ErrStaleComparison)
	g.members[1].disk, g.members[2].disk = vfs.NewMem(), vfs.NewMem()
	g.restartAfterLostCommit(2, 3)
	expectCheck(incarnations, ErrStaleComparison)
	incarnations, err = g.compareLogs()
	g.requireNoError(err)
	expectCheck(incarnations, nil)
}

func TestFenceLiftsAfterAnAcceptanceOnlyWithATimedEntry(t *testing.T) {
	g := startRecordingGroup(t)
	disks := g.copyDisks()
	g.commitCommand()
	// A witness reports this time at every start.
	g.config.Committed = CommitBound{TimeMS: g.getAppliedCommit().TimeMs}
	g.rebootOnDisks(disks)
	for _, m := range g.members {
		m.core.AcceptDataLoss(g.getInstant())
	}
	for deadline := g.now + 2*time.Second; g.members[0].core.IsFenced() && g.now < deadline; {
		g.runFor(testStep)
	}
	if timeMS := g.members[0].core.applied.TimeMS; timeMS < g.config.Committed.TimeMS {
		t.Fatalf("member 1 has time_ms=%d, expected at least the witnessed time_ms=%d", timeMS, g.config.Committed.TimeMS)
	}
	g.restartMembers(1, 2, 3)
	g.runFor(2 * time.Second)
	g.expectNoFailure(g.members...)
}

func TestEntriesOfADeposedLeaderAreRefusedOnlyWithARequest(t *testing.T) {
	for hasRequest, expected := range map[bool]error{false: nil, true: ErrDivergedLogs} {
		g := startRecordingGroup(t)
		leader, _ := g.getRoles()
		g.observe = func(message Message) bool { return message.From != leader.getID() && message.To != leader.getID() }
		if hasRequest {
			g.requireNoError(leader.core.Submit(g.getInstant(), Command{Done: func([]byte, error) {}}))
		}
		g.runFor(2 * time.Second)
		g.observe = func(Message) bool { return true }
		g.restartAfterLostCommit(1, 2, 3)
		g.expectComparison(expected)
	}
}
