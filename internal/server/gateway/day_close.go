package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/swap"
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
	gateway *Gateway
}

func (e closingEnvironment) ListLedgers() (ledgers []*pb.LedgerDescription) {
	for _, ledger := range e.gateway.groups.ListLedgers() {
		ledgers = append(ledgers, e.gateway.groups.DescribeLedger(ledger))
	}
	return ledgers
}

func (e closingEnvironment) GetShardCount() int { return len(e.gateway.groups.Shards) }

func (closingEnvironment) RunConcurrently(taskCount, limit int, run func(index int)) {
	outcomeEnvironment{}.RunConcurrently(taskCount, limit, run)
}

func (e closingEnvironment) QueryLedger(
	ctx context.Context, number uint32, query *pb.LedgerQuery,
) (*pb.LedgerQueryResult, *pb.Error) {
	ledger, err := e.gateway.groups.GetLedger(number)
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
	ledger, err := e.gateway.groups.GetLedger(number)
	if err != nil {
		return nil, err
	}
	result := ledger.ExecuteCommand(ctx, command)
	return result, result.Error
}

func (e closingEnvironment) QueryShard(
	ctx context.Context, shard int, query *pb.CoordinatorQuery,
) (*pb.CoordinatorQueryResult, *pb.Error) {
	return e.gateway.groups.Shards[shard-1].ExecuteQuery(ctx, query)
}

func (e closingEnvironment) ExecuteOnShard(ctx context.Context, number int, request *pb.CoordinatorRequest) *pb.Error {
	ctx, cancel := context.WithTimeout(ctx, groupclient.QueryTimeout)
	defer cancel()
	shard, response := e.gateway.groups.Shards[number-1], &pb.CoordinatorResponse{}
	reply, err := shard.Client.Execute(ctx, pb.Encode(request), replica.PriorityHigh)
	return apierror.GetFirst(shard.DecodeReply(reply, err, response), response.Error)
}

// advanceClosesPeriodically returns when ctx ends.
func (g *Gateway) advanceClosesPeriodically(ctx context.Context) {
	failureCount := promauto.With(g.config.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "cervane_gateway_close_failures_total", Help: "Errors of a close of day that are not retryable.",
	})
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { g.recordDayActionsPeriodically(ctx) })
	cutOffs := make(chan struct{}, 1)
	tasks.Go(func() {
		closer := closing.NewCloser(closingEnvironment{g}, g.config.Name)
		g.repeatCloseStep(ctx, g.closeRequests, failureCount, func() (bool, *pb.Error) {
			isInProgress, err := closer.AdvanceCutOffs(ctx)
			if isInProgress && err == nil {
				wait.NotifyWaiter(cutOffs)
			}
			return isInProgress, err
		})
	})
	closer := closing.NewCloser(closingEnvironment{g}, g.config.Name)
	g.repeatCloseStep(ctx, cutOffs, failureCount, func() (bool, *pb.Error) {
		isInProgress, err := closer.AdvanceStatements(ctx)
		g.metrics.closedDate.Set(float64(int64(closer.GetClosedDate()) * swap.DayMS / 1000))
		return isInProgress, err
	})
}

// repeatCloseStep calls step periodically and after each of requests, until ctx ends.
func (g *Gateway) repeatCloseStep(
	ctx context.Context, requests <-chan struct{}, failureCount prometheus.Counter,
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
			g.config.Logger.Warn("the close of a day is delayed", "error", err)
		case err.Message != lastFailure:
			lastFailure = err.Message
			failureCount.Inc()
			g.config.Logger.Error("the close of a day has failed", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-requests:
		case <-time.After(interval):
		}
	}
}

// CloseDay implements ClearingService.
func (g *Gateway) CloseDay(ctx context.Context, request *pb.CloseDayRequest) (*pb.BusinessDay, error) {
	date, err := apierror.ParseRequiredDate("date", request.Date)
	if err != nil {
		return nil, err
	}
	begun := &pb.LedgerDay{Date: date, PayDue: request.PayDue, Actor: access.DescribeOperator(ctx)}
	isNew, err := closing.BeginClose(ctx, closingEnvironment{g}, begun)
	if err != nil {
		return nil, err
	}
	wait.NotifyWaiter(g.closeRequests)
	var newAction *pb.OperatorAction
	if isNew {
		g.logAction(ctx, "close of day begun", "request", request.String())
		newAction = swap.DescribeClose(begun)
	}
	g.recordDayActions(ctx, newAction)
	day, err := closing.ReadBegunDay(ctx, closingEnvironment{g}, date)
	if err != nil {
		return nil, err
	}
	return day, nil
}

// ListDays implements ClearingService.
func (g *Gateway) ListDays(ctx context.Context, request *pb.ListDaysRequest) (*pb.ListDaysResponse, error) {
	fromDate, err := swap.ParseDate("from_date", request.FromDate)
	if err != nil {
		return nil, err
	}
	calendar, err := closing.ReadCalendar(ctx, closingEnvironment{g}, fromDate)
	if err != nil {
		return nil, err
	}
	response := &pb.ListDaysResponse{Days: calendar.ListDays(), Schedule: calendar.States[0].GetSchedule()}
	if pageSize := min(pb.GetPageSize(request.Limit), maxListedDays); len(response.Days) > pageSize {
		response.Days, response.NextFromDate = response.Days[:pageSize], response.Days[pageSize].Date
	}
	if !access.GetCaller(ctx).SeesEverything() {
		for _, day := range response.Days {
			for _, ledger := range day.Ledgers {
				ledger.Totals, ledger.IndexSha256 = nil, ""
			}
		}
	}
	return response, nil
}

// SetCloseSchedule implements ClearingService.
func (g *Gateway) SetCloseSchedule(
	ctx context.Context, request *pb.SetCloseScheduleRequest,
) (*pb.SetCloseScheduleResponse, error) {
	err := apierror.GetFirst(swap.ValidateNewID("request_id", request.RequestId),
		closing.ValidateSchedule(request.Schedule))
	if err != nil {
		return nil, err
	}
	// Version 3 would compare stores_action when request_id is reused.
	latest, err := g.readLatestDay(ctx)
	if err != nil {
		return nil, err
	}
	command := pb.NewDayCommand(&pb.DayCommand{
		Kind: &pb.DayCommand_SetSchedule{SetSchedule: request}, StoresAction: latest.Day.GetCanStoreActions(),
	})
	result := g.groups.Ledgers[0].ExecuteCommand(ctx, command)
	if result.Error != nil {
		return nil, result.Error
	}
	g.logAction(ctx, "close schedule changed", "request", request.String())
	var newAction *pb.OperatorAction
	if !result.Duplicate {
		newAction = swap.DescribeSchedule(request.Schedule)
	}
	g.recordDayActions(ctx, newAction)
	return &pb.SetCloseScheduleResponse{Duplicate: result.Duplicate, Resent: result.Resent}, nil
}
