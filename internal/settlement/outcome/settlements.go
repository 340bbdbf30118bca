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
// of them, and any one then gives the same outcome (S6).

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
func (r *Resolver) recordSettlements(ctx context.Context, derivations ...*derivation) {
	settlements := map[uint32][]*pb.SettlementRecord{}
	for _, derived := range derivations {
		for _, ledger := range derived.listUnrecordedLedgers() {
			settlements[ledger] = append(settlements[ledger],
				&pb.SettlementRecord{SubmissionId: derived.submissionID, Digests: derived.listSettledDigests()})
		}
	}
	sendAnswerLog(ctx, r, settlements, func(records []*pb.SettlementRecord) *pb.RecordAnswersCommand {
		return &pb.RecordAnswersCommand{Settlements: records}
	})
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
