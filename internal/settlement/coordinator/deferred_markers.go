package coordinator

import (
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// An unadmitted cycle is refused without its unavailable ledgers, by the shard or by a gateway. Its record stays until
// each of its ledgers has answered a marker, so that a later leader sends those too. It holds nothing on any ledger.

const (
	// maxDeferredMarkerBytes bounds what an outage adds to the replicated state (S10), to about 100,000 records.
	maxDeferredMarkerBytes = 128 << 20
	// recordOverheadBytes is what a record counts in addition to its submission.
	recordOverheadBytes = 1 << 10
)

func (r *Record) hasDeferredMarkers() bool { return r.isUnadmitted && r.phase == phaseCancelling }

// canDeferMarkers reports whether another record may stay for its markers.
func (m *Machine) canDeferMarkers() bool {
	return m.entry.Version >= machine.VersionDeferredMarkers && m.load.deferredMarkerBytes < maxDeferredMarkerBytes
}

// advanceDeferredMarkers sends a marker to each available ledger that has answered neither
// that nor a cancellation, and repeats it after CallTimeoutMS. It retires c once all have answered.
func (d *Driver) advanceDeferredMarkers(c *cycle) {
	missing := c.allLegs &^ c.answered[taskCancel]
	if missing == 0 {
		d.proposeDecision(c, proposal{kind: proposalRetire})
		return
	}
	if d.nowMS >= c.markerRetryMS {
		c.sentMarkerLegs = 0
	}
	for unsent := missing &^ c.sentMarkerLegs &^ d.selectUnavailableLegs(c); unsent != 0; unsent &^= c.sentMarkerLegs {
		target := &d.links[c.record.terms.Ledgers[unsent.getFirst()]]
		legs := c.selectLegsOnLedgers(wire.NewLedgerSet(target.ledger))
		target.markers = append(target.markers, task{cycle: c, sequence: c.sequence, attempt: c.attempt, legs: legs})
		c.sentMarkerLegs, c.markerRetryMS = c.sentMarkerLegs|legs, d.nowMS+CallTimeoutMS+target.commitDelayMS
	}
}

func (l *link) appendMarkerCalls(calls []*Call) []*Call {
	current := slices.DeleteFunc(l.markers, func(marker task) bool { return !marker.isCurrent() })
	for markers := range slices.Chunk(current, maxCopiesPerCall) {
		request := &pb.LedgerRequest{}
		for _, marker := range markers {
			request.Commands = append(request.Commands, marker.cycle.buildRefusalCopy())
		}
		calls = append(calls, &Call{Ledger: l.ledger, Kind: CallHighPriority, Payload: pb.Encode(request), markers: markers})
	}
	l.markers = nil
	return calls
}

// confirmMarkers ignores a failed call, whose response has no results.
func (d *Driver) confirmMarkers(call *Call, encoded []byte) error {
	var response pb.LedgerResponse
	if err := response.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("response of ledger=%d to markers: %w", call.Ledger, err)
	}
	if len(response.Results) != len(call.markers) {
		return nil
	}
	for _, marker := range call.markers {
		if marker.isCurrent() {
			marker.cycle.answered[taskCancel] |= marker.legs
			d.advanceCycle(marker.cycle)
		}
	}
	return nil
}
