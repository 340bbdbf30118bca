package queries

import (
	"context"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/paging"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxPeriodWait is how far ahead of the ledger's and the gateway's clocks a period may end. It
	// covers the skew between those and the client's.
	maxPeriodWait = 5 * time.Second
	// clockPollInterval separates the reads of a ledger whose next entry will end the period.
	clockPollInterval = 20 * time.Millisecond
	// statementTimeout bounds the wait for the period's end plus the search for a page's first entry. It
	// interrupts no read.
	statementTimeout = 30 * time.Second
)

// GetStatement implements ClearingService.
func (s *Service) GetStatement(ctx context.Context, request *pb.GetStatementRequest) (*pb.GetStatementResponse, error) {
	position, tokenError := s.pageTokens.OpenToken(request)
	ledger, err := s.groups.GetLedger(request.Ledger)
	if err := apierror.GetFirst(tokenError, err,
		access.GetCaller(ctx).ResolveOwner("participant", &request.Participant)); err != nil {
		return nil, err
	}
	query := &pb.StatementQuery{
		Participant: request.Participant, FromMs: request.FromMs, UntilMs: request.UntilMs,
		Limit: uint32(pb.GetPageSize(request.GetLimit())), PageToken: position.Token,
	}
	deadline := time.Now().Add(statementTimeout)
	startsAtHorizon := query.FromMs == 0 && len(query.PageToken) == 0
	for {
		result, err := readEndedPeriod(ctx, ledger, query, deadline)
		if err != nil {
			return nil, err
		}
		hadEntries := len(result.Statement.Entries) > 0
		if err := completeEntries(ctx, ledger, request.Participant, result.Statement, startsAtHorizon); err != nil {
			return nil, err
		}
		// A page's balances are known only once an entry, or the end of the history, has been found.
		query.PageToken = result.NextPageToken
		if (hadEntries || len(query.PageToken) > 0) && len(result.Statement.Entries) == 0 {
			if hadEntries {
				// The whole page has expired, so the statement starts again at the horizon.
				query.PageToken = nil
			}
			if time.Now().After(deadline) {
				return nil, ledger.ConvertError(context.DeadlineExceeded)
			}
			continue
		}
		response := &pb.GetStatementResponse{Statement: result.Statement, UntilMs: query.UntilMs}
		request.UntilMs = query.UntilMs
		if len(query.PageToken) > 0 {
			response.NextPageToken = s.pageTokens.SealToken(request, &paging.Position{Token: query.PageToken})
		}
		return response, nil
	}
}

// readEndedPeriod executes query once the ledger's clock has passed its period.
// It replaces an UntilMs of 0 with the time that it stands for.
func readEndedPeriod(
	ctx context.Context, l *groupclient.Ledger,
	query *pb.StatementQuery,
	deadline time.Time,
) (*pb.LedgerQueryResult, *pb.Error) {
	for {
		result, err := l.ExecuteQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Statement{Statement: query}})
		// A result without a time is not the ledger's own answer.
		if hasNotEnded := err.GetCode() == apierror.Unavailable && result.TimeMs != 0; !hasNotEnded {
			if query.UntilMs == 0 {
				query.UntilMs = result.TimeMs
			}
			return result, err
		}
		if query.UntilMs == 0 {
			query.UntilMs = max(query.FromMs, result.TimeMs+1)
		}
		// Just after an outage, the ledger still has the time of its last entry.
		remainingMS := query.UntilMs - max(result.TimeMs, time.Now().UnixMilli())
		if remainingMS > maxPeriodWait.Milliseconds() {
			return nil, pb.NewError(apierror.InvalidArgument,
				"the period has not ended: it reaches %s, and the clock of %s reads %s; "+
					"omit its end for a statement up to now",
				formatTime(query.UntilMs), l.Name, formatTime(result.TimeMs))
		}
		if time.Now().After(deadline) ||
			!wait.SleepUnlessDone(ctx, max(time.Duration(remainingMS)*time.Millisecond, clockPollInterval)) {
			return nil, err
		}
	}
}

func formatTime(timeMS int64) string { return time.UnixMilli(timeMS).UTC().Format(time.RFC3339Nano) }
