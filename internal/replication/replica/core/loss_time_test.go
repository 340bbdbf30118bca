package core

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/machine"
)

func TestEntriesTellTheTimeOfAnAcceptedLoss(t *testing.T) {
	g := startGroup(t, Config{})
	readLossTimeMS := func() (timeMS int64) {
		leader, _ := g.getRoles()
		leader.applier.config.OnApplied = func(entry *machine.Entry) { timeMS = entry.LossAcceptedBeforeMS }
		g.commitCommand()
		return timeMS
	}
	if timeMS := readLossTimeMS(); timeMS >= testEpoch.Milliseconds() {
		t.Errorf("loss_accepted_before_ms=%d without a loss, expected a time before the group's start", timeMS)
	}
	g.config.HasServedBefore = true
	for _, m := range g.members {
		g.startMember(m.getID(), vfs.NewMem())
	}
	g.runFor(3 * time.Second)
	acceptedAtMS := g.getInstant().Wall.Milliseconds()
	for _, m := range g.members {
		m.core.AcceptDataLoss(g.getInstant())
	}
	g.runFor(2 * time.Second)
	g.restartMembers(1, 2, 3)
	g.runFor(3 * time.Second)
	if timeMS := readLossTimeMS(); timeMS < acceptedAtMS || timeMS > acceptedAtMS+10_000 {
		t.Errorf("loss_accepted_before_ms=%d, expected at most 10 s after %d", timeMS, acceptedAtMS)
	}
}
