package gateway

import (
	"context"
	"fmt"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A read-only method does not pass the revocationGate, because some need no ledger. When a partition ends, a ledger's
// data can arrive before the poll of its revocations, so the token is checked again wherever such data arrives.

// recheckReader returns nil if the caller in ctx may get the data that l has already sent. If no poll is recent, it
// first reads the revocations of l, with timeout for each page.
func (l *ledgerGroup) recheckReader(ctx context.Context, timeout time.Duration) *pb.Error {
	return l.recheckBacklogReader(ctx, timeout, &checkedBacklog{})
}

// checkedBacklog is the part of a ledger's log that one stream's own last read of the revocations covers.
type checkedBacklog struct {
	lastCursor uint64
	expiresAt  time.Time
}

func (b *checkedBacklog) containsCursor(cursor uint64) bool {
	return cursor <= b.lastCursor && time.Now().Before(b.expiresAt)
}

// recheckBacklogReader is recheckReader that sets backlog if it has read the revocations.
func (l *ledgerGroup) recheckBacklogReader(
	ctx context.Context, timeout time.Duration, backlog *checkedBacklog,
) *pb.Error {
	client, hasCaller := ctx.Value(callerKey{}).(*caller)
	if !hasCaller || client.readGateway == nil {
		return nil
	}
	if g := client.readGateway; !g.tokens.lastAnswer.isRecent() {
		if !g.readSharedRevocations(ctx, l, timeout) {
			return getFirstError(getTokenEnd(ctx), errRevocationsUnknown)
		}
		*backlog = checkedBacklog{lastCursor: l.revocationCursor.Load(), expiresAt: time.Now().Add(revocationDelay)}
	}
	return getTokenEnd(ctx)
}

// readSharedRevocations is readRevocations without a slot of the caller. It joins a running read that began in the same
// revocationPollInterval, which is thus more recent than a poll must be.
func (g *Gateway) readSharedRevocations(ctx context.Context, ledger *ledgerGroup, timeout time.Duration) bool {
	key := fmt.Sprintf("%d/%d", time.Since(g.tokens.createdAt)/revocationPollInterval, timeout)
	results := ledger.revocationReads.DoChan(key, func() (any, error) {
		return g.readRevocations(context.Background(), ledger, timeout), nil
	})
	select {
	case result := <-results:
		isRead, _ := result.Val.(bool)
		return isRead
	case <-ctx.Done():
		return false
	}
}

// runRecheckedQuery returns the result that run decodes, or an empty one if recheckReader fails.
func (l *ledgerGroup) runRecheckedQuery(
	ctx context.Context, query pb.Marshaler, run func(context.Context, pb.Marshaler, queryResult) *pb.Error,
) (*pb.LedgerQueryResult, *pb.Error) {
	startedAt, result := time.Now(), &pb.LedgerQueryResult{}
	err := run(ctx, query, result)
	// An error such as NOT_FOUND is data too.
	if !err.GetRetryable() {
		// On a saturated link, the revocations can take as long as the query did.
		if err := l.recheckReader(ctx, max(queryTimeout, time.Since(startedAt))); err != nil {
			return &pb.LedgerQueryResult{}, err
		}
	}
	return result, err
}
