package core

import (
	"fmt"
	"testing"
	"time"
)

// Members 2 and 3 accept a loss as a build of format 4 does. Member 1 reports none: it is unfenced, or awaits witnesses.
func TestAcceptanceOnFormat4MembersAloneStartsALossEpoch(t *testing.T) {
	for _, awaitsWitnesses := range []bool{false, true} {
		t.Run(fmt.Sprint("awaits_witnesses=", awaitsWitnesses), func(t *testing.T) {
			g, _ := startGroupAfterAcceptedLoss(t)
			earlierTerm := g.getAppliedCommit().Term
			g.members[0].core.AcceptDataLoss(g.getInstant())
			g.runFor(time.Second)
			if term := g.members[0].core.hardState.GetTerm(); term != earlierTerm {
				t.Fatalf("term=%d after an acceptance in a serving group, expected %d", term, earlierTerm)
			}
			rebooted, disks := g.members[1:], createEmptyDisks()
			if awaitsWitnesses {
				rebooted, disks = g.members, g.copyDisks()
				g.commitCommand()
				g.config.SavedCommit = g.getAppliedCommit()
			}
			for _, m := range rebooted {
				m.record = VotingRecord{}
				g.startMember(m.getID(), disks[m.getID()-1])
			}
			g.members[0].core.config.HasWitnesses = awaitsWitnesses
			g.runFor(5 * time.Second)
			if g.members[0].core.AcceptDataLoss(g.getInstant()) {
				t.Fatal("member 1 reports a loss, expected none")
			}
			g.expectDataLoss("no log", g.members[1:]...)
			for _, m := range g.members[1:] {
				m.core.loss.isAccepted, m.core.loss.description = true, ""
				m.core.evaluateSurvey()
			}
			g.runFor(2 * time.Second)
			g.members[0].core.ReceiveWitnessReport(g.getInstant(), nil)
			g.runFor(5 * time.Second)
			g.expectNoFailure(g.members...)
			if term := g.getAppliedCommit().Term; !hasLaterLossEpoch(term, earlierTerm) {
				t.Errorf("term=%d, expected a later loss epoch than that of term=%d", term, earlierTerm)
			}
		})
	}
}
