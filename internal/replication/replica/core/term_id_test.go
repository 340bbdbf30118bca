package core

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

const otherHistoryEvidence = "has committed another history"

// extendLogAndSlowClocks makes the lost log longer and later than the one after the rollback.
func extendLogAndSlowClocks(g *testGroup) {
	g.runFor(4 * time.Second)
	g.wallErrors = [3]time.Duration{slowClockError, slowClockError, slowClockError}
}

func TestReturnedDiskWithALaterTimeDoesNotReplaceTheServedHistory(t *testing.T) {
	for _, restartsServingMember := range []bool{false, true} {
		g, holderDisk := startGroupWithLostDiskAtVersion(t, machine.VersionTermIDs, extendLogAndSlowClocks, keepLog)
		if restartsServingMember {
			g.rebootMembers(1)
		}
		g.requireNoError(g.returnDiskAndWipePeer(holderDisk))
		g.expectDataLoss(otherHistoryEvidence, g.members[2])
		g.expectComparison(ErrDivergedLogs)

		g.startMember(3, vfs.NewMem())
		g.runFor(time.Second)
		g.expectComparison(nil)
		g.acceptLossOn(g.members[1:]...)
		if restartsServingMember {
			g.members[0].core.AcceptDataLoss(g.getInstant())
			g.runFor(2 * time.Second)
		}
		g.expectServing(2, g.members...)
		if g.members[2].hasLostPayload() {
			t.Error("member 3 has lostPayload, expected the served history")
		}
	}
}

func TestFencedMembersWithTwoHistoriesWaitForTheOperator(t *testing.T) {
	for _, extendLostLog := range []func(*testGroup){keepLog, extendLogAndSlowClocks} {
		for _, discardedIDs := range [][]uint64{{3}, {1, 2}} {
			g, holderDisk := startGroupWithLostDiskAtVersion(t, machine.VersionTermIDs, extendLostLog, appendIdleEntries)
			g.members[2].disk = holderDisk
			g.rebootOnDisks(g.listDisks())
			g.expectDataLoss(otherHistoryEvidence, g.members...)
			g.expectComparison(ErrDivergedLogs)
			for _, id := range discardedIDs {
				g.startMember(id, vfs.NewMem())
			}
			if g.runFor(2 * time.Second); g.members[0].core.IsFenced() {
				g.acceptLossOn(g.members...)
			}
			g.expectServing(2, g.members...)
			for _, m := range g.members {
				if keepsHolder := len(discardedIDs) == 2; m.hasLostPayload() != keepsHolder {
					t.Errorf("member %d: hasLostPayload = %t, expected %t", m.getID(), !keepsHolder, keepsHolder)
				}
			}
		}
	}
}

// returnDiskAfterCompaction compacts the logs of members 1 and 2 through the last index of holderDisk plus extraEntryCount.
func (g *testGroup) returnDiskAfterCompaction(holderDisk vfs.FS, extraEntryCount uint64) (holder *testMember) {
	holder, g.transfersSnapshots = g.startMember(3, holderDisk), true
	for _, m := range g.members[:2] {
		g.requireNoError(m.applier.BeginSnapshot()())
		g.requireNoError(m.store.Log.Compact(holder.core.last.index + extraEntryCount))
	}
	return holder
}

func TestDiskThatReturnsAfterACompactionIsQuarantined(t *testing.T) {
	for extraEntryCount := range uint64(2) {
		g, holderDisk := startGroupWithLostDiskAtVersion(t, machine.VersionTermIDs, keepLog, appendIdleEntries)
		holder := g.returnDiskAfterCompaction(holderDisk, extraEntryCount)
		g.expectHolderQuarantine()
		if holder.store.GetSnapshotMetadata() != nil {
			t.Errorf("extra_entry_count=%d: a snapshot has replaced the disk's commits", extraEntryCount)
		}
	}
}

func TestGroupWithAReturnedDiskCommitsAfterOneRestart(t *testing.T) {
	for _, restartDelay := range []time.Duration{0, time.Second} {
		g, holderDisk := startGroupWithLostDiskAtVersion(t, machine.VersionTermIDs, func(g *testGroup) {
			// Members 1 and 2 reach this term when they elect a successor to member 3.
			startNextTerm(g)
			g.runFor(20 * time.Second)
		}, keepLog)
		g.crashMember(g.members[2])
		g.runFor(2 * time.Second)
		holder := g.startMember(3, holderDisk)
		g.runFor(restartDelay)
		g.restartMembers(1)
		if g.runFor(time.Second); !errors.Is(holder.err, storage.ErrCorrupt) {
			t.Fatalf("restart_delay=%s: member 3 has error=%v, expected ErrCorrupt", restartDelay, holder.err)
		}
		// A quarantined member starts again with an empty directory.
		g.startMember(3, vfs.NewMem())
		g.requireNoError(g.checkCommit(g.members[:2]...))
	}
}

// Members 2 and 3 keep their voting records, which would stand in for the answer of member 1.
func TestReturnedDiskWithALaterTimeAwaitsASilentMember(t *testing.T) {
	g, holderDisk := startGroupWithLostDiskAtVersion(t, machine.VersionTermIDs, extendLogAndSlowClocks, keepLog)
	g.crashMember(g.members[0])
	g.startMember(2, vfs.NewMem())
	for range 2 {
		holder := g.startMember(3, holderDisk)
		g.runFor(3 * time.Second)
		g.expectAwaited(holder, 1)
	}
	g.restartMembers(1)
	g.runFor(2 * time.Second)
	g.expectDataLoss(otherHistoryEvidence, g.members[0], g.members[2])
}

func TestDiskFromBeforeAnAcceptanceStopsNoStartOfItsGroup(t *testing.T) {
	g := startDivergedGroup(t, keepLog, appendIdleEntries)
	holderDisk := g.copyDisk(g.members[2])
	g.members[2].disk = vfs.NewMem()
	g.restartAfterLostCommit(3)
	g.acceptLossOn(g.members...)
	g.rebootOnDisks([]vfs.FS{g.members[0].disk, g.members[1].disk, holderDisk})
	g.expectHolderQuarantine()
}

// buildWitnessReport returns the report of a witness that has just had a reply.
func (g *testGroup) buildWitnessReport() *pb.WitnessReport {
	leader, _ := g.getRoles()
	start := getLastTermStart(leader.core.applied.TermStarts)
	saved := g.getAppliedCommit()
	return &pb.WitnessReport{SavedCommit: saved, Terms: []*pb.WitnessedTerm{{Term: start.Term, TermId: start.ID, LastTimeMs: saved.TimeMs}}}
}

func (g *testGroup) deliverLateReport(m *testMember, report *pb.WitnessReport) (isStopped bool) {
	g.allowsFailures = true
	m.core.ReceiveLateWitnessReport(m.core.GetRestartGap(g.getInstant()), report)
	g.runFor(2 * time.Second)
	return errors.Is(m.err, ErrLostCommit)
}

// passCommitWithSlowClocks reboots with every clock behind a commit, runs past its time, and returns its report.
func (g *testGroup) passCommitWithSlowClocks(isLost bool) *pb.WitnessReport {
	disks := g.copyDisks()
	g.rebootOnDisks(g.listDisks())
	g.commitCommand()
	report := g.buildWitnessReport()
	if !isLost {
		disks = g.listDisks()
	}
	g.wallErrors = [3]time.Duration{-20 * time.Second, -20 * time.Second, -20 * time.Second}
	g.rebootOnDisks(disks)
	g.runFor(30 * time.Second)
	return report
}

func TestLossIsDetectedAfterASlowClockPassesTheCommit(t *testing.T) {
	for _, isLost := range []bool{true, false} {
		g := startRecordingGroup(t)
		report := g.passCommitWithSlowClocks(isLost)
		if isStopped := g.deliverLateReport(g.members[0], report); isStopped != isLost {
			t.Fatalf("is_lost=%t: is_stopped=%t after report %v", isLost, isStopped, report)
		}

		g.restartAfterLostCommit(1, 2, 3)
		g.acceptLossOn(g.members...)
		g.rebootOnDisks(g.listDisks())
		if g.deliverLateReport(g.members[0], report) {
			t.Errorf("report %v has stopped the group after an acceptance", report)
		}
	}
}

// The witness has not restarted, and so reports no SavedCommit. The disks have the first entry of the commit's term.
func TestLostEndOfATermIsDetectedWithSlowClocks(t *testing.T) {
	for _, isLost := range []bool{true, false} {
		g := startRecordingGroup(t)
		disks := g.copyDisks()
		g.runFor(idleInterval)
		g.commitCommand()
		report := &pb.WitnessReport{Terms: g.buildWitnessReport().Terms}
		if !isLost {
			disks = g.listDisks()
		}
		g.wallErrors = [3]time.Duration{slowClockError, slowClockError, slowClockError}
		g.rebootOnDisks(disks)
		if isStopped := g.deliverLateReport(g.members[0], report); isStopped != isLost {
			t.Errorf("is_lost=%t: is_stopped=%t after report %v", isLost, isStopped, report)
		}
	}
}

// rebootWithWitnessReport gives report to each member during its survey.
func (g *testGroup) rebootWithWitnessReport(disks []vfs.FS, report *pb.WitnessReport) {
	g.config.HasWitnesses, g.allowsFailures = true, true
	g.rebootOnDisks(disks)
	g.config.HasWitnesses = false
	for _, m := range g.members {
		now := g.getInstant()
		now.Wall += g.wallErrors[m.getID()-1]
		m.core.ReceiveWitnessReport(now, report)
	}
	g.runFor(2 * time.Second)
}

func TestTermsOfAWitnessInTheSurveyAreCompared(t *testing.T) {
	g := startRecordingGroup(t)
	earlierDisks := g.copyDisks()
	startThreeTerms(g)
	returnedDisks := g.copyDisks()
	g.rebootOnDisks(earlierDisks)
	g.commitCommand()
	report := g.buildWitnessReport()
	g.rebootWithWitnessReport(g.listDisks(), report)
	g.expectNoFailure(g.members...)

	g.rebootWithWitnessReport(returnedDisks, report)
	for _, m := range g.members {
		if !m.core.IsFenced() && !errors.Is(m.err, ErrLostCommit) {
			t.Fatalf("member %d is unfenced with error=%v, expected ErrLostCommit", m.getID(), m.err)
		}
	}
	if err := errors.Join(g.members[0].err, g.members[1].err, g.members[2].err); !errors.Is(err, ErrLostCommit) {
		t.Fatalf("the members have error=%v, expected ErrLostCommit", err)
	}

	g.restartAfterLostCommit(1, 2, 3)
	g.acceptLossOn(g.members...)
	g.rebootWithWitnessReport(g.listDisks(), report)
	g.expectNoFailure(g.members...)
}

func TestLateWitnessShowsALostCommitByItsIndexAlone(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		g := startRecordingGroup(t)
		startThreeTerms(g)
		leader, _ := g.getRoles()
		starts := leader.core.applied.TermStarts
		first, next := starts[0], starts[1]
		// The empty entry of the next term follows the last one of the first.
		witnessed := &pb.WitnessedTerm{Term: first.Term, TermId: first.ID, LastTimeMs: next.PreviousTimeMS, LastIndex: next.Index - 2}
		if isLost {
			witnessed.LastIndex++
		}
		if g.deliverLateReport(leader, &pb.WitnessReport{Terms: []*pb.WitnessedTerm{witnessed}}) != isLost {
			t.Errorf("is_lost=%t: the leader has error=%v", isLost, leader.err)
		}
	}
}

func TestWitnessedTermDoesNotStopAFencedMemberWithAReturnedDisk(t *testing.T) {
	g, holderDisk := startGroupWithLostDiskAtVersion(t, machine.VersionTermIDs, keepLog, appendIdleEntries)
	report := g.buildWitnessReport()
	g.rebootWithWitnessReport([]vfs.FS{g.members[0].disk, g.members[1].disk, holderDisk}, report)
	g.expectOperatorSelection(g.members...)
	g.rebootWithWitnessReport([]vfs.FS{g.members[0].disk, g.members[1].disk, vfs.NewMem()}, report)
	g.expectNoFailure(g.members...)
}

func TestWitnessedTermDoesNotStopAFollowerThatHasNotAppliedIt(t *testing.T) {
	g := startRecordingGroup(t)
	_, followers := g.getRoles()
	lagging := followers[0]
	g.observe = func(message Message) bool { return message.Raft == nil || message.To != lagging.getID() }
	g.restartMembers(followers[1].getID())
	g.runFor(2 * time.Second)
	g.deliverLateReport(lagging, g.buildWitnessReport())
	pendingCount := len(lagging.core.witnessedTerms)
	g.observe = func(Message) bool { return true }
	g.runFor(2 * time.Second)
	g.expectNoFailure(g.members...)
	if finalCount := len(lagging.core.witnessedTerms); pendingCount != 1 || finalCount != 0 {
		t.Errorf("pending_count=%d and final_count=%d, expected 1 and 0", pendingCount, finalCount)
	}
}

// The first entry after a snapshot is not the first of its term.
func TestTermIDsAgreeWhileASnapshotIsInstalledAndReplayed(t *testing.T) {
	g := startRecordingGroup(t)
	leader, followers := g.getRoles()
	id := followers[0].getID()
	g.commitWithout(followers[0])
	g.requireNoError(leader.applier.BeginSnapshot()())
	g.requireNoError(leader.store.Log.Compact(leader.core.applied.Index))
	g.transfersSnapshots, followers[0].isApplyStalled = true, true
	for _, expectedID := range []uint64{0, leader.core.findTermID(leader.core.applied.Index)} {
		g.runFor(time.Second)
		follower := g.members[id-1]
		index := follower.store.GetSnapshotMetadata().GetIndex() + 1
		if actualID := follower.core.findTermID(index); actualID != expectedID || index == 1 || index > follower.core.getCommitIndex() {
			t.Fatalf("findTermID(%d) = %d, expected %d at a committed index after a snapshot", index, actualID, expectedID)
		}
		g.startMember(id, follower.disk).isApplyStalled = true
	}
}

// applyTermStarts returns the position after termCount terms of one entry each.
func applyTermStarts(termCount uint64) Position {
	applier := &Applier{}
	for term := uint64(1); term <= termCount; term++ {
		data := encodeEntry(machine.VersionTermIDs, &pb.LogEntry{TimeMs: int64(term), Entropy: fmt.Appendf(nil, "%0*d", entropyBytes, term)})
		applier.recordTermStart(&raftpb.Entry{Term: new(term), Index: new(term), Data: data})
		applier.position.Index, applier.position.TimeMS = term, int64(term)
	}
	return applier.position
}

func TestDiscardedTermStartsProveNothing(t *testing.T) {
	c := &Core{applied: applyTermStarts(maxTermStartCount + 1), fence: fence{isLifted: true}, witnessedTerms: map[uint64]CommitBound{1: {Term: 1}}}
	c.compareWitnessedTerms()
	if c.err != nil || c.findTermID(1) != 0 || c.findTermID(2) == 0 {
		t.Errorf("error=%v and term IDs %d and %d, expected nil and an ID only at index=2", c.err, c.findTermID(1), c.findTermID(2))
	}
	if gap := c.listAppliedTermGaps()[0]; gap.StartTerm != 2 {
		t.Errorf("first gap = %v, expected start_term=2", gap)
	}
}

// See journal/bugs/replication/returned-disk-after-compaction.md.
func TestKnownIssueRollbackIsDetectedWithoutTermIDs(t *testing.T) {
	for extraEntryCount, expected := range []string{"serve different histories", "a snapshot has replaced"} {
		t.Run(fmt.Sprint("compaction/", extraEntryCount), func(t *testing.T) {
			g, holderDisk := startGroupWithLostDisk(t, keepLog, appendIdleEntries)
			holder := g.returnDiskAfterCompaction(holderDisk, uint64(extraEntryCount))
			err := g.checkHistoriesAreNotJoined()
			if holder.store.GetSnapshotMetadata() != nil {
				err = errors.New("a snapshot has replaced the disk's commits")
			}
			knownissue.ExpectFailure(t, expected, err)
		})
	}
	t.Run("later time", func(t *testing.T) {
		g, holderDisk := startGroupWithLostDisk(t, extendLogAndSlowClocks, keepLog)
		knownissue.ExpectFailure(t, "member 3 has another entry", g.returnDiskAndWipePeer(holderDisk))
	})
	t.Run("late witness", func(t *testing.T) {
		g := startRecordingGroupAtVersion(t, machine.VersionVotingRecords)
		var err error
		if report := g.passCommitWithSlowClocks(true); !g.deliverLateReport(g.members[0], &pb.WitnessReport{SavedCommit: report.SavedCommit}) {
			err = errors.New("the group serves without the commit")
		}
		knownissue.ExpectFailure(t, "serves without the commit", err)
	})
}

// acceptLossWithSlowClocks returns a report with the time of the lost commit and no term, like another ledger's watermark.
func (g *testGroup) acceptLossWithSlowClocks() *pb.WitnessReport {
	disks := g.copyDisks()
	g.runFor(time.Second)
	watermark := &pb.WitnessReport{CommittedTimeMs: g.getAppliedCommit().TimeMs}
	g.wallErrors = [3]time.Duration{-20 * time.Second, -20 * time.Second, -20 * time.Second}
	g.rebootWithWitnessReport(disks, watermark)
	g.acceptLossOn(g.members...)
	g.config.AcceptedTimeMS = g.members[0].core.GetAcceptedTimeMS()
	return watermark
}

func TestWatermarkShowsALossWithinALossEpoch(t *testing.T) {
	g := startRecordingGroup(t)
	g.acceptLossWithSlowClocks()
	disks := g.copyDisks()
	g.runFor(30 * time.Second)
	g.rebootWithWitnessReport(disks, &pb.WitnessReport{CommittedTimeMs: g.getAppliedCommit().TimeMs})
	g.expectDataLoss("no log reaches", g.members...)
}

// See journal/bugs/replication/watermark-outlasts-acceptance.md.
func TestAcceptanceSupersedesAWatermarkWithSlowClocks(t *testing.T) {
	g := startRecordingGroup(t)
	watermark := g.acceptLossWithSlowClocks()
	g.rebootWithWitnessReport(g.listDisks(), watermark)
	if first := g.members[0].core; first.IsFenced() {
		t.Errorf("member 1 is fenced with data_loss=%q", first.getDataLoss())
	}
}

func TestIndexShowsALossBehindAnAcceptedTime(t *testing.T) {
	g := startRecordingGroup(t)
	watermark := g.acceptLossWithSlowClocks()
	disks := g.copyDisks()
	g.commitCommand()
	g.rebootWithWitnessReport(disks, g.members[0].core.getCommitBound().Merge(GetCommitBound(watermark)).BuildReport())
	g.expectDataLoss("no log reaches", g.members...)
}

func TestTermStartOutlastsThousandsOfElections(t *testing.T) {
	c := &Core{applied: applyTermStarts(5000)}
	var snapshot bytes.Buffer
	writeErr := writeTermStarts(&snapshot, c.applied.TermStarts)
	starts, err := readTermStarts(&snapshot)
	if err = errors.Join(writeErr, err); err != nil || c.findTermID(1) == 0 || !slices.Equal(starts, c.applied.TermStarts) {
		t.Errorf("error=%v, first term_id=%d and %d restored starts, expected nil, an ID and 5000", err, c.findTermID(1), len(starts))
	}
}
