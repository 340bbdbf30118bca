package writes

import (
	"cmp"
	"context"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ConfirmObligation implements ClearingService.
func (s *Service) ConfirmObligation(ctx context.Context, request *pb.ConfirmObligationRequest) (*pb.WriteResult, error) {
	return s.executeWrite(ctx, &pb.Write{Kind: &pb.Write_Confirm{Confirm: request}})
}

func routeConfirmation(client *access.Caller, request *pb.ConfirmObligationRequest) (routedCommand, *pb.Error) {
	valueDate, dateError := swap.ParseDate("value_date", request.ValueDate)
	latestDate, latestDateError := swap.ParseDate("latest_value_date", request.LatestValueDate)
	command := &pb.ConfirmObligationCommand{
		RequestId: request.RequestId, Debtor: request.Debtor, Id: request.Id, Creditor: request.Creditor,
		Amount: request.Amount, MinAmount: *cmp.Or(request.MinAmount, &request.Amount),
		ValueDate: valueDate, LatestValueDate: cmp.Or(latestDate, valueDate), Operator: access.GetOperatorName(client),
	}
	err := client.ResolveOwner("creditor", &command.Creditor)
	err = apierror.GetFirst(err, dateError, latestDateError, swap.ValidateConfirmation(command),
		lookalike.ValidateNewID("request_id", command.RequestId))
	return routedCommand{
		ledger: request.Ledger, currency: request.Currency, minVersion: machine.VersionObligationExtensions,
		command: &pb.LedgerCommand{Kind: &pb.LedgerCommand_ConfirmObligation{ConfirmObligation: command}},
	}, err
}
