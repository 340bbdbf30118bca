package trades

import (
	"context"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/grouptest"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/groupclient"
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

func TestFullSettlerWaitsOnlyForLedgersThatAnswer(t *testing.T) {
	t.Parallel()
	const answerDelay = time.Minute
	for roundTrip, expectsWait := range map[time.Duration]bool{time.Millisecond: true, time.Hour: false} {
		require.NoError(t, grouptest.RunWithLedger(t, grouptest.SlowLink{RoundTrip: roundTrip}, func(ctx context.Context, groups *groupclient.Cluster) *pb.Error {
			// The time is virtual.
			owner, startedAt := newSettler(&Service{groups: groups}, groups.Ledgers[0]), time.Now()
			owner.matched[0].inFlightCount = maxTradesInFlight
			defer time.AfterFunc(answerDelay, func() {
				owner.mutex.Lock()
				defer owner.mutex.Unlock()
				owner.matched[0].inFlightCount--
			}).Stop()
			if hasCapacity := owner.waitForCapacity(ctx, 1); !hasCapacity || time.Since(startedAt) >= answerDelay != expectsWait {
				t.Errorf("round_trip=%s gives has_capacity=%t after %s, expected true and waits=%t", roundTrip, hasCapacity, time.Since(startedAt), expectsWait)
			}
			return nil
		}))
	}
}

func TestOnlyAClaimOnTheSecondLedgerConfirmsASwap(t *testing.T) {
	t.Parallel()
	for record, expectedCount := range map[*pb.SubmissionRecord]int{
		{}:                                     0,
		{Expired: true}:                        0,
		{Expired: true, HasExpiredClaim: true}: 1,
		{Expired: true, ExpiredStatus: pb.CycleStatus_CYCLE_STATUS_SETTLED}:  1,
		{Expired: true, ExpiredStatus: pb.CycleStatus_CYCLE_STATUS_REFUNDED}: 0,
	} {
		second := grouptest.StubbedGroup{AnswerQuery: func([]byte) pb.Marshaler {
			return &pb.LedgerQueryResult{
				Version: machine.VersionTradeConfirmations, Submissions: []*pb.SubmissionRecord{record},
				Liquidity: &pb.LiquidityResult{AcceptsLegs: true},
			}
		}}
		require.NoError(t, grouptest.RunWithLedger(t, second, func(ctx context.Context, groups *groupclient.Cluster) *pb.Error {
			trade := &pb.Trade{First: &pb.TradeSide{}, Second: &pb.TradeSide{}, UnconfirmedSwap: &pb.UnconfirmedSwap{SubmissionId: "swap"}}
			owner := &settler{service: &Service{groups: groups}}
			if commands := owner.buildConfirmations(ctx, groups.Ledgers[0], []*pb.Trade{trade}); len(commands) != expectedCount {
				t.Errorf("record={%v} gives confirmation_count=%d, expected %d", record, len(commands), expectedCount)
			}
			return nil
		}))
	}
}
