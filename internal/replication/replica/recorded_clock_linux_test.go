package replica

import (
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/replica/core"
)

func TestRestartOfEveryProcessAdoptsNoClockStep(t *testing.T) {
	t.Parallel()
	var clockError atomic.Int64
	recordDirectory := t.TempDir()
	g := startGroup(t, func(config *Config) {
		config.RecordPath = filepath.Join(recordDirectory, fmt.Sprint(RecordPrefix, config.MemberID))
		config.Faults.GetClockOffset = func() time.Duration { return time.Duration(clockError.Load()) }
	})
	g.addKey("first")
	g.waitUntilCaughtUp()
	for _, member := range g.members {
		g.killMember(member)
	}
	clockError.Store(int64(400 * 24 * time.Hour))
	for _, member := range g.members {
		g.startMember(member)
	}
	g.addKey("second")
	g.waitUntilCaughtUp()
	if lead := time.Until(time.UnixMilli(g.members[0].node.GetStatus().TimeMs)); lead > time.Minute {
		t.Errorf("the group's time is ahead by %s, expected at most 1m", lead)
	}
}

func TestRecordedClockFollowsASuspensionOnce(t *testing.T) {
	t.Parallel()
	const steadyOffset, uptime, suspension = 1000 * time.Hour, 5 * time.Hour, 8 * time.Hour
	recorded := machineClocks{monotonic: time.Hour, suspended: time.Minute}.recordClock(steadyOffset)
	start := machineClocks{monotonic: time.Hour + uptime, suspended: time.Minute + suspension}
	for name, testCase := range map[string]struct{ wallLead, expectedLead time.Duration }{
		"not caught up":     {suspension, suspension},
		"caught up":         {0, 0},
		"wall clock ahead":  {100 * time.Hour, suspension},
		"wall clock behind": {-time.Hour, 0},
	} {
		actual := recorded.resumeAt(start, core.Instant{Wall: steadyOffset + uptime + testCase.wallLead})
		if lead := actual - steadyOffset - uptime; lead != testCase.expectedLead {
			t.Errorf("%s: lead=%s, expected %s", name, lead, testCase.expectedLead)
		}
	}
}
