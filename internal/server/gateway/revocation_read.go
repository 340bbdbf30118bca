package gateway

import (
	"context"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A read-only method does not pass the revocationGate, because some need no ledger. When a partition ends, a ledger's
// data can arrive before the poll of its revocations, so the token is checked again wherever such data arrives.

// recheckReader returns nil if the caller in ctx may get the data that l has already sent. If no poll is recent, it
// first reads the revocations of l, with timeout for each page.
func (l *ledgerGroup) recheckReader(ctx context.Context, timeout time.Duration) *pb.Error {
	client, hasCaller := ctx.Value(callerKey{}).(*caller)
	if !hasCaller || client.readGateway == nil {
		return nil
	}
	if g := client.readGateway; !g.tokens.lastAnswer.isRecent() && !g.readRevocations(ctx, l, timeout) {
		return getFirstError(getTokenEnd(ctx), errRevocationsUnknown)
	}
	return getTokenEnd(ctx)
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
