package groupclient

import (
	"context"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ReadLiquidity fails with INVALID_ARGUMENT while the ledger has no moves and trades.
func (l *Ledger) ReadLiquidity(ctx context.Context, query *pb.LiquidityQuery) (*pb.LedgerQueryResult, *pb.Error) {
	execute := l.ExecuteQuery
	if query.ListsPositions {
		execute = l.ExecutePageQuery
	}
	result, err := execute(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Liquidity{Liquidity: query}})
	// The previous release does not know the query.
	if err.GetCode() == apierror.InvalidArgument || err == nil && result.Version < machine.VersionCashLegs {
		return nil, pb.NewError(apierror.InvalidArgument, `ledger=%d has no moves and trades before "cervane cluster finish-upgrade"`, l.Number)
	}
	return result, err
}
