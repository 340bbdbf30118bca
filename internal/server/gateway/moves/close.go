package moves

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/gateway/joblease"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/moves"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxCloseStall is how long a close repeats moves of which none settles, as while a shard is down.
	maxCloseStall = time.Minute
	// maxCloseWait is how long a close without a move to make waits for the funds of open legs.
	maxCloseWait = 3 * time.Second
	// Only maxRoundGap of the time between a gateway's turns counts as idle, because another may have made progress.
	maxRoundGap = 15 * time.Second
)

// closeMover makes the automatic moves of one currency for one close. It outlasts errors, so that those cannot restart
// the rounds with newer debts.
type closeMover struct {
	*submitter
	date  uint32
	lease joblease.Lease
	// maxSequences has each ledger's last debt at its first round, so that new debts cannot postpone the cut-off.
	maxSequences          map[uint32]uint64
	roundCount, swapCount int
	// unsettledCount is the number of swaps that the last round has planned or found in flight.
	unsettledCount int
	// hasSettled is true if a swap of the present round has settled.
	hasSettled bool
	// idleSince is zero unless the last attempt has settled nothing.
	startedAt, idleSince, attemptedAt time.Time
}

// MoveFundsForClose is a closing.Mover. It is not safe for concurrent use.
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
		summary, errs := s.readJobBook(ctx, ledgers, buildSummaryQuery)
		if err := apierror.GetFirst(errs...); err != nil {
			return false, err
		}
		if ledgers = selectLedgers(ledgers, summary, date); len(ledgers) == 0 {
			continue
		}
		mover := s.getCloseMover(date, ledgers, summary)
		isFinished = false
		mover.lease.RunJob(ctx, ledgers, func() (isImpeded bool) {
			isFinished, isImpeded, err = mover.runRounds(ctx, ledgers, payDebts)
			return isImpeded
		})
		if !isFinished {
			return false, err
		}
		mover.lease.ReleaseLease(ctx, ledgers)
		s.logger.Info("the moves of a close have ended", "currency", ledgers[0].Currency, "round_count", mover.roundCount,
			"swap_count", mover.swapCount, "unsettled_swap_count", mover.unsettledCount, "duration", time.Since(mover.startedAt))
	}
	clear(s.closeMovers)
	return true, nil
}

func (s *Service) getCloseMover(date uint32, ledgers []*groupclient.Ledger, summary moves.Book) *closeMover {
	mover := s.closeMovers[ledgers[0].Currency]
	if mover == nil || mover.date != date {
		mover = &closeMover{
			submitter: s.newSubmitter("close"), date: date, lease: joblease.Lease{Job: movesJob, Holder: s.name + "/close"},
			maxSequences: map[uint32]uint64{}, startedAt: time.Now(),
		}
		if ledgers[0].CheckVersion(machine.VersionLeaseRelease) != nil {
			// The close would wait for the lease of the day's moves to expire.
			mover.lease.Job = "close"
		}
		s.closeMovers[ledgers[0].Currency] = mover
	}
	for _, ledger := range ledgers {
		if mover.maxSequences[ledger.Number] == 0 {
			mover.maxSequences[ledger.Number] = max(summary[ledger.Number].LastSequence, 1)
		}
	}
	return mover
}

// runRounds alternates moves and payments until they are finished, or need a group that this gateway does not reach.
func (m *closeMover) runRounds(
	ctx context.Context, ledgers []*groupclient.Ledger, payDebts func([]uint32) *pb.Error,
) (isFinished, isImpeded bool, _ *pb.Error) {
	m.discountGap(time.Now())
	for ctx.Err() == nil {
		unanswered := m.listUnanswered()
		book, errs := m.service.readJobBook(ctx, ledgers, func(ledger uint32) *pb.LiquidityQuery {
			return &pb.LiquidityQuery{ListsPositions: true, CloseDate: m.date, MaxSequence: m.maxSequences[ledger]}
		})
		if err := apierror.GetFirst(errs...); err != nil {
			return false, false, err
		}
		maps.DeleteFunc(book, func(_ uint32, source *pb.LiquidityResult) bool {
			return !source.AcceptsLegs || source.CloseDate != m.date
		})
		unanswered = selectWithinBook(unanswered, book)
		swaps, maxIdle := m.planRound(book, unanswered)
		if m.unsettledCount = len(swaps) + len(unanswered); maxIdle == 0 || !m.lease.IsHeld(ledgers) {
			return maxIdle == 0, false, nil
		}
		if m.idleSince.IsZero() {
			m.idleSince = time.Now()
		}
		results := m.settleSwaps(ctx, swaps)
		if results.settledCount == 0 {
			wait.SleepUnlessDone(ctx, roundInterval)
		} else {
			m.hasSettled, m.swapCount, m.idleSince = true, m.swapCount+results.settledCount, time.Time{}
		}
		err := payDebts(slices.Sorted(maps.Keys(book)))
		switch m.attemptedAt = time.Now(); {
		case err != nil:
			return false, false, err
		case results.settledCount > 0:
		case time.Since(m.idleSince) >= maxIdle:
			return true, false, nil
		case results.lacksShard && len(selectWithinBook(m.listUnanswered(), book)) == 0:
			return false, true, nil
		}
	}
	return false, false, nil
}

// discountGap starts a turn at now.
func (m *closeMover) discountGap(now time.Time) {
	if !m.idleSince.IsZero() {
		m.idleSince = m.idleSince.Add(max(now.Sub(m.attemptedAt)-maxRoundGap, 0))
	}
	m.attemptedAt = now
}

// planRound returns the next swaps, and for how long the close continues while none settles.
func (m *closeMover) planRound(book moves.Book, unanswered []*pb.CycleSubmission) (_ []*pb.CycleSubmission, maxIdle time.Duration) {
	if len(unanswered) > 0 {
		return nil, maxCloseStall
	}
	if m.hasSettled {
		m.roundCount, m.hasSettled = m.roundCount+1, false
	}
	if m.roundCount >= moves.MaxCloseRounds {
		return nil, 0
	}
	if swaps := moves.PlanCloseMoves(book, m.roundCount); len(swaps) > 0 {
		return swaps, maxCloseStall
	}
	if moves.MayChange(book) {
		return nil, maxCloseWait
	}
	return nil, 0
}
