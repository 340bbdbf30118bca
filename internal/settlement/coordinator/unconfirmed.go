package coordinator

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// An aborted cycle is unconfirmed from its outcome until each of its ledgers is
// available again or has confirmed the cancellation. It may hold an escrow there.

// prepareCancellingQuery answers a CyclesQuery with cancelling_only.
func (m *Machine) prepareCancellingQuery(hashlock []byte) queryStep {
	records := m.records.captureView()
	return func(_ machine.HistoryReader, result *pb.CoordinatorQueryResult) error {
		defer records.Release()
		isCancelling := false
		for record := range records.iterateRecords() {
			isCancelling = isCancelling ||
				record.HasOutcome() && !record.IsUnadmitted &&
					hasAttempt(&record.Terms.Hashlock, record.SupersededHashlocks, hashlock)
		}
		result.IsCancelling = &isCancelling
		return nil
	}
}

// getUnconfirmedLedgers returns the empty set unless the cycle is unconfirmed.
func (r *Record) getUnconfirmedLedgers(unavailable wire.LedgerSet) wire.LedgerSet {
	if unavailable == 0 || r.Phase != PhaseCancelling || r.IsUnadmitted {
		return 0
	}
	return r.GetLedgerSet() & unavailable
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
			if record.Sequence > p.position.LastSequence && record.getUnconfirmedLedgers(p.view.unavailable) != 0 &&
				p.matchesRecordParticipant(record) {
				selected = append(selected, new(*record))
			}
		}
		p.addRecords(selected, p.view.describeUnconfirmedCycle)
		return nil
	})
}
