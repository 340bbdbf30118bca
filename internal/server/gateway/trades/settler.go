package trades

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/gateway/cycles"
	"github.com/cervane/cervane/internal/server/gateway/joblease"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The gateway that posts a trade's second instruction submits its swap at once. One gateway also sweeps each ledger for
// the trades that were unfunded, not due or refused, or whose gateway failed. The ledger grants each slice only once.

const (
	sweepInterval = 500 * time.Millisecond
	// After a long sweep, the next one waits sweepIdleFactor times as long, up to maxSweepInterval.
	sweepIdleFactor, maxSweepInterval = 4, 5 * time.Second
	// capacityInterval separates the checks of a page that waits for the swaps in flight.
	capacityInterval = 20 * time.Millisecond
	// sweepDelayMS leaves a newly matched trade to the gateway that has posted it.
	sweepDelayMS = 1000
	// maxQueuedTrades and maxTradesInFlight bound one ledger's memory (S10). A sweep finds the trades that are not queued.
	maxQueuedTrades, maxTradesInFlight = 20_000, 20_000
	// sweepPageSize trades are read and planned together.
	sweepPageSize = 5000
)

// settler settles the trades that one ledger keeps.
type settler struct {
	service *Service
	ledger  *groupclient.Ledger
	// matched is indexed by the other ledger's number - 1, so that one that is down delays no other pair.
	matched   []tradeQueue
	idPrefix  string
	swapCount atomic.Uint64

	mutex sync.Mutex
	// inFlight has the sequence of each trade with a swap of this gateway.
	inFlight map[uint64]bool
	// lacksShard is true if a swap has ended without its shard since the previous sweep.
	lacksShard bool
}

type tradeQueue struct {
	// trades, unconfirmed and inFlightCount are guarded by settler.mutex.
	trades, unconfirmed []*pb.Trade
	inFlightCount       int
	added               chan struct{}
}

func newSettler(service *Service, ledger *groupclient.Ledger) *settler {
	s := &settler{
		service: service, ledger: ledger, matched: make([]tradeQueue, len(service.groups.Ledgers)),
		idPrefix: swap.TradePrefix + rand.Text() + "-", inFlight: map[uint64]bool{},
	}
	for index := range s.matched {
		s.matched[index].added = make(chan struct{}, 1)
	}
	return s
}

// SettleMatchedTrade takes the result of a post at the ledger's timeMS. It does not block.
func (s *Service) SettleMatchedTrade(trade *pb.Trade, timeMS int64) {
	if trade.GetState() != pb.TradeMatched || trade.MatchedAtMs != timeMS || trade.DueAtMs > timeMS ||
		int(trade.Second.Ledger) > len(s.settlers) {
		return
	}
	owner := s.settlers[trade.First.Ledger-1]
	queue := &owner.matched[trade.Second.Ledger-1]
	owner.mutex.Lock()
	if len(queue.trades) < maxQueuedTrades {
		queue.trades = append(queue.trades, trade)
	}
	owner.mutex.Unlock()
	wait.NotifyWaiter(queue.added)
}

// SettleTrades returns when ctx ends.
func (s *Service) SettleTrades(ctx context.Context) {
	var tasks sync.WaitGroup
	for _, owner := range s.settlers[:len(s.settlers)-1] {
		tasks.Go(func() { owner.sweepPeriodically(ctx) })
		for index := int(owner.ledger.Number); index < len(owner.matched); index++ {
			tasks.Go(func() { owner.settleQueue(ctx, &owner.matched[index]) })
		}
	}
	tasks.Wait()
}

func (s *settler) settleQueue(ctx context.Context, queue *tradeQueue) {
	for {
		select {
		case <-queue.added:
		case <-ctx.Done():
			return
		}
		s.mutex.Lock()
		trades, unconfirmed := queue.trades, queue.unconfirmed
		queue.trades, queue.unconfirmed = nil, nil
		s.mutex.Unlock()
		for page := range slices.Chunk(unconfirmed, sweepPageSize) {
			go s.confirmSwaps(ctx, page)
		}
		for page := range slices.Chunk(trades, sweepPageSize) {
			if s.waitForCapacity(ctx, len(page)) {
				s.submitFundedSlices(ctx, page, fundsBook{})
			}
		}
	}
}

func (s *settler) sweepPeriodically(ctx context.Context) {
	lease, label := &joblease.Lease{Job: "trades", Holder: s.service.name}, strconv.Itoa(int(s.ledger.Number))
	// After an error, the next sweep tries again.
	for interval := sweepInterval; wait.SleepUnlessDone(ctx, interval); {
		interval = wait.GetDelayToMultiple(2 * sweepInterval)
		summary, err := s.ledger.ReadLiquidity(ctx, &pb.LiquidityQuery{})
		if err != nil {
			continue
		}
		s.service.openTrades.WithLabelValues(label, "UNMATCHED").Set(float64(summary.Liquidity.UnmatchedTradeCount))
		s.service.openTrades.WithLabelValues(label, "MATCHED").Set(float64(summary.Liquidity.MatchedTradeCount))
		if summary.Liquidity.MatchedTradeCount > 0 {
			lease.RunJob(ctx, []*groupclient.Ledger{s.ledger}, func() (isImpeded bool) {
				readDuration, lacksLedger := s.sweepTrades(ctx, summary.TimeMs-sweepDelayMS)
				interval = min(max(sweepInterval, sweepIdleFactor*readDuration), maxSweepInterval)
				s.mutex.Lock()
				defer s.mutex.Unlock()
				isImpeded, s.lacksShard = s.lacksShard || lacksLedger, false
				return isImpeded
			})
		}
	}
}

// sweepTrades funds the oldest trades first. It returns the time that the ledger took to list them, and whether the
// other ledger of one is silent.
func (s *settler) sweepTrades(ctx context.Context, matchedBeforeMS int64) (readDuration time.Duration, lacksLedger bool) {
	query, funds := &pb.TradesQuery{ReadyBeforeMs: matchedBeforeMS, Limit: sweepPageSize}, fundsBook{}
	for hasMore := true; hasMore && s.waitForCapacity(ctx, sweepPageSize); hasMore = len(query.PageToken) > 0 {
		startedAt := time.Now()
		page, err := s.ledger.ExecuteQuery(ctx, newTradesQuery(query))
		if err != nil {
			break
		}
		readDuration, query.PageToken = readDuration+time.Since(startedAt), page.NextPageToken
		s.submitFundedSlices(ctx, page.Trades, funds)
		s.confirmSwaps(ctx, page.Trades)
	}
	for ledger := range funds {
		lacksLedger = lacksLedger || s.service.reader.IsSilent(s.service.groups.Ledgers[ledger-1])
	}
	return readDuration, lacksLedger
}

// waitForCapacity returns true once count more swaps may be in flight, and false if they would wait for a shard that is down.
func (s *settler) waitForCapacity(ctx context.Context, count int) bool {
	for probedAt := time.Now(); ; {
		inFlightCount, ledgers, lacksShard := s.countInFlight()
		if inFlightCount+count <= maxTradesInFlight {
			return true
		}
		if lacksShard || !wait.SleepUnlessDone(ctx, capacityInterval) {
			return false
		}
		if time.Since(probedAt) > groupclient.ProbeTimeout {
			concurrent.MapItems(ledgers, func(ledger *groupclient.Ledger) bool {
				s.service.reader.ProbeLedger(ctx, ledger)
				return true
			})
			probedAt = time.Now()
		}
	}
}

// countInFlight returns the number of swaps in flight, and their second ledgers. It omits those with a silent one, which
// may stay in doubt for its whole outage.
func (s *settler) countInFlight() (count int, ledgers []*groupclient.Ledger, lacksShard bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, ledger := range s.service.groups.Ledgers {
		if pairCount := s.matched[index].inFlightCount; pairCount > 0 && !s.service.reader.IsSilent(ledger) {
			count, ledgers = count+pairCount, append(ledgers, ledger)
		}
	}
	return count, ledgers, s.lacksShard
}

// fundsBook has, by ledger and participant, the funds that no swap has been planned for. A suspended account has -1.
// A ledger that does not answer or accepts no legs has nil.
type fundsBook map[uint32]map[string]int64

// readFunds adds the accounts of both parties on both ledgers of each trade.
func (s *settler) readFunds(ctx context.Context, trades []*pb.Trade, funds fundsBook) {
	missing := map[uint32][]string{}
	for _, trade := range trades {
		for _, ledger := range [...]uint32{trade.First.Ledger, trade.Second.Ledger} {
			if _, isKnown := funds[ledger]; !isKnown && s.service.groups.CheckWritable(ledger) == nil {
				funds[ledger] = map[string]int64{}
			}
			for _, name := range [...]string{trade.First.Payer, trade.Second.Payer} {
				if _, isKnown := funds[ledger][name]; !isKnown && funds[ledger] != nil {
					funds[ledger][name], missing[ledger] = 0, append(missing[ledger], name)
				}
			}
		}
	}
	ledgers := slices.Collect(maps.Keys(missing))
	for index, answer := range concurrent.MapItems(ledgers, func(ledger uint32) *pb.LiquidityResult {
		result, _ := s.service.reader.ReadLiquidity(ctx, s.service.groups.Ledgers[ledger-1], &pb.LiquidityQuery{Participants: missing[ledger]})
		return result.GetLiquidity()
	}) {
		ledger := ledgers[index]
		if answer.GetIsRetired() {
			// The retirement has missed these trades. After an error, the next sweep tries again.
			_ = s.ledger.NoteRetirement(ctx, ledger)
		}
		if !answer.GetAcceptsLegs() {
			funds[ledger] = nil
			continue
		}
		for position, name := range missing[ledger] {
			funds[ledger][name] = answer.Funds[position]
		}
	}
}

// submitFundedSlices submits one swap for each trade of which funds cover a slice, and deducts that from funds.
func (s *settler) submitFundedSlices(ctx context.Context, trades []*pb.Trade, funds fundsBook) {
	s.readFunds(ctx, trades, funds)
	var swaps []*pb.CycleSubmission
	var submitted []*pb.Trade
	s.mutex.Lock()
	for _, trade := range trades {
		first, second := trade.First, trade.Second
		firstFunds, secondFunds := funds[first.Ledger], funds[second.Ledger]
		toSlice := swap.FindFundedSlice(trade, firstFunds[first.Payer], secondFunds[second.Payer])
		if toSlice == trade.SettledSliceCount || min(firstFunds[second.Payer], secondFunds[first.Payer]) < 0 ||
			s.inFlight[trade.Sequence] || trade.UnconfirmedSwap != nil {
			continue
		}
		firstFunds[first.Payer] -= swap.GetSliceAmount(trade, first, toSlice)
		secondFunds[second.Payer] -= swap.GetSliceAmount(trade, second, toSlice)
		s.inFlight[trade.Sequence], submitted = true, append(submitted, trade)
		s.matched[second.Ledger-1].inFlightCount++
		swaps = append(swaps, swap.BuildTradeSwap(s.idPrefix+strconv.FormatUint(s.swapCount.Add(1), 10), trade, toSlice))
	}
	s.mutex.Unlock()
	s.service.cycles.SubmitCashSwaps(nil, swaps, func(result *pb.SubmitResult) {
		cycle, trade := cycles.DecodeCycle(result), submitted[result.Index]
		s.service.outcomes.WithLabelValues(strings.TrimPrefix(cycle.GetStatus().String(), "CYCLE_STATUS_")).Inc()
		s.mutex.Lock()
		delete(s.inFlight, trade.Sequence)
		s.matched[trade.Second.Ledger-1].inFlightCount--
		s.lacksShard = s.lacksShard || cycles.LacksShard(cycle, result.Error)
		if cycle.GetStatus() == pb.CycleStatus_CYCLE_STATUS_SETTLED {
			s.queueConfirmation(trade, swaps[result.Index].SubmissionId)
		}
		s.mutex.Unlock()
	})
}
