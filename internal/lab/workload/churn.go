package workload

import (
	"iter"

	"github.com/cervane/cervane/internal/operator/dayfile"
)

const (
	// churnWindowMS bounds the age of the obligation that a change targets. Most of
	// these are waiting for their chain or in flight, which is where a change hurts.
	churnWindowMS = 1000
	amendShare    = 0.4
	cancelShare   = 0.3
)

// churn draws amendments, cancellations and transfers around the recent
// obligations that a busy participant owes or is owed.
type churn struct {
	draws  *sampler
	nextMS float64
	recent []dayfile.Event
}

func newChurn(parameters *Parameters) *churn {
	draws := newSampler(parameters, streamChanges)
	return &churn{draws: draws, nextMS: draws.drawGapMS(parameters.ChangesPerSecond)}
}

// observePosting records post, the posting of posted, as a possible target.
func (c *churn) observePosting(posted debt, post dayfile.Event) {
	if c.draws.busyCount > 0 && int(min(posted.debtor, posted.creditor)) >= c.draws.busyCount {
		return
	}
	for len(c.recent) > 0 && c.recent[0].AtMS < post.AtMS-churnWindowMS {
		c.recent = c.recent[1:]
	}
	c.recent = append(c.recent, post)
}

// drawUntil yields the changes that are due before untilMS.
func (c *churn) drawUntil(untilMS int64) iter.Seq[dayfile.Event] {
	return func(yield func(dayfile.Event) bool) {
		for ; c.nextMS < float64(untilMS); c.nextMS += c.draws.drawGapMS(c.draws.ChangesPerSecond) {
			if len(c.recent) > 0 && !yield(c.drawChange()) {
				return
			}
		}
	}
}

func (c *churn) drawChange() dayfile.Event {
	change := c.recent[c.draws.random.IntN(len(c.recent))]
	change.AtMS = int64(c.nextMS) + 1
	switch kind := c.draws.random.Float64(); {
	case kind < amendShare:
		change.Action, change.Counterparty = dayfile.ActionAmend, ""
		change.Amount = c.draws.drawAmount(change.Amount, unequalSigma)
	case kind < amendShare+cancelShare:
		change.Action, change.Counterparty, change.Amount = dayfile.ActionCancel, "", 0
	default:
		// The debtor spends the funds that the obligation's cycle needs.
		change.Action, change.ID = dayfile.ActionTransfer, ""
	}
	return change
}
