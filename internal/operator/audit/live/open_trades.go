package live

import (
	"context"
	"fmt"
	"slices"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// openTrades has the arguments of audit.Auditor.ObserveOpenTrades.
type openTrades struct {
	pending []*pb.Trade
	legs    []*pb.OpenLeg
}

// readOpenTrades returns an element for each ledger of status. It reads them only if one has accepted a loss,
// which may be a trade's second ledger.
func (f *Follower) readOpenTrades(ctx context.Context, status *pb.ClusterStatus) ([]openTrades, error) {
	results := make([]openTrades, len(status.Ledgers))
	hasLoss := func(replica *pb.ReplicaInfo) bool { return len(replica.AcceptedLosses) > 0 }
	isAnyLost := false
	for _, ledger := range status.Ledgers {
		isAnyLost = isAnyLost || slices.ContainsFunc(ledger.Replicas, hasLoss)
	}
	for index, ledger := range status.Ledgers {
		if ledger.Status == nil || !isAnyLost {
			continue
		}
		number, result := uint32(index+1), &results[index]
		f.auditor.WatchTradeLegs(number)
		for trade, err := range f.api.IterateTrades(ctx, &pb.ListTradesRequest{Ledger: number, State: pb.TradeMatched, Limit: client.MaxBatchItems}) {
			if err != nil {
				return nil, fmt.Errorf("read the trades of ledger=%d: %w", number, err)
			}
			if trade.PendingSliceCount > 0 {
				result.pending = append(result.pending, trade)
			}
		}
		request := &pb.ListOpenLegsRequest{Ledger: number, Limit: client.MaxBatchItems}
		for hasPage := len(result.pending) > 0; hasPage; hasPage = request.PageToken != "" {
			page, err := f.api.ListOpenLegs(ctx, request)
			if err != nil {
				return nil, fmt.Errorf("read the open legs of ledger=%d: %w", number, err)
			}
			result.legs, request.PageToken = append(result.legs, page.Legs...), page.NextPageToken
		}
	}
	return results, nil
}
