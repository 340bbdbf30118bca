package driver

import (
	"math/bits"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxProposalBytes of allocations end a proposal, far below the replica's payload limit.
const maxProposalBytes = 1 << 20

type proposalKind uint8

const (
	proposalNone proposalKind = iota
	proposalReveal
	proposalAbort
	proposalSupersede
	proposalOutcome
	proposalRetire
)

// proposal is a decision that has not yet committed. The cycle does nothing
// else meanwhile, and repeats the same decision if it is lost.
type proposal struct {
	kind proposalKind
	// The first of blockingLegs is logged.
	blockingLegs wire.LegSet
	// isWithdrawal qualifies proposalOutcome.
	isWithdrawal bool
	status       pb.CycleStatus
	reason       pb.RefusalReason
	retryMS      int64
	// reportedHashlock is nil unless the outcome is that of a superseded attempt.
	reportedHashlock *wire.Hash
}

func (d *Driver) proposeDecision(c *cycle, decision proposal) {
	decision.retryMS = d.nowMS + proposalTimeoutMS
	c.proposal = decision
	update, sequence, attempt := d.getUpdate(), c.record.Sequence, uint32(c.record.Terms.Attempt)
	switch {
	case decision.kind == proposalReveal:
		update.Reveals = append(update.Reveals, sequence*coordinator.AttemptsPerCycle+uint64(attempt))
		update.RevealAllocations = c.appendAllocations(update.RevealAllocations)
		if len(update.RevealAllocations) >= maxProposalBytes {
			d.closeUpdate()
		}
	case decision.kind == proposalRetire:
		update.Retired = append(update.Retired, sequence)
	case decision.kind != proposalOutcome:
		update.Aborts = append(update.Aborts, &pb.AbortDecision{
			Sequence:         sequence,
			Attempt:          attempt,
			Reason:           decision.reason,
			BlockingLegIndex: wire.BuildLegIndex(decision.blockingLegs.FindFirst()),
			Supersede:        decision.kind == proposalSupersede,
		})
	case decision.status == pb.CycleStatus_CYCLE_STATUS_SETTLED && c.record.Phase == coordinator.PhaseRevealed:
		update.Settled = append(update.Settled, sequence)
	default:
		outcome := &pb.OutcomeDecision{Sequence: sequence, Status: decision.status, Reason: decision.reason}
		if decision.reportedHashlock != nil {
			outcome.ReportedHashlock = decision.reportedHashlock[:]
		}
		if decision.isWithdrawal {
			outcome.RivalDigest = wire.LostCycleDigest
		}
		update.Outcomes = append(update.Outcomes, outcome)
	}
}

// appendAllocations adds the cycle's part of pb.DriverUpdate.RevealAllocations.
func (c *cycle) appendAllocations(encoded []byte) []byte {
	legCount := bits.Len8(uint8(c.record.PairLegs))
	encoded = append(encoded, byte(legCount))
	for index := range legCount {
		encoded = protowire.AppendString(encoded, c.allocations[index])
	}
	return encoded
}

func (d *Driver) getUpdate() *pb.DriverUpdate {
	d.hasUpdate = true
	return &d.update
}

// closeUpdate encodes the collected decisions, and keeps their memory for the next ones.
func (d *Driver) closeUpdate() {
	update := &d.update
	d.proposals = append(d.proposals, pb.Encode(&pb.CoordinatorRequest{DriverUpdate: update}))
	*update, d.hasUpdate = pb.DriverUpdate{
		Reveals: update.Reveals[:0], RevealAllocations: update.RevealAllocations[:0], Settled: update.Settled[:0],
	}, false
}

func (d *Driver) proposeOutcome(c *cycle, status pb.CycleStatus, reason pb.RefusalReason) {
	d.proposeDecision(c, proposal{kind: proposalOutcome, status: status, reason: reason})
}

// advanceCycle does whatever the cycle's committed phase and known leg states
// call for. It depends on no earlier call, so any input may trigger it.
func (d *Driver) advanceCycle(c *cycle) {
	c.recheckMS = d.nowMS + recheckIntervalMS
	switch phase := c.record.Phase; {
	case c.proposal.kind != proposalNone:
		if d.nowMS >= c.proposal.retryMS {
			d.proposeDecision(c, c.proposal)
		}
	case phase == coordinator.PhaseUndecided:
		d.advanceUndecided(c)
	case phase == coordinator.PhaseRevealed:
		d.advanceRevealed(c)
	case c.record.HasDeferredMarkers():
		d.proposeDecision(c, proposal{kind: proposalRetire})
	case phase == coordinator.PhaseCancelling && c.record.Reason == reasonNone:
		d.advanceRefunded(c)
	default:
		d.advanceAborted(c)
	}
}
