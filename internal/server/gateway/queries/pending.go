package queries

import (
	"context"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/paging"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func newWithdrawalsQuery(query *pb.PendingQuery) *pb.LedgerQuery {
	return &pb.LedgerQuery{Kind: &pb.LedgerQuery_Withdrawals{Withdrawals: query}}
}

// GetWithdrawal implements ClearingService.
func (s *Service) GetWithdrawal(ctx context.Context, request *pb.GetWithdrawalRequest) (*pb.Withdrawal, error) {
	ledger, err := s.groups.GetLedger(request.Ledger)
	err = apierror.GetFirst(access.GetCaller(ctx).ResolveOwner("participant", &request.Participant), err,
		swap.ValidateID("id", request.Id))
	if err != nil {
		return nil, err
	}
	result, err := ledger.ExecuteQuery(ctx, newWithdrawalsQuery(&pb.PendingQuery{Participant: request.Participant, Id: request.Id}))
	if err != nil {
		return nil, apierror.GetFirst(ledger.CheckVersion(machine.VersionPendingWithdrawals), err)
	}
	return result.Withdrawals[0], nil
}

// ListWithdrawals implements ClearingService.
func (s *Service) ListWithdrawals(ctx context.Context, request *pb.ListWithdrawalsRequest) (*pb.ListWithdrawalsResponse, error) {
	position, tokenError := s.pageTokens.OpenToken(request)
	ledgers, err := s.groups.SelectLedger(request.Ledger)
	err = apierror.GetFirst(tokenError, err, access.GetCaller(ctx).ResolveFilter("participant", &request.Participant))
	if err != nil {
		return nil, err
	}
	pageSize := pb.GetPageSize(request.Limit)
	sources := newPendingSources(ledgers, machine.VersionPendingWithdrawals, func(token []byte) *pb.LedgerQuery {
		return newWithdrawalsQuery(&pb.PendingQuery{Participant: request.Participant, Limit: uint32(pageSize), PageToken: token})
	}, (*pb.LedgerQueryResult).GetWithdrawals)
	listed, err := paging.ReadPage(ctx, sources, position, pageSize, request.AllowPartial)
	if err != nil {
		return nil, err
	}
	return &pb.ListWithdrawalsResponse{
		Withdrawals: listed.Items, NextPageToken: s.pageTokens.SealToken(request, listed.Next),
		UnreachableLedgers: listed.UnreachableGroups,
	}, nil
}

// ListApprovals implements ClearingService.
func (s *Service) ListApprovals(ctx context.Context, request *pb.ListApprovalsRequest) (*pb.ListApprovalsResponse, error) {
	position, tokenError := s.pageTokens.OpenToken(request)
	ledgers, err := s.groups.SelectLedger(request.Ledger)
	if err := apierror.GetFirst(tokenError, err); err != nil {
		return nil, err
	}
	pageSize := pb.GetPageSize(request.Limit)
	sources := newPendingSources(ledgers, machine.VersionApprovals, func(token []byte) *pb.LedgerQuery {
		return &pb.LedgerQuery{Kind: &pb.LedgerQuery_Approvals{Approvals: &pb.PendingQuery{Limit: uint32(pageSize), PageToken: token}}}
	}, (*pb.LedgerQueryResult).GetApprovals)
	listed, err := paging.ReadPage(ctx, sources, position, pageSize, request.AllowPartial)
	if err != nil {
		return nil, err
	}
	return &pb.ListApprovalsResponse{
		Approvals: listed.Items, NextPageToken: s.pageTokens.SealToken(request, listed.Next),
		UnreachableLedgers: listed.UnreachableGroups,
	}, nil
}

// newPendingSources is paging.NewLedgerSources for a query that a ledger below minVersion may not know. Such a ledger
// has no item.
func newPendingSources[Item pb.Sizer](
	ledgers []*groupclient.Ledger, minVersion uint8, newQuery func(token []byte) *pb.LedgerQuery,
	getItems func(*pb.LedgerQueryResult) []Item,
) []paging.Source[Item] {
	sources := paging.NewLedgerSources(ledgers, newQuery, getItems)
	for index, source := range sources {
		sources[index].Read = func(ctx context.Context, token []byte) ([]Item, []byte, *pb.Error) {
			items, nextToken, err := source.Read(ctx, token)
			if err.GetCode() == apierror.InvalidArgument && ledgers[index].Client.GetVersion() < minVersion {
				return nil, nil, nil
			}
			return items, nextToken, err
		}
	}
	return sources
}
