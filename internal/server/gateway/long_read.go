package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxLongReadDuration is the time after which a replica ends a query itself.
const maxLongReadDuration = time.Minute

// isLongRead reports whether query reads whole records of events, whose size nothing bounds, or megabytes of
// an archive.
func isLongRead(query *pb.LedgerQuery) bool {
	return query.GetStatement() != nil || query.GetParticipantEvents() != nil || query.GetDay().GetArchive() != nil
}

// limitLongRead returns a context that ends with the first queryTimeout at whose end isAnswering is false, or after
// maxLongReadDuration, but not while isTransferring. isAnswering takes at most probeTimeout. The caller calls cancel.
func limitLongRead(
	ctx context.Context, isTransferring *atomic.Bool, isAnswering func(context.Context) bool,
) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	deadline := time.Now().Add(maxLongReadDuration)
	go func() {
		defer cancel()
		for wait.SleepUnlessDone(ctx, queryTimeout-probeTimeout) {
			periodEnd := time.Now().Add(probeTimeout)
			mayContinue := isAnswering(ctx) && periodEnd.Before(deadline)
			if !wait.SleepUnlessDone(ctx, time.Until(periodEnd)) || !mayContinue && !isTransferring.Load() {
				return
			}
		}
	}()
	// The context of the probes has no flag, because their answers would reset it.
	return replica.WithTransferFlag(ctx, isTransferring), cancel
}

// runLongRead is runQuery without its limit on a read that the ledger has begun, while it answers other queries.
func (l *ledgerGroup) runLongRead(ctx context.Context, query pb.Marshaler, result queryResult) *pb.Error {
	admissionCtx, cancelAdmission := context.WithTimeout(ctx, queryTimeout)
	defer cancelAdmission()
	ctx, cancel := limitLongRead(ctx, new(atomic.Bool), func(ctx context.Context) bool {
		return l.probeStatus(ctx, afterAllRevocations) != nil
	})
	defer cancel()
	return l.runLimitedQuery(admissionCtx, ctx, query, result)
}
