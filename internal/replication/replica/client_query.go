package replica

import "context"

// QueryLinearizable is Query with Linearizable, for callers that take a function.
func (c *Client) QueryLinearizable(ctx context.Context, payload []byte) ([]byte, error) {
	return c.Query(ctx, payload, Linearizable)
}
