package coordinator

import (
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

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
	kind        proposalKind
	status      pb.CycleStatus
	reason      pb.RefusalReason
	blockingLeg *uint32
	retryMS     int64
}

func (d *Driver) proposeDecision(c *cycle, decision proposal) {
	decision.retryMS = d.nowMS + proposalTimeoutMS
	c.proposal = decision
	update, sequence, attempt := d.getUpdate(), c.record.Sequence, c.record.Terms.Attempt
	switch {
	case decision.kind == proposalReveal:
		update.Reveals = append(update.Reveals, sequence*attemptsPerCycle+uint64(attempt))
	case decision.kind == proposalRetire:
		update.Retired = append(update.Retired, sequence)
	case decision.kind != proposalOutcome:
		update.Aborts = append(update.Aborts, &pb.AbortDecision{
			Sequence:         sequence,
			Attempt:          attempt,
			Reason:           decision.reason,
			BlockingLegIndex: decision.blockingLeg,
			Supersede:        decision.kind == proposalSupersede,
		})
	case decision.status == pb.CycleStatus_CYCLE_STATUS_SETTLED && c.record.Phase == pb.CyclePhase_CYCLE_PHASE_REVEALED:
		update.Settled = append(update.Settled, sequence)
	default:
		update.Outcomes = append(update.Outcomes,
			&pb.OutcomeDecision{Sequence: sequence, Status: decision.status, Reason: decision.reason})
	}
}

func (d *Driver) proposeOutcome(c *cycle, status pb.CycleStatus, reason pb.RefusalReason) {
	d.proposeDecision(c, proposal{kind: proposalOutcome, status: status, reason: reason})
}

// advanceCycle does whatever the cycle's committed phase and known leg states
// call for. It depends on no earlier call, so any input may trigger it.
func (d *Driver) advanceCycle(c *cycle) {
	c.recheckMS = d.nowMS + recheckIntervalMS
	switch phase := c.record.Phase; {
	case phase == pb.CyclePhase_CYCLE_PHASE_RETIRED:
	case c.proposal.kind != proposalNone:
		if d.nowMS >= c.proposal.retryMS {
			d.proposeDecision(c, c.proposal)
		}
	case phase == pb.CyclePhase_CYCLE_PHASE_UNDECIDED:
		d.advanceUndecided(c)
	case phase == pb.CyclePhase_CYCLE_PHASE_REVEALED:
		d.advanceRevealed(c)
	default:
		d.advanceAborted(c)
	}
}
