package core

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const lostPayload = "lost command"

func (g *testGroup) commitPayload(payload string) {
	leader, _ := g.getRoles()
	g.requireNoError(g.submitCommand(leader, []byte(payload), false))
	g.runFor(idleInterval / 2)
}

func (m *testMember) hasLostPayload() bool {
	return slices.ContainsFunc(m.state.requests, func(request appliedRequest) bool { return request.payload == lostPayload })
}

// startDivergedGroup commits two commands at the same term and index. Member 3 has lostPayload and the entries of
// extendLostLog. Members 1 and 2 have the other command and the entries of extendOtherLog. Every member reports a loss.
func startDivergedGroup(t *testing.T, extendLostLog, extendOtherLog func(*testGroup)) *testGroup {
	g, holderDisk := startGroupWithLostDisk(t, extendLostLog, extendOtherLog)
	g.members[2].disk = holderDisk
	g.restartAfterLostCommit(1, 2, 3)
	return g
}

func keepLog(*testGroup) {}

func startNextTerm(g *testGroup) { g.rebootOnDisks(g.listDisks()) }

// startThreeTerms keeps a log the latest in Raft's order, even if the other history has an election.
func startThreeTerms(g *testGroup) {
	for range 3 {
		startNextTerm(g)
	}
}

func appendUncommittedEntry(g *testGroup) {
	g.observe = func(message Message) bool { return message.Raft.GetType() != raftpb.MsgAppResp }
	g.runFor(idleInterval)
	g.observe = func(Message) bool { return true }
}

// expectRefusalUntilDiscard requires a refusal, discards the history of members 1 and 2, and accepts the loss.
func (g *testGroup) expectRefusalUntilDiscard() {
	g.t.Helper()
	g.expectComparison(ErrDivergedLogs)
	g.members[0].disk, g.members[1].disk, g.transfersSnapshots = vfs.NewMem(), vfs.NewMem(), true
	g.restartAfterLostCommit(1, 2)
	g.expectComparison(nil)
	g.acceptLossOn(g.members...)
	g.expectNoFailure(g.members...)
	if leader, _ := g.getRoles(); leader.getID() != 3 {
		g.t.Fatalf("member %d leads, expected member 3", leader.getID())
	}
	g.expectEqualDigests()
}

func TestDivergenceBeforeTheLastTermIsRefused(t *testing.T) {
	startDivergedGroup(t, startNextTerm, appendUncommittedEntry).expectRefusalUntilDiscard()
	startDivergedGroup(t, appendUncommittedEntry, startNextTerm).expectRefusalUntilDiscard()
}

func TestDivergenceInCompactedEntriesIsRefused(t *testing.T) {
	// The compaction index is the last index of members 1 and 2 plus extraEntryCount.
	for extraEntryCount := range 2 {
		t.Run(fmt.Sprint(extraEntryCount), func(t *testing.T) {
			g := startDivergedGroup(t, func(g *testGroup) {
				g.runFor(time.Second)
				g.requireNoError(g.members[2].applier.BeginSnapshot()())
			}, keepLog)
			// A restart recovers the compacted entries of the only segment, so the compaction follows it.
			g.requireNoError(g.members[2].store.Log.Compact(g.members[0].core.last.index + uint64(extraEntryCount)))
			g.expectRefusalUntilDiscard()
		})
	}
}

// startGroupWithLaterTerm gives member 3 the most complete log, in a later term, and no voting record. Members 1 and 2
// have extraEntryCount entries of the earlier term at indexes of the later one.
func startGroupWithLaterTerm(t *testing.T, extraEntryCount int) *testGroup {
	g := startDivergedGroup(t, startNextTerm, func(g *testGroup) { g.runFor(time.Duration(extraEntryCount) * idleInterval) })
	g.members[2].record = VotingRecord{}
	g.restartAfterLostCommit(3)
	return g
}

func TestMostCompleteLogSurvivesTheDigestsOfAnotherHistory(t *testing.T) {
	// With 5 more entries, both histories have a checkpoint after their divergence.
	g := startGroupWithLaterTerm(t, 5)
	g.expectOnlyMismatches()
	// No member reports a loss while it waits for its witnesses.
	g.config.HasWitnesses = true
	g.rebootOnDisks(g.listDisks())
	g.expectOnlyMismatches()
	g.config.HasWitnesses = false
	g.restartAfterLostCommit(1, 2, 3)
	g.expectRefusalUntilDiscard()
}

// expectOnlyMismatches requires that member 3 runs although its digests differ from a peer's.
func (g *testGroup) expectOnlyMismatches() {
	g.t.Helper()
	if holder := g.members[2]; holder.err != nil || holder.core.digests.mismatchCount == 0 {
		g.t.Fatalf("member 3 has error=%v and mismatch_count=%d, expected only mismatches", holder.err, holder.core.digests.mismatchCount)
	}
}

func appendCheckpointAndThreeTerms(g *testGroup) {
	// The digests cover the number of commands, but not their payloads.
	g.commitCommand()
	g.runFor(checkpointInterval * idleInterval)
	startThreeTerms(g)
}

func TestDigestsOfServingPeersQuarantineNoMemberThatReportsALoss(t *testing.T) {
	const checkpointDuration = checkpointInterval * idleInterval
	g, holderDisk := startGroupWithLostDisk(t, appendCheckpointAndThreeTerms, keepLog)
	holder := g.startMember(3, holderDisk)
	g.runFor(3 * checkpointDuration)
	g.expectDataLoss(latestLogEvidence, holder)
	g.expectNoFailure(g.members[:2]...)
	g.expectOnlyMismatches()
}

func TestCommitThatALaterTermReplacesQuarantinesItsHolders(t *testing.T) {
	g := startGroupWithLaterTerm(t, 2)
	g.acceptLossOn(g.members...)
	for _, m := range g.members[:2] {
		if !errors.Is(m.err, storage.ErrCorrupt) || !m.core.IsFenced() {
			t.Errorf("member %d has error=%v and fenced=%t, expected ErrCorrupt and true", m.getID(), m.err, m.core.IsFenced())
		}
	}
}

// checkLongestLogIsElected returns holderDisk to a group whose logs are prefixes of its log, and accepts the loss.
func (g *testGroup) checkLongestLogIsElected(holderIndex int, holderDisk vfs.FS) error {
	g.members[holderIndex].disk, g.allowsFailures = holderDisk, true
	g.restartAfterLostCommit(1, 2, 3)
	g.expectComparison(nil)
	g.acceptLossOn(g.members...)
	if leader, _ := g.getRoles(); !leader.hasLostPayload() {
		return fmt.Errorf("member %d leads without the commit of member %d, which has error=%q",
			leader.getID(), holderIndex+1, fmt.Sprint(g.members[holderIndex].err))
	}
	g.expectNoFailure(g.members...)
	return nil
}

// rebootWithoutElection lets the members complete their surveys, but append nothing.
func (g *testGroup) rebootWithoutElection(disks []vfs.FS) {
	g.observe = func(message Message) bool { return message.Raft == nil }
	g.rebootOnDisks(disks)
	g.observe = func(Message) bool { return true }
}

func TestLongestLogIsElectedAfterAnAcceptance(t *testing.T) {
	for name, rollBack := range map[string]func(g *testGroup, disks []vfs.FS, holderIndex int){
		"records from before the rollback": func(g *testGroup, disks []vfs.FS, _ int) {
			for index, m := range g.members {
				m.disk = disks[index]
			}
		},
		"loss in the first survey": func(g *testGroup, disks []vfs.FS, _ int) {
			g.config.Committed = CommitBound{TimeMS: g.getAppliedCommit().TimeMs}
			g.rebootOnDisks(disks)
		},
		"complete survey and rebooted holder": func(g *testGroup, disks []vfs.FS, holderIndex int) {
			g.rebootWithoutElection(disks)
			g.members[holderIndex].record = VotingRecord{}
		},
	} {
		for holderIndex := range 3 {
			t.Run(fmt.Sprint(name, "/", holderIndex), func(t *testing.T) {
				g := startRecordingGroup(t)
				disks := g.copyDisks()
				g.commitPayload(lostPayload)
				holderDisk := g.copyDisk(g.members[holderIndex])
				rollBack(g, disks, holderIndex)
				g.requireNoError(g.checkLongestLogIsElected(holderIndex, holderDisk))
			})
		}
	}
}

func TestLongestLogIsElectedDespiteRecordsOfItsPrefix(t *testing.T) {
	var err error
	// The result depends on which member campaigns first.
	for holderIndex := range 3 {
		g := startRecordingGroup(t)
		disks := g.copyDisks()
		g.commitPayload(lostPayload)
		holderDisk := g.copyDisk(g.members[holderIndex])
		g.rebootWithoutElection(disks)
		err = errors.Join(err, g.checkLongestLogIsElected(holderIndex, holderDisk))
	}
	if err != nil {
		t.Error(err)
	}
}

// The evidence is a saved commit, which no log reaches, and not LostCommitBound.
func TestDigestsQuarantineNoMemberBeforeTheOperatorsSelection(t *testing.T) {
	g := startGroupWithLaterTerm(t, 5)
	g.config.SavedCommit = &pb.SavedCommit{Term: 1000}
	g.rebootOnDisks(g.listDisks())
	g.expectOnlyMismatches()
	g.expectRefusalUntilDiscard()
}

// The returned disk has the witnessed commit, so the group continues without an acceptance.
func TestDiskThatEndsALossReportIsElectedDespiteRecordsOfItsPrefix(t *testing.T) {
	for holderIndex := range 3 {
		g := startRecordingGroup(t)
		disks := g.copyDisks()
		g.commitPayload(lostPayload)
		saved, holderDisk := g.getAppliedCommit(), g.copyDisk(g.members[holderIndex])
		saved.TimeMs = g.members[holderIndex].core.getLoggedTimeMS()
		g.rebootWithoutElection(disks)
		g.config.SavedCommit = saved
		g.restartMembers(1, 2, 3)
		g.runFor(time.Second)
		g.expectDataLoss("no log reaches", g.members...)
		g.startMember(uint64(holderIndex+1), holderDisk)
		g.runFor(2 * time.Second)
		g.expectServing(2, g.members...)
	}
}
