package outcome

import (
	"context"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Only a cycle's own ledgers prove REFUNDED. So a gateway that reports it ahead of the shard first records it on every
// reachable ledger, and any one then gives the same outcome (S6). No ledger or shard acts on such a record (S2).

// recordOutcomes precedes the answers to derivations that no shard is known to have logged.
func (r *Resolver) recordOutcomes(ctx context.Context, round *ledgerRound, derivations ...*derivation) {
	r.recordSettlements(ctx, round, derivations)
	r.recordRefunds(ctx, round, derivations)
	r.copyRefusals(ctx, round, derivations)
}

// adoptRecordedOutcomes gives each of cycles that is in flight the outcome that recordOutcomes has left on a ledger of
// round. Each belongs to the derivation at its index, and may be nil.
func (r *Resolver) adoptRecordedOutcomes(ctx context.Context, round *ledgerRound, cycles []*pb.Cycle, derivations ...*derivation) {
	var unread []*pb.Cycle
	for index, cycle := range cycles {
		if len(listSilentLedgers(listLedgers(cycle), derivations[index].views)) > 0 {
			unread = append(unread, cycle)
		}
	}
	r.adoptCopiedSettlements(ctx, round, unread)
	r.adoptRecordedRefunds(ctx, round, cycles...)
	r.adoptCopiedRefusals(ctx, round, cycles, derivations)
}

// newRoundWithout returns a round of every ledger, except those that have not answered one of derivations.
func (r *Resolver) newRoundWithout(derivations ...*derivation) *ledgerRound {
	round := newLedgerRound(r.ledgers)
	for _, derived := range derivations {
		for _, ledger := range listSilentLedgers(slices.Clone(derived.ledgers), derived.views) {
			round.removeLedger(ledger)
		}
	}
	return round
}

// readRefunds returns, for each ledger of round that answers, its records by cycle ID.
func (r *Resolver) readRefunds(
	ctx context.Context, round *ledgerRound, cycleIDs []string,
) map[uint32]map[string]*pb.RefundRecord {
	refunds := map[uint32]map[string]*pb.RefundRecord{}
	for chunk := range slices.Chunk(cycleIDs, maxIDsPerQuery) {
		ledgers, results := r.querySubmissions(ctx, round, &pb.SubmissionsQuery{RefundCycleIds: chunk})
		for index, ledger := range ledgers {
			if results[index] != nil && refunds[ledger] == nil {
				refunds[ledger] = map[string]*pb.RefundRecord{}
			}
			for _, refund := range results[index].GetRefunds() {
				refunds[ledger][refund.CycleId] = refund
			}
		}
	}
	return refunds
}

// recordRefunds makes one attempt, on the ledgers of round that lack the record.
func (r *Resolver) recordRefunds(ctx context.Context, round *ledgerRound, derivations []*derivation) {
	var refunds []*pb.RefundRecord
	var cycleIDs []string
	for _, derived := range derivations {
		if cycle := derived.cycle; cycle.GetStatus() == pb.CycleStatus_CYCLE_STATUS_REFUNDED {
			refunds = append(refunds, &pb.RefundRecord{CycleId: cycle.CycleId, FinishedAtMs: cycle.FinishedAtMs})
			cycleIDs = append(cycleIDs, cycle.CycleId)
		}
	}
	missing := map[uint32][]*pb.RefundRecord{}
	for ledger, stored := range r.readRefunds(ctx, round, cycleIDs) {
		missing[ledger] = slices.DeleteFunc(slices.Clone(refunds),
			func(refund *pb.RefundRecord) bool { return stored[refund.CycleId] != nil })
	}
	sendAnswerLog(ctx, r, missing, func(records []*pb.RefundRecord) *pb.RecordAnswersCommand {
		return &pb.RecordAnswersCommand{Refunds: records}
	})
}

// adoptRecordedRefunds makes each of cycles REFUNDED that is in flight and has that record on a ledger of round.
// An element of cycles may be nil.
func (r *Resolver) adoptRecordedRefunds(ctx context.Context, round *ledgerRound, cycles ...*pb.Cycle) {
	var late []*pb.Cycle
	var cycleIDs []string
	lateUntilMS := r.environment.GetTime().Add(lateCycleMargin).UnixMilli()
	for _, cycle := range cycles {
		if isInFlight(cycle) && cycle.FirstTimeoutMs <= lateUntilMS {
			// The shard's latest attempt may have reached no ledger.
			for _, cycleID := range slices.Concat(cycle.SupersededCycleIds, []string{cycle.CycleId}) {
				late, cycleIDs = append(late, cycle), append(cycleIDs, cycleID)
			}
		}
	}
	refunds := r.readRefunds(ctx, round, cycleIDs)
	for index, cycle := range late {
		for _, ledger := range r.ledgers {
			if refund := refunds[ledger][cycleIDs[index]]; refund != nil {
				adoptOutcome(cycle, &pb.Cycle{Status: pb.CycleStatus_CYCLE_STATUS_REFUNDED, FinishedAtMs: refund.FinishedAtMs})
			}
		}
	}
}

// adoptAwaitedOutcomes adopts the recorded settlements and refunds of cycles, the shard's answer about waiters. It removes
// the ledgers that they await from round.
func (t *Tracker) adoptAwaitedOutcomes(ctx context.Context, round *ledgerRound, waiters []*waiter, cycles []*pb.Cycle) {
	var inDoubt []*pb.Cycle
	for index, cycle := range cycles {
		if len(cycle.AwaitedLedgers) > 0 && t.getBinding(waiters[index]) == bindingAccepted {
			inDoubt = append(inDoubt, cycle)
		}
	}
	for _, cycle := range inDoubt {
		for _, ledger := range cycle.AwaitedLedgers {
			round.removeLedger(ledger)
		}
	}
	t.adoptCopiedSettlements(ctx, round, inDoubt)
	t.adoptRecordedRefunds(ctx, round, inDoubt...)
}
