package gateway

import (
	"context"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxLongReadDuration is the time after which a replica ends a query itself.
const maxLongReadDuration = time.Minute

// isLongRead reports whether query reads whole records of events, whose size nothing bounds.
func isLongRead(query *pb.LedgerQuery) bool {
	return query.GetStatement() != nil || query.GetParticipantEvents() != nil
}

// limitLongRead returns a context that ends with the first queryTimeout at whose end isAnswering is false, or after
// maxLongReadDuration. isAnswering takes at most probeTimeout. The caller calls cancel.
func limitLongRead(ctx context.Context, isAnswering func(context.Context) bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, maxLongReadDuration)
	go func() {
		defer cancel()
		for wait.SleepUnlessDone(ctx, queryTimeout-probeTimeout) {
			periodEnd := time.Now().Add(probeTimeout)
			hasAnswered := isAnswering(ctx)
			if !wait.SleepUnlessDone(ctx, time.Until(periodEnd)) || !hasAnswered {
				return
			}
		}
	}()
	return ctx, cancel
}

// runLongRead is runQuery without its limit on a read that the ledger has begun, while it answers other queries.
func (l *ledgerGroup) runLongRead(ctx context.Context, query *pb.LedgerQuery, result queryResult) *pb.Error {
	admissionCtx, cancelAdmission := context.WithTimeout(ctx, queryTimeout)
	defer cancelAdmission()
	ctx, cancel := limitLongRead(ctx, func(ctx context.Context) bool {
		return l.probeStatus(ctx, afterAllRevocations) != nil
	})
	defer cancel()
	return l.runLimitedQuery(admissionCtx, ctx, query, result)
}
