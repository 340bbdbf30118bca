package replica

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

type transferFlagKey struct{}

// WithTransferFlag returns a context for one Query, which sets isTransferring while a member is sending the answer. The
// transport's keepalive ends a transfer whose member has failed.
func WithTransferFlag(ctx context.Context, isTransferring *atomic.Bool) context.Context {
	return context.WithValue(ctx, transferFlagKey{}, isTransferring)
}

// witnessingStream passes the commit in each chunk to ClientConfig.OnCommitted.
type witnessingStream struct {
	pb.GroupService_QueryClient
	onCommitted func(committed core.CommitBound)
}

func (s witnessingStream) Recv() (*pb.GroupChunk, error) {
	chunk, err := s.GroupService_QueryClient.Recv()
	if chunk.GetAppliedTerm() != 0 && s.onCommitted != nil {
		s.onCommitted(core.CommitBound{TimeMS: chunk.AppliedTimeMs, Term: chunk.AppliedTerm, Index: chunk.AppliedIndex})
	}
	return chunk, err
}

func receiveAnswer(ctx context.Context, answer io.Writer, stream pb.GroupService_QueryClient) error {
	if isTransferring, hasFlag := ctx.Value(transferFlagKey{}).(*atomic.Bool); hasFlag {
		// A member sends the header with its first chunk. Recv reports an error again.
		header, _ := stream.Header()
		isTransferring.Store(header != nil)
		defer isTransferring.Store(false)
	}
	return copyChunks(answer, stream)
}

// QueryLinearizable is Query with Linearizable, for callers that take a function.
func (c *Client) QueryLinearizable(ctx context.Context, payload []byte) ([]byte, error) {
	return c.Query(ctx, payload, Linearizable)
}

// GetReadTime returns when bytes have last arrived on the route to the leader, or the zero time.
func (c *Client) GetReadTime() time.Time {
	return c.leaders.getLeader().route.getMonitor().GetReadTime()
}
