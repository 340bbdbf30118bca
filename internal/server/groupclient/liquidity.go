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

// NoteRetirement makes the ledger end and refuse the trades with a side on the retired ledger with number. It is idempotent.
func (l *Ledger) NoteRetirement(ctx context.Context, number uint32) *pb.Error {
	return l.ExecuteCommand(ctx, &pb.LedgerCommand{Kind: &pb.LedgerCommand_NoteRetirement{NoteRetirement: number}}).Error
}
