package moves

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/wait"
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
	// movesJob is the job of the day's moves and of a close's, which would otherwise take the same cash.
	movesJob = "moves"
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
			mover := &dayMover{submitter: s.newSubmitter("automatic"), ledgers: ledgers, lease: joblease.Lease{Job: movesJob, Holder: s.name}}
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
	*submitter
	ledgers []*groupclient.Ledger
	lease   joblease.Lease
	// idleChangesMS has each ledger's changed_at_ms at the last round that had nothing to move.
	idleChangesMS map[uint32]int64
}

// runRound returns how long the positions took to read. It leaves out a ledger that does not answer, or that a close has taken over.
func (m *dayMover) runRound(ctx context.Context) (readDuration time.Duration) {
	summary, errs := m.service.readJobBook(ctx, m.ledgers, buildSummaryQuery)
	changesMS, lacksLedger := map[uint32]int64{}, apierror.GetFirst(errs...).GetRetryable()
	for ledger, source := range summary {
		m.service.available.WithLabelValues(strconv.Itoa(int(ledger))).Set(sumAvailable(source))
		changesMS[ledger] = source.ChangedAtMs
	}
	ledgers := selectLedgers(m.ledgers, summary, 0)
	if len(ledgers) == 0 && len(selectWithinBook(m.listUnanswered(), summary)) == 0 {
		m.lease.ReleaseLease(ctx, m.ledgers)
	}
	if len(ledgers) == 0 || maps.Equal(changesMS, m.idleChangesMS) {
		return 0
	}
	m.lease.RunJob(ctx, ledgers, func() (isImpeded bool) {
		unanswered, startedAt := m.listUnanswered(), time.Now()
		// After an error, the next round tries again.
		book, errs := m.service.readJobBook(ctx, ledgers, func(uint32) *pb.LiquidityQuery { return &pb.LiquidityQuery{ListsPositions: true} })
		isComplete := apierror.GetFirst(errs...) == nil
		if isComplete {
			readDuration = time.Since(startedAt)
		}
		unanswered = selectWithinBook(unanswered, book)
		moves.ClearPositions(book, unanswered)
		swaps := moves.PlanDayMoves(book)
		if m.idleChangesMS = nil; len(swaps)+len(unanswered) == 0 && isComplete {
			m.idleChangesMS = changesMS
		}
		if !m.lease.IsHeld(slices.DeleteFunc(slices.Clone(ledgers), func(ledger *groupclient.Ledger) bool { return book[ledger.Number] == nil })) {
			return false
		}
		// Another gateway would plan the swaps in flight again.
		return (m.settleSwaps(ctx, swaps).lacksShard || lacksLedger) && len(selectWithinBook(m.listUnanswered(), book)) == 0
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
