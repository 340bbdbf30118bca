package transport

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/dnscache"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/test/longtest"
)

func TestNodeConnectsAlthoughEachLookupExceedsTheConnectTimeout(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	f := startFixture(t)
	caller, named := f.createNetwork(f.authority, auth.Identity{NodeID: clientID}), f.cluster.Clone()
	named.Nodes[0].Address = strings.Replace(named.Nodes[0].Address, "127.0.0.1", "node.test", 1)
	caller.SetCluster(named)
	caller.names = dnscache.New(func(ctx context.Context, _ string) ([]string, error) {
		return []string{"127.0.0.1"}, wait.SleepFor(ctx, connectTimeout+time.Second)
	})
	caller.WaitForLookups(t.Context())
	_, err := f.callPeer(caller, serverID)
	require.NoError(t, err)
}
