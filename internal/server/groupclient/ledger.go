package groupclient

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/settlement/journal"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Ledger is the client of one ledger.
type Ledger struct {
	Group
	Currency string
	// Names resolves the participant numbers in the ledger's journal.
	Names         *journal.NameCache
	inFlightCount atomic.Int64
}

// NewLedger returns the client of the ledger with number index + 1.
func NewLedger(index int, client *replica.Client, currency string) *Ledger {
	ledger := &Ledger{Group: newGroup("ledger", index, client), Currency: currency}
	ledger.Names = journal.NewNameCache(ledger.Number, client.QueryLinearizable)
	return ledger
}

// ExecuteQuery performs a linearizable read. The result is never nil.
func (l *Ledger) ExecuteQuery(ctx context.Context, query *pb.LedgerQuery) (*pb.LedgerQueryResult, *pb.Error) {
	if status := query.GetStatus(); status != nil && status.AfterRevocationSequence == nil {
		// The answer would have every revocation.
		query = NewStatusQuery(afterAllRevocations)
	}
	if isLongRead(query) {
		return l.runRecheckedQuery(ctx, query, l.runLongRead)
	}
	return l.runRecheckedQuery(ctx, query, l.runQuery)
}

// RunChecks returns the checkCount post_results of query. If it fails, each has its error, which is retryable.
func (l *Ledger) RunChecks(ctx context.Context, query *pb.LedgerQuery, checkCount int) []*pb.LedgerResult {
	answer, err := l.ExecuteQuery(ctx, query)
	if err == nil && len(answer.PostResults) != checkCount {
		err = pb.NewError(apierror.Internal, "%s returned %d results, expected %d",
			l.Name, len(answer.PostResults), checkCount)
	}
	if err != nil {
		return NewFailedResponse(apierror.EnsureRetryable(err), checkCount).Results
	}
	return answer.PostResults
}

func NewStatusQuery(afterRevocationSequence uint64) *pb.LedgerQuery {
	query := &pb.LedgerStatusQuery{AfterRevocationSequence: &afterRevocationSequence}
	return &pb.LedgerQuery{Kind: &pb.LedgerQuery_Status{Status: query}}
}

// FetchStatus is for the operator's tools; see Group.FetchResult. The status has no revocations.
func (l *Ledger) FetchStatus(ctx context.Context) (*pb.LedgerStatus, error) {
	result := &pb.LedgerQueryResult{}
	err := l.FetchResult(ctx, NewStatusQuery(afterAllRevocations), result)
	return result.Status, err
}

// QueryHistoryStartMS returns the time from which no event has expired, or 0 if the ledger's release does not report it.
func (l *Ledger) QueryHistoryStartMS(ctx context.Context) (int64, *pb.Error) {
	result, err := l.ExecuteQuery(ctx, newHistoryStatusQuery())
	return result.Status.GetHistoryStartMs(), err
}

func newHistoryStatusQuery() *pb.LedgerQuery {
	query := NewStatusQuery(afterAllRevocations)
	query.GetStatus().WithHistoryStart = true
	return query
}

// ProbeStatus returns nil if the ledger does not answer within timeout. The status has no revocations.
func (l *Ledger) ProbeStatus(ctx context.Context, timeout time.Duration) *pb.LedgerStatus {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	result, _ := l.ExecuteQuery(ctx, newHistoryStatusQuery())
	return result.Status
}

func NewAccountsQuery(query *pb.AccountsQuery) *pb.LedgerQuery {
	return &pb.LedgerQuery{Kind: &pb.LedgerQuery_Accounts{Accounts: query}}
}

// runRecheckedQuery returns the result that run decodes, or an empty one if RecheckReader fails.
func (l *Ledger) runRecheckedQuery(
	ctx context.Context, query pb.Marshaler, run func(context.Context, pb.Marshaler, queryResult) *pb.Error,
) (*pb.LedgerQueryResult, *pb.Error) {
	startedAt, result := time.Now(), &pb.LedgerQueryResult{}
	err := run(ctx, query, result)
	// An error such as NOT_FOUND is data too.
	if !err.GetRetryable() {
		// On a saturated link, the revocations can take as long as the query did.
		if err := l.RecheckReader(ctx, max(QueryTimeout, time.Since(startedAt))); err != nil {
			return &pb.LedgerQueryResult{}, err
		}
	}
	return result, err
}

// RecheckReader returns nil if the caller in ctx may get the data that l has already sent.
func (l *Ledger) RecheckReader(ctx context.Context, timeout time.Duration) *pb.Error {
	if client := access.GetCaller(ctx); client != nil && client.RecheckRead != nil {
		return client.RecheckRead(ctx, l.Number, timeout)
	}
	return nil
}
