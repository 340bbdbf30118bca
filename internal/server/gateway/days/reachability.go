package days

import (
	"context"
	"math"
	"sync/atomic"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// partialEnvironment is for the readers of a partial calendar. It does not wait for a ledger whose last read of the
// calendar has timed out, so that an outage costs them one timeout and not one for each read.
type partialEnvironment struct {
	closing.Environment
	// ledgers is indexed by ledger - 1.
	ledgers [wire.MaxLedgers]struct{ isDown, hasProbe atomic.Bool }
}

func (e *partialEnvironment) QueryLedger(
	ctx context.Context, number uint32, query *pb.LedgerQuery,
) (*pb.LedgerQueryResult, *pb.Error) {
	if _, isCalendar := query.GetDay().GetKind().(*pb.DayQuery_StateFromDate); !isCalendar {
		return e.Environment.QueryLedger(ctx, number, query)
	}
	ledger := &e.ledgers[number-1]
	if !ledger.isDown.Load() {
		result, err := e.Environment.QueryLedger(ctx, number, query)
		if err.GetCode() == apierror.Unavailable && ctx.Err() == nil {
			ledger.isDown.Store(true)
		}
		return result, err
	}
	if !ledger.hasProbe.Swap(true) {
		go func() {
			defer ledger.hasProbe.Store(false)
			// The query has a timeout of its own.
			_, err := e.Environment.QueryLedger(context.Background(), number, newStateQuery(math.MaxUint32))
			ledger.isDown.Store(err.GetCode() == apierror.Unavailable)
		}()
	}
	return nil, pb.NewError(apierror.Unavailable, "ledger=%d did not answer", number)
}

func newStateQuery(fromDate uint32) *pb.LedgerQuery {
	query := &pb.DayQuery{Kind: &pb.DayQuery_StateFromDate{StateFromDate: fromDate}}
	return &pb.LedgerQuery{Kind: &pb.LedgerQuery_Day{Day: query}}
}

// readCalendar returns a partial calendar only if allowPartial.
func (s *Service) readCalendar(ctx context.Context, fromDate uint32, allowPartial bool) (*closing.Calendar, *pb.Error) {
	if allowPartial {
		return closing.ReadPartialCalendar(ctx, s.partialEnvironment, fromDate)
	}
	return closing.ReadCalendar(ctx, s.environment, fromDate)
}
