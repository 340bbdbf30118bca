package replica

import "context"

// WithCurrentState is WithState for a state that has every entry that any member had applied before the call.
// It fails unless this member leads.
func (n *Node) WithCurrentState(ctx context.Context, read func()) error {
	err := n.passReadBarrier(ctx)
	if err == nil {
		n.WithState(read)
	}
	return err
}
