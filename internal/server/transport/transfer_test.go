package transport

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/auth"
)

func TestGroupConnectionReportsItsTransfers(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	member := f.createNetwork(f.authority, auth.Identity{NodeID: clientID})
	var monitor replica.TransferMonitor = member.getSharedConnection(serverID)
	startTime := time.Now()
	if byteCount, readTime := monitor.CountTransferredBytes(), monitor.GetReadTime(); byteCount != 0 || !readTime.IsZero() {
		t.Errorf("byte_count=%d and read_time=%s before the first call, expected zero values", byteCount, readTime)
	}
	if _, err := f.callPeer(member, serverID); err != nil {
		t.Fatal(err)
	}
	if byteCount, readTime := monitor.CountTransferredBytes(), monitor.GetReadTime(); byteCount < 5<<20 ||
		readTime.Before(startTime) {
		t.Errorf("byte_count=%d and read_time=%s after an answer of 5 MiB at %s", byteCount, readTime, startTime)
	}
}
