package groupclient

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// MaxLongReadDuration is the time after which a replica ends a query itself.
const MaxLongReadDuration = time.Minute

// isLongRead reports whether query reads whole records of events, whose size nothing bounds, or megabytes of
// an archive.
func isLongRead(query *pb.LedgerQuery) bool {
	return query.GetStatement() != nil || query.GetObligationKeys() != nil || query.GetParticipantEvents() != nil ||
		query.GetDay().GetArchive() != nil || query.GetClosePreview() != nil
}

// selectConsistency keeps members' replays, statements and lists off a ledger's leader.
func selectConsistency(query pb.Marshaler) replica.Consistency {
	if query, isLedgerQuery := query.(*pb.LedgerQuery); isLedgerQuery && !isLookup(query) {
		switch query.Kind.(type) {
		case *pb.LedgerQuery_ParticipantEvents, *pb.LedgerQuery_Statement, *pb.LedgerQuery_ObligationKeys,
			*pb.LedgerQuery_Obligations, *pb.LedgerQuery_Payments, *pb.LedgerQuery_OperatorActions, *pb.LedgerQuery_ClosePreview:
			return replica.LinearizableOnFollower
		}
	}
	return replica.Linearizable
}

// limitLongRead returns a context that ends with the first QueryTimeout at whose end isAnswering is false, or after
// MaxLongReadDuration, but not while isTransferring. isAnswering takes at most ProbeTimeout. The caller calls cancel.
func limitLongRead(
	ctx context.Context, isTransferring *atomic.Bool, isAnswering func(context.Context) bool,
) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	deadline := time.Now().Add(MaxLongReadDuration)
	go func() {
		defer cancel()
		for wait.SleepUnlessDone(ctx, QueryTimeout-ProbeTimeout) {
			periodEnd := time.Now().Add(ProbeTimeout)
			mayContinue := isAnswering(ctx) && periodEnd.Before(deadline)
			if !wait.SleepUnlessDone(ctx, time.Until(periodEnd)) || !mayContinue && !isTransferring.Load() {
				return
			}
		}
	}()
	// The context of the probes has no flag, because their answers would reset it.
	return replica.WithTransferFlag(ctx, isTransferring), cancel
}

// runLongRead is runQuery without its limit on a read that the ledger has begun, while it answers other queries
// or its leader sends data.
func (l *Ledger) runLongRead(ctx context.Context, query pb.Marshaler, result queryResult) *pb.Error {
	admissionCtx, cancelAdmission := context.WithTimeout(ctx, QueryTimeout)
	defer cancelAdmission()
	ctx, cancel := limitLongRead(ctx, new(atomic.Bool), func(ctx context.Context) bool {
		// On a slow link, the probe and the answer wait behind other data.
		return l.ProbeStatus(ctx, ProbeTimeout) != nil || time.Since(l.Client.GetReadTime()) < ProbeTimeout
	})
	defer cancel()
	return l.RunLimitedQuery(admissionCtx, ctx, query, result)
}

// ExecutePageQuery is executeQuery for one page of a scan of the whole ledger. A page waits for the ledger's other scans,
// and its failure restarts the whole scan, so no probe ends it.
func (l *Ledger) ExecutePageQuery(ctx context.Context, query *pb.LedgerQuery) (*pb.LedgerQueryResult, *pb.Error) {
	return l.runRecheckedQuery(ctx, query, func(ctx context.Context, query pb.Marshaler, result queryResult) *pb.Error {
		ctx, cancel := limitLongRead(ctx, new(atomic.Bool), func(context.Context) bool { return true })
		defer cancel()
		return l.RunLimitedQuery(ctx, ctx, query, result)
	})
}
