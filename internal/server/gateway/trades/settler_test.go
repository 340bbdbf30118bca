package trades

import (
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A cancellation returns such a trade if its entry also has the matching post, from a gateway that has restarted.
func TestTradeWithAnAddedLedgerIsLeftToOtherGateways(t *testing.T) {
	t.Parallel()
	owner := &settler{matched: make([]tradeQueue, 1)}
	service := &Service{settlers: []*settler{owner}}
	service.SettleMatchedTrade(&pb.Trade{State: pb.TradeMatched, First: &pb.TradeSide{Ledger: 1}, Second: &pb.TradeSide{Ledger: 2}}, 0)
	if queued := owner.matched[0].trades; len(queued) > 0 {
		t.Errorf("queued=%v, expected no trade", queued)
	}
}
