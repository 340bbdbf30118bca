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
	paymentShare  = 1 - amendShare - cancelShare
)

// churn draws amendments, cancellations, withdrawals and transfers around the recent
// obligations that a busy participant owes or is owed.
type churn struct {
	draws   *sampler
	changes arrivals
	recent  []dayfile.Event
}

func newChurn(draws *sampler) *churn {
	c := &churn{draws: draws}
	c.advanceTime(0)
	return c
}

func (c *churn) advanceTime(nowMS int64) {
	if c.draws.advanceTime(nowMS) {
		c.changes.setRate(c.draws.ChangesPerSecond, nowMS, c.draws.random)
	}
}

// observePosting records post, the posting of posted, as a possible target.
func (c *churn) observePosting(posted debt, post dayfile.Event) {
	isBusy := c.draws.busyCount == 0 || int(min(posted.debtor, posted.creditor)) < c.draws.busyCount
	if !isBusy || c.draws.ChangesPerSecond == 0 {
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
		for ; c.changes.nextMS < float64(untilMS); c.changes.advance(c.draws.random) {
			if len(c.recent) > 0 && !yield(c.drawChange()) {
				return
			}
		}
		c.advanceTime(untilMS)
	}
}

func (c *churn) drawChange() dayfile.Event {
	change := c.recent[c.draws.random.IntN(len(c.recent))]
	change.AtMS = int64(c.changes.nextMS) + 1
	switch kind := c.draws.random.Float64(); {
	case kind < amendShare:
		change.Action, change.Counterparty = dayfile.ActionAmend, ""
		change.Amount = c.draws.drawAmount(change.Amount, unequalSigma)
	case kind < amendShare+cancelShare:
		change.Action, change.Counterparty, change.Amount = dayfile.ActionCancel, "", 0
	case kind < amendShare+cancelShare+paymentShare*c.draws.WithdrawalShare:
		change.Action, change.ID, change.Counterparty = dayfile.ActionWithdraw, "", ""
	default:
		// The debtor spends the funds that the obligation's cycle needs.
		change.Action, change.ID = dayfile.ActionTransfer, ""
	}
	return change
}
