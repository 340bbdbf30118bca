package core

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// An empty disk stands for a quarantine, which leaves the marker.
func TestMemberWithALostCommitMarkerRejoinsAfterAnAcceptedLoss(t *testing.T) {
	for _, testCase := range []struct{ hasRecord, hasLog bool }{{true, true}, {false, true}, {false, false}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			g, oldDisk, oldMarker := startGroupAfterAcceptedLostCommit(t)
			if g.members[2].disk = oldDisk; !testCase.hasLog {
				g.members[2].disk = vfs.NewMem()
			}
			if !testCase.hasRecord {
				g.members[2].record = VotingRecord{}
			}
			// The second start has the marker and the current log.
			for range 2 {
				g.restartWithMarker(3, oldMarker)
				g.runFor(3 * time.Second)
				g.expectNoFailure(g.members...)
			}
		})
	}
}

func TestLostCommitMarkerAfterAnAcceptedLossStopsThePeersWithoutItsLog(t *testing.T) {
	g, _ := startGroupAfterAcceptedLoss(t)
	g.rebootOnDisks(g.listDisks())
	g.members[2].disk = vfs.NewMem()
	g.restartAfterLostCommit(3)
	for _, m := range g.members[:2] {
		if !errors.Is(m.err, ErrLostCommit) {
			t.Errorf("member %d has error=%v, expected ErrLostCommit", m.getID(), m.err)
		}
	}
}

// The group reboots at each step from the acceptance until it serves. Its only evidence is in the markers.
func TestAcceptanceIsRecordedDespiteARebootAtAnyStep(t *testing.T) {
	g, _ := startRolledBackGroup(t)
	for delay, hasServed := time.Duration(0), false; !hasServed; delay += testStep {
		earlierTerm := g.getAppliedCommit().Term
		g.restartAfterLostCommit(1, 2, 3)
		var markers []CommitBound
		for _, m := range g.members {
			if !m.core.AcceptDataLoss(g.getInstant()) {
				t.Fatalf("delay=%s: member %d reports no loss, expected one", delay, m.getID())
			}
			markers = append(markers, m.core.GetAcceptanceBound())
		}
		g.runFor(delay)
		hasServed = !g.members[0].core.IsFenced()
		for index, m := range g.members {
			m.record = VotingRecord{}
			g.restartWithMarker(m.getID(), markers[index])
		}
		g.runFor(time.Second)
		for _, m := range g.members {
			m.core.AcceptDataLoss(g.getInstant())
		}
		g.runFor(time.Second)
		g.expectNoFailure(g.members...)
		if term := g.getAppliedCommit().Term; !hasLaterLossEpoch(term, earlierTerm) {
			t.Fatalf("delay=%s: term=%d, expected a later loss epoch than that of term=%d", delay, term, earlierTerm)
		}
	}
}

// Member 1 has set its required term before it detects the loss, and is the only one that accepts it.
func TestAcceptanceAfterACompleteSurveyStartsALossEpoch(t *testing.T) {
	g, lost := startRolledBackGroup(t)
	g.observe = func(message Message) bool { return message.Raft == nil }
	g.rebootOnDisks(g.listDisks())
	g.restartWithMarker(2, CommitBound{TimeMS: lost.TimeMs + time.Hour.Milliseconds()})
	g.runFor(time.Second)
	g.acceptLossOn(g.members[0])
	if term := g.members[0].core.hardState.GetTerm(); !hasLaterLossEpoch(term, lost.Term) {
		t.Errorf("term=%d, expected a later loss epoch than that of term=%d", term, lost.Term)
	}
}

// checkSecondLossIsDetected loses a commit just after an accepted loss. A witness reports that commit after
// electionCount restarts of the group.
func checkSecondLossIsDetected(t *testing.T, electionCount uint64) error {
	g, _ := startGroupAfterAcceptedLoss(t)
	disks := g.copyDisks()
	g.commitCommand()
	lost := g.getAppliedCommit()
	g.allowsFailures = true
	g.rebootOnDisks(disks)
	gap := g.members[0].core.GetRestartGap(g.getInstant())
	for range electionCount {
		g.restartMembers(1, 2, 3)
		g.runFor(time.Second)
	}
	g.expectNoFailure(g.members...)
	asker := g.members[0]
	asker.core.ReceiveLateWitnessReport(gap, &pb.WitnessReport{SavedCommit: lost, EarlierTimeMs: lost.TimeMs})
	g.runFor(2 * time.Second)
	if !errors.Is(asker.err, ErrLostCommit) {
		return fmt.Errorf("the group serves without commit %v in term=%d after gap %v, expected ErrLostCommit",
			lost, asker.core.hardState.GetTerm(), gap)
	}
	return nil
}

func TestSecondLossIsDetectedAfterTenElections(t *testing.T) {
	for _, electionCount := range []uint64{3, 10} {
		if err := checkSecondLossIsDetected(t, electionCount); err != nil {
			t.Errorf("election_count=%d: %v", electionCount, err)
		}
	}
}

// A peer of format 4, or one without a log, cannot tell that the marker is superseded.
func TestSupersededMarkerIsNotReportedBeforeTheFirstAnswer(t *testing.T) {
	g, _, oldMarker := startGroupAfterAcceptedLostCommit(t)
	g.members[2].record = VotingRecord{}
	g.restartWithMarker(3, oldMarker)
	restarted := g.members[2].core
	if hasLaterLossEpoch(restarted.applied.Term, oldMarker.Term) {
		t.Fatalf("applied_term=%d, expected the loss epoch only in the log", restarted.applied.Term)
	}
	if bound := restarted.getCommitBound(); bound.TimeMS == LostCommitBound.TimeMS {
		t.Errorf("the member answers with %+v, expected last_term=%d to supersede it", bound, restarted.last.term)
	}
}

// The restarted peer may have got its disk back.
func TestAcceptanceIsRefusedWhileARestartedSurveyAwaitsAnswers(t *testing.T) {
	g, _ := startRolledBackGroup(t)
	g.restartAfterLostCommit(1, 2, 3)
	g.members[0].core.RestartSurvey(g.getInstant())
	if g.members[0].core.AcceptDataLoss(g.getInstant()) {
		t.Fatal("AcceptDataLoss = true, expected false without the terms of the peers")
	}
	g.runFor(time.Second)
	g.acceptLossOn(g.members...)
	g.expectNoFailure(g.members...)
}

func TestAcceptanceExceedsAWitnessedEpochThatIsAheadOfTheClock(t *testing.T) {
	lostTerm := getAcceptanceTerm(0, testEpoch+time.Hour) + 1
	for name, report := range map[string]*pb.WitnessReport{
		"committed_term": {CommittedTerm: lostTerm},
		"saved_commit":   {SavedCommit: &pb.SavedCommit{Term: lostTerm}},
	} {
		t.Run(name, func(t *testing.T) {
			g := startRecordingGroup(t)
			g.config.Committed, g.config.SavedCommit = GetCommitBound(report), report.SavedCommit
			g.rebootOnDisks(g.listDisks())
			g.acceptLossOn(g.members...)
			if term := g.getAppliedCommit().Term; !hasLaterLossEpoch(term, lostTerm) {
				t.Errorf("term=%d, expected a later loss epoch than that of term=%d", term, lostTerm)
			}
		})
	}
}

func TestMajorityThatReportsALostCommitDoesNotQuarantineItsHolder(t *testing.T) {
	g := startRecordingGroup(t)
	disks := g.copyDisks()
	g.commitCommand()
	// Both logs pass the same checkpoint after they diverge.
	g.runFor(checkpointInterval * idleInterval)
	holderDisk := g.copyDisk(g.members[2])
	g.allowsFailures = true
	g.rebootOnDisks(disks)
	g.runFor(checkpointInterval * idleInterval)
	g.restartAfterLostCommit(1, 2, 3)
	holder := g.startMember(3, holderDisk)
	g.runFor(2 * time.Second)
	if holder.err != nil || holder.core.digests.mismatchCount == 0 {
		t.Fatalf("the holder has error=%v and mismatch_count=%d, expected only mismatches",
			holder.err, holder.core.digests.mismatchCount)
	}
	g.expectDataLoss(ErrLostCommit.Error(), g.members...)
	g.acceptLossOn(g.members...)
	g.expectNoFailure(g.members[:2]...)
	if !errors.Is(holder.err, storage.ErrCorrupt) {
		t.Errorf("the holder has error=%v after the acceptance, expected ErrCorrupt", holder.err)
	}
}
