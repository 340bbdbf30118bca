package outcome

import (
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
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
	return d.withdrawnDigest != 0 &&
		(hasExpiredCycle(d.views) || !isKnown(d.cycle) && len(listSilentLedgers(slices.Clone(d.ledgers), d.views)) == 0)
}
