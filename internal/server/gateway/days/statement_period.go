package days

import (
	"cmp"
	"context"
	"math"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// statementPeriod is the extent of a statement.
type statementPeriod struct {
	// days has at least one.
	days []*pb.BusinessDay
	// selected has the ledgers of the request's currency, and omitted those of them that the statement lacks.
	selected, omitted wire.LedgerSet
}

// selectPeriod fills in the request's dates. The first page decides which ledgers are omitted.
func (s *Service) selectPeriod(
	ctx context.Context, request *pb.GetDayStatementRequest, isFirstPage bool, omitted wire.LedgerSet,
) (period statementPeriod, err *pb.Error) {
	_, fromError := swap.ParseDate("from_date", request.FromDate)
	_, throughError := swap.ParseDate("through_date", request.ThroughDate)
	period.selected, err = s.selectLedgers(request.Currency)
	if err := apierror.GetFirst(fromError, throughError, err); err != nil {
		return period, err
	}
	request.ThroughDate, period.omitted = cmp.Or(request.ThroughDate, request.FromDate), omitted
	var days []*pb.BusinessDay
	if mayOmit := isFirstPage && request.AllowPartial; request.Currency == "" && omitted == 0 && !mayOmit {
		days, _, err = s.archive.listClosedDays(ctx, request.ThroughDate)
	} else {
		days, err = s.listClosedDaysOf(ctx, period.selected&^omitted, mayOmit)
	}
	if err != nil {
		return period, err
	}
	var dates []string
	for _, day := range days {
		dates = append(dates, day.Date)
	}
	first, end, err := archive.SelectDates(dates, request.FromDate, request.ThroughDate)
	if err != nil {
		return period, err
	}
	request.FromDate = cmp.Or(request.FromDate, dates[first])
	request.ThroughDate = cmp.Or(request.ThroughDate, dates[end-1])
	period.days = days[first:end]
	_, unclosed := splitByPhase(days[end-1])
	period.omitted |= unclosed & period.selected
	return period, nil
}

// selectLedgers returns the ledgers of currency, or all if that is empty.
func (s *Service) selectLedgers(currency string) (selected wire.LedgerSet, err *pb.Error) {
	if currency == "" {
		return math.MaxUint64, nil
	}
	for _, ledger := range s.environment.ListLedgers() {
		if swap.ValidateCurrency(currency, ledger.Ledger, ledger.Currency) == nil {
			selected |= wire.NewLedgerSet(ledger.Ledger)
		}
	}
	if selected == 0 {
		return 0, pb.NewError(apierror.InvalidArgument, "currency=%.16q is not that of any ledger", currency)
	}
	return selected, nil
}

// listClosedDaysOf returns the days that all of selected have closed. If mayOmit and one of those ledgers is
// absent, it returns the days that any of them has closed.
func (s *Service) listClosedDaysOf(ctx context.Context, selected wire.LedgerSet, mayOmit bool) ([]*pb.BusinessDay, *pb.Error) {
	calendar, err := s.readCalendar(ctx, 0, true)
	if err != nil {
		return nil, err
	}
	unreachable := wire.NewLedgerSet(calendar.UnreachableLedgers...) & selected
	if unreachable != 0 && (!mayOmit || unreachable == selected) {
		return nil, pb.NewError(apierror.Unavailable, "ledgers=%v did not answer", unreachable.ListLedgers())
	}
	days := calendar.ListPartialDays()
	for ; len(days) > 0; days = days[:len(days)-1] {
		last := days[len(days)-1]
		isPartial := mayOmit && (unreachable|wire.NewLedgerSet(last.UnreachableLedgers...))&selected != 0
		if closed, unclosed := splitByPhase(last); closed&selected != 0 && (isPartial || unclosed&selected == 0) {
			return days, nil
		}
	}
	if unreachable != 0 {
		return nil, pb.NewError(apierror.Unavailable, "ledgers=%v did not answer, and no other has a closed day",
			unreachable.ListLedgers())
	}
	return nil, nil
}

// splitByPhase divides the ledgers that day covers. A ledger closes its days in order.
func splitByPhase(day *pb.BusinessDay) (closed, unclosed wire.LedgerSet) {
	for _, ledger := range day.Ledgers {
		if ledger.Phase == pb.DayClosed {
			closed |= wire.NewLedgerSet(ledger.Ledger)
		} else {
			unclosed |= wire.NewLedgerSet(ledger.Ledger)
		}
	}
	return closed, unclosed
}
