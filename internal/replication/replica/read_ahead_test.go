package replica

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cervane/cervane/test/longtest"
)

func TestLeaderReadsAFollowersBacklogOutsideItsCore(t *testing.T) {
	longtest.SkipIfShort(t)
	const entryCount = 48
	var readCounts, coreReadCounts [3]atomic.Int64
	g := startGroup(t, func(config *Config) {
		memberIndex := config.MemberID - 1
		config.SnapshotBytes, config.ElectionTimeout = 1<<30, 5*time.Second
		config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			// A new segment keeps the name under which it was opened.
			if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".spare") {
				readCounts[memberIndex].Add(1)
				if bytes.Contains(debug.Stack(), []byte("driveCore")) {
					coreReadCounts[memberIndex].Add(1)
				}
			}
			return nil
		}))
	})
	leader, followers := g.waitForLeader()
	g.killMember(followers[0])
	incompressible := make([]byte, 1<<20)
	_, _ = rand.Read(incompressible)
	for index := range entryCount {
		g.addKey(fmt.Sprint(index, string(incompressible)))
	}
	g.startMember(followers[0])
	g.waitUntilCaughtUp()
	leaderIndex := leader.node.config.MemberID - 1
	readCount, coreReadCount := readCounts[leaderIndex].Load(), coreReadCounts[leaderIndex].Load()
	// A probe may precede the follower's first response.
	if readCount < entryCount/2 || coreReadCount > entryCount/8 {
		t.Errorf("read_count=%d, core_read_count=%d; expected at least %d and at most %d",
			readCount, coreReadCount, entryCount/2, entryCount/8)
	}
}
