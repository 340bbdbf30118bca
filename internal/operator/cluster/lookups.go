package cluster

import "context"

// WaitForLookups resolves the nodes' host names. It precedes a command's calls, whose timeouts a lookup can exceed.
func (a *Access) WaitForLookups(ctx context.Context) { a.network.WaitForLookups(ctx) }
