package days

import (
	"context"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// zonePublicationTimeout keeps a ledger that is down from delaying the answer to a schedule that ledger 1 has stored.
const zonePublicationTimeout = 3 * time.Second

// SetCloseSchedule implements ClearingService.
func (s *Service) SetCloseSchedule(
	ctx context.Context, request *pb.SetCloseScheduleRequest,
) (*pb.SetCloseScheduleResponse, error) {
	err := apierror.GetFirst(lookalike.ValidateNewID("request_id", request.RequestId),
		closing.ValidateScheduleRequest(request))
	if err != nil {
		return nil, err
	}
	if request.TimeZone != "" {
		if latest, err := s.readLatestDay(ctx); err != nil {
			return nil, err
		} else if latest.Day.GetVersion() < machine.VersionCalendarTimeZone {
			return nil, pb.NewError(apierror.InvalidArgument,
				`time_zone=%q needs a schedule until "cervane cluster finish-upgrade" has run`, request.TimeZone)
		}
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
	publicationCtx, cancel := context.WithTimeout(ctx, zonePublicationTimeout)
	defer cancel()
	isCopied, publicationErr := closing.PublishCalendar(publicationCtx, s.environment)
	if publicationErr != nil {
		s.logger.Warn("a ledger gets the calendar's schedule or time zone later", "error", publicationErr)
	}
	if !isCopied {
		if err := closing.InvalidateStandbySchedule(ctx, s.environment); err != nil {
			return nil, err
		}
	}
	return &pb.SetCloseScheduleResponse{Duplicate: result.Duplicate, Resent: result.Resent}, nil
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
