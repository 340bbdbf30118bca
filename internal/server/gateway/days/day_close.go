package days

import (
	"context"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/extsort"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/outcome"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// idleCloseInterval bounds the delay of a scheduled cut-off, and of the takeover of another gateway's close.
	idleCloseInterval = time.Second
	// activeCloseInterval separates the steps of a close.
	activeCloseInterval = 100 * time.Millisecond
	// maxListedDays keeps a page of days with 64 ledgers each below pb.MaxPageBytes.
	maxListedDays = 366
)

// closingEnvironment implements closing.Environment.
type closingEnvironment struct {
	outcome.RealTime
	groups *groupclient.Cluster
	// sortDirectory is empty for the default directory of temporary files.
	sortDirectory string
}

// NewClosingEnvironment returns the environment in which package closing reaches groups.
func NewClosingEnvironment(groups *groupclient.Cluster) closing.Environment {
	return closingEnvironment{groups: groups}
}

func (e closingEnvironment) ListLedgers() (ledgers []*pb.LedgerDescription) {
	for _, ledger := range e.groups.ListLedgers() {
		ledgers = append(ledgers, e.groups.DescribeLedger(ledger))
	}
	return ledgers
}

func (e closingEnvironment) CreateSortFile() (extsort.File, error) {
	return extsort.CreateFile(e.sortDirectory)
}

func (e closingEnvironment) GetShardCount() int { return len(e.groups.Shards) }

func (e closingEnvironment) QueryLedger(
	ctx context.Context, number uint32, query *pb.LedgerQuery,
) (*pb.LedgerQueryResult, *pb.Error) {
	ledger, err := e.groups.GetLedger(number)
	if err != nil {
		return nil, err
	}
	if query.GetObligations() == nil && query.GetAccounts() == nil && query.GetDay().GetJournal() == nil {
		return ledger.ExecuteQuery(ctx, query)
	}
	return ledger.ExecutePageQuery(ctx, query)
}

func (e closingEnvironment) ExecuteOnLedger(
	ctx context.Context, number uint32, command *pb.LedgerCommand,
) (*pb.LedgerResult, *pb.Error) {
	ledger, err := e.groups.GetLedger(number)
	if err != nil {
		return nil, err
	}
	if command.GetDay().GetConfirmTime() != nil {
		// The ledger logs an action, which needs an actor.
		actor := wire.NewActor(pb.ActorRole_ACTOR_ROLE_OPERATOR, swap.CloseOperator, "")
		result := ledger.ExecuteBatch(ctx, groupclient.EncodeCommands(actor, command))
		return result, result.Error
	}
	// The statements' records have megabytes.
	result := ledger.ExecuteTransfer(ctx, command)
	return result, result.Error
}

func (e closingEnvironment) QueryShard(
	ctx context.Context, shard int, query *pb.CoordinatorQuery,
) (*pb.CoordinatorQueryResult, *pb.Error) {
	return e.groups.Shards[shard-1].ExecuteQuery(ctx, query)
}

func (e closingEnvironment) ExecuteOnShard(ctx context.Context, number int, request *pb.CoordinatorRequest) *pb.Error {
	ctx, cancel := context.WithTimeout(ctx, groupclient.QueryTimeout)
	defer cancel()
	_, err := e.groups.Shards[number-1].ExecuteRequest(ctx, request)
	return err
}

// AdvanceClosesPeriodically returns when ctx ends.
func (s *Service) AdvanceClosesPeriodically(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.recordDayActionsPeriodically(ctx) })
	tasks.Go(func() { s.moveDaysPeriodically(ctx) })
	cutOffs := make(chan struct{}, 1)
	tasks.Go(func() {
		closer := closing.NewCloser(&roundSizer{Environment: s.partialEnvironment}, s.name)
		closer.SetMover(s.mover)
		s.repeatCloseStep(ctx, s.closeRequests, func() (bool, *pb.Error) {
			wasAwaiting := closer.AwaitsTimeConfirmation()
			isInProgress, err := closer.AdvanceCutOffs(ctx)
			if !closer.AwaitsTimeConfirmation() {
				s.awaitsConfirmation.Set(0)
			} else if !wasAwaiting {
				s.awaitsConfirmation.Set(1)
				s.logger.Warn(`after a gap in the ledgers' time, no date closes by itself until "cervane day confirm-time"`)
			}
			if isInProgress && err == nil {
				wait.NotifyWaiter(cutOffs)
			}
			return isInProgress, err
		})
	})
	closer := closing.NewCloser(s.partialEnvironment, s.name)
	s.repeatCloseStep(ctx, cutOffs, func() (bool, *pb.Error) {
		isInProgress, err := closer.AdvanceStatements(ctx)
		s.closedDate.Set(float64(int64(closer.GetClosedDate()) * swap.DayMS / 1000))
		s.archive.observeDigests(closer.GetClosedDigests())
		return isInProgress, err
	})
}

// repeatCloseStep calls step periodically and after each of requests, until ctx ends.
func (s *Service) repeatCloseStep(
	ctx context.Context, requests <-chan struct{},
	step func() (isInProgress bool, err *pb.Error),
) {
	var lastFailure string
	for ctx.Err() == nil {
		interval := idleCloseInterval
		switch isInProgress, err := step(); {
		case !isInProgress && (err == nil || err.Retryable):
		case err == nil:
			interval = activeCloseInterval
		case err.Retryable:
			s.logger.Warn("the close of a day is delayed", "error", err)
		case err.Message != lastFailure:
			lastFailure = err.Message
			s.failureCount.Inc()
			s.logger.Error("the close of a day has failed", "error", err)
		}
		if interval == idleCloseInterval {
			interval = wait.GetDelayToMultiple(interval)
		}
		select {
		case <-ctx.Done():
		case <-requests:
		case <-time.After(interval):
		}
	}
}

// CloseDay implements ClearingService.
func (s *Service) CloseDay(ctx context.Context, request *pb.CloseDayRequest) (*pb.BusinessDay, error) {
	date, err := apierror.ParseRequiredDate("date", request.Date)
	if err != nil {
		return nil, err
	}
	begun := &pb.LedgerDay{Date: date, PayDue: request.PayDue, Actor: access.DescribeOperator(ctx)}
	calendar, err := s.readCalendar(ctx, date, request.AllowPartial)
	if err != nil {
		return nil, err
	}
	isNew, err := calendar.BeginClose(ctx, s.environment, begun)
	if err != nil {
		return nil, err
	}
	wait.NotifyWaiter(s.closeRequests)
	if isNew {
		access.LogAction(ctx, s.logger, "close of day begun", "request", request.String())
	}
	s.recordDayActions(ctx)
	environment := s.environment
	if request.AllowPartial {
		environment = s.partialEnvironment
	}
	day, err := closing.ReadBegunDay(ctx, environment, date, request.AllowPartial)
	if err != nil {
		return nil, err
	}
	if !access.GetCaller(ctx).MayRead() {
		removeTotals(day)
	}
	return day, nil
}

func removeTotals(day *pb.BusinessDay) {
	for _, ledger := range day.Ledgers {
		ledger.Totals, ledger.IndexSha256 = nil, ""
	}
}

// ListDays implements ClearingService.
func (s *Service) ListDays(ctx context.Context, request *pb.ListDaysRequest) (*pb.ListDaysResponse, error) {
	fromDate, err := swap.ParseDate("from_date", request.FromDate)
	if err != nil {
		return nil, err
	}
	calendar, err := s.readCalendar(ctx, fromDate, request.AllowPartial)
	if err != nil {
		return nil, err
	}
	lead, listDays := calendar.GetLeadState(), calendar.ListDays
	if request.AllowPartial {
		listDays = calendar.ListPartialDays
	}
	response := &pb.ListDaysResponse{
		Days: listDays(), Schedule: lead.GetSchedule(), TimeZone: lead.GetTimeZone().GetName(),
		UnconfirmedTimeGap: lead.GetUnconfirmedTimeGap(), AwaitsUpgrade: calendar.AwaitsUpgrade(),
	}
	if pageSize := min(pb.GetPageSize(request.Limit), maxListedDays); len(response.Days) > pageSize {
		response.Days, response.NextFromDate = response.Days[:pageSize], response.Days[pageSize].Date
	}
	absent := wire.NewLedgerSet(calendar.UnreachableLedgers...)
	for _, day := range response.Days {
		absent |= wire.NewLedgerSet(day.UnreachableLedgers...)
	}
	response.UnreachableLedgers = absent.ListLedgers()
	if !access.GetCaller(ctx).SeesEverything() {
		for _, day := range response.Days {
			removeTotals(day)
		}
	}
	return response, nil
}
