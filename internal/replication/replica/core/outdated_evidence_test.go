package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/test/knownissue"
)

func TestKnownIssueTwoMembersFromMemoryImagesAwaitTheThird(t *testing.T) {
	g := startRecordingGroup(t)
	g.crashMember(g.members[2])
	g.runFor(5 * time.Second)
	disks, records := g.copyDisks(), []VotingRecord{g.members[0].record, g.members[1].record}
	g.restartMembers(3)
	g.runFor(5 * time.Second)
	g.commitCommand()
	g.crashMember(g.members[2])
	for index, record := range records {
		g.members[index].record = record
		g.startMember(g.members[index].getID(), disks[index])
	}
	g.runFor(5 * time.Second)
	knownissue.ExpectFailure(t, "serves with command_count=1", checkFencedOrCurrent(g.members[0], 2))
}

func checkFencedOrCurrent(m *testMember, expectedCount int) error {
	if !m.core.IsFenced() && len(m.state.requests) != expectedCount {
		return fmt.Errorf("member=%d serves with command_count=%d, expected %d", m.getID(), len(m.state.requests), expectedCount)
	}
	return nil
}

func TestAcceptanceSupersedesOneWithMostClocksAhead(t *testing.T) {
	if err := checkSecondAcceptance(t, true); err != nil {
		t.Error(err)
	}
}

// checkSecondAcceptance accepts two losses. isTermRecorded is false if the operator's directory lacks the first one's term.
func checkSecondAcceptance(t *testing.T, isTermRecorded bool) error {
	g := startRecordingGroup(t)
	g.config.HasServedBefore, g.wallErrors = true, [3]time.Duration{time.Hour, time.Hour}
	g.rebootOnDisks(createEmptyDisks())
	g.acceptLossOn(g.members...)
	saved := g.getAppliedCommit()
	g.wallErrors = [3]time.Duration{}
	g.rebootOnDisks(createEmptyDisks())
	for _, m := range g.members {
		if isTermRecorded {
			m.core.ObserveAcceptedTerm(saved.Term)
		}
	}
	g.acceptLossOn(g.members...)
	if g.rebootWithSavedCommit(g.listDisks(), saved, false) {
		return fmt.Errorf("saved_commit={%v} has stopped the group, expected the second acceptance to supersede it", saved)
	}
	return nil
}
