package moves

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/gateway/cycles"
	"github.com/cervane/cervane/internal/settlement/moves"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxBatchSwaps of maxSwapsInFlight are submitted together. The latter leaves a shard room for found cycles.
	maxBatchSwaps, maxSwapsInFlight = 1000, 20_000
	// After maxAnswerGap without an answer, a round leaves its other swaps in flight.
	maxAnswerGap = 3 * time.Second
)

// submitter follows the automatic moves of one job across its rounds.
type submitter struct {
	service *Service
	// cause is the label of its metric.
	cause    string
	answered chan struct{}

	mutex sync.Mutex
	// unanswered has the round of each swap in flight.
	unanswered map[*pb.CycleSubmission]int
	round      int
	// awaitedCount counts those of the present round.
	awaitedCount int
	results      roundResults
}

// roundResults sums the answers since the previous round.
type roundResults struct {
	settledCount int
	// lacksShard is true if a swap has ended without its shard.
	lacksShard bool
}

func (s *Service) newSubmitter(cause string) *submitter {
	return &submitter{service: s, cause: cause, answered: make(chan struct{}, 1), unanswered: map[*pb.CycleSubmission]int{}}
}

// listUnanswered precedes the read of a book, which may or may not reflect each of its results.
func (s *submitter) listUnanswered() []*pb.CycleSubmission {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.unanswered))
}

// selectWithinBook omits each swap with a ledger that book lacks. That swap may stay in doubt for the whole outage, and
// what it has taken on the other ledgers is missing from their positions.
func selectWithinBook(swaps []*pb.CycleSubmission, book moves.Book) []*pb.CycleSubmission {
	return slices.DeleteFunc(swaps, func(submission *pb.CycleSubmission) bool {
		return slices.ContainsFunc(submission.Legs, func(leg *pb.Leg) bool { return book[leg.Ledger] == nil })
	})
}

// settleSwaps gives the swaps their IDs, and returns once each has an answer, or none has come for maxAnswerGap.
func (s *submitter) settleSwaps(ctx context.Context, swaps []*pb.CycleSubmission) (results roundResults) {
	prefix := swap.MovePrefix + rand.Text() + "-"
	for index, submission := range swaps {
		submission.SubmissionId = prefix + strconv.Itoa(index)
	}
	s.mutex.Lock()
	s.round, s.awaitedCount = s.round+1, 0
	s.mutex.Unlock()
	for batch := range slices.Chunk(swaps, maxBatchSwaps) {
		if !s.waitForAnswers(ctx, maxSwapsInFlight-len(batch)) {
			break
		}
		s.submitBatch(batch)
	}
	s.waitForAnswers(ctx, 0)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	results, s.results = s.results, roundResults{}
	return results
}

func (s *submitter) submitBatch(batch []*pb.CycleSubmission) {
	s.mutex.Lock()
	for _, submission := range batch {
		s.unanswered[submission] = s.round
	}
	s.awaitedCount += len(batch)
	s.mutex.Unlock()
	s.service.cycles.SubmitCashSwaps(nil, batch, func(result *pb.SubmitResult) {
		cycle := cycles.DecodeCycle(result)
		s.service.countOutcome(s.cause, cycle)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.unanswered[batch[result.Index]] == s.round {
			s.awaitedCount--
		}
		delete(s.unanswered, batch[result.Index])
		if cycle.GetStatus() == pb.CycleStatus_CYCLE_STATUS_SETTLED {
			s.results.settledCount++
		}
		s.results.lacksShard = s.results.lacksShard || cycles.LacksShard(cycle, result.Error)
		wait.NotifyWaiter(s.answered)
	})
}

// waitForAnswers reports whether at most maxCount swaps of the round are in flight.
func (s *submitter) waitForAnswers(ctx context.Context, maxCount int) bool {
	for {
		s.mutex.Lock()
		awaitedCount := s.awaitedCount
		s.mutex.Unlock()
		if awaitedCount <= maxCount {
			return true
		}
		select {
		case <-s.answered:
		case <-time.After(maxAnswerGap):
			return false
		case <-ctx.Done():
			return false
		}
	}
}
