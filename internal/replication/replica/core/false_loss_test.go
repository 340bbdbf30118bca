package core

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The peers complete their surveys and commit, while member 3 keeps their earlier answers and waits for its witnesses.
func TestOutdatedAnswersReportNoLoss(t *testing.T) {
	for name, isGenesis := range map[string]bool{"genesis": true, "restart": false} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, Config{})
			var errorLog strings.Builder
			g.config.HasWitnesses = true
			g.config.Logger = slog.New(slog.NewTextHandler(&errorLog, &slog.HandlerOptions{Level: slog.LevelError}))
			for _, m := range g.members {
				if isGenesis {
					m.disk, m.record = vfs.NewMem(), VotingRecord{}
				}
				g.startMember(m.getID(), m.disk)
			}
			g.runFor(200 * time.Millisecond)
			g.observe = func(message Message) bool { return message.To != 3 }
			for _, m := range g.members[:2] {
				m.core.ReceiveWitnessReport(g.getInstant(), CommitBound{}.BuildReport())
			}
			g.runFor(time.Second)
			g.expectServing(0, g.members[:2]...)

			delayed := g.members[2].core
			delayed.ReceiveWitnessReport(g.getInstant(), g.members[0].core.getCommitBound().BuildReport())
			if delayed.AcceptDataLoss(g.getInstant()) {
				t.Error("AcceptDataLoss = true, expected false in a group without a loss")
			}
			g.observe = func(Message) bool { return true }
			g.runFor(3 * time.Second)
			g.expectServing(0, g.members...)
			if errorLog.Len() != 0 {
				t.Errorf("error log = %q, expected it to be empty", errorLog.String())
			}
		})
	}
}
