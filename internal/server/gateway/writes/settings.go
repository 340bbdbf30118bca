package writes

import (
	"context"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// UpdateAccountSettings implements ClearingService.
func (s *Service) UpdateAccountSettings(
	ctx context.Context, request *pb.UpdateAccountSettingsRequest,
) (*pb.WriteResult, error) {
	return s.executeWrite(ctx, &pb.Write{Kind: &pb.Write_Settings{Settings: request}})
}

func routeSettings(client *access.Caller, request *pb.UpdateAccountSettingsRequest) (routedCommand, *pb.Error) {
	command := &pb.UpdateSettingsCommand{
		RequestId: request.RequestId, Participant: request.Participant, Settings: request.Settings,
	}
	err := client.ResolveOwner("participant", &command.Participant)
	err = apierror.GetFirst(err, swap.ValidateParticipant("participant", command.Participant),
		swap.ValidateSettings(command.Settings), lookalike.ValidateNewID("request_id", command.RequestId))
	return routedCommand{
		ledger: request.Ledger, currency: request.Currency, minVersion: machine.VersionAccountSettings,
		command: &pb.LedgerCommand{Kind: &pb.LedgerCommand_UpdateSettings{UpdateSettings: command}},
	}, err
}
