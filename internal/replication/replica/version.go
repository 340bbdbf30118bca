package replica

import (
	"cmp"
	"context"
	"sync"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// RaiseVersion is core.Core.RaiseVersion.
func (n *Node) RaiseVersion() error {
	err := core.ErrNotLeader
	n.driveCore(func(now core.Instant) { err = n.core.RaiseVersion(now) })
	return err
}

func (n *Node) getLoggedVersion() uint32 {
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	return uint32(n.core.GetLoggedVersion())
}

// versionTracker holds the state-machine version that a group's leader has announced last.
type versionTracker struct {
	mutex   sync.Mutex
	term    uint64
	version uint8
	// known is closed once version is not 0.
	known chan struct{}
}

func newVersionTracker() *versionTracker { return &versionTracker{known: make(chan struct{})} }

func (t *versionTracker) observeClaim(claim *pb.GroupLeadership) {
	if !claim.GetIsLeader() {
		return
	}
	version := uint8(claim.GetVersion())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// A later term may have a lower version, after a loss of data. A deposed leader's lower version does not count.
	if version == 0 || claim.GetTerm() < t.term && version < t.version {
		return
	}
	if t.version == 0 {
		close(t.known)
	}
	t.term, t.version = claim.GetTerm(), version
}

func (t *versionTracker) getVersion() uint8 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.version
}

// GetVersion returns, without I/O, the state-machine version that the group logs, or 0 until a leader has announced
// it. A caller sends a command or a field of a version above machine.PreviousVersion only if GetVersion reaches it.
func (c *Client) GetVersion() uint8 {
	c.Connect()
	return c.leaders.versions.getVersion()
}

// WaitForVersion returns GetVersion once it is not 0, or ErrUnavailable when ctx ends.
func (c *Client) WaitForVersion(ctx context.Context) (uint8, error) {
	if version := c.GetVersion(); version != 0 {
		return version, nil
	}
	select {
	case <-c.leaders.versions.known:
		return c.GetVersion(), nil
	case <-ctx.Done():
	case <-c.ctx.Done():
	}
	return 0, c.newUnavailableError(cmp.Or(ctx.Err(), c.ctx.Err()), nil)
}

// getPayloadVersion returns the newest version that a submitted command can have.
func (c *Client) getPayloadVersion() uint32 {
	return uint32(max(c.leaders.versions.getVersion(), machine.PreviousVersion))
}
