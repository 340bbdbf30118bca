package driver

import (
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The answers to the preceding leader's commands are lost, and a repeated command waits a whole commit delay again. So
// a new leader also reads what those commands did, as they take effect. See journal/decisions/shard-takeover.md.
const (
	// progressIntervalMS separates those reads. A ledger is left out once a repeated command is answered as soon.
	progressIntervalMS = 70
	// maxProgressHashlocks bounds the time for which one read holds a ledger's state lock.
	maxProgressHashlocks = 2048
)

// Standby is zeroed memory for a future Driver. The zero value is ready.
type Standby struct {
	slots      compact.Table[cycle]
	cycleCount int
}

// Reserve takes each result of coordinator.Machine.PrepareTakeover.
func (s *Standby) Reserve(cycleCount int) {
	// The kernel maps a page at its first write.
	for ; s.cycleCount < cycleCount; s.cycleCount++ {
		s.slots.Extend(int32(s.cycleCount)).sequence = 0
	}
}

// takeover schedules the reads. Like notices, they only save time, and none is repeated after a failure.
type takeover struct {
	startMS, nextReadMS int64
	// inherited has a task for each cycle of the preceding leader. It is nil after the last read.
	inherited []task
}

func (d *Driver) startTakeover() {
	d.takeover = takeover{startMS: d.nowMS, nextReadMS: d.nowMS}
	for c := range d.iterateCycles {
		d.takeover.inherited = append(d.takeover.inherited, task{cycle: c, sequence: c.sequence, attempt: c.attempt})
	}
}

// selectUnconfirmedLegs returns the legs that a command of the preceding leader may have locked or claimed.
func (c *cycle) selectUnconfirmedLegs() wire.LegSet {
	switch c.record.Phase {
	case coordinator.PhaseUndecided:
		return c.selectLegs(pb.LegUnknown, pb.LegReserved)
	case coordinator.PhaseRevealed:
		return c.selectLegs(pb.LegUnknown, pb.LegLocked)
	default:
		return 0
	}
}

func (d *Driver) appendProgressCalls(calls []*Call) []*Call {
	t := &d.takeover
	if t.inherited == nil || d.nowMS < t.nextReadMS {
		return calls
	}
	t.nextReadMS = d.nowMS + progressIntervalMS
	hashlocks, callCount := d.collectHashlocks(t.nextReadMS-t.startMS), len(calls)
	for _, target := range d.configuredLinks {
		for chunk := range slices.Chunk(hashlocks[target.ledger], maxProgressHashlocks*swap.SecretSize) {
			query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_LegProgress{
				LegProgress: &pb.LegProgressQuery{Hashlocks: chunk},
			}}
			calls = append(calls,
				&Call{Ledger: target.ledger, Kind: CallQuery, Payload: pb.Encode(query), readsProgress: true})
		}
	}
	if len(calls) == callCount {
		t.inherited = nil
	}
	return calls
}

// collectHashlocks lists the inherited cycles that await each reachable ledger with at least minCommitDelayMS.
func (d *Driver) collectHashlocks(minCommitDelayMS int64) (hashlocks wire.ByLedger[[]byte]) {
	for _, inherited := range d.takeover.inherited {
		if !inherited.isCurrent() {
			continue
		}
		terms := &inherited.cycle.record.Terms
		for legs := inherited.cycle.selectUnconfirmedLegs(); legs != 0; {
			target := &d.links[terms.Ledgers[legs.GetFirst()]]
			legs &^= inherited.cycle.selectLegsOnLedgers(wire.NewLedgerSet(target.ledger))
			if target.commitDelayMS >= minCommitDelayMS && !target.health.isUnavailable {
				hashlocks[target.ledger] = append(hashlocks[target.ledger], terms.Hashlock[:]...)
			}
		}
	}
	return hashlocks
}

// handleProgress ignores a failed call and a rejected query.
func (d *Driver) handleProgress(source *link, response []byte) error {
	var result pb.LedgerQueryResult
	if err := result.UnmarshalVT(response); err != nil {
		return fmt.Errorf("leg progress of ledger=%d: %w", source.ledger, err)
	}
	if len(result.Notices) == 0 {
		return nil
	}
	return d.HandleNotices(result.Notices, d.nowMS)
}
