package outcome

import (
	"cmp"
	"context"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The ledgers prove SETTLED only all together. So a gateway that reports it ahead of the shard first records it on each
// of them, and any one then gives the same outcome (S6).

// addSettlement adds cycle, if it has settled, for each of its ledgers that is not known from views to have that record.
func (a answerLog) addSettlement(cycle *pb.Cycle, views ledgerViews) {
	if cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
		return
	}
	for _, ledger := range listLedgers(cycle) {
		if view, hasAnswered := views[ledger]; views == nil || hasAnswered && !view.Record.GetIsSettled() {
			a[ledger] = append(a[ledger], cycle.SubmissionId)
		}
	}
}

// recordDerivedSettlements precedes the answers to derivations.
func (r *Resolver) recordDerivedSettlements(ctx context.Context, derivations ...*derivation) {
	settlements := answerLog{}
	for _, derived := range derivations {
		settlements.addSettlement(derived.cycle, derived.views)
	}
	r.recordSettlements(ctx, settlements)
}

// recordSettlements makes one attempt, like the copy of a refusal.
func (r *Resolver) recordSettlements(ctx context.Context, settlements answerLog) {
	r.sendAnswerLog(ctx, settlements, func(ids []string) *pb.RecordAnswersCommand {
		return &pb.RecordAnswersCommand{SettledIds: ids}
	})
}

// applyRecordedSettlement makes cycle, which is derived from views and may be nil, SETTLED if a view has that record.
// A waiter also needs proof that its content is the cycle's, since it cannot compare the legs on an unreachable ledger.
func (d *derivation) applyRecordedSettlement(cycle *pb.Cycle, views ledgerViews) {
	isSettled, isContentKnown := false, d.submission == nil || d.isAccepted
	for _, view := range views {
		isSettled = isSettled || view.Record.GetIsSettled()
		isContentKnown = isContentKnown || view.Record.GetSubmissionDigest() != 0
	}
	if isSettled && isContentKnown && !cycle.Status.IsFinal() {
		cycle.Status, cycle.AwaitedLedgers = pb.CycleStatus_CYCLE_STATUS_SETTLED, nil
		for _, status := range cycle.LegStatuses {
			status.State = cmp.Or(status.State, pb.LegClaimed)
			cycle.FinishedAtMs = max(cycle.FinishedAtMs, status.ReleasedAtMs)
		}
		if d.submission != nil {
			swap.CompleteLegs(cycle, d.submission)
		}
	}
}

// isIncompleteSettlement reports whether cycle is SETTLED by that record, and lacks the legs of an unreachable ledger.
func isIncompleteSettlement(cycle *pb.Cycle) bool {
	return cycle.Status == pb.CycleStatus_CYCLE_STATUS_SETTLED && slices.ContainsFunc(cycle.Legs, swap.IsUnknownLeg)
}
