package queries

import (
	"context"
	"slices"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/paging"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// GetAccount implements ClearingService.
func (s *Service) GetAccount(ctx context.Context, request *pb.GetAccountRequest) (*pb.Account, error) {
	account, _, err := s.ReadAccount(ctx, request)
	if err != nil {
		return nil, err
	}
	return account, nil
}

// ReadAccount returns the account of request if the caller may see it, and the cursor of the read.
func (s *Service) ReadAccount(ctx context.Context, request *pb.GetAccountRequest) (*pb.Account, uint64, *pb.Error) {
	ledger, err := s.groups.GetLedger(request.Ledger)
	if err := apierror.GetFirst(access.GetCaller(ctx).ResolveOwner("participant", &request.Participant), err); err != nil {
		return nil, 0, err
	}
	result, err := ledger.ExecuteQuery(ctx, groupclient.NewAccountsQuery(&pb.AccountsQuery{Participant: request.Participant}))
	if err != nil {
		return nil, 0, err
	}
	if len(result.Accounts) == 0 {
		return nil, 0, pb.NewError(apierror.NotFound, "participant=%q has no account on %s",
			request.Participant, ledger.Name)
	}
	return result.Accounts[0], result.Cursor, nil
}

// ListAccounts implements ClearingService.
func (s *Service) ListAccounts(ctx context.Context, request *pb.ListAccountsRequest) (*pb.ListAccountsResponse, error) {
	position, tokenError := s.pageTokens.OpenToken(request)
	ledgers, err := s.groups.SelectLedger(request.Ledger)
	if err := apierror.GetFirst(tokenError, err,
		access.GetCaller(ctx).ResolveFilter("participant", &request.Participant)); err != nil {
		return nil, err
	}
	pageSize := pb.GetPageSize(request.GetLimit())
	sources := paging.NewLedgerSources(ledgers, func(token []byte) *pb.LedgerQuery {
		return groupclient.NewAccountsQuery(&pb.AccountsQuery{
			Participant: request.Participant, Limit: uint32(pageSize), PageToken: token,
		})
	}, (*pb.LedgerQueryResult).GetAccounts)
	listed, err := paging.ReadPage(ctx, sources, position, pageSize, request.AllowPartial)
	if err != nil {
		return nil, err
	}
	return &pb.ListAccountsResponse{
		Accounts:           listed.Items,
		NextPageToken:      s.pageTokens.SealToken(request, listed.Next),
		UnreachableLedgers: listed.UnreachableGroups,
	}, nil
}

// ReadAccounts visits the members' accounts on a ledger, from the page of
// pageToken on. It leaves pageToken at the last page, to which new accounts are appended.
func ReadAccounts(
	ctx context.Context, ledger *groupclient.Ledger, pageToken *[]byte, visit func([]*pb.Account) *pb.Error,
) *pb.Error {
	isIssuer := func(account *pb.Account) bool { return account.Participant == swap.Issuer }
	for {
		query := groupclient.NewAccountsQuery(&pb.AccountsQuery{Limit: contract.MaxBatchItems, PageToken: *pageToken})
		result, err := ledger.ExecuteQuery(ctx, query)
		if err != nil {
			return err
		}
		if err := visit(slices.DeleteFunc(result.Accounts, isIssuer)); err != nil || len(result.NextPageToken) == 0 {
			return err
		}
		*pageToken = result.NextPageToken
	}
}
