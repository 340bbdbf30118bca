package replica

import (
	"crypto/rand"
	"fmt"
	"maps"
	"testing"
	"time"
)

func TestSlowFollowerSkipsItsBacklogAndCompactsItsLog(t *testing.T) {
	g := startObservedGroup(t)
	observed, follower := getObserved(g.follower), g.follower.node
	observed.applyDelay.Store(int64(100 * time.Millisecond))
	// A repeated key enlarges the log, but not the snapshot.
	largeKey := make([]byte, 64<<10)
	rand.Read(largeKey)
	keyCount := 0
	waitUntil(t, "two snapshots, and the compaction of the follower's log", func() bool {
		keyCount++
		g.addKey(string(largeKey))
		g.addKey(fmt.Sprint(keyCount))
		firstIndex, _ := follower.store.Log.FirstIndex()
		return firstIndex > 1 && observed.restoreCount.Load() >= 2
	})
	observed.applyDelay.Store(0)
	var expected map[string]uint64
	g.leader.node.WithState(func() { expected = maps.Clone(g.leader.state.ordinals) })
	waitUntil(t, "the leader's state on the follower", func() (isEqual bool) {
		follower.WithState(func() { isEqual = maps.Equal(g.follower.state.ordinals, expected) })
		return isEqual
	})
}
