package outcome

import (
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
)

// mayHaveLostCycle reports whether ledger, which has no trace of the submission, may have lost it with an accepted loss
// of its data while another ledger holds it. A marker there would then be no proof of a refusal.
func (d *derivation) mayHaveLostCycle(ledger uint32) bool {
	view := d.views[ledger]
	return swap.MayPrecedeLoss(view.TimeMS, view.LossAcceptedBeforeMS) &&
		(d.cycle != nil || len(listSilentLedgers(slices.Clone(d.ledgers), d.views)) > 0)
}
