package days

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// publicationCallTimeout keeps a ledger that is down from delaying the answer to a change of the schedule.
	publicationCallTimeout = 3 * time.Second
	// maxPublicationCount covers a new zone's two revisions, and a conflict with a closer for each.
	maxPublicationCount = 4
)

// publicationEnvironment gives each call to a ledger its own timeout, so that one that is down leaves time for the others.
type publicationEnvironment struct{ closing.Environment }

func (e publicationEnvironment) QueryLedger(
	ctx context.Context, number uint32, query *pb.LedgerQuery,
) (*pb.LedgerQueryResult, *pb.Error) {
	ctx, cancel := context.WithTimeout(ctx, publicationCallTimeout)
	defer cancel()
	return e.Environment.QueryLedger(ctx, number, query)
}

func (e publicationEnvironment) ExecuteOnLedger(
	ctx context.Context, number uint32, command *pb.LedgerCommand,
) (*pb.LedgerResult, *pb.Error) {
	ctx, cancel := context.WithTimeout(ctx, publicationCallTimeout)
	defer cancel()
	return e.Environment.ExecuteOnLedger(ctx, number, command)
}

// SetCloseSchedule implements ClearingService.
func (s *Service) SetCloseSchedule(
	ctx context.Context, request *pb.SetCloseScheduleRequest,
) (*pb.SetCloseScheduleResponse, error) {
	err := apierror.GetFirst(lookalike.ValidateNewID("request_id", request.RequestId),
		closing.ValidateScheduleRequest(request))
	if err != nil {
		return nil, err
	}
	if err := s.checkTimeZone(ctx, request); err != nil {
		return nil, err
	}
	command := pb.NewDayCommand(&pb.DayCommand{
		Kind: &pb.DayCommand_SetSchedule{SetSchedule: request}, StoresAction: true,
	})
	result := s.groups.Ledgers[0].ExecuteCommand(ctx, command)
	if result.Error != nil {
		return nil, result.Error
	}
	access.LogAction(ctx, s.logger, "close schedule changed", "request", request.String())
	s.recordDayActions(ctx)
	if err := s.publishCalendar(ctx); err != nil {
		return nil, err
	}
	return &pb.SetCloseScheduleResponse{Duplicate: result.Duplicate, Resent: result.Resent}, nil
}

// checkTimeZone refuses a change of the zone while a ledger is down, which would use the old one after its return.
func (s *Service) checkTimeZone(ctx context.Context, request *pb.SetCloseScheduleRequest) *pb.Error {
	latest, err := s.readLatestDay(ctx)
	if err != nil {
		return err
	}
	if request.TimeZone != "" && latest.Day.GetVersion() < machine.VersionCalendarTimeZone {
		return pb.NewError(apierror.InvalidArgument,
			`time_zone=%q needs a schedule until "cervane cluster finish-upgrade" has run`, request.TimeZone)
	}
	name := cmp.Or(request.TimeZone, request.Schedule.GetTimeZone())
	if request.Schedule == nil && name == "" || name == latest.Day.GetState().GetTimeZoneName() {
		return nil
	}
	if _, err := closing.ReadCalendar(ctx, publicationEnvironment{s.environment}, math.MaxUint32); err != nil {
		return pb.NewError(apierror.Unavailable, "a change to time_zone=%q needs every ledger: %s", cmp.Or(name, "UTC"), err.Message)
	}
	return nil
}

// publishCalendar follows a change on ledger 1. It fails unless every ledger has the zone.
func (s *Service) publishCalendar(ctx context.Context) *pb.Error {
	for range maxPublicationCount {
		isCopied, publicationErr := closing.PublishCalendar(ctx, publicationEnvironment{s.environment})
		if publicationErr != nil {
			s.logger.Warn("a ledger gets the calendar's schedule or time zone later", "error", publicationErr)
		}
		if !isCopied {
			if err := closing.InvalidateStandbySchedule(ctx, s.environment); err != nil {
				return err
			}
		}
		latest, err := s.readLatestDay(ctx)
		if err == nil && (latest.Day.GetVersion() < machine.VersionCalendarTimeZone || closing.IsTimeZonePublished(latest.Day.State)) {
			return nil
		}
	}
	return pb.NewError(apierror.Unavailable, "ledger 1 has stored the time zone, and another ledger has yet to; repeat the request")
}

// ConfirmTime implements ClearingService.
func (s *Service) ConfirmTime(ctx context.Context, request *pb.ConfirmTimeRequest) (*pb.ConfirmTimeResponse, error) {
	// A ledger of the previous version has no gap, and would reject the command.
	latest, err := s.readLatestDay(ctx)
	if err != nil {
		return nil, err
	}
	if latest.Day.GetState().GetUnconfirmedTimeGap() == nil {
		return &pb.ConfirmTimeResponse{}, nil
	}
	command := pb.NewDayCommand(&pb.DayCommand{Kind: &pb.DayCommand_ConfirmTime{ConfirmTime: request}})
	if err := s.groups.Ledgers[0].ExecuteCommand(ctx, command).Error; err != nil {
		return nil, err
	}
	access.LogAction(ctx, s.logger, "time confirmed", "request", request.String())
	wait.NotifyWaiter(s.closeRequests)
	s.recordDayActions(ctx)
	return &pb.ConfirmTimeResponse{}, nil
}
