package trades

import (
	"context"
	"sync"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Both ledgers claim a trade's legs at once, so the one that keeps the trade must then learn of the other's claim. The
// gateway that has submitted the swap reports it, or else a sweep or GetTrade.

// queueConfirmation takes a trade whose swap has settled. It requires s.mutex.
func (s *settler) queueConfirmation(trade *pb.Trade, submissionID string) {
	queue := &s.matched[trade.Second.Ledger-1]
	if len(queue.unconfirmed) < maxQueuedTrades {
		queue.unconfirmed = append(queue.unconfirmed, &pb.Trade{
			Id: trade.Id, First: trade.First, Second: trade.Second, UnconfirmedSwap: &pb.UnconfirmedSwap{SubmissionId: submissionID},
		})
	}
	wait.NotifyWaiter(queue.added)
}

// confirmSwaps submits the confirmation of each unconfirmed swap of trades that its second ledger has paid. The channel
// is closed once they are answered. After an error, a later sweep tries again.
func (s *settler) confirmSwaps(ctx context.Context, trades []*pb.Trade) (answered <-chan struct{}) {
	byLedger := map[uint32][]*pb.Trade{}
	for _, trade := range trades {
		if trade.UnconfirmedSwap != nil && int(trade.Second.Ledger) <= len(s.matched) {
			byLedger[trade.Second.Ledger] = append(byLedger[trade.Second.Ledger], trade)
		}
	}
	var reads sync.WaitGroup
	var mutex sync.Mutex
	var commands []*pb.LedgerCommand
	for ledger, unconfirmed := range byLedger {
		reads.Go(func() {
			confirmations := s.buildConfirmations(ctx, s.service.groups.Ledgers[ledger-1], unconfirmed)
			mutex.Lock()
			defer mutex.Unlock()
			commands = append(commands, confirmations...)
		})
	}
	reads.Wait()
	done := make(chan struct{})
	if len(commands) == 0 {
		close(done)
	} else {
		s.ledger.SubmitCommands(commands, replica.PriorityHigh, func(*pb.LedgerResponse) { close(done) })
	}
	return done
}

// buildConfirmations reads the legs of trades on second, the ledger of their second sides.
func (s *settler) buildConfirmations(ctx context.Context, second *groupclient.Ledger, trades []*pb.Trade) (commands []*pb.LedgerCommand) {
	if s.service.reader.IsSilent(second) {
		return nil
	}
	query := &pb.SubmissionsQuery{}
	for _, trade := range trades {
		query.SubmissionIds = append(query.SubmissionIds, trade.UnconfirmedSwap.SubmissionId)
	}
	result, err := second.ExecuteQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: query}})
	if err != nil {
		return nil
	}
	// An absent record proves nothing, because the ledger may have lost its leg. The used ID of a claim outlasts its record.
	for index, record := range result.Submissions {
		if swap.HasClaimedLeg(record) || record.ExpiredStatus == pb.CycleStatus_CYCLE_STATUS_SETTLED {
			commands = append(commands, swap.BuildConfirmation(trades[index]))
		}
	}
	return commands
}
