package tradeload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// drainTimeout exceeds the bound within which every escrow of a swap with two legs is released.
	drainTimeout = 4 * time.Minute
	// maxConcurrentReads look up trades at once.
	maxConcurrentReads = 64
)

// expectPayment requires the mutex.
func (l *Load) expectPayment(ledger uint32, payer, payee string, amount int64) {
	l.expected[account{payer, ledger}] -= amount
	l.expected[account{payee, ledger}] += amount
}

// reconcileBalances ends the trades, and compares the balances with both sides of their settled slices. A side that was
// paid alone, or twice, leaves a difference.
func (l *Load) reconcileBalances(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	if err := repeatCheck(ctx, l.endOpenTrades); err != nil {
		return err
	}
	reads, readCtx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentReads)
	for _, posted := range l.trades {
		reads.Go(func() error { return l.expectSettledSlices(readCtx, posted) })
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	return repeatCheck(ctx, l.compareBalances)
}

// repeatCheck returns nil once check does, or its last two errors, of which the last may only report the end of ctx.
func repeatCheck(ctx context.Context, check func(context.Context) error) error {
	var previous error
	for err := check(ctx); err != nil; previous, err = err, check(ctx) {
		if !wait.SleepUnlessDone(ctx, retryInterval) {
			return errors.Join(previous, err)
		}
	}
	return nil
}

// endOpenTrades fails while a trade is open. In an adverse run both parties cancel it, because it may never be funded.
func (l *Load) endOpenTrades(ctx context.Context) error {
	var cancellations []*pb.Write
	for trade, err := range l.api.IterateTrades(ctx, &pb.ListTradesRequest{}) {
		if err != nil {
			return err
		}
		posted := &pb.PostTradeRequest{Id: trade.Id, PayLedger: trade.First.Ledger, ReceiveLedger: trade.Second.Ledger}
		cancellations = append(cancellations,
			buildCancellation(posted, trade.First.Payer, trade.Second.Payer), buildCancellation(posted, trade.Second.Payer, trade.First.Payer))
	}
	if len(cancellations) == 0 {
		return nil
	}
	err := fmt.Errorf("open_trade_count=%d, expected 0", len(cancellations)/2)
	if l.parameters.IsAdverse {
		return errors.Join(err, l.applyWrites(ctx, cancellations))
	}
	return err
}

func (l *Load) expectSettledSlices(ctx context.Context, posted *pb.PostTradeRequest) error {
	trade, err := repeatCall(ctx, func() (*pb.Trade, error) {
		return l.api.GetTrade(ctx, getTradeKey(posted, posted.Party, posted.Counterparty))
	})
	if err != nil {
		return fmt.Errorf("read trade id=%q: %w", posted.Id, err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	settledCount, sliceCount := int64(trade.SettledSliceCount), int64(posted.SliceCount)
	l.expectPayment(posted.PayLedger, posted.Party, posted.Counterparty, posted.PayAmount*settledCount/sliceCount)
	l.expectPayment(posted.ReceiveLedger, posted.Counterparty, posted.Party, posted.ReceiveAmount*settledCount/sliceCount)
	if trade.State == pb.TradeSettled {
		l.result.SettledCount++
	} else if l.result.CancelledCount++; settledCount > 0 {
		l.result.PartialCount++
	}
	return nil
}

func (l *Load) compareBalances(ctx context.Context) error {
	for key, expected := range l.expected {
		actual, err := l.api.GetAccount(ctx, &pb.GetAccountRequest{Ledger: key.ledger, Participant: key.participant})
		if err != nil {
			return err
		}
		if actual.Balance != expected || actual.Escrowed != 0 {
			return fmt.Errorf("account={%v}, expected balance=%d from the trades and moves, and no escrow", actual, expected)
		}
	}
	return nil
}
