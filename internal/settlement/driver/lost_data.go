package driver

import (
	"bytes"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A ledger whose loss of data was accepted may have lost the escrow of a revealed cycle, which then never ends, or its
// claim, whose secret a participant may have.

// lossEvidence is what the ledgers' answers have shown of such losses.
type lossEvidence struct {
	// mayHaveLostClaim is true if an answer EXPIRED had wire.Result.MayHaveLostClaim.
	mayHaveLostClaim bool
	// lostLegs are on ledgers that have passed the first timeout with a loss, and without any leg of the attempt.
	lostLegs wire.LegSet
	// queriedLegs are on ledgers that have answered since lostLegs last grew.
	queriedLegs wire.LegSet
	// finalLegs were released when their ledgers last answered without awaiting a completion.
	finalLegs wire.LegSet
	// isSettled is true if a gateway has recorded a claim of every leg.
	isSettled bool
}

// observeLoss takes the answer to query.
func (d *Driver) observeLoss(query task, view swap.LedgerView) {
	record, losses := &query.cycle.record, &query.cycle.losses
	beginMS := min(record.SubmittedAtMS, record.Terms.FirstTimeoutMS-d.policy.FirstTimeoutMs)
	hasLeg := slices.ContainsFunc(view.Record.GetSwaps(), func(attempt *pb.SwapRecord) bool {
		return len(attempt.Legs) > 0 && bytes.Equal(attempt.Terms.GetHashlock(), record.Terms.Hashlock[:])
	})
	hasLoss := view.LossAcceptedBeforeMS != swap.UnknownLossTimeMS && swap.MayPrecedeLoss(beginMS, view.LossAcceptedBeforeMS)
	if hasLoss && !hasLeg && view.TimeMS >= record.Terms.FirstTimeoutMS && query.legs&^losses.lostLegs != 0 {
		losses.lostLegs, losses.queriedLegs = losses.lostLegs|query.legs, 0
	}
	losses.queriedLegs |= query.legs
	if losses.finalLegs &^= query.legs; view.LossAcceptedBeforeMS != swap.UnknownLossTimeMS {
		losses.finalLegs |= query.legs & query.cycle.selectLegs(pb.LegRefunded, pb.LegRefused)
	}
	losses.isSettled = losses.isSettled || view.Record.GetIsSettled()
}

// endLostCycle gives an outcome to a revealed cycle whose open legs are all lost. It first
// reads every ledger, because a gateway may have reported SETTLED before the loss (S6).
func (d *Driver) endLostCycle(c *cycle, open, claimed wire.LegSet) {
	switch {
	case c.losses.isSettled:
		d.proposeOutcome(c, pb.CycleStatus_CYCLE_STATUS_SETTLED, reasonNone)
	case c.losses.queriedLegs != c.allLegs:
		d.pollLegs(c, c.allLegs)
		d.flagIfOverdue(c, open)
	case claimed == 0:
		d.proposeOutcome(c, pb.CycleStatus_CYCLE_STATUS_REFUNDED, reasonNone)
	default:
		d.endSplitCycle(c)
	}
}

// endSplitCycle gives an outcome to a cycle with a claimed leg, whose other legs are released or lost. With the refund
// guard, it first reads the ledgers of the released legs, because one that awaits its completion may yet claim them.
func (d *Driver) endSplitCycle(c *cycle) {
	unconfirmed := c.selectLegs(pb.LegRefunded, pb.LegRefused) &^ c.losses.finalLegs
	if unconfirmed == 0 || !c.record.Terms.RefundGuard {
		d.proposeOutcome(c, pb.CycleStatus_CYCLE_STATUS_PARTIAL, reasonNone)
		return
	}
	d.pollLegs(c, unconfirmed)
	d.flagIfOverdue(c, unconfirmed)
}
