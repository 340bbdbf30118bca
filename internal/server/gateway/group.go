package gateway

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/settlement/journal"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// queryTimeout covers a leader election.
	queryTimeout = 5 * time.Second
	// probeTimeout is for reads that can do without a group, such as the cluster status.
	probeTimeout = time.Second
	// maxInFlightCommands bounds the unanswered commands of each ledger. The bound
	// is per ledger, so that a dead one does not use up the others' share.
	maxInFlightCommands = 100_000
	// afterAllRevocations asks for a ledger's status without its revocations.
	afterAllRevocations = math.MaxUint64
)

// group is a ledger or a coordinator shard.
type group struct {
	number uint32
	// name is, for example, "ledger=3".
	name   string
	client *replica.Client
	limits readLimits
}

func newGroup(kind string, index int, client *replica.Client) group {
	return group{
		number: uint32(index + 1), name: fmt.Sprintf("%s=%d", kind, index+1), client: client, limits: newReadLimits(),
	}
}

// convertError returns the API's form of an error of the group's client.
func (g *group) convertError(err error) *pb.Error {
	rejection, _ := errors.AsType[*pb.Error](err)
	switch {
	case rejection.GetBackupCursor() != 0:
		described := pb.NewError(rejection.Code, "%s: %s", g.name, rejection.Message)
		described.BackupCursor = rejection.BackupCursor
		return described
	case errors.Is(err, replica.ErrOverloaded):
		return pb.NewError(codeOverloaded, "%s is overloaded", g.name)
	case errors.Is(err, replica.ErrTooLarge):
		return pb.NewError(codeBatchTooLarge, "the request for %s exceeds %d bytes", g.name, replica.MaxPayloadBytes)
	case errors.Is(err, machine.ErrCursorExpired):
		return pb.NewError(codeCursorExpired, "%s: %v", g.name, machine.ErrCursorExpired)
	}
	return pb.NewError(codeUnavailable, "%s did not answer", g.name)
}

// decodeReply decodes the reply to a command or query, unless err reports that there is none.
func (g *group) decodeReply(reply []byte, err error, message interface{ UnmarshalVT([]byte) error }) *pb.Error {
	if err != nil {
		return g.convertError(err)
	}
	if err := message.UnmarshalVT(reply); err != nil {
		return pb.NewError(codeInternal, "decode %T from %s: %v", message, g.name, err)
	}
	return nil
}

type queryResult interface {
	UnmarshalVT([]byte) error
	GetError() *pb.Error
}

// runQuery performs a linearizable read (S11).
func (g *group) runQuery(ctx context.Context, query pb.Marshaler, result queryResult) *pb.Error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	return g.runLimitedQuery(ctx, ctx, query, result)
}

// runLimitedQuery waits for the caller's turn until admissionCtx ends, and for the answer until ctx ends.
func (g *group) runLimitedQuery(admissionCtx, ctx context.Context, query pb.Marshaler, result queryResult) *pb.Error {
	release, err := g.limits.admitQuery(admissionCtx, query)
	if err != nil {
		return g.convertError(err)
	}
	defer release()
	reply, err := g.client.Query(ctx, pb.Encode(query), replica.Linearizable)
	if err := g.decodeReply(reply, err, result); err != nil {
		return err
	}
	return result.GetError()
}

type shardGroup struct{ group }

func (s *shardGroup) executeQuery(
	ctx context.Context, query *pb.CoordinatorQuery,
) (*pb.CoordinatorQueryResult, *pb.Error) {
	result := &pb.CoordinatorQueryResult{}
	return result, s.runQuery(ctx, query, result)
}

// probeStatus returns nil if the shard does not answer within probeTimeout.
func (s *shardGroup) probeStatus(ctx context.Context) *pb.CoordinatorStatus {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	result, _ := s.executeQuery(ctx,
		&pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Status{Status: &pb.CoordinatorStatusQuery{}}})
	return result.Status
}

type ledgerGroup struct {
	group
	inFlightCount atomic.Int64
	names         *journal.NameCache
	feed          *eventFeed
	currency      string
	// revocationSequence is that of the last revocation read, whose removal the member cache reflects.
	revocationSequence atomic.Uint64
	// revocationCursor is a cursor up to which every revocation of this ledger has been read.
	revocationCursor atomic.Uint64
	// revocationReads holds the running reads of readSharedRevocations.
	revocationReads singleflight.Group
	// presenceReports has the name of each participant for which reportPresenceInBackground is running.
	presenceReports sync.Map
}

func (g *Gateway) newLedgerGroup(index int, client *replica.Client) *ledgerGroup {
	ledger := &ledgerGroup{group: newGroup("ledger", index, client)}
	ledger.feed, ledger.currency = newEventFeed(ledger), g.config.GetSettings().GetLedger(ledger.number).Currency
	ledger.names = journal.NewNameCache(ledger.number, client.QueryLinearizable)
	return ledger
}

func (l *ledgerGroup) executeQuery(ctx context.Context, query *pb.LedgerQuery) (*pb.LedgerQueryResult, *pb.Error) {
	if status := query.GetStatus(); status != nil && status.AfterRevocationSequence == nil {
		// The answer would have every revocation.
		query = newStatusQuery(afterAllRevocations)
	}
	if isLongRead(query) {
		return l.runRecheckedQuery(ctx, query, l.runLongRead)
	}
	return l.runRecheckedQuery(ctx, query, l.runQuery)
}

// runChecks returns the checkCount post_results of query. If it fails, each has its error, which is retryable.
func (l *ledgerGroup) runChecks(ctx context.Context, query *pb.LedgerQuery, checkCount int) []*pb.LedgerResult {
	answer, err := l.executeQuery(ctx, query)
	if err == nil && len(answer.PostResults) != checkCount {
		err = pb.NewError(codeInternal, "%s returned %d results, expected %d",
			l.name, len(answer.PostResults), checkCount)
	}
	if err != nil {
		return newFailedResponse(ensureRetryable(err), checkCount).Results
	}
	return answer.PostResults
}

func newStatusQuery(afterRevocationSequence uint64) *pb.LedgerQuery {
	query := &pb.LedgerStatusQuery{AfterRevocationSequence: &afterRevocationSequence}
	return &pb.LedgerQuery{Kind: &pb.LedgerQuery_Status{Status: query}}
}

// probeStatus returns nil if the ledger does not answer within probeTimeout.
func (l *ledgerGroup) probeStatus(ctx context.Context, afterRevocationSequence uint64) *pb.LedgerStatus {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	result, _ := l.executeQuery(ctx, newStatusQuery(afterRevocationSequence))
	return result.Status
}

// probeLedgers returns each ledger's status, or nil for one that does not answer within probeTimeout.
func probeLedgers(ctx context.Context, ledgers []*ledgerGroup) []*pb.LedgerStatus {
	return mapConcurrently(ledgers, func(ledger *ledgerGroup) *pb.LedgerStatus {
		return ledger.probeStatus(ctx, afterAllRevocations)
	})
}

// mapConcurrently returns call(input) for each of inputs, in their order.
func mapConcurrently[Input, Output any](inputs []Input, call func(Input) Output) []Output {
	outputs := make([]Output, len(inputs))
	var calls sync.WaitGroup
	for index, input := range inputs {
		calls.Go(func() { outputs[index] = call(input) })
	}
	calls.Wait()
	return outputs
}
