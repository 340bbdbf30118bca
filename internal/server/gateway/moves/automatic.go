package moves

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/gateway/cycles"
	"github.com/cervane/cervane/internal/server/gateway/joblease"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/moves"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// roundInterval separates the rounds during a day, and those of a close that has nothing to do but wait.
	roundInterval = time.Second
	// A round reads every open debt. The next one waits readIdleFactor times as long as that took.
	readIdleFactor = 10
	// maxBatchSwaps of maxSwapsInFlight are submitted together. The latter leaves a shard room for found cycles.
	maxBatchSwaps, maxSwapsInFlight = 1000, 20_000

	// maxCloseStall is how long a close repeats moves of which none settles, as while a shard is down.
	maxCloseStall = time.Minute
	// maxCloseWait is how long a close without a move to make waits for the funds of open legs.
	maxCloseWait = 3 * time.Second
)

// groupByCurrency returns the groups of at least two ledgers, in order.
func groupByCurrency(ledgers []*groupclient.Ledger) (groups [][]*groupclient.Ledger) {
	byCurrency := map[string][]*groupclient.Ledger{}
	for _, ledger := range ledgers {
		byCurrency[ledger.Currency] = append(byCurrency[ledger.Currency], ledger)
	}
	for _, currency := range slices.Sorted(maps.Keys(byCurrency)) {
		if len(byCurrency[currency]) >= swap.MinHops {
			groups = append(groups, byCurrency[currency])
		}
	}
	return groups
}

// MoveFundsPeriodically makes the moves of the accounts with AUTOMATIC_MOVES_ALWAYS until ctx ends.
func (s *Service) MoveFundsPeriodically(ctx context.Context) {
	var tasks sync.WaitGroup
	for _, ledgers := range groupByCurrency(s.groups.Ledgers) {
		tasks.Go(func() {
			mover := &dayMover{service: s, ledgers: ledgers, lease: joblease.Lease{Job: "moves", Holder: s.name}}
			for interval := roundInterval; wait.SleepUnlessDone(ctx, interval); {
				readDuration := mover.runRound(ctx)
				interval = max(wait.GetDelayToMultiple(roundInterval), readIdleFactor*readDuration)
			}
		})
	}
	tasks.Wait()
}

// dayMover makes the automatic moves of one currency outside a close.
type dayMover struct {
	service *Service
	ledgers []*groupclient.Ledger
	lease   joblease.Lease
	// idleChangesMS has each ledger's changed_at_ms at the last round that had nothing to move.
	idleChangesMS map[uint32]int64
}

// runRound returns how long the positions took to read. It leaves out a ledger that does not answer, or that a close has taken over.
func (m *dayMover) runRound(ctx context.Context) (readDuration time.Duration) {
	summary, _ := readBook(ctx, m.ledgers, func(uint32) *pb.LiquidityQuery { return &pb.LiquidityQuery{} })
	changesMS := map[uint32]int64{}
	for ledger, source := range summary {
		m.service.available.WithLabelValues(strconv.Itoa(int(ledger))).Set(sumAvailable(source))
		changesMS[ledger] = source.ChangedAtMs
	}
	ledgers := selectLedgers(m.ledgers, summary, 0)
	if len(ledgers) == 0 || maps.Equal(changesMS, m.idleChangesMS) {
		return 0
	}
	// After an error, the next round tries again.
	_, _ = m.lease.RunJob(ctx, ledgers[0], func() *pb.Error {
		startedAt := time.Now()
		book, errs := readBook(ctx, ledgers, func(uint32) *pb.LiquidityQuery { return &pb.LiquidityQuery{ListsPositions: true} })
		readDuration = time.Since(startedAt)
		swaps := moves.PlanDayMoves(book)
		if m.idleChangesMS = nil; len(swaps) == 0 && apierror.GetFirst(errs...) == nil {
			m.idleChangesMS = changesMS
		}
		m.service.settleSwaps(ctx, "automatic", swaps)
		return nil
	})
	return readDuration
}

func sumAvailable(source *pb.LiquidityResult) (sum float64) {
	for _, provider := range source.Providers {
		sum += float64(provider.Available)
	}
	return sum
}

// selectLedgers returns those that can take part in the moves for the close of closeDate, or for no close if that is 0.
// It returns nil unless there is something to move between them.
func selectLedgers(ledgers []*groupclient.Ledger, summary moves.Book, closeDate uint32) (selected []*groupclient.Ledger) {
	for _, ledger := range ledgers {
		source := summary[ledger.Number]
		if source.GetAcceptsLegs() && source.CloseDate == closeDate &&
			(source.AlwaysAccountCount > 0 || closeDate != 0 && source.AutomaticAccountCount > 0) {
			selected = append(selected, ledger)
		}
	}
	if len(selected) < swap.MinHops {
		return nil
	}
	return selected
}

// settleSwaps gives the swaps their IDs, and returns once each has an outcome or ctx has ended.
func (s *Service) settleSwaps(ctx context.Context, cause string, swaps []*pb.CycleSubmission) int {
	var settledCount atomic.Int64
	prefix, inFlight := swap.MovePrefix+rand.Text()+"-", semaphore.NewWeighted(maxSwapsInFlight)
	for index, submission := range swaps {
		submission.SubmissionId = prefix + strconv.Itoa(index)
	}
	for batch := range slices.Chunk(swaps, maxBatchSwaps) {
		if inFlight.Acquire(ctx, int64(len(batch))) != nil {
			break
		}
		s.cycles.SubmitCashSwaps(nil, batch, func(result *pb.SubmitResult) {
			cycle := cycles.DecodeCycle(result)
			if s.countOutcome(cause, cycle); cycle.GetStatus() == pb.CycleStatus_CYCLE_STATUS_SETTLED {
				settledCount.Add(1)
			}
			inFlight.Release(1)
		})
	}
	_ = inFlight.Acquire(ctx, maxSwapsInFlight)
	return int(settledCount.Load())
}

// MoveFundsForClose is a closing.Mover.
func (s *Service) MoveFundsForClose(
	ctx context.Context, date uint32, numbers []uint32, payDebts func(ledgers []uint32) *pb.Error,
) (isFinished bool, err *pb.Error) {
	var covered []*groupclient.Ledger
	for _, number := range numbers {
		// A ledger that is being added takes no swap yet.
		if s.groups.CheckWritable(number) == nil {
			covered = append(covered, s.groups.Ledgers[number-1])
		}
	}
	for _, ledgers := range groupByCurrency(covered) {
		summary, errs := readBook(ctx, ledgers, func(uint32) *pb.LiquidityQuery { return &pb.LiquidityQuery{} })
		if err := apierror.GetFirst(errs...); err != nil {
			return false, err
		}
		if ledgers = selectLedgers(ledgers, summary, date); len(ledgers) == 0 {
			continue
		}
		lease := joblease.Lease{Job: "close", Holder: s.name}
		hasRun, err := lease.RunJob(ctx, ledgers[0], func() *pb.Error { return s.runCloseRounds(ctx, date, ledgers, summary, payDebts) })
		if !hasRun || err != nil {
			return false, err
		}
	}
	return true, nil
}

// runCloseRounds alternates moves and payments. It moves no cash for a debt that is newer than summary, so that new
// debts cannot postpone the cut-off.
func (s *Service) runCloseRounds(
	ctx context.Context, date uint32, ledgers []*groupclient.Ledger, summary moves.Book, payDebts func([]uint32) *pb.Error,
) *pb.Error {
	var roundCount, swapCount int
	for startedAt, progressAt := time.Now(), time.Now(); ; {
		book, errs := readBook(ctx, ledgers, func(ledger uint32) *pb.LiquidityQuery {
			return &pb.LiquidityQuery{ListsPositions: true, CloseDate: date, MaxSequence: max(summary[ledger].LastSequence, 1)}
		})
		if err := apierror.GetFirst(errs...); err != nil {
			return err
		}
		maps.DeleteFunc(book, func(_ uint32, source *pb.LiquidityResult) bool {
			return !source.AcceptsLegs || source.CloseDate != date
		})
		swaps, maxIdle := moves.PlanCloseMoves(book, roundCount), time.Duration(0)
		if len(swaps) > 0 {
			maxIdle = maxCloseStall
		} else if moves.MayChange(book) {
			maxIdle = maxCloseWait
		}
		if roundCount == moves.MaxCloseRounds || time.Since(progressAt) >= maxIdle {
			s.logger.Info("the moves of a close have ended", "currency", ledgers[0].Currency, "round_count", roundCount,
				"swap_count", swapCount, "unsettled_swap_count", len(swaps), "duration", time.Since(startedAt))
			return nil
		}
		settledCount := s.settleSwaps(ctx, "close", swaps)
		if settledCount == 0 {
			wait.SleepUnlessDone(ctx, roundInterval)
		}
		if err := payDebts(slices.Sorted(maps.Keys(book))); err != nil {
			return err
		}
		if settledCount > 0 {
			roundCount, swapCount, progressAt = roundCount+1, swapCount+settledCount, time.Now()
		}
	}
}
