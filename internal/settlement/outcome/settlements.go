package outcome

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The ledgers prove SETTLED only all together. So a gateway that reports it ahead of the shard first records it on each
// of them, and any one then gives the same outcome (S6). Every other reachable ledger gets a copy, which has no legs and so
// serves only together with the shard's record of the cycle.

// settlementCopyPrefix and a cycle ID are the ID of the pb.RefundRecord that stands for such a copy. It is stored.
const settlementCopyPrefix = "settled/"

// listSettledDigests returns pb.SettlementRecord.digests for a derivation with a SETTLED cycle.
func (d *derivation) listSettledDigests() []uint64 {
	if strings.HasPrefix(d.submissionID, swap.FinderPrefix) {
		return nil
	}
	ledgers := listLedgers(d.cycle)
	for _, ledger := range ledgers {
		if digests := d.views[ledger].Record.GetSettledDigests(); len(digests) > 0 {
			return digests
		}
	}
	var digests []uint64
	for _, submission := range listPossibleSubmissions(d.cycle) {
		digests = append(digests, submission.ComputeMarkerDigest())
	}
	// No ledger has one of them if the cycle began before machine.VersionContentKeys.
	for _, ledger := range ledgers {
		if digest := d.views[ledger].Record.GetSubmissionDigest(); slices.Contains(digests, digest) {
			return []uint64{digest}
		}
	}
	return digests
}

// listPossibleSubmissions returns the submission of cycle, which has every leg, with each value of no_wait.
func listPossibleSubmissions(cycle *pb.Cycle) (submissions []*wire.Submission) {
	for _, noWait := range []bool{false, true} {
		submission := &wire.Submission{}
		submission.SetMessage(&pb.CycleSubmission{Amount: cycle.Amount, Legs: cycle.Legs, NoWait: noWait}, nil)
		submissions = append(submissions, submission)
	}
	return submissions
}

// listUnrecordedLedgers returns the reachable ledgers of a SETTLED cycle that lack its record.
func (d *derivation) listUnrecordedLedgers() []uint32 {
	// The digests of a record need every leg.
	if d.cycle.GetStatus() != statusSettled || slices.ContainsFunc(d.cycle.Legs, swap.IsUnknownLeg) {
		return nil
	}
	return slices.DeleteFunc(listLedgers(d.cycle), func(ledger uint32) bool {
		view, hasAnswered := d.views[ledger]
		return !hasAnswered || view.Record.GetIsSettled()
	})
}

// recordSettlements precedes the answers to derivations. It makes one attempt, like the copy of a refusal.
func (r *Resolver) recordSettlements(ctx context.Context, round *ledgerRound, derivations []*derivation) {
	type record struct {
		settlement *pb.SettlementRecord
		copied     *pb.RefundRecord
	}
	records := map[uint32][]record{}
	for _, derived := range derivations {
		unrecorded := derived.listUnrecordedLedgers()
		if len(unrecorded) == 0 {
			continue
		}
		settlement := &pb.SettlementRecord{SubmissionId: derived.submissionID, Digests: derived.listSettledDigests()}
		for _, ledger := range unrecorded {
			records[ledger] = append(records[ledger], record{settlement: settlement})
		}
		copied := &pb.RefundRecord{CycleId: settlementCopyPrefix + derived.cycle.CycleId, FinishedAtMs: derived.cycle.FinishedAtMs}
		ownLedgers := listLedgers(derived.cycle)
		for _, ledger := range round.listLedgers() {
			if !slices.Contains(ownLedgers, ledger) {
				records[ledger] = append(records[ledger], record{copied: copied})
			}
		}
	}
	sendAnswerLog(ctx, r, records, func(chunk []record) *pb.RecordAnswersCommand {
		command := &pb.RecordAnswersCommand{}
		for _, next := range chunk {
			if next.settlement != nil {
				command.Settlements = append(command.Settlements, next.settlement)
			} else {
				command.Refunds = append(command.Refunds, next.copied)
			}
		}
		return command
	})
}

// adoptCopiedSettlements makes each of cycles SETTLED that is in flight, has every leg, and has a copy on a ledger of round.
func (r *Resolver) adoptCopiedSettlements(ctx context.Context, round *ledgerRound, cycles []*pb.Cycle) {
	cycles = slices.DeleteFunc(slices.Clone(cycles), func(cycle *pb.Cycle) bool {
		return !isInFlight(cycle) || cycle.CycleId == "" || slices.ContainsFunc(cycle.Legs, swap.IsUnknownLeg)
	})
	ids := make([]string, len(cycles))
	for index, cycle := range cycles {
		ids[index] = settlementCopyPrefix + cycle.CycleId
	}
	copies := r.readRefunds(ctx, round, ids)
	for index, cycle := range cycles {
		for _, ledger := range r.ledgers {
			if copied := copies[ledger][ids[index]]; copied != nil {
				adoptOutcome(cycle, &pb.Cycle{Status: statusSettled, FinishedAtMs: copied.FinishedAtMs})
				completeLegStatuses(cycle)
			}
		}
	}
}

// applyRecordedSettlement makes cycle, which is derived from views and may be nil, SETTLED if a view has that record,
// or if the settlement bounds cover it.
// A waiter cannot compare the legs on an unreachable ledger, so isRivalRecord compares the digests.
func (d *derivation) applyRecordedSettlement(cycle *pb.Cycle, views ledgerViews) {
	if hasRecord(views, (*pb.SubmissionRecord).GetIsSettled) && !cycle.Status.IsFinal() ||
		d.bounds != nil && d.bounds.isSettled(cycle, views) {
		cycle.Status, cycle.AwaitedLedgers = pb.CycleStatus_CYCLE_STATUS_SETTLED, nil
		completeLegStatuses(cycle)
		for _, status := range cycle.LegStatuses {
			cycle.FinishedAtMs = max(cycle.FinishedAtMs, status.ReleasedAtMs)
		}
		if d.submission != nil {
			swap.CompleteLegs(cycle, d.submission)
		}
	}
}

// completeLegStatuses gives each leg of a SETTLED cycle whose state no view contains the state CLAIMED.
func completeLegStatuses(cycle *pb.Cycle) {
	if cycle.Status != statusSettled {
		return
	}
	for _, status := range cycle.LegStatuses {
		status.State = cmp.Or(status.State, pb.LegClaimed)
	}
}
