package outcome

import (
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// mayHaveLostCycle reports whether ledger, which has no trace of the submission, may have lost it with an accepted loss
// of its data while another ledger holds it. A marker there would then be no proof of a refusal.
func (d *derivation) mayHaveLostCycle(ledger uint32) bool {
	view := d.views[ledger]
	return swap.MayPrecedeLoss(view.TimeMS, view.LossAcceptedBeforeMS) &&
		(d.cycle != nil || len(listSilentLedgers(slices.Clone(d.ledgers), d.views)) > 0)
}

// observeLostCycle takes the digest for which the shard has the waiter's ID, and which differs from the
// waiter's. It reports whether the waiter may repeat a cycle that the shard has lost.
func (w *waiter) observeLostCycle(shardDigest uint64) bool {
	w.withdrawnDigest = wire.GetWithdrawnDigest(shardDigest)
	return w.withdrawnDigest != 0 && w.withdrawnDigest != w.computeDigest()
}

// lacksLostCycle reports whether the shard has lost a cycle with the ID, which has expired or is on no ledger of the
// submission. The attempts that other ledgers then have are those of the withdrawn reuse.
func (d *derivation) lacksLostCycle() bool {
	return d.withdrawnDigest != 0 && !d.mayRepeatExpiredSettlement(d.views) &&
		(hasExpiredCycle(d.views) || !isKnown(d.cycle) && len(listSilentLedgers(slices.Clone(d.ledgers), d.views)) == 0)
}

// mayRepeatExpiredSettlement reports whether the waiter repeats a cycle that the shard has lost, that has expired on
// some ledger, and of which each of its ledgers in views has a claim.
func (d *derivation) mayRepeatExpiredSettlement(views ledgerViews) bool {
	return d.withdrawnDigest != 0 && swap.HasExpiredClaim(views, d.digest) &&
		!slices.ContainsFunc(d.ledgers, func(ledger uint32) bool {
			view, hasAnswered := views[ledger]
			isClaimed := view.Record.GetHasExpiredClaim() || swap.HasLegInState(view.Record, pb.LegClaimed) &&
				!swap.HasLegInState(view.Record, pb.LegLocked) && !swap.HasLegInState(view.Record, pb.LegRefunded)
			return hasAnswered && (!isClaimed || view.Record.SubmissionDigest != d.digest)
		})
}

// observeExpiredSettlement is observeViews for a waiter of mayRepeatExpiredSettlement.
func (d *derivation) observeExpiredSettlement(views ledgerViews) {
	d.cycle, d.views, d.isUsed, d.isConflict, d.marker = nil, views, true, false, nil
	if len(listSilentLedgers(slices.Clone(d.ledgers), views)) == 0 {
		d.cycle = &pb.Cycle{SubmissionId: d.submissionID, Status: pb.CycleStatus_CYCLE_STATUS_SETTLED}
	}
}
