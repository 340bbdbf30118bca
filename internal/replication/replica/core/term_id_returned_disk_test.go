package core

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/machine"
)

// These tests repeat, at machine.VersionTermIDs, the scenarios of startGroupWithLostDisk whose result the term IDs change.

// expectOperatorSelection requires that every member keeps its log and stays fenced, and that reporters name the conflict.
func (g *testGroup) expectOperatorSelection(reporters ...*testMember) {
	g.t.Helper()
	g.requireNoError(g.checkHistoriesAreNotJoined())
	for _, m := range g.members {
		if m.err != nil || !m.core.IsFenced() {
			g.t.Fatalf("member %d has error=%v and fenced=%t, expected nil and true", m.getID(), m.err, m.core.IsFenced())
		}
	}
	g.expectDataLoss(otherHistoryEvidence, reporters...)
	g.expectComparison(ErrDivergedLogs)
}

// expectQuarantineByTermID requires that member 3 stops in its survey, and that the others commit without lostPayload.
func (g *testGroup) expectQuarantineByTermID() {
	g.t.Helper()
	g.expectHolderQuarantine()
	if err := g.members[2].err; !strings.Contains(err.Error(), otherHistoryEvidence) {
		g.t.Fatalf("member 3 has error=%v, expected %q", err, otherHistoryEvidence)
	}
	g.runFor(time.Second)
	g.expectServedHistory(3, g.members[:2]...)
}

func (g *testGroup) expectServedHistory(requestCount int, members ...*testMember) {
	g.t.Helper()
	g.expectServing(requestCount, members...)
	for _, m := range members {
		if m.hasLostPayload() {
			g.t.Errorf("member %d has lostPayload, expected the served history", m.getID())
		}
	}
}

func TestDiskThatReturnsBeforeALossReportJoinsNoOtherHistoryWithTermIDs(t *testing.T) {
	g, holderDisk := startGroupWithLostDiskAtVersion(t, machine.VersionTermIDs, keepLog, appendIdleEntries)
	g.startMember(3, holderDisk)
	g.expectQuarantineByTermID()

	g, holderDisk = startGroupWithLostDiskAtVersion(t, machine.VersionTermIDs, keepLog, appendIdleEntries)
	g.restartMembers(1, 2)
	g.startMember(3, holderDisk)
	g.expectOperatorSelection(g.members...)
	g.startMember(3, vfs.NewMem())
	g.runFor(2 * time.Second)
	g.expectServedHistory(2, g.members...)
}

func TestReturnedDiskWithTheSameLastPositionDoesNotCampaignWithTermIDs(t *testing.T) {
	g, holderDisk := startGroupWithLostDiskAtVersion(t, machine.VersionTermIDs, appendIdleEntries, appendIdleEntries)
	g.returnDiskWithTheSameLastPosition(holderDisk)
	g.expectOperatorSelection(g.members[0], g.members[2])
	if g.members[2].core.fenceAllowsCampaign() {
		t.Error("member 3 may campaign, expected an incomplete survey")
	}
	g.startMember(3, vfs.NewMem())
	g.runFor(2 * time.Second)
	g.expectDataLoss("2 of 3 members have no log", g.members...)
	g.acceptLossOn(g.members...)
	g.expectServedHistory(2, g.members...)
}

func TestRunningMembersElectNoDiskOfAnotherHistoryWithTermIDs(t *testing.T) {
	g, holderDisk := startGroupWithLostDiskAtVersion(t, machine.VersionTermIDs, extendLogAndSlowClocks, keepLog)
	holder := g.startMember(3, holderDisk)
	// Members 1 and 2 exchange no Raft message until member 3 stops.
	g.observe = func(message Message) bool {
		if message.From == 3 && message.Raft != nil {
			t.Errorf("member 3 has sent %s, expected no Raft message", message.Raft.GetType())
		}
		return holder.err != nil || message.Raft == nil || message.From == 3 || message.To == 3
	}
	g.expectQuarantineByTermID()
}

func TestDiskOfAnotherHistoryWaitsForTheOperatorWithTermIDs(t *testing.T) {
	testOperatorSelection(t, machine.VersionTermIDs, slowClockError, otherHistoryEvidence)
	testOperatorSelection(t, machine.VersionTermIDs, 0, latestLogEvidence)
}

// Neither the digests of a majority nor the term ID of one peer quarantine a member that reports a loss.
func TestOnlyTheTermIDsOfAMajorityQuarantineAMemberThatReportsALoss(t *testing.T) {
	g, holderDisk := startGroupWithLostDiskAtVersion(t, machine.VersionTermIDs, appendCheckpointAndThreeTerms, keepLog)
	g.observe = func(message Message) bool {
		if message.From == 2 && message.Report != nil {
			message.Report.ComparedTermId = 0
		}
		return true
	}
	holder := g.startMember(3, holderDisk)
	g.runFor(3 * checkpointInterval * idleInterval)
	g.expectDataLoss(latestLogEvidence, holder)
	g.expectNoFailure(g.members[:2]...)
	g.expectOnlyMismatches()

	g.observe = func(Message) bool { return true }
	g.expectQuarantineByTermID()
}

func TestDigestsThatPrecedeTheSurveyReportASupersededHistory(t *testing.T) {
	g, holderDisk := startGroupWithLostDiskAtVersion(t, machine.VersionTermIDs, appendCheckpointAndThreeTerms, keepLog)
	g.observe = func(message Message) bool { return message.From != 2 || message.To != 3 }
	holder := g.startMember(3, holderDisk)
	if g.runFor(3 * checkpointInterval * idleInterval); !errors.Is(holder.err, ErrSupersededHistory) {
		t.Errorf("member 3 has error=%v, expected ErrSupersededHistory", holder.err)
	}
}
