package coordinator

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// An aborted cycle is unconfirmed from its outcome until each of its ledgers is
// available again or has confirmed the cancellation. It may hold an escrow there.

// advanceRefunded cancels the legs of such a cycle that may be open, and then retires it. Only a guarded cycle has any.
// Its refund proves that each ledger has passed the first timeout without a claim, so no marker results (S2).
func (d *Driver) advanceRefunded(c *cycle) {
	var open legSet
	if c.record.terms.RefundGuard {
		open = c.selectLegs(pb.LegUnknown, pb.LegLocked)
	}
	d.requestOnLedgers(c, taskCancel, open)
	if open&^c.answered[taskCancel] == 0 {
		d.proposeDecision(c, proposal{kind: proposalRetire})
	}
}

// prepareCancellingQuery answers a CyclesQuery with cancelling_only.
func (m *Machine) prepareCancellingQuery(hashlock []byte) queryStep {
	records := m.records.captureView()
	return func(_ machine.HistoryReader, result *pb.CoordinatorQueryResult) error {
		defer records.Release()
		isCancelling := false
		for record := range records.iterateRecords() {
			isCancelling = isCancelling ||
				record.hasOutcome() && !record.isUnadmitted &&
					hasAttempt(&record.terms.Hashlock, record.supersededHashlocks, hashlock)
		}
		result.IsCancelling = &isCancelling
		return nil
	}
}

// getUnconfirmedLedgers returns the empty set unless the cycle is unconfirmed.
func (r *Record) getUnconfirmedLedgers(unavailable wire.LedgerSet) wire.LedgerSet {
	if unavailable == 0 || r.phase != phaseCancelling || r.isUnadmitted {
		return 0
	}
	return r.getLedgerSet() & unavailable
}

// describeUnconfirmedCycle leaves out the outcome, which is only in history.
func (v inFlightView) describeUnconfirmedCycle(record *Record, renderer *wire.Renderer) *pb.Cycle {
	var description wire.Outcome
	record.describeCycle(&description, pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED, reasonNone, 0)
	cycle := renderer.BuildCycle(&description)
	cycle.UnconfirmedLedgers = record.getUnconfirmedLedgers(v.unavailable).ListLedgers()
	return cycle
}

func (m *Machine) prepareUnconfirmedQuery(query *pb.InFlightCyclesQuery) queryStep {
	return m.prepareRecordPage(query, func(p *cyclePage, records recordView) error {
		var selected []*Record
		for record := range records.iterateRecords() {
			if record.sequence > p.position.LastSequence && record.getUnconfirmedLedgers(p.view.unavailable) != 0 &&
				p.matchesRecordParticipant(record) {
				selected = append(selected, new(*record))
			}
		}
		p.addRecords(selected, p.view.describeUnconfirmedCycle)
		return nil
	})
}
