package client

import "github.com/cervane/cervane/internal/base/dnscache"

// SetLookupFunc replaces the system's resolver. It precedes the first call.
func (c *Client) SetLookupFunc(lookupHost dnscache.LookupFunc) {
	c.transport.names = dnscache.New(lookupHost)
}

// GetWriteLedger is getWriteLedger.
var GetWriteLedger = getWriteLedger
