package coordinator

import (
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A shard that has lost its data admits a used submission ID again. The ledgers that have an attempt of the
// earlier cycle reject the new one, and write no marker. So it is aborted, and its outcome is derived from the earlier one.

// isEarlierCycle reports whether derived, which may be nil, has legs of another cycle than c.
func (c *cycle) isEarlierCycle(derived *pb.Cycle) bool {
	return len(derived.GetLegs()) > 0 && derived.FirstTimeoutMs != c.record.terms.FirstTimeoutMS
}

// mayHaveLostUsedIDs reports whether the shard has an accepted loss of data within IDRetention.
// Without any, the loss time is close to 0, which a retention of decades must not reach.
func (d *Driver) mayHaveLostUsedIDs() bool {
	retentionMS := min(d.config.IDRetention.Milliseconds(), d.committed.TimeMS/2)
	return d.committed.LossAcceptedBeforeMS > d.committed.TimeMS-retentionMS
}

// withdrawReuse reports whether c.views show an earlier cycle that has expired, or has other content than c. It then
// withdraws c. The digest of that content is unknown, so gateways take its outcome from the ledgers.
func (d *Driver) withdrawReuse(c *cycle, derived *pb.Cycle) (isWithdrawn bool) {
	if isFinderID(c.record.terms.SubmissionID) {
		return false
	}
	isWithdrawn = c.isEarlierCycle(derived) && !swap.MatchesSubmission(derived, d.getSubmission(&c.record).BuildMessage())
	digest := c.record.computeMarkerDigest()
	for _, view := range c.views {
		stored := view.Record.GetSubmissionDigest()
		isWithdrawn = isWithdrawn || view.Record.GetExpired() ||
			c.isEarlierCycle(derived) && stored != 0 && stored != digest && swap.HasLegInState(view.Record, pb.LegClaimed)
	}
	if isWithdrawn {
		d.proposeWithdrawal(c)
	}
	return isWithdrawn
}

// proposeWithdrawal withdraws c, whose ID is that of a cycle that the shard has lost.
func (d *Driver) proposeWithdrawal(c *cycle) {
	digest := c.record.computeMarkerDigest()
	if swap.HasExpiredClaim(c.views, digest) {
		// The conflict is final only for the withdrawn digest. With another one, gateways answer c from its ledgers.
		digest ^= 2
	}
	d.proposeDecision(c, proposal{
		kind: proposalOutcome, status: pb.CycleStatus_CYCLE_STATUS_REFUSED, reason: c.record.reason,
		rivalDigest: wire.BuildLostCycleDigest(digest),
	})
}

// resolveLostLegs is endLostCycle for derived, an earlier cycle on the ledgers of c. It makes the
// status final if every leg is claimed, except those that a ledger has lost.
func (c *cycle) resolveLostLegs(derived *pb.Cycle) {
	isOpen := func(status *pb.LegStatus) bool { return swap.IsOpen(status.State) }
	if derived.Status != pb.CycleStatus_CYCLE_STATUS_IN_DOUBT || slices.ContainsFunc(derived.LegStatuses, isOpen) {
		return
	}
	hasClaim, isSettled := false, false
	for _, leg := range derived.Legs {
		view, hasAnswered := c.views[leg.Ledger]
		if !hasAnswered || view.LossAcceptedBeforeMS == swap.UnknownLossTimeMS {
			return
		}
		hasClaim = hasClaim || swap.HasLegInState(view.Record, pb.LegClaimed)
		isSettled = isSettled || view.Record.GetIsSettled()
	}
	if isSettled {
		derived.Status = pb.CycleStatus_CYCLE_STATUS_SETTLED
	} else if hasClaim {
		derived.Status = pb.CycleStatus_CYCLE_STATUS_PARTIAL
	}
}

// proposeEarlierOutcome is proposeDerivedOutcome for derived, an earlier cycle that matches the submission of c.
func (d *Driver) proposeEarlierOutcome(c *cycle, derived *pb.Cycle) {
	swap.CompleteLegs(derived, d.getSubmission(&c.record).BuildMessage())
	earlier := wire.ConvertCycle(derived)
	for _, view := range c.views {
		if attempts := view.Record.GetSwaps(); len(attempts) > 0 && attempts[0].Terms.FirstTimeoutMs == derived.FirstTimeoutMs {
			earlier.BusinessDate = attempts[0].Terms.BusinessDate
		}
	}
	d.proposeDecision(c, proposal{
		kind: proposalOutcome, status: derived.Status, reason: derived.Reason, rivalDigest: c.markers.getRivalDigest(),
		earlierOutcome: wire.AppendOutcome(nil, &earlier),
	})
}

// copyEarlierTerms returns false if encoded is malformed. It keeps the times of outcome, which order the shard's lists.
func copyEarlierTerms(outcome *wire.Outcome, encoded []byte) bool {
	var earlier wire.Outcome
	if reader := wire.NewOutcomeReader(encoded); !reader.ReadOutcome(&earlier) {
		return false
	}
	earlier.SubmittedAtMS, earlier.FinishedAtMS, earlier.NoWait = outcome.SubmittedAtMS, outcome.FinishedAtMS, outcome.NoWait
	*outcome = earlier
	return true
}
