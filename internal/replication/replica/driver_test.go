package replica

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
)

func TestMemberWithASlowStateMachineReportsItsBacklog(t *testing.T) {
	t.Parallel()
	const slowMemberID, entryDuration = 3, 100 * time.Millisecond
	var hasReported atomic.Bool
	g := startGroup(t, func(config *Config) {
		if config.MemberID != slowMemberID {
			return
		}
		config.Hooks.OnApplyBacklog = func() { hasReported.Store(true) }
		config.Hooks.OnApplied = func(entry *machine.Entry) {
			if len(entry.Requests) > 0 && !hasReported.Load() {
				time.Sleep(entryDuration)
			}
		}
	})
	// A slow leader would slow its clients, and have no backlog.
	slowMember := g.members[slowMemberID-1]
	g.killMember(slowMember)
	g.waitForLeader()
	g.startMember(slowMember)
	g.waitUntilCaughtUp()
	load := g.startLoad()
	waitUntil(t, "a call of OnApplyBacklog", hasReported.Load)
	load.finishLoad()
}
