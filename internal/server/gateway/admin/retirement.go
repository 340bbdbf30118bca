package admin

import (
	"context"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/access"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// RetireLedger implements ClearingService.
func (s *Service) RetireLedger(ctx context.Context, request *pb.RetireLedgerRequest) (*pb.RetireLedgerResponse, error) {
	ledger, err := s.groups.GetLedger(request.Ledger)
	if err != nil {
		return nil, err
	}
	result := ledger.ExecuteCommand(ctx, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Retire{Retire: &pb.RetireCommand{}}})
	// An earlier version refuses the command as unknown.
	if result.Error.GetCode() == apierror.InvalidArgument && ledger.Client.GetVersion() < machine.VersionRetirement {
		return nil, pb.NewError(apierror.InvalidArgument, `ledger=%d cannot be retired before "cervane cluster finish-upgrade"`, request.Ledger)
	}
	if result.Error != nil {
		return nil, result.Error
	}
	access.LogAction(ctx, s.config.Logger, "ledger retired", "ledger", request.Ledger)
	return &pb.RetireLedgerResponse{}, nil
}
