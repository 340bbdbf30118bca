package gateway

import (
	"context"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// GetAccount implements ClearingService.
func (g *Gateway) GetAccount(ctx context.Context, request *pb.GetAccountRequest) (*pb.Account, error) {
	account, _, err := g.readAccount(ctx, request)
	if err != nil {
		return nil, err
	}
	return account, nil
}

// WatchAccount implements ClearingService.
func (g *Gateway) WatchAccount(
	ctx context.Context, request *pb.GetAccountRequest, stream *connect.ServerStream[pb.Account],
) error {
	return watchValue(ctx, g, stream, func() (watchedValue[*pb.Account], *pb.Error) {
		account, cursor, err := g.readAccount(ctx, request)
		return watchedValue[*pb.Account]{
			value: account, ledger: request.Ledger, participant: request.Participant, cursor: cursor,
		}, err
	})
}

func (g *Gateway) readAccount(ctx context.Context, request *pb.GetAccountRequest) (*pb.Account, uint64, *pb.Error) {
	ledger, err := g.groups.GetLedger(request.Ledger)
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
func (g *Gateway) ListAccounts(ctx context.Context, request *pb.ListAccountsRequest) (*pb.ListAccountsResponse, error) {
	position, tokenError := g.openPageToken(request)
	ledgers, err := g.groups.SelectLedger(request.Ledger)
	if err := apierror.GetFirst(tokenError, err,
		access.GetCaller(ctx).ResolveFilter("participant", &request.Participant)); err != nil {
		return nil, err
	}
	pageSize := pb.GetPageSize(request.GetLimit())
	sources := newLedgerSources(ledgers, func(token []byte) *pb.LedgerQuery {
		return groupclient.NewAccountsQuery(&pb.AccountsQuery{
			Participant: request.Participant, Limit: uint32(pageSize), PageToken: token,
		})
	}, (*pb.LedgerQueryResult).GetAccounts)
	listed, err := readPage(ctx, sources, position, pageSize, request.AllowPartial)
	if err != nil {
		return nil, err
	}
	return &pb.ListAccountsResponse{
		Accounts:           listed.items,
		NextPageToken:      g.sealPageToken(request, listed.next),
		UnreachableLedgers: listed.unreachableGroups,
	}, nil
}
