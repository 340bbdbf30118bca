// Package tradeload posts trades and moves beside a replayed day, and reconciles its members' balances with their results.
package tradeload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/lab/replay"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	traderCount  = 200
	providerName = "trader-provider"
	idPrefix     = "trade-"
	// ampleFunds cover any number of trades of at most maxAmount that a run can post.
	ampleFunds, maxAmount = 1e15, 1e8
	// With Parameters.IsAdverse, one trader in scarceDivisor has funds for only a few trades, one trade in cancelDivisor gets each
	// party's cancellation, and one in moveDivisor is followed by a move.
	scarceDivisor, cancelDivisor, moveDivisor = 10, 5, 20
	// closeCount days are closed in an adverse run.
	closeCount = 4

	batchInterval = 10 * time.Millisecond
	retryInterval = 200 * time.Millisecond
	// randomStream keeps the trades independent of the day's random streams.
	randomStream = 1 << 33
)

// Parameters describes the load.
type Parameters struct {
	Seed     uint64
	Rate     float64
	Duration time.Duration
	// IsAdverse adds scarce funds, slices, cancellations, moves and closes that pay the due debts.
	IsAdverse bool
}

// Result describes a run whose balances are reconciled.
type Result struct {
	// A trade is either settled or cancelled. PartialCount of the latter have settled slices.
	SettledCount, CancelledCount, PartialCount int
	SettledMoveCount, MoveCount                int
	// Latencies has, in ascending order, the time from each settled trade's scheduled posts to the outcome of its last swap.
	Latencies []time.Duration
}

// Load is one run. Its RunTraffic is a replay.Options.During, and its ObserveOutcome a replay.Options.OnOutcome.
type Load struct {
	parameters  Parameters
	ledgerCount int
	api         *client.Client
	// trades has one party's instruction for each trade.
	trades []*pb.PostTradeRequest

	mutex     sync.Mutex
	startTime time.Time
	// expected has the balances that the deposits and the results so far imply.
	expected map[account]int64
	result   Result
}

type account struct {
	participant string
	ledger      uint32
}

// NewLoad draws the trades.
func NewLoad(parameters Parameters, ledgerCount int) (*Load, error) {
	if ledgerCount < 2 || !(parameters.Rate > 0 && parameters.Rate <= 100_000) {
		return nil, fmt.Errorf("ledger_count=%d and trades=%g, expected at least 2 ledgers and up to 100000 trades a second", ledgerCount, parameters.Rate)
	}
	l := &Load{parameters: parameters, ledgerCount: ledgerCount, expected: map[account]int64{}}
	random := rand.New(rand.NewPCG(parameters.Seed, randomStream))
	drawPair := func(count int) (first, second int) {
		first = random.IntN(count)
		return first, (first + 1 + random.IntN(count-1)) % count
	}
	for index := range int(parameters.Rate * parameters.Duration.Seconds()) {
		party, counterparty := drawPair(traderCount)
		payIndex, receiveIndex := drawPair(ledgerCount)
		trade := &pb.PostTradeRequest{
			Id: idPrefix + strconv.Itoa(index), Party: getTraderName(party), Counterparty: getTraderName(counterparty), SliceCount: 1,
			PayLedger: uint32(payIndex + 1), PayAmount: 100 + random.Int64N(maxAmount),
			ReceiveLedger: uint32(receiveIndex + 1), ReceiveAmount: 100 + random.Int64N(maxAmount),
		}
		if parameters.IsAdverse && random.IntN(2) == 0 {
			trade.SliceCount += random.Uint32N(10)
		}
		l.trades = append(l.trades, trade)
	}
	return l, nil
}

func getTraderName(index int) string { return fmt.Sprintf("trader-%03d", index) }

// GetResult follows RunTraffic and the day's audit.
func (l *Load) GetResult() Result {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	slices.Sort(l.result.Latencies)
	return l.result
}

func (l *Load) getScheduledOffset(index int) time.Duration {
	return time.Duration(float64(index) / l.parameters.Rate * float64(time.Second))
}

// ObserveOutcome times the trades.
func (l *Load) ObserveOutcome(cycle *pb.Cycle) {
	if cycle.Status != pb.CycleStatus_CYCLE_STATUS_SETTLED || len(cycle.Legs) == 0 {
		return
	}
	purpose := cycle.Legs[0].GetPurpose()
	if index, err := strconv.Atoi(strings.TrimPrefix(purpose.GetTradeId(), idPrefix)); err == nil && purpose.ToSlice == l.trades[index].SliceCount {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.result.Latencies = append(l.result.Latencies, time.Since(l.startTime)-l.getScheduledOffset(index))
	}
}

// RunTraffic returns an error unless, in the end, each balance is what the trades' settled slices and the moves imply.
func (l *Load) RunTraffic(ctx context.Context, traffic replay.Traffic) error {
	l.api = traffic.Client
	if err := l.fundTraders(ctx); err != nil {
		return err
	}
	l.mutex.Lock()
	l.startTime = time.Now()
	l.mutex.Unlock()
	tasks, taskCtx := errgroup.WithContext(ctx)
	if l.parameters.IsAdverse {
		tasks.Go(func() error { return l.closeDays(taskCtx) })
	}
	for first := 0; first < len(l.trades) && wait.SleepUnlessDone(taskCtx, batchInterval); {
		start, end := first, min(int(time.Since(l.startTime).Seconds()*l.parameters.Rate), len(l.trades), first+client.MaxBatchItems/2)
		tasks.Go(func() error { return l.postTrades(taskCtx, start, end) })
		first = end
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	return l.reconcileBalances(ctx)
}

func (l *Load) fundTraders(ctx context.Context) error {
	var writes []*pb.Write
	for ledger := uint32(1); int(ledger) <= l.ledgerCount; ledger++ {
		for index := range traderCount + 1 {
			deposit := &pb.FundsRequest{Ledger: ledger, Participant: getTraderName(index), Amount: ampleFunds / traderCount}
			if index == traderCount {
				deposit.Participant = providerName
			} else if l.parameters.IsAdverse && index%scarceDivisor == 0 {
				deposit.Amount = maxAmount / 2
			}
			deposit.RequestId, l.expected[account{deposit.Participant, ledger}] = deposit.Participant, deposit.Amount
			writes = append(writes, &pb.Write{Kind: &pb.Write_Deposit{Deposit: deposit}})
		}
		writes = append(writes, &pb.Write{Kind: &pb.Write_Settings{Settings: &pb.UpdateAccountSettingsRequest{
			Ledger: ledger, Participant: providerName, RequestId: "limit", Settings: &pb.AccountSettings{ProviderLimit: new(int64(10 * maxAmount))},
		}}})
	}
	return l.applyWrites(ctx, writes)
}

// postTrades posts both sides of the trades from index first up to end.
func (l *Load) postTrades(ctx context.Context, first, end int) error {
	var posts, cancellations []*pb.Write
	for index := first; index < end; index++ {
		own := l.trades[index]
		for _, post := range []*pb.PostTradeRequest{own, {
			Id: own.Id, Party: own.Counterparty, Counterparty: own.Party, SliceCount: own.SliceCount,
			PayLedger: own.ReceiveLedger, PayAmount: own.ReceiveAmount, ReceiveLedger: own.PayLedger, ReceiveAmount: own.PayAmount,
		}} {
			posts = append(posts, &pb.Write{Kind: &pb.Write_PostTrade{PostTrade: post}})
		}
		// The cancellations race with the trade's first swap.
		if index%cancelDivisor == 0 {
			cancellations = append(cancellations, buildCancellation(own, own.Party, own.Counterparty))
		}
		if index%(cancelDivisor-1) == 0 {
			cancellations = append(cancellations, buildCancellation(own, own.Counterparty, own.Party))
		}
	}
	if err := l.applyWrites(ctx, posts); err != nil || !l.parameters.IsAdverse {
		return err
	}
	if err := l.applyWrites(ctx, cancellations); err != nil {
		return err
	}
	for index := first; index < end; index++ {
		if index%moveDivisor == 0 {
			if err := l.moveFunds(ctx, l.trades[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

func getTradeKey(trade *pb.PostTradeRequest, party, counterparty string) *pb.TradeKey {
	return &pb.TradeKey{Ledger: min(trade.PayLedger, trade.ReceiveLedger), Party: party, Counterparty: counterparty, Id: trade.Id}
}

func buildCancellation(trade *pb.PostTradeRequest, party, counterparty string) *pb.Write {
	return &pb.Write{Kind: &pb.Write_CancelTrade{CancelTrade: &pb.CancelTradeRequest{Key: getTradeKey(trade, party, counterparty), RequestId: trade.Id}}}
}

// repeatCall returns the first result of call that is no retryable error.
func repeatCall[Response any](ctx context.Context, call func() (Response, error)) (Response, error) {
	for {
		response, err := call()
		if !client.GetError(err).GetRetryable() || !wait.SleepUnlessDone(ctx, retryInterval) {
			return response, err
		}
	}
}

// applyWrites repeats writes until each is accepted, or is the cancellation of a trade that has closed.
func (l *Load) applyWrites(ctx context.Context, writes []*pb.Write) error {
	for pending := range slices.Chunk(writes, client.MaxBatchItems) {
		_, err := repeatCall(ctx, func() (none struct{}, retryError error) {
			response, err := l.api.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: pending})
			if err != nil {
				return none, err
			}
			var remaining []*pb.Write
			for index, result := range response.Results {
				switch {
				case result.Error.GetRetryable():
					remaining, retryError = append(remaining, pending[index]), result.Error
				case result.Error != nil && (pending[index].GetCancelTrade() == nil || result.Error.Code != pb.ErrorCode_ERROR_CODE_OBLIGATION_CLOSED):
					return none, fmt.Errorf("write={%v}: %w", pending[index], result.Error)
				}
			}
			pending = remaining
			return none, retryError
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// moveFunds moves the party's amount of trade between its two ledgers, which must have one currency.
func (l *Load) moveFunds(ctx context.Context, trade *pb.PostTradeRequest) error {
	request := &pb.MoveFundsRequest{
		Participant: trade.Party, FromLedger: trade.PayLedger, ToLedger: trade.ReceiveLedger, Amount: trade.PayAmount, RequestId: trade.Id,
	}
	cycle, err := repeatCall(ctx, func() (*pb.Cycle, error) {
		cycle, err := l.api.MoveFunds(ctx, request)
		if err == nil && !cycle.Status.IsFinal() {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the move has status=%s", cycle.Status)
		}
		return cycle, err
	})
	if err != nil {
		return fmt.Errorf("move={%v}: %w", request, err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.result.MoveCount++; cycle.Status == pb.CycleStatus_CYCLE_STATUS_SETTLED {
		l.result.SettledMoveCount++
		l.expectPayment(request.FromLedger, request.Participant, providerName, request.Amount)
		l.expectPayment(request.ToLedger, providerName, request.Participant, request.Amount)
	}
	return nil
}

// closeDays closes the dates up to today, evenly over the run.
func (l *Load) closeDays(ctx context.Context) error {
	for index := range closeCount {
		if err := wait.SleepFor(ctx, time.Until(l.startTime.Add(l.parameters.Duration*time.Duration(index+1)/(closeCount+1)))); err != nil {
			return err
		}
		request := &pb.CloseDayRequest{Date: l.startTime.UTC().AddDate(0, 0, index+1-closeCount).Format(time.DateOnly), PayDue: true}
		if _, err := repeatCall(ctx, func() (*pb.BusinessDay, error) { return l.api.CloseDayAndWait(ctx, request) }); err != nil {
			return fmt.Errorf("close date=%s: %w", request.Date, err)
		}
	}
	return nil
}
