package queries

import (
	"cmp"
	"context"
	"slices"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/paging"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func readBacking(ctx context.Context, ledger *groupclient.Ledger, query *pb.PendingQuery) (*pb.LedgerQueryResult, *pb.Error) {
	result, err := ledger.ExecuteQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Backing{Backing: query}})
	if err != nil {
		return nil, apierror.GetFirst(ledger.CheckVersion(machine.VersionVaults), err)
	}
	return result, nil
}

// GetBacking implements ClearingService.
func (s *Service) GetBacking(ctx context.Context, request *pb.GetBackingRequest) (*pb.Backing, error) {
	ledger, err := s.groups.GetLedger(request.Ledger)
	if err != nil {
		return nil, err
	}
	result, err := readBacking(ctx, ledger, &pb.PendingQuery{})
	if err != nil {
		return nil, err
	}
	if !access.GetCaller(ctx).SeesEverything() {
		return &pb.Backing{Vault: result.Backing.Vault}, nil
	}
	return result.Backing, nil
}

// ListPayouts implements ClearingService.
func (s *Service) ListPayouts(ctx context.Context, request *pb.ListPayoutsRequest) (*pb.ListPayoutsResponse, error) {
	position, tokenError := s.pageTokens.OpenToken(request)
	ledger, err := s.groups.GetLedger(request.Ledger)
	if err := apierror.GetFirst(tokenError, err); err != nil {
		return nil, err
	}
	query := &pb.PendingQuery{Limit: contract.MaxBatchItems, PageToken: position.Token}
	archived, err := readBacking(ctx, ledger, query)
	if err != nil {
		return nil, err
	}
	if len(archived.Payouts) > 0 {
		if err := requireArchived(ctx, ledger, archived); err != nil {
			return nil, err
		}
	}
	response := &pb.ListPayoutsResponse{Payouts: archived.Payouts, Backing: archived.Backing}
	if len(archived.NextPageToken) > 0 {
		response.NextPageToken = s.pageTokens.SealToken(request, &paging.Position{Token: archived.NextPageToken})
	}
	return response, nil
}

// requireArchived returns nil only if the log archive has the state of result.
func requireArchived(ctx context.Context, ledger *groupclient.Ledger, result *pb.LedgerQueryResult) *pb.Error {
	hasArchived := func(status *pb.MemberStatus) bool {
		// After an accepted loss, a later time belongs to another history.
		hasLaterLoss := slices.ContainsFunc(status.AcceptedLosses, func(loss *pb.AcceptedLoss) bool { return loss.EndMs > result.TimeMs })
		return status.Archive != nil && status.Archive.DetachmentReason == "" && status.TimeMs >= result.TimeMs && !hasLaterLoss
	}
	var reason string
	for _, status := range ledger.Client.GetStatus(ctx) {
		if hasArchived(status) {
			return nil
		}
		reason = cmp.Or(reason, status.Archive.GetDetachmentReason())
	}
	return pb.NewError(apierror.Unavailable, "%s orders no payout while it is not attached to its log archive: %s",
		ledger.Name, cmp.Or(reason, "no leader reports an archive with this state"))
}
