package days

import (
	"context"
	"math"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// recordDayActionsPeriodically returns when ctx ends.
func (s *Service) recordDayActionsPeriodically(ctx context.Context) {
	for wait.SleepUntilMultiple(ctx, idleCloseInterval) {
		s.recordDayActions(ctx)
	}
}

func (s *Service) readLatestDay(ctx context.Context) (*pb.LedgerQueryResult, *pb.Error) {
	return s.groups.Ledgers[0].ExecuteQuery(ctx, newStateQuery(math.MaxUint32))
}

// recordDayActions moves the closes and schedules that ledger 1 keeps into the registry. After an error they stay on
// the ledger for the next call of any gateway.
func (s *Service) recordDayActions(ctx context.Context) {
	result, err := s.readLatestDay(ctx)
	if err != nil {
		return
	}
	for _, batch := range result.Day.GetState().GetUnrecordedActions() {
		if s.actions.SendActions(ctx, batch) != nil {
			return
		}
		kind := &pb.DayCommand_ConfirmActions{ConfirmActions: batch.BatchId}
		confirmation := pb.NewDayCommand(&pb.DayCommand{Kind: kind})
		// No caller waits for the commit, because recording an action again changes nothing.
		s.groups.Ledgers[0].SubmitBatch(groupclient.EncodeCommands(wire.Actor{}, confirmation), 1, replica.PriorityHigh,
			func(*pb.LedgerResponse) {})
	}
}
