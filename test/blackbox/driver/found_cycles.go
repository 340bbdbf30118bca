package driver

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

const (
	outcomePollInterval = time.Second
	// maxConcurrentPolls covers the cycles that a dead shard leaves in flight within seconds, at about 1 s a call.
	maxConcurrentPolls = 256
	outcomePollTimeout = 5 * time.Second
	// lateOutcomeMS is below the bound of 30 s after the final timeout by more than the distance of the clocks.
	lateOutcomeMS = 15_000
)

// foundCycles holds the finder's cycles that have a leg on some ledger, but no known outcome.
type foundCycles struct {
	mutex sync.Mutex
	// pollTimes has, by submission ID, the cycle's final timeout on this process's clock.
	pollTimes map[string]time.Time
	// finishedIDs is needed because the events of a leg can arrive after the outcome.
	finishedIDs map[string]bool
	// lateIDs has the cycles whose shard has logged the outcome long after the final timeout.
	lateIDs []string
}

func newFoundCycles() *foundCycles {
	return &foundCycles{pollTimes: map[string]time.Time{}, finishedIDs: map[string]bool{}}
}

func (c *foundCycles) observeLegs(batch *pb.LedgerEventBatch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, event := range batch.Events {
		terms := event.GetLeg().GetTerms()
		id := terms.GetSubmissionId()
		if _, isKnown := c.pollTimes[id]; strings.HasPrefix(id, record.FinderPrefix) && !isKnown && !c.finishedIDs[id] {
			finalTimeoutMS := terms.FirstTimeoutMs + int64(len(terms.Ledgers)-1)*terms.StaggerMs
			c.pollTimes[id] = time.Now().Add(time.Duration(finalTimeoutMS-event.TimeMs) * time.Millisecond)
		}
	}
}

func (c *foundCycles) observeOutcome(id string) {
	if !strings.HasPrefix(id, record.FinderPrefix) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.finishedIDs[id] = true
	delete(c.pollTimes, id)
}

func (c *foundCycles) observeStreamedOutcome(cycle *pb.Cycle) {
	c.observeOutcome(cycle.SubmissionId)
	finalTimeoutMS := cycle.FirstTimeoutMs + int64(len(cycle.Legs)-1)*cycle.StaggerMs
	if strings.HasPrefix(cycle.SubmissionId, record.FinderPrefix) && cycle.FirstTimeoutMs != 0 &&
		cycle.FinishedAtMs > finalTimeoutMS+lateOutcomeMS {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.lateIDs = append(c.lateIDs, cycle.SubmissionId)
	}
}

// readLateOutcomes records when the finder had each outcome that its shard has streamed late.
func (d *Driver) readLateOutcomes(ctx context.Context) error {
	d.foundCycles.mutex.Lock()
	ids := slices.Clone(d.foundCycles.lateIDs)
	d.foundCycles.mutex.Unlock()
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentPolls)
	for _, id := range ids {
		reads.Go(func() error {
			_, err := recordCall(ctx, d.operator, record.LateOutcome, d.operator.GetCycle,
				&pb.GetCycleRequest{SubmissionId: id})
			return err
		})
	}
	return reads.Wait()
}

func (c *foundCycles) listDue() (ids []string) {
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for id, pollTime := range c.pollTimes {
		if now.After(pollTime) {
			ids = append(ids, id)
		}
	}
	return ids
}

// pollFoundCycles calls GetCycle for each cycle of the finder from its final timeout, which is 30 s before its outcome
// bound, until that or its shard's stream gives the outcome.
func (d *Driver) pollFoundCycles(ctx context.Context) {
	for sleepUnlessDone(ctx, outcomePollInterval) {
		var polls errgroup.Group
		polls.SetLimit(maxConcurrentPolls)
		for _, id := range d.foundCycles.listDue() {
			polls.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, outcomePollTimeout)
				defer cancel()
				cycle, _ := recordCall(ctx, d.prober, record.Call, d.prober.GetCycle,
					&pb.GetCycleRequest{SubmissionId: id})
				if cycle.GetStatus() >= pb.CycleStatus_CYCLE_STATUS_SETTLED {
					d.foundCycles.observeOutcome(id)
				}
				return nil
			})
		}
		_ = polls.Wait() // The record has each poll's error.
	}
}
