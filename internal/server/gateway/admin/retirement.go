package admin

import (
	"context"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// RetireLedger implements ClearingService.
func (s *Service) RetireLedger(ctx context.Context, request *pb.RetireLedgerRequest) (*pb.RetireLedgerResponse, error) {
	ledger, err := s.groups.GetLedger(request.Ledger)
	if err != nil {
		return nil, err
	}
	// Only a lower-numbered ledger keeps a trade with a side on this one.
	keepers := s.groups.ListLedgers()[:request.Ledger-1]
	if err := checkNoSecondSides(ctx, keepers, request.Ledger); err != nil {
		if status, _ := ledger.FetchStatus(ctx); status.GetRetiredAtMs() == 0 {
			return nil, err
		}
	}
	result := ledger.ExecuteCommand(ctx, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Retire{Retire: &pb.RetireCommand{}}})
	// An earlier version refuses the command as unknown.
	if result.Error.GetCode() == apierror.InvalidArgument && ledger.Client.GetVersion() < machine.VersionRetirement {
		return nil, pb.NewError(apierror.InvalidArgument, `ledger=%d cannot be retired before "cervane cluster finish-upgrade"`, request.Ledger)
	}
	if result.Error.GetCode() == apierror.InvalidArgument && !access.GetCaller(ctx).MayRead() {
		// The ledger's message lists balances.
		return nil, pb.NewError(apierror.InvalidArgument,
			"ledger=%d is not retired; a token with the permission read gets the funds or open records that prevent it", request.Ledger)
	}
	if result.Error != nil {
		return nil, result.Error
	}
	access.LogAction(ctx, s.config.Logger, "ledger retired", "ledger", request.Ledger)
	if err := apierror.GetFirst(concurrent.MapItems(keepers, func(keeper *groupclient.Ledger) *pb.Error {
		return keeper.NoteRetirement(ctx, request.Ledger)
	})...); err != nil {
		return nil, pb.NewError(apierror.Unavailable, "ledger=%d is retired, but another one may still accept trades with it; repeat the call: %s",
			request.Ledger, err.Message)
	}
	return &pb.RetireLedgerResponse{}, nil
}

// checkNoSecondSides fails if one of keepers has an open trade with a side on the ledger with number.
func checkNoSecondSides(ctx context.Context, keepers []*groupclient.Ledger, number uint32) *pb.Error {
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Trades{Trades: &pb.TradesQuery{SecondLedger: number, Limit: 1}}}
	for _, keeper := range keepers {
		// The previous release does not know the query, and has no trades.
		if result, err := keeper.ExecuteQuery(ctx, query); err != nil && err.Code != apierror.InvalidArgument {
			return err
		} else if len(result.GetTrades()) > 0 {
			return pb.NewError(apierror.InvalidArgument, "ledger=%d is not retired, because the open trade id=%q of ledger=%d has a side on it",
				number, result.Trades[0].Id, keeper.Number)
		}
	}
	return nil
}
