package replica

import (
	"fmt"
	"time"
)

// stallTimeout is the time without an applied entry, beyond the commit delay,
// after which a member is stalled. An idle leader logs five entries a second.
const stallTimeout = 3 * time.Second

// CheckProgress reports a member that has stopped applying entries. A member
// whose disk or state machine hangs still answers heartbeats and knows its
// leader, but its group has no spare member.
func (n *Node) CheckProgress() error {
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	if age, limit := n.core.GetAppliedAge(n.readClocks()), n.config.CommitDelay+stallTimeout; age > limit {
		return fmt.Errorf("stalled: no log entry was written and applied for %s, expected at most %s",
			age.Round(time.Second), limit)
	}
	return nil
}

// removeEarlierQuarantines only logs a failure, because the files may be unreadable.
func (n *Node) removeEarlierQuarantines() {
	if err := n.store.RemoveEarlierQuarantines(); err != nil {
		n.config.Logger.Warn("cannot remove an earlier quarantine", "directory", n.config.Directory, "error", err)
	}
}
