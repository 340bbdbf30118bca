package client

import (
	"context"
	"iter"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// IterateTrades yields the open trades of every page of request. An error is the last element.
func (c *Client) IterateTrades(ctx context.Context, request *pb.ListTradesRequest) iter.Seq2[*pb.Trade, error] {
	return iterateList(ctx, request, c.ListTrades, (*pb.ListTradesResponse).GetTrades)
}

// getTradeKey returns the key of the trade that write posts or cancels, or nil.
func getTradeKey(write *pb.Write) *pb.TradeKey {
	if post := write.GetPostTrade(); post != nil {
		return &pb.TradeKey{Ledger: min(post.PayLedger, post.ReceiveLedger), Id: post.Id}
	}
	return write.GetCancelTrade().GetKey()
}
